package fence

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// Release 89daf07a accepted an account that cannot use ExecuteUnderFence, and created some fence triggers within the freeze.
// This file lifts such a fence, which a migration's record may still describe.

// trustVariable must be on for an account without SUPER to create or drop a trigger on a server with a binlog.
const trustVariable = "log_bin_trust_function_creators"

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
	return s.alterTablesUnderReadOnly(ctx, current, removals)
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

// alterTablesUnderReadOnly runs alterations without a binlog, and with super_read_only off. It also restores a trustVariable that an earlier session has left on.
func (s Session) alterTablesUnderReadOnly(ctx context.Context, current state.Record, alterations []tableAlteration) (err error) {
	if len(alterations) > 0 {
		err = s.Execute(ctx, disableBinlog, "SET GLOBAL "+trustVariable+" = ON", "SET GLOBAL super_read_only = OFF")
		for index := 0; err == nil && index < len(alterations); index++ {
			err = s.Execute(ctx, alterations[index].statements...)
		}
		err = cmp.Or(err, s.Execute(ctx, enableBinlog))
	}
	value, readError := s.ReadVariable(ctx, trustVariable)
	if readError != nil || value != "1" || current.Fence.DirectTriggers.TrustedFunctionCreators {
		return cmp.Or(err, readError)
	}
	return cmp.Or(err, s.Execute(ctx, "SET GLOBAL "+trustVariable+" = OFF"))
}
