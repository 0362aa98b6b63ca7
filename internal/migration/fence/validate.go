package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// No SQL statement makes MySQL 5.7 read-only across a restart, or shows its option file. So the operator
// sets the option and confirms it. See journal/mysql-5.7.md.
func newFencePersistenceError(server *profile.Profile) error {
	return fmt.Errorf("%s has no SET PERSIST, so a restart would unfence the source; add %s=ON to the "+
		"[mysqld] section of its option file, without restarting it, and pass --source-restarts-read-only", server.Name, server.FenceVariable)
}

// Options are the fields of a cutover request that concern the fence.
type Options struct{ ExternalFence, SourceRestartsReadOnly, NoReverseStream bool }

// checkFencePersistence refuses a source whose super_read_only would end at a restart.
func checkFencePersistence(ctx context.Context, conn *source.Conn, request Options) (notes []string, err error) {
	switch {
	case request.ExternalFence:
		return nil, nil
	case !conn.Profile().HasPersistedVariables && request.SourceRestartsReadOnly:
		return []string{"The source's option file keeps it read-only after a restart. After a rollback, remove " + conn.Profile().FenceVariable + " from that file."}, nil
	case !conn.Profile().HasPersistedVariables:
		return nil, newFencePersistenceError(conn.Profile())
	}
	if loadsPersisted, err := conn.ReadVariable(ctx, "persisted_globals_load"); err != nil || loadsPersisted == "1" {
		return nil, err
	}
	return nil, errors.New("the source runs with persisted_globals_load=OFF, so a restart would unfence it; " +
		"turn that on, or add super_read_only=ON to its options, set it, and use --external-fence")
}

// Validate rejects a source that cannot be fenced, and returns the notes for the result.
func Validate(ctx context.Context, conn *source.Conn, request Options) ([]string, error) {
	if conn.Profile().IsCluster {
		return []string{"The source is a Transload server, which cannot act as a replica: there is no reverse stream, and rollback is not possible."}, nil
	}
	if err := rejectReplicationChannels(ctx, conn, request.ExternalFence); err != nil {
		return nil, err
	}
	notes, err := checkFencePersistence(ctx, conn, request)
	if request.NoReverseStream {
		notes = append(notes, "The reverse stream is turned off, so rollback is not possible.")
	}
	return notes, err
}

// CheckUnfencePrivileges keeps a rollback from entering state.PhaseRestoringSource, in which neither side accepts writes, if it could not
// leave that. It needs a new session, because an existing one keeps its login and global privileges.
func CheckUnfencePrivileges(ctx context.Context, current state.Record) error {
	if current.Fence.ChannelControl.IsManaged() { // A channel that remains receives nothing more.
		return nil
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	// The receiver is running, and ProbeChannel does not exist. Together they need the privileges for the removal of the reverse stream.
	if err = (Channel{Conn: conn, Name: ReverseChannel}).Start(ctx, Receiver); !source.IsAccessDenied(err) {
		err = Channel{Conn: conn, Name: ProbeChannel}.Remove(ctx)
	}
	if err == nil && !current.Fence.IsExternal {
		err = cmp.Or(conn.ActivateFenceRole(ctx), conn.Execute(ctx, "SET GLOBAL read_only = @@global.read_only"), checkSchemaFencePrivileges(ctx, conn, current))
	}
	if source.IsAccessDenied(err) || errors.Is(err, errMissingPrivilege) {
		return fmt.Errorf("the source account can no longer lift the fence; grant it its privileges again on the cluster: %w", err)
	}
	return err
}

var errMissingPrivilege = errors.New("the read-only databases need ALTER and CONNECTION_ADMIN")

func checkSchemaFencePrivileges(ctx context.Context, conn *source.Conn, current state.Record) error {
	if !current.Fence.RequiresSchemaFence() {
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

// validateStoredFencePrivileges fails if the account cannot store the fence in the source's data after the freeze.
func validateStoredFencePrivileges(ctx context.Context, conn *source.Conn) error {
	if !conn.Profile().HasReplication {
		return nil
	}
	access, err := conn.ReadOwnAccess(ctx)
	if err != nil || preflight.MayExecuteUnderFence(access) {
		return err
	}
	return errors.New("cannot cut over: the source account cannot store the fence in the source's data, so a restart with other options would make the source writable. " +
		"Grant it " + conn.Profile().Privileges.ControlReplication + " and RELOAD, or stop all writes yourself and pass --external-fence")
}
