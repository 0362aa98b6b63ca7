package switchover

import (
	"errors"
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/transload/transload/internal/migration/state"
)

// action is an element of a schedule. If run is nil, the leader continues with its next effect.
type action struct {
	name   string
	weight int
	run    func(*model)
}

func (a action) GoString() string { return a.name }

// newCommand ignores a rejection, which is the correct result in most phases.
func newCommand(event state.Event) func(*model) {
	return func(m *model) { _ = m.commitEvent(event) }
}

var actions = []action{
	{"the leader continues", 50, nil},
	{"cutover or rollback", 8, (*model).requestSwitch},
	{"start or resume", 4, (*model).requestStart},
	{"the clients stop or start writing", 2, func(m *model) { m.areClientsIdle = !m.areClientsIdle }},
	{"the stream advances", 2, (*model).runCopyTask},
	{"the stream stops", 1, func(m *model) {
		_ = m.commitEvent(state.CopyFailed{RunNumber: m.readRecord().RunNumber, Cause: "purged"})
	}},
	{"the leader crashes", 2, func(m *model) { m.term, m.source.session = m.term+1, nil }},
	{"the leader pauses while a successor runs", 2, func(m *model) {
		m.term++
		m.runSwitchTask()
		m.runSwitchTask()
	}},
	{"a step times out", 1, func(m *model) { m.stepError = errStepTimeout }},
	{"the source restarts", 3, (*model).restartSource},
	{"the source stops", 1, (*model).stopSource},
	{"the source stops, a promotion is requested, and the source restarts", 2, func(m *model) {
		m.stopSource()
		m.promote(false)
		m.restartSource()
	}},
	{"promote", 1, func(m *model) { m.promote(m.source.isStopped) }},
	{"abort", 1, newCommand(state.Aborted{})},
	{"abort --source-is-stopped", 1, func(m *model) {
		if m.source.isStopped && m.commitEvent(state.UnfencingAbandoned{}) == nil {
			m.hasAbandonedUnfencing = true
		}
	}},
	{"abort --discard", 1, func(m *model) {
		if m.commitEvent(state.Aborted{WillDiscard: true}) == nil && m.readRecord().Attempt == nil {
			_ = m.commitEvent(state.Discarded{})
		}
	}},
	{"pause", 1, newCommand(state.Paused{})},
	{"finish", 1, newCommand(state.Finished{})},
}

// TestMain fixes the seed, unless the command line sets -rapid.seed.
func TestMain(m *testing.M) {
	if err := errors.Join(flag.Set("rapid.seed", "1"), flag.Set("rapid.checks", "1000"), flag.Set("rapid.shrinktime", "3s"), flag.Set("rapid.nofailfile", "true")); err != nil {
		panic(err)
	}
	m.Run()
}

func TestModelKeepsOneWritableSideAndEndsEveryAttempt(t *testing.T) {
	var weighted []action
	for _, candidate := range actions {
		weighted = append(weighted, slices.Repeat([]action{candidate}, candidate.weight)...)
	}
	// rapid prefers small numbers. The multiplication spreads them over weighted, and still shrinks to the first action.
	actionGenerator := rapid.Map(rapid.Uint32(), func(number uint32) action { return weighted[int(number*2654435761>>8)%len(weighted)] })
	visitedPhases := map[state.Phase]bool{}
	rapid.Check(t, func(t *rapid.T) {
		m := &model{t: t, visitedPhases: visitedPhases, schedule: rapid.SliceOfN(actionGenerator, 100, 200).Draw(t, "schedule")}
		m.encodedRecord, m.source.needsSchemaFence = m.encodeRecord(state.Record{Phase: state.PhaseNone}), rapid.Bool().Draw(t, "needsSchemaFence")
		for m.requestStart(); len(m.schedule) > 0; m.runActions() {
			m.runSwitchTask()
		}
		if m.stepError = nil; rapid.Bool().Draw(t, "isSourceLost") {
			requireEndWithoutSource(m)
		} else {
			requireEndWithSource(m)
		}
	})
	require.Len(t, visitedPhases, 10, "the schedules must reach every recorded phase")
}

// runRemainingPhases runs more phases than the longest attempt has.
func runRemainingPhases(m *model) {
	for range 4 {
		m.runSwitchTask()
	}
	m.checkAndWrite()
}

// requireEndWithSource requires that an attempt ends without an operator, and that one side accepts writes even after a restart.
func requireEndWithSource(m *model) {
	if m.source.isStopped {
		m.restartSource()
	}
	runRemainingPhases(m)
	current := m.readRecord()
	require.Nil(m.t, current.Attempt, "the attempt does not end in phase %s", current.Phase)
	m.restartSource()
	m.checkAndWrite()
	require.True(m.t, m.isSourceWritable() || m.isClusterWritable() || m.hasAbandonedUnfencing, "neither side accepts writes in phase %s", current.Phase)
}

func requireEndWithoutSource(m *model) {
	m.stopSource()
	runRemainingPhases(m)
	if m.readRecord().Attempt != nil {
		m.promote(true)
		require.Nil(m.t, m.readRecord().Attempt, "the attempt does not end with a promotion")
		require.True(m.t, m.isClusterWritable(), "neither side accepts writes after a promotion")
	}
	m.restartSource()
	m.checkAndWrite()
}
