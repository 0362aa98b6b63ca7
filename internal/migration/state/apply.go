// Package state is the migration's state machine. The leader turns each request and each finished step into an Event.
// Apply returns the next Record, and the Effects that must be committed with it. ListTasks says what the leader must do for a Record.
//
// The package does no I/O and reads no clock.
package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

var (
	// ErrNoChange means that the record already reflects an event, so nothing must be committed.
	ErrNoChange = errors.New("the record needs no change")
	// ErrSuperseded means that the record has moved past the phase in which an event arose.
	ErrSuperseded = errors.New("the migration has moved to another phase or attempt")
)

// Cluster is the replicated state, other than the record, on which transitions depend.
type Cluster struct {
	ServerUUID     [16]byte
	AccessMode     logentry.AccessMode
	CatalogVersion uint64
	// SourceGTIDSet has the transactions that the stream has applied. ExecutedGTIDSet also has the cluster's own.
	SourceGTIDSet, ExecutedGTIDSet gtid.Set
	// SourceEndGTIDSet has the empty transaction that the binlog gets if the event opens the cluster.
	SourceEndGTIDSet gtid.Set
}

// Effects are committed atomically with the record.
type Effects struct {
	// AccessPolicy, unless it is nil, changes who may write to the cluster.
	AccessPolicy *logentry.AccessPolicy
	// ResetGTIDSet, unless it is nil, replaces Cluster.SourceGTIDSet.
	ResetGTIDSet *gtid.Set
	// The commit must fail unless these conditions hold at its index in the log.
	RequiredSourceGTIDSet  *gtid.Set
	RequiredCatalogVersion *uint64
	RequiresNoTables       bool
	// DropsReverseAccount removes the account with which the old source follows the cluster.
	DropsReverseAccount bool
	// RefusesReverseChannel ends the stream to a channel that may stay connected, because the leader cannot always remove it.
	RefusesReverseChannel bool
	// ComparisonCause, unless it is empty, says why every table must be compared again.
	ComparisonCause string
}

// Event is a request of an operator, or the outcome of a step of the leader.
type Event interface{ apply(*transition) error }

// transition is the work of one call of Apply. An event changes Record and effects, and sets nextPhase instead of Phase.
type transition struct {
	Record
	nextPhase Phase
	effects   Effects
	cluster   Cluster
}

// Apply returns the record after event. It does not modify current. It is the only function that changes the phase.
func Apply(current Record, cluster Cluster, event Event) (Record, Effects, error) {
	t := transition{Record: current.Clone(), nextPhase: current.Phase, cluster: cluster}
	if err := event.apply(&t); err != nil {
		return current, Effects{}, err
	}
	if t.nextPhase != current.Phase && !slices.Contains(nextPhases[current.Phase], t.nextPhase) {
		return current, Effects{}, fmt.Errorf("the migration cannot move from phase %s to %s", current.Phase, t.nextPhase)
	}
	t.Version, t.Phase, t.ServerUUID = RecordVersion, t.nextPhase, gtid.FormatUUID(cluster.ServerUUID)
	return t.Record, t.effects, nil
}

// restrictAccess sets mode for the migrated databases.
func (t *transition) restrictAccess(mode logentry.AccessMode) {
	t.effects.AccessPolicy = &logentry.AccessPolicy{Mode: mode, Databases: t.Databases}
}

func (t *transition) openAccess() {
	t.effects.AccessPolicy = &logentry.AccessPolicy{Mode: logentry.AccessOpen}
}

// CheckPhase returns ErrSuperseded unless r has the phase and the attempt of expected. The leader checks that before it
// applies the outcome of a step, so an attempt is either aborted or completed, never both.
func (r *Record) CheckPhase(expected *Record) error {
	if r.Phase != expected.Phase || r.AttemptNumber != expected.AttemptNumber {
		return ErrSuperseded
	}
	return nil
}

// RecordKept is the event of a commit that depends on the record and does not change it.
type RecordKept struct{}

func (RecordKept) apply(*transition) error { return nil }
