// Package unlogged copies at a cutover the state of the source that its binlog does not carry: AUTO_INCREMENT values that
// rollbacks and deletes used up, global settings, direct edits of the grant tables, and the runs of events.
//
// Accounts and counters take long to read. They are therefore read before the freeze, each after a proof that any later
// change alters. The freeze reads the proofs again, and only what they do not cover.
package unlogged

import (
	"context"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/events"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Snapshot is one reading of the source. The zero value has read nothing. A method never modifies what a copy shares.
type Snapshot struct {
	// ServerStart is the result of ReadServerStart, or empty for a source that has none.
	ServerStart string
	// Databases are the migrated ones.
	Databases []string
	Server    *load.ServerState
	Counters  Counters

	accountsProof string
	events        sourceEvents
}

// ReadServerState updates ServerStart, Databases and Server.
func (s *Snapshot) ReadServerState(ctx context.Context, conn *source.Conn, selection source.Selection) (err error) {
	if s.Databases, err = source.ListMigratedDatabases(ctx, conn, selection); err != nil {
		return err
	}
	var proof string
	if conn.Profile().HasReplication {
		if s.ServerStart, err = conn.ReadServerStart(ctx); err != nil {
			return err
		}
		if proof, err = readAccountsProof(ctx, conn); err != nil {
			return err
		}
	}
	var server *load.ServerState
	if proof != "" && proof == s.accountsProof {
		server, err = s.Server.ReadSettings(ctx, conn)
	} else {
		server, err = load.ReadServerState(ctx, conn)
	}
	if err == nil {
		s.Server, s.accountsProof = server, proof
	}
	return err
}

// ReadEvents follows ReadServerState and the fence, before which a completed event may vanish while it is read.
func (s *Snapshot) ReadEvents(ctx context.Context, conn *source.Conn, readHandovers func(context.Context, *source.Conn) (map[string]events.Handover, error)) (err error) {
	if s.events.states, err = conn.ListEvents(ctx, s.Databases); err == nil {
		s.events.definitions, err = conn.ReadEventDefinitions(ctx, s.events.states)
	}
	if err == nil && len(s.events.states) > 0 {
		s.events.handovers, err = readHandovers(ctx, conn)
	}
	return err
}

// AddToTransaction gives the cluster all that s has read. applied must be at the source's final GTID set, and isSchedulerOn is its event_scheduler.
func (s *Snapshot) AddToTransaction(transaction *logentry.Transaction, applied *statemachine.State, current *state.Record, isSchedulerOn bool) error {
	for name, counter := range s.Counters.byName {
		if table := applied.Catalog.Table(name.Database, name.Name); table != nil && table.FindAutoIncrementColumn() >= 0 && counter.nextValue > 1 {
			transaction.Counters = append(transaction.Counters, logentry.CounterAdvance{ID: table.AutoIncrementCounterID, Value: counter.nextValue - 1})
		}
	}
	if err := s.Server.AddToTransaction(transaction, applied); err != nil {
		return err
	}
	transaction.Records = append(transaction.Records, s.Server.CutoverSettings...)
	return s.events.addToTransaction(transaction, applied, current, isSchedulerOn)
}
