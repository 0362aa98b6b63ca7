package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// Any source can restart with options that lift super_read_only. One that needs no schema fence in the freeze therefore gets
// a supplementary one. ALTER SCHEMA locks every table of its database, so that fence is set after the freeze of a cutover,
// and lifted before that of a rollback, except in databases that are in use. super_read_only stays on in both steps.
// A version without read-only databases gets the triggers of trigger_fence.go at the same times.

const supplementaryFenceNote = "The source's migrated databases also become read-only, so that a restart with other options accepts no write. " + schemaFenceRemedy

// ListSchemaFenceNotes describes the stored fence that a cutover with method leaves on the source.
func ListSchemaFenceNotes(conn *source.Conn, method state.Fence) []string {
	if method.IsExternal || method.Schemas != nil || !conn.Profile().HasReplication {
		return nil
	}
	if usesTriggerFence(conn, method) {
		return append(formatMariaDBFenceNote(method), "The source's migrated tables also get "+formatTriggerFenceEffect(conn.Profile()))
	}
	return []string{supplementaryFenceNote}
}

// SupplementaryFence keeps that fence complete during one session. The zero value is ready for use.
type SupplementaryFence struct {
	// blockedSince is zero unless a database of the last call stayed writable.
	blockedSince  time.Time
	nextRetryTime time.Time
	triggers      triggerFence
	// HasRemainingWork means that the last call of Extend has ended early, although nothing has blocked it.
	HasRemainingWork bool
}

// Extend makes the next writable databases read-only. It leaves the holders of their metadata locks alone for proxiedReadTimeout.
// A statement that the source rejects is only logged, because the reverse stream must continue.
func (f *SupplementaryFence) Extend(ctx context.Context, session Session, expected state.Record) error {
	const retryDelay = 5 * time.Second
	if f.HasRemainingWork = false; expected.Fence.IsExternal || !session.Profile().HasReplication || time.Now().Before(f.nextRetryTime) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, StepTimeout)
	defer cancel()
	extend := f.extendSchemaFence
	if usesTriggerFence(session.Conn, expected.Fence) {
		extend = f.extendTriggerFence
	}
	err := extend(ctx, session, expected)
	if f.HasRemainingWork = errors.Is(err, ErrAlterationsRemain); f.HasRemainingWork {
		return nil
	}
	if errors.Is(err, source.ErrRetry) || errors.Is(err, errMissingTriggerPrivileges) || source.GetErrorNumber(err) != 0 {
		session.store.Logger.Warn("a restart of the old source with other options could make it writable", "error", err)
		f.nextRetryTime = time.Now().Add(retryDelay)
		return nil
	}
	return err
}

func (f *SupplementaryFence) extendTriggerFence(ctx context.Context, session Session, _ state.Record) error {
	current, err := session.store.Read()
	if err != nil || current.Phase != state.PhaseCompleted {
		return err
	}
	err = f.triggers.extend(ctx, session, current, !f.blockedSince.IsZero() && time.Since(f.blockedSince) > proxiedReadTimeout)
	if err == nil || errors.Is(err, ErrAlterationsRemain) {
		f.blockedSince = time.Time{}
	} else if f.blockedSince.IsZero() {
		f.blockedSince = time.Now()
	}
	return err
}

func (f *SupplementaryFence) extendSchemaFence(ctx context.Context, session Session, expected state.Record) error {
	current, err := session.planSupplementaryFence(ctx, expected)
	if err != nil || current.Phase != state.PhaseCompleted || current.Fence.RequiresSchemaFence() {
		return err
	}
	databases, err := session.listDatabasesToAlter(ctx, current, true)
	schema := session.store.Machine.State().Catalog
	databases = slices.DeleteFunc(databases, func(name string) bool { return schema.Database(name) == nil })
	if err != nil || len(databases) == 0 {
		f.blockedSince = time.Time{}
		return err
	}
	// An administrator who has lifted both fences is repairing the source.
	if found, err := Read(ctx, session.Conn); err != nil || !found.WasSuperReadOnly {
		return err
	}
	if f.blockedSince.IsZero() {
		f.blockedSince = time.Now()
	}
	mayEndSessions := time.Since(f.blockedSince) > proxiedReadTimeout
	if !mayEndSessions {
		if databases, err = session.omitDatabasesInUse(ctx, databases); err != nil {
			return err
		}
	}
	err = session.alterSchemaBatch(ctx, current, databases[:min(len(databases), MaintenanceBatchSize)], true, mayEndSessions)
	if err == nil && len(databases) > MaintenanceBatchSize {
		return ErrAlterationsRemain
	}
	return err
}

// planSupplementaryFence returns the present record, which has a schema fence.
func (s Session) planSupplementaryFence(ctx context.Context, expected state.Record) (state.Record, error) {
	current, err := s.store.Read()
	if err != nil || current.Fence.Schemas != nil {
		return current, err
	}
	readOnly, err := listReadOnlyDatabases(ctx, s.Conn)
	if err != nil {
		return current, err
	}
	current.Fence.Schemas = &state.SchemaFence{AlreadyReadOnly: readOnly, IsSupplementary: true}
	return current, s.store.CommitEvent(&expected, state.SchemaFencePlanned{Schemas: current.Fence.Schemas})
}

// omitDatabasesInUse removes the databases in which a session keeps a metadata lock.
func (s Session) omitDatabasesInUse(ctx context.Context, databases []string) ([]string, error) {
	held, err := listLastingLocks(ctx, s.Conn, databases, s.ConnectionID(), "")
	if err != nil && !source.IsAccessDenied(err) {
		return nil, err
	}
	for lock := range held {
		databases = slices.DeleteFunc(databases, func(name string) bool { return name == lock.database })
	}
	return databases, nil
}

func (s Session) listSupplementaryFence(ctx context.Context) (current state.Record, databases []string, err error) {
	if current, err = s.store.Read(); err == nil && current.Fence.HasSupplementarySchemaFence() {
		databases, err = s.listDatabasesToAlter(ctx, current, false)
	}
	return current, databases, err
}

// LiftUnusedSupplementaryFence precedes the freeze of a rollback. It ends no session, and skips the databases that are in use.
// It returns ErrAlterationsRemain after about timeout.
func (s Session) LiftUnusedSupplementaryFence(ctx context.Context, timeout time.Duration) error {
	current, databases, err := s.listSupplementaryFence(ctx)
	if err == nil {
		err = s.liftTriggerFence(ctx, current, false, timeout)
	}
	// A session can take a lock after the check of its batch. Each such failure costs a lock timeout.
	const maxFailureCount = 4
	startTime, hasAdvanced := time.Now(), false
	for failureCount := 0; err == nil && len(databases) > 0; {
		if hasAdvanced && time.Since(startTime) > timeout {
			return ErrAlterationsRemain
		}
		batchSize := min(len(databases), MaintenanceBatchSize)
		var unused []string
		if unused, err = s.omitDatabasesInUse(ctx, slices.Clone(databases[:batchSize])); err == nil {
			err = s.alterSchemaBatch(ctx, current, unused, false, false)
		}
		if !errors.Is(err, source.ErrRetry) {
			databases, hasAdvanced = databases[batchSize:], hasAdvanced || len(unused) > 0
		} else if failureCount++; failureCount < maxFailureCount {
			err = nil
		}
	}
	return err
}

// LiftSupplementaryFence lifts the rest, and ends the sessions that block that. A lock that remains aborts the rollback at once.
func (s Session) LiftSupplementaryFence(ctx context.Context) error {
	const maxAttemptCount = 2
	for attemptCount := 1; ; attemptCount++ {
		current, databases, err := s.listSupplementaryFence(ctx)
		if err == nil {
			err = cmp.Or(s.alterSchemasInBatches(ctx, current, databases, false, true), s.liftTriggerFence(ctx, current, true, storedFenceTimeout))
		}
		if !errors.Is(err, source.ErrRetry) {
			return err
		} else if attemptCount == maxAttemptCount {
			return fmt.Errorf("the source's databases stay read-only: %s", err.Error())
		}
	}
}
