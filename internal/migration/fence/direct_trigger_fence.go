package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
)

// An account that cannot use ExecuteUnderFence creates the fence triggers on its own session, under read_only. A privileged client
// can write meanwhile, so that precedes the reading of the final GTID set. It is part of the freeze, and therefore bounded.

// directTriggerTimeout is the time after which the freeze starts no further table's triggers.
const directTriggerTimeout = 2 * time.Second

// trustVariable must be on for an account without SUPER to create or drop a trigger on a server with a binlog.
const trustVariable = "log_bin_trust_function_creators"

// PlanDirectTriggerFence returns nil if the source gets another stored fence, or if an abort could not remove this one.
func PlanDirectTriggerFence(ctx context.Context, conn *source.Conn, current state.Record, method state.Fence) (*state.DirectTriggerFence, error) {
	if method.DirectTriggers != nil || method.IsExternal || method.WasSuperReadOnly || method.Schemas != nil || !conn.Profile().HasDynamicPrivileges {
		return method.DirectTriggers, nil
	}
	access, err := conn.ReadOwnAccess(ctx)
	if err != nil || preflight.MayExecuteUnderFence(access) || !access.HasGlobal(accounts.Super, "CONNECTION_ADMIN") || !access.HasGlobal(accounts.Super, "SYSTEM_VARIABLES_ADMIN") {
		return nil, err
	}
	// An abort must be able to end any reader that blocks DROP TRIGGER. SUPER does not imply SYSTEM_USER.
	if !access.HasGlobal(0, "SYSTEM_USER") {
		return nil, nil
	}
	databases, err := source.ListMigratedDatabases(ctx, conn, current.Selection)
	if err != nil || !hasTriggerPrivilege(access, databases) {
		return nil, err
	}
	if _, err := (mysqlServer{conn}).listNamedLocks(ctx); errors.Is(err, errNamedLocksHidden) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value, err := conn.ReadVariable(ctx, trustVariable)
	return &state.DirectTriggerFence{TrustedFunctionCreators: value == "1"}, err
}

// createDirectTriggers ends no session. It skips a table whose triggers the source rejects, as after a lock timeout.
func (s Session) createDirectTriggers(ctx context.Context, current state.Record) error {
	if current.Fence.DirectTriggers == nil {
		return nil
	}
	deadline := time.Now().Add(min(directTriggerTimeout, current.Attempt.Timeout/4))
	alterations, err := s.listMissingMigratedTriggers(ctx, current)
	if err != nil {
		return err
	}
	lockedTables, err := s.Query(ctx, "SELECT DISTINCT OBJECT_SCHEMA, OBJECT_NAME FROM performance_schema.metadata_locks WHERE OBJECT_TYPE = 'TABLE'")
	if err != nil {
		return err
	}
	// Each table in use can cost a lock timeout, so those come last.
	var unused, inUse []tableAlteration
	for _, alteration := range alterations {
		if slices.ContainsFunc(lockedTables, func(row []string) bool { return row[0] == alteration.table.Database && row[1] == alteration.table.Name }) {
			inUse = append(inUse, alteration)
		} else {
			unused = append(unused, alteration)
		}
	}
	err = s.alterTablesUnderReadOnly(ctx, current, append(unused, inUse...), func(alteration tableAlteration) error {
		if time.Now().After(deadline) {
			return nil
		}
		err := s.Execute(ctx, alteration.statements...)
		if source.IsRejection(err) || source.GetErrorNumber(err) == sqlerror.LockWaitTimeout {
			s.store.Logger.Warn("a table of the source gets no fence triggers", "table", catalog.QuoteQualifiedName(alteration.table.Database, alteration.table.Name), "error", err)
			return nil
		}
		return err
	})
	return cmp.Or(err, s.ensureSuperReadOnly(ctx, current.Source))
}

func (s Session) listMissingMigratedTriggers(ctx context.Context, current state.Record) ([]tableAlteration, error) {
	databases, err := source.ListMigratedDatabases(ctx, s.Conn, current.Selection)
	if err != nil {
		return nil, err
	}
	return s.listMissingTriggers(ctx, current.Selection, databases)
}

// dropDirectTriggers is idempotent, and ends the sessions that block it. It may leave super_read_only off.
func (s Session) dropDirectTriggers(ctx context.Context, current state.Record) error {
	if current.Fence.DirectTriggers == nil {
		return nil
	}
	databases, err := source.ListMigratedDatabases(ctx, s.Conn, current.Selection)
	if err != nil {
		return err
	}
	removals, err := s.listTriggerRemovals(ctx, current.Selection, databases)
	if err != nil {
		return err
	}
	if len(removals) > 0 {
		if err := s.endBackupLockHolders(ctx); err != nil {
			return err
		}
		stop, err := s.startEndingLockHolders(ctx, current.Source, databases, fmt.Sprint("t.PROCESSLIST_ID = ", s.ConnectionID()))
		if err != nil {
			return err
		}
		defer stop()
	}
	return s.alterTablesUnderReadOnly(ctx, current, removals, func(removal tableAlteration) error { return s.Execute(ctx, removal.statements...) })
}

// endBackupLockHolders kills the sessions that have run LOCK INSTANCE FOR BACKUP, which blocks DROP TRIGGER. They have done so within the freeze.
func (s Session) endBackupLockHolders(ctx context.Context) error {
	rows, err := s.Query(ctx, "SELECT t.PROCESSLIST_ID FROM performance_schema.metadata_locks l JOIN performance_schema.threads t ON t.THREAD_ID = l.OWNER_THREAD_ID "+
		"WHERE l.OBJECT_TYPE = 'BACKUP LOCK' AND l.LOCK_TYPE = 'SHARED' AND t.PROCESSLIST_ID IS NOT NULL")
	for index := 0; err == nil && index < len(rows); index++ {
		var id uint64
		if id, err = strconv.ParseUint(rows[index][0], 10, 64); err == nil {
			err = KillSession(ctx, s.Conn, id)
		}
	}
	return err
}

// alterTablesUnderReadOnly calls alter without a binlog, and with super_read_only off. It also restores a trustVariable that an earlier session has left on.
func (s Session) alterTablesUnderReadOnly(ctx context.Context, current state.Record, alterations []tableAlteration, alter func(tableAlteration) error) (err error) {
	if len(alterations) > 0 {
		err = s.Execute(ctx, disableBinlog, "SET GLOBAL "+trustVariable+" = ON", "SET GLOBAL super_read_only = OFF")
		for index := 0; err == nil && index < len(alterations); index++ {
			err = alter(alterations[index])
		}
		err = cmp.Or(err, s.Execute(ctx, enableBinlog))
	}
	value, readError := s.ReadVariable(ctx, trustVariable)
	if readError != nil || value != "1" || current.Fence.DirectTriggers.TrustedFunctionCreators {
		return cmp.Or(err, readError)
	}
	return cmp.Or(err, s.Execute(ctx, "SET GLOBAL "+trustVariable+" = OFF"))
}

// hasCompleteDirectTriggers reports whether the cutover has left no migrated table without triggers, and the account can store no other fence.
func (s Session) hasCompleteDirectTriggers(ctx context.Context, current state.Record) (bool, error) {
	if current.Fence.DirectTriggers == nil {
		return false, nil
	}
	if access, err := s.ReadOwnAccess(ctx); err != nil || preflight.MayExecuteUnderFence(access) {
		return false, err
	}
	missing, err := s.listMissingMigratedTriggers(ctx, current)
	return err == nil && len(missing) == 0, err
}
