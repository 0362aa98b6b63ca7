package state

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// This file has the events of the time in which the source has the authoritative data.

// Started replaces the record with that of a new migration.
type Started struct {
	// Requested has the source, the selection and the options.
	Requested Record
	// CheckedRunNumber is the RunNumber from before the preflight.
	CheckedRunNumber uint64
	Time             time.Time
}

func (e Started) apply(t *transition) error {
	if t.RunNumber != e.CheckedRunNumber {
		return errors.New("cannot start: another migration was started during the checks")
	}
	e.Requested.RunNumber, e.Requested.AttemptNumber = t.RunNumber+1, t.AttemptNumber
	t.Record = e.Requested
	t.nextPhase, t.StartedAt, t.HasEvents = PhaseLoading, e.Time.UTC(), true
	t.SupersededGTIDSet = t.cluster.ExecutedGTIDSet.FilterByUUID(t.cluster.ServerUUID)
	t.effects.RequiresNoTables, t.effects.ResetGTIDSet = true, &gtid.Set{}
	t.restrictAccess(logentry.AccessLoading)
	return nil
}

// CheckResynchronizationIsPossible returns nil if the source has the authoritative data, and no attempt runs.
func (r *Record) CheckResynchronizationIsPossible() error {
	if r.Phase != PhaseLoading && !r.IsFollowing() || r.IsDetached {
		return NewPhaseError("copy all tables again", r.Phase)
	}
	return nil
}

// ResynchronizationStarted gives up the position, and starts a load from the source that keeps the tables' rows.
type ResynchronizationStarted struct{ Time time.Time }

func (e ResynchronizationStarted) apply(t *transition) error {
	if err := t.CheckResynchronizationIsPossible(); err != nil {
		return err
	}
	t.nextPhase, t.StartedAt, t.Paused, t.Failure, t.DumpPath, t.Replica = PhaseLoading, e.Time.UTC(), false, "", "", nil
	t.RunNumber++
	t.HasEvents, t.effects.ResetGTIDSet = true, &gtid.Set{}
	t.restrictAccess(logentry.AccessLoading)
	return nil
}

// LoadCompleted says that the load of run RunNumber is published, and that its stream runs.
type LoadCompleted struct{ RunNumber uint64 }

func (e LoadCompleted) apply(t *transition) error {
	if t.Phase != PhaseLoading || t.RunNumber != e.RunNumber {
		return ErrNoChange
	}
	t.nextPhase = PhaseFollowing
	return nil
}

// CopyFailed stops the load and the stream on every leader.
type CopyFailed struct {
	RunNumber uint64
	Cause     string
}

func (e CopyFailed) apply(t *transition) error {
	if t.RunNumber != e.RunNumber || !t.IsMigrating() {
		return ErrSuperseded
	}
	t.Failure = e.Cause
	return nil
}

// Paused stops the load and the stream until Resumed.
type Paused struct{}

func (Paused) apply(t *transition) error {
	if t.Phase != PhaseLoading && !t.IsFollowing() {
		return NewPhaseError("pause", t.Phase)
	}
	t.Paused = true
	return nil
}

// ThrottleChanged sets the limit on snapshot reads.
type ThrottleChanged struct{ MaxBytesPerSecond int64 }

func (e ThrottleChanged) apply(t *transition) error {
	if !t.IsMigrating() {
		return NewPhaseError("throttle", t.Phase)
	}
	t.MaxBytesPerSecond = e.MaxBytesPerSecond
	return nil
}

// MinimumRateChanged sets the rate of snapshot reads that the health of the source's application does not lower.
type MinimumRateChanged struct{ MinBytesPerSecond int64 }

func (e MinimumRateChanged) apply(t *transition) error {
	if !t.IsMigrating() {
		return NewPhaseError("throttle", t.Phase)
	}
	t.MinBytesPerSecond = e.MinBytesPerSecond
	return nil
}

// ExclusionsAdded is a repeated start request for a migration that runs.
type ExclusionsAdded struct {
	// Exclusions are a result of preflight.MergeExclusions.
	Exclusions        []string
	StoresUnencrypted bool
}

func (e ExclusionsAdded) apply(t *transition) error {
	merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.Exclusions, e.Exclusions))))
	if slices.Equal(merged, t.Exclusions) && (t.StoresUnencrypted || !e.StoresUnencrypted) {
		return ErrNoChange
	}
	t.Exclusions, t.StoresUnencrypted = merged, t.StoresUnencrypted || e.StoresUnencrypted
	return nil
}

// Resumed continues from the committed GTID set.
type Resumed struct {
	// CheckedAttemptNumber is the AttemptNumber from before the checks of Source.
	CheckedAttemptNumber uint64
	Source               source.Config
	// IsCheckedForProxy says that those checks have found the proxy enabled.
	IsCheckedForProxy bool
	// Replica replaces that of the record if SetsReplica is true.
	Replica     *source.Config
	SetsReplica bool
	// RepeatedStart is Started.Requested if a start request resumes the migration. Only that leaves PhaseAborted.
	RepeatedStart *Record
}

func (e Resumed) apply(t *transition) error {
	switch {
	case t.AttemptNumber != e.CheckedAttemptNumber, t.Proxy != nil && !e.IsCheckedForProxy && e.Source.Address != t.Source.Address:
		return ErrSuperseded
	case t.Phase == PhaseAborted && e.RepeatedStart != nil:
		// The load's task moves on at once if the tables are already published.
		t.nextPhase, t.Replica = PhaseLoading, e.RepeatedStart.Replica
	case !t.CanResume():
		return NewPhaseError("resume", t.Phase)
	case t.Phase == PhaseRolledBack:
		t.followAfterRollback()
	}
	if requested := e.RepeatedStart; requested != nil {
		_ = ExclusionsAdded{requested.Exclusions, requested.StoresUnencrypted}.apply(t) // Its only error is ErrNoChange.
		t.MaxBytesPerSecond, t.DumpPath = requested.MaxBytesPerSecond, cmp.Or(requested.DumpPath, t.DumpPath)
	}
	if e.SetsReplica {
		t.Replica = e.Replica
	}
	t.HasLeftoverFence = t.HasLeftoverFence && e.Source.Address == t.Source.Address
	t.Source, t.Paused, t.Failure, t.IsDetached = e.Source, false, "", false
	t.RunNumber++
	return nil
}

// TablesChanged says that an operator has invalidated or excluded tables. It also retries a migration that has stopped.
type TablesChanged struct{ ExcludedTables source.TableNames }

func (e TablesChanged) apply(t *transition) error {
	t.ExcludedTables, t.Failure = t.ExcludedTables.Union(e.ExcludedTables...), ""
	t.RunNumber++
	return nil
}

// SourceIdentified has the server_uuid of the server at Address. A promoted replica may have other rows at the same GTID set.
type SourceIdentified struct {
	Address, ServerUUID string
	IsCluster           bool
}

// GetServerUUID returns the server_uuid that the source had most recently.
func (r *Record) GetServerUUID() string { return cmp.Or(r.ComparedServerUUID, r.SourceUUID) }

// HasIdentified reports whether r reflects event.
func (r *Record) HasIdentified(event SourceIdentified) bool {
	return event.ServerUUID == r.GetServerUUID() && event.IsCluster == r.SourceIsCluster
}

func (e SourceIdentified) apply(t *transition) error {
	if t.HasIdentified(e) {
		return ErrNoChange
	}
	previousUUID := t.GetServerUUID()
	if t.SourceIsCluster = e.IsCluster; e.ServerUUID == previousUUID {
		return nil
	}
	if t.cluster.AccessMode != logentry.AccessLoading && (previousUUID != "" || e.Address != t.Source.Address) {
		t.effects.ComparisonCause = "the source is another server"
	}
	t.ComparedServerUUID = e.ServerUUID
	return nil
}

// SourceInspected accompanies a write of package unstreamed. ComparisonCause, unless it is empty, says why the cluster may lack a write.
type SourceInspected struct{ ComparisonCause string }

func (e SourceInspected) apply(t *transition) error {
	if !t.IsMigrating() {
		return ErrSuperseded
	}
	t.effects.ComparisonCause = e.ComparisonCause
	return nil
}

// ProxyChanged enables the proxy with Settings, or disables it if that is nil.
type ProxyChanged struct {
	Settings *ProxySettings
	// CheckedAddress is the address of the source on which the checks for Settings ran.
	CheckedAddress string
}

func (e ProxyChanged) apply(t *transition) error {
	switch {
	case t.Attempt != nil:
		// An attempt that did not drain the proxies would leave their sessions on the wrong side.
		return NewPhaseError("change the proxy", t.Phase)
	case e.Settings != nil && (t.IsFinished || e.CheckedAddress != t.Source.Address):
		return ErrSuperseded
	case e.Settings == nil && t.Proxy == nil && !t.IsProxySuspended:
		return ErrNoChange
	}
	t.Proxy, t.HasUsedProxy, t.IsProxySuspended = e.Settings, t.HasUsedProxy || e.Settings != nil, false
	return nil
}
