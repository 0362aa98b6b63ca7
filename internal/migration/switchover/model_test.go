package switchover

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// The model runs the real RunPhase, state.Apply and ListTasks against a simulated source and log. Between any two effects of the
// leader, a schedule injects faults, writes and commands of an operator.

var (
	sourceOrigin, clusterOrigin = gtid.Source{UUID: [16]byte{1}}, gtid.Source{UUID: [16]byte{2}}
	errNotLeader                = errors.New("the term has ended")
	errSessionLost              = errors.New("the connection to the source is lost")
	errConditionFailed          = errors.New("a condition of the commit has failed")
	errStepTimeout              = errors.New("the step has exceeded the timeout")
)

type sourceModel struct {
	isStopped, isFenced, isFencePersisted bool
	// needsSchemaFence means that the source ignores SET PERSIST, so that no fence outlasts LiftFenceUntilRestart.
	needsSchemaFence bool
	executed         gtid.Set
	// session holds the control lock.
	session *sessionModel
}

type model struct {
	t        *rapid.T
	schedule []action
	source   sourceModel

	encodedRecord []byte
	accessMode    logentry.AccessMode
	// streamed is state.Cluster.SourceGTIDSet. own has the GTIDs of the cluster's clients, and stored those whose rows the cluster has.
	streamed, own, stored gtid.Set
	term                  int
	// stepError fails the next effect on the source.
	stepError error

	areClientsIdle bool
	// acknowledged has every write that a client saw succeed, except for those that a promotion has given up.
	acknowledged gtid.Set
	// hasAbandonedUnfencing means that the operator has accepted a source that stays fenced.
	hasAbandonedUnfencing bool
	visitedPhases         map[state.Phase]bool
}

func (m *model) readRecord() (current state.Record) {
	require.NoError(m.t, json.Unmarshal(m.encodedRecord, &current))
	return current
}

func (m *model) encodeRecord(record state.Record) []byte {
	encoded, err := json.Marshal(record)
	require.NoError(m.t, err)
	return encoded
}

func (m *model) commitEvent(event state.Event) error {
	current := m.readRecord()
	next, effects, err := state.Apply(current, state.Cluster{
		ServerUUID: clusterOrigin.UUID, AccessMode: m.accessMode, SourceGTIDSet: m.streamed, ExecutedGTIDSet: m.streamed.Union(m.own),
	}, event)
	require.Equal(m.t, string(m.encodedRecord), string(m.encodeRecord(current)), "Apply has modified its argument")
	if errors.Is(err, state.ErrNoChange) {
		return nil
	} else if err != nil {
		return err
	}
	if required := effects.RequiredSourceGTIDSet; required != nil && !required.Equal(m.streamed) {
		return errConditionFailed
	}
	if effects.AccessPolicy != nil {
		m.accessMode = effects.AccessPolicy.Mode
	}
	if effects.ResetGTIDSet != nil {
		m.streamed = effects.ResetGTIDSet.Clone()
	}
	m.encodedRecord, m.visitedPhases[next.Phase] = m.encodeRecord(next), true
	m.t.Logf("%T: phase %s, cluster %s", event, next.Phase, m.accessMode)
	return nil
}

func (m *model) isSourceWritable() bool { return !m.source.isStopped && !m.source.isFenced }

func (m *model) isClusterWritable() bool {
	return m.accessMode == logentry.AccessOpen && m.readRecord().Phase != state.PhaseNone
}

// checkAndWrite checks the safety properties, and then commits a client's write on the side that accepts it.
func (m *model) checkAndWrite() {
	switch {
	case m.isSourceWritable() && m.isClusterWritable():
		m.t.Fatal("P8 is violated: both sides accept writes")
	case m.isSourceWritable():
		m.commitWrite("source", &m.source.executed, gtid.GTID{Source: sourceOrigin, Number: m.source.executed.FilterByUUID(sourceOrigin.UUID).Count() + 1})
	case m.isClusterWritable():
		m.commitWrite("cluster", &m.stored, gtid.GTID{Source: clusterOrigin, Number: m.own.Count() + 1})
		m.own.AddSet(m.stored.FilterByUUID(clusterOrigin.UUID))
	}
}

func (m *model) commitWrite(side string, stored *gtid.Set, id gtid.GTID) {
	if !stored.ContainsSet(m.acknowledged) {
		m.t.Fatalf("the %s accepts writes before the final GTID set: it lacks %s", side, m.acknowledged.Subtract(*stored))
	}
	if !m.areClientsIdle {
		stored.Add(id)
		m.acknowledged.Add(id)
	}
}

// runCopyTask applies all that the source has, if the record calls for that.
func (m *model) runCopyTask() {
	current := m.readRecord()
	if current.ListTasks().Copy == (state.TaskKey{}) || m.source.isStopped {
		return
	}
	require.True(m.t, m.accessMode.AcceptsSource(), "the stream runs in mode %s", m.accessMode)
	received := m.source.executed.Subtract(m.streamed)
	require.False(m.t, received.Intersects(m.stored), "the stream applies a transaction twice")
	m.streamed, m.stored = m.streamed.Union(received), m.stored.Union(received)
	require.NoError(m.t, m.commitEvent(state.LoadCompleted{RunNumber: current.RunNumber}))
}

func (m *model) runSwitchTask() {
	if current := m.readRecord(); current.ListTasks().Switch != (state.TaskKey{}) {
		// The context never ends: a real task may take any number of steps before it is cancelled.
		if err := RunPhase(context.Background(), leaderModel{m, m.term}, current); err != nil {
			m.t.Logf("phase %s: %v", current.Phase, err)
		}
	}
}

// runActions runs the schedule up to the leader's next effect.
func (m *model) runActions() {
	for m.checkAndWrite(); len(m.schedule) > 0; m.checkAndWrite() {
		next := m.schedule[0]
		if m.schedule = m.schedule[1:]; next.run == nil {
			return
		}
		m.t.Log(next.name)
		next.run(m)
	}
}

func (m *model) stopSource() { m.source.isStopped, m.source.session = true, nil }

func (m *model) restartSource() {
	m.source.isStopped, m.source.session, m.source.isFenced = false, nil, m.source.isFencePersisted
}

// promote acts as an operator whose confirmations are true.
func (m *model) promote(fencesExternally bool) {
	current := m.readRecord()
	isFenced := current.GetFenceGuarantee() == state.FencedContinuously
	if current.Phase == state.PhaseCompleted || current.CheckPromotionIsPossible(m.accessMode) != nil || !isFenced && !m.source.isStopped {
		return
	}
	request := state.PromoteRequest{SourceIsStopped: m.source.isStopped, ExternalFence: fencesExternally}
	if m.commitEvent(state.Promoted{Request: request, CheckedRunNumber: current.RunNumber}) == nil && !isFenced {
		require.True(m.t, m.stored.ContainsSet(m.own), "a promotion has lost a write of the cluster")
		m.acknowledged, m.source.isFencePersisted = m.stored.Clone(), m.source.isFencePersisted || fencesExternally
	}
}

func (m *model) requestSwitch() {
	current := m.readRecord()
	if isNeeded, _ := current.NeedsCutoverAttempt(0); isNeeded {
		began := state.CutoverBegan{CheckedRunNumber: current.RunNumber, CheckedAttemptNumber: current.AttemptNumber, StartsReverseStream: true}
		if m.source.needsSchemaFence {
			began.Fence.Schemas = &state.SchemaFence{}
		}
		require.NoError(m.t, m.commitEvent(began))
	} else if isNeeded, _ := current.NeedsRollbackAttempt(0); isNeeded {
		require.NoError(m.t, m.commitEvent(state.RollbackBegan{CheckedAttemptNumber: current.AttemptNumber}))
	}
}

func (m *model) requestStart() {
	switch current := m.readRecord(); current.Phase {
	case state.PhaseNone:
		m.stored = gtid.Set{}
		require.NoError(m.t, m.commitEvent(state.Started{CheckedRunNumber: current.RunNumber}))
	case state.PhaseAborted:
		require.NoError(m.t, m.commitEvent(state.Resumed{CheckedAttemptNumber: current.AttemptNumber, RepeatedStart: &state.Record{}}))
	default:
		_ = m.commitEvent(state.Resumed{CheckedAttemptNumber: current.AttemptNumber})
	}
	m.runCopyTask()
}

// leaderModel implements Leader. Its commits fail once its term has ended, but its session lasts until a successor ends it.
type leaderModel struct {
	*model
	ownTerm int
}

func (l leaderModel) confirmPhase(expected *state.Record) error {
	if l.runActions(); l.term != l.ownTerm {
		return errNotLeader
	}
	current := l.readRecord()
	return current.CheckPhase(expected)
}

func (l leaderModel) CommitEvent(expected *state.Record, event state.Event, _ ...logentry.RecordWrite) error {
	if err := l.confirmPhase(expected); err != nil {
		return err
	}
	return l.commitEvent(event)
}

func (l leaderModel) OpenSession(_ context.Context, current state.Record) (Session, error) {
	if err := l.confirmPhase(&current); err != nil || l.source.isStopped {
		return nil, cmp.Or(err, errSessionLost)
	}
	l.source.session = &sessionModel{l, current}
	return l.source.session, nil
}

func (l leaderModel) RetryUntilTimeout(ctx context.Context, _ *state.Attempt, run func(context.Context) error) error {
	if err := run(ctx); !errors.Is(err, errSessionLost) {
		return err
	}
	return run(ctx)
}

func (leaderModel) ReadSchedulerChange(state.Record) *bool { return nil }

// MaintainOldSource does not fence the source again, because safety must not depend on that.
func (l leaderModel) MaintainOldSource(_ context.Context, current state.Record) error {
	return l.CommitEvent(&current, state.CutoverReported{})
}

func (l leaderModel) CleanUpSource(_ context.Context, current state.Record) error {
	return l.CommitEvent(&current, state.CleanupEnded{})
}

// sessionModel implements Session.
type sessionModel struct {
	leaderModel
	current state.Record
}

func (s *sessionModel) execute(effect func()) error {
	if s.runActions(); s.source.session != s {
		return errSessionLost
	}
	err := s.stepError
	if s.stepError = nil; err == nil && effect != nil {
		effect()
	}
	return err
}

func (s *sessionModel) StopWrites(context.Context) error {
	return s.execute(func() { s.source.isFenced, s.source.isFencePersisted = true, true })
}

func (s *sessionModel) ReadExecutedGTIDSet(context.Context) (executed gtid.Set, err error) {
	err = s.execute(func() { executed = s.source.executed.Clone() })
	return executed, err
}

// DrainStream succeeds even if the stream has stopped, so that only the condition of the commit protects the final GTID set.
func (s *sessionModel) DrainStream(context.Context, gtid.Set) error { return s.execute(s.runCopyTask) }

func (s *sessionModel) CompleteCutover(_ context.Context, final gtid.Set) error {
	return s.CommitEvent(&s.current, state.CutoverCompleted{FinalGTIDSet: final})
}

func (s *sessionModel) DrainReverseStream(context.Context) error {
	return s.execute(func() {
		if s.readRecord().Reverse != nil {
			s.source.executed.AddSet(s.own)
		}
	})
}

func (s *sessionModel) LiftFenceUntilRestart(context.Context) error {
	return s.execute(func() {
		s.source.isFenced, s.source.isFencePersisted = false, s.source.isFencePersisted && !s.source.needsSchemaFence
	})
}

func (s *sessionModel) LiftFence(context.Context) error {
	return s.execute(func() { s.source.isFenced, s.source.isFencePersisted = false, false })
}

func (s *sessionModel) CopySettings(context.Context) ([]string, error)  { return nil, s.execute(nil) }
func (s *sessionModel) EndReverseStream(context.Context) error          { return s.execute(nil) }
func (s *sessionModel) RestoreEvents(context.Context) ([]string, error) { return nil, s.execute(nil) }
func (s *sessionModel) DisableEndedEvents(context.Context) error        { return s.execute(nil) }
func (s *sessionModel) Close()                                          {}

func (s *sessionModel) ResumeEvents(context.Context) ([]string, []logentry.RecordWrite, error) {
	return nil, nil, s.execute(nil)
}
