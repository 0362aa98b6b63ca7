package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// The reverse stream also carries the statements on the migration's own account to the old source.

// replaceCredentials makes a completed migration reach the same old source with config.
func (c *leaderController) replaceCredentials(ctx context.Context, checked state.Record, config source.Config) error {
	uuid, _, err := readSourceIdentity(ctx, config)
	if err != nil {
		return err
	}
	if config.Address != checked.Source.Address && uuid != cmp.Or(checked.ComparedServerUUID, checked.SourceUUID) {
		return fmt.Errorf("cannot resume: %s is not the old source %s", config, checked.Source)
	}
	defer c.reconcileTasks()
	c.tasksMutex.Lock()
	defer c.tasksMutex.Unlock()
	err = c.commitEvent(&checked, state.CredentialsReplaced{Source: config})
	if err == nil {
		c.switchTask.ensure(c, state.TaskKey{}, nil)
	}
	return err
}

// checkUnfencePrivileges keeps a rollback from entering PhaseRestoringSource, in which neither side accepts writes, if it could not
// leave that. It needs a new session, because an existing one keeps its login and global privileges.
func checkUnfencePrivileges(ctx context.Context, current state.Record) error {
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	// The receiver is running, and probeChannel does not exist. Together they need the privileges for the removal of the reverse stream.
	if err = (channel{conn, reverseChannel}).execute(ctx, "START REPLICA IO_THREAD"); !source.IsAccessDenied(err) {
		err = channel{conn, probeChannel}.remove(ctx)
	}
	if err == nil && !current.Fence.IsExternal {
		err = cmp.Or(conn.Execute(ctx, "SET GLOBAL read_only = @@global.read_only"), checkSchemaFencePrivileges(ctx, conn, current))
	}
	if source.IsAccessDenied(err) || errors.Is(err, errMissingPrivilege) {
		return fmt.Errorf("the source account can no longer lift the fence; grant it its privileges again on the cluster: %w", err)
	}
	return err
}

var errMissingPrivilege = errors.New("the read-only databases need ALTER and CONNECTION_ADMIN")

func checkSchemaFencePrivileges(ctx context.Context, conn *source.Conn, current state.Record) error {
	if current.Fence.Schemas == nil {
		return nil
	}
	databases, err := listReadOnlyDatabases(ctx, conn)
	if err != nil {
		return err
	}
	finding, err := preflight.CheckSchemaFence(ctx, conn, slices.DeleteFunc(databases, func(name string) bool {
		return !current.IncludesDatabase(name) || slices.Contains(current.Fence.Schemas.AlreadyReadOnly, name)
	}))
	if finding != nil {
		return errMissingPrivilege
	}
	return err
}
