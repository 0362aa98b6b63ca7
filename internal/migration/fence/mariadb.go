package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/mariadb"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
)

// MariaDB has no super_read_only: an account with READ_ONLY ADMIN writes despite read_only. The fence therefore revokes that privilege,
// which lasts over a restart, and ends the sessions that still have it. Only the migration's own account keeps it, since an abort needs
// it. The trigger fence, which follows the freeze, binds that account too. See journal/mariadb.md.

type mariaDBServer struct{ mysqlServer }

// listExemptAccounts returns the quoted accounts and roles with READ_ONLY ADMIN, other than the session's own account.
func listExemptAccounts(ctx context.Context, conn *source.Conn) (names []string, err error) {
	own, err := conn.QueryRow(ctx, "SELECT CURRENT_USER()", 1)
	if err != nil {
		return nil, err
	}
	listed, err := conn.ListMariaDBAccounts(ctx)
	isOwnExempt := false
	for _, account := range listed {
		if !slices.ContainsFunc(account.Grants, func(text string) bool {
			grant, _ := mariadb.ParseGrant(text)
			return grant.Grantee == account.Name && grant.HasGlobal(mariadb.ReadOnlyAdmin)
		}) {
			continue
		} else if account.Name.User+"@"+account.Name.Host == own[0] {
			isOwnExempt = true
		} else {
			names = append(names, account.Quote())
		}
	}
	if err == nil && !isOwnExempt {
		return nil, fmt.Errorf("the fence would take %s from the role of the source account; grant it to the account itself", mariadb.ReadOnlyAdmin)
	}
	return names, err
}

// planMariaDBFence completes method, which has the result of Read.
func planMariaDBFence(ctx context.Context, conn *source.Conn, current state.Record, method state.Fence) (_ state.Fence, err error) {
	if err := preflight.ValidateMariaDBFencePrivileges(ctx, conn); err != nil {
		return method, fmt.Errorf("%w; grant them, or stop all writes yourself and use --external-fence", err)
	}
	if err := preflight.RejectExemptProcedures(ctx, conn); err != nil {
		return method, fmt.Errorf("%w; %s", err, preflight.ExemptProcedureHint)
	}
	method.ExemptAccounts, err = listExemptAccounts(ctx, conn)
	if leftover := current.Fence; current.HasLeftoverFence && !leftover.IsExternal {
		method.WasReadOnly, method.StopsEventScheduler = method.WasReadOnly && leftover.WasReadOnly, leftover.StopsEventScheduler
		method.ExemptAccounts = slices.Compact(slices.Sorted(slices.Values(append(method.ExemptAccounts, leftover.ExemptAccounts...))))
	}
	return method, err
}

func formatMariaDBFenceNote(method state.Fence) []string {
	if len(method.ExemptAccounts) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("The source's other accounts have lost %s. To undo that, run this with the migration's account and sql_log_bin = 0: GRANT %[1]s ON *.* TO %s",
		mariadb.ReadOnlyAdmin, strings.Join(method.ExemptAccounts, ", "))}
}

func (s mariaDBServer) completeFence(ctx context.Context, session Session, current state.Record) error {
	if err := rejectReplicationChannels(ctx, s.conn, current.Fence.IsExternal); err != nil {
		return err
	}
	if !current.Fence.IsExternal {
		if err := session.revokeExemptions(ctx, current); err != nil {
			return err
		}
	}
	if err := session.drainXATransactions(ctx); err != nil {
		return err
	}
	return s.syncBinlog(ctx)
}

// revokeExemptions returns once only the migration's own sessions can write under read_only.
func (s Session) revokeExemptions(ctx context.Context, current state.Record) error {
	for {
		exempt, err := listExemptAccounts(ctx, s.Conn)
		if err != nil {
			return err
		}
		// An abort restores only the recorded accounts.
		if index := slices.IndexFunc(exempt, func(name string) bool { return !slices.Contains(current.Fence.ExemptAccounts, name) }); index >= 0 {
			return fmt.Errorf("%s has got %s during the cutover; repeat the command", exempt[index], mariadb.ReadOnlyAdmin)
		} else if len(exempt) > 0 {
			err = s.executeWithSettings(ctx, disableBinlog, "REVOKE "+mariadb.ReadOnlyAdmin+" ON *.* FROM "+strings.Join(exempt, ", "))
		}
		if err == nil {
			err = s.endSessionsAndWait(ctx)
		}
		if err != nil {
			return err
		}
		// A session may have granted it again, or lifted read_only, before its end.
		if exempt, err = listExemptAccounts(ctx, s.Conn); err != nil {
			return err
		}
		if found, err := Read(ctx, s.Conn); err != nil || len(exempt) == 0 && found.WasReadOnly {
			return err
		} else if !found.WasReadOnly {
			return fmt.Errorf("a session has lifted read_only: %w", source.ErrRetry)
		}
	}
}

// endSessionsAndWait ends the present sessions of clients, each of which keeps the global privileges of its login.
func (s Session) endSessionsAndWait(ctx context.Context) error {
	ids, err := s.ListClientSessionIDs(ctx)
	if err != nil || len(ids) == 0 {
		return err
	}
	if deniedIDs, err := s.KillSessions(ctx, ids); err != nil {
		return err
	} else if len(deniedIDs) > 0 {
		return fmt.Errorf("connection %d of the source may be exempt from read_only: %w", deniedIDs[0], errKillDenied)
	}
	list := strings.Trim(strings.ReplaceAll(fmt.Sprint(ids), " ", ","), "[]")
	for {
		if remaining, err := s.Query(ctx, "SELECT ID FROM information_schema.PROCESSLIST WHERE ID IN ("+list+")"); err != nil || len(remaining) == 0 {
			return err
		}
		if err := poll.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
}

// restoreExemptions is idempotent. It skips an account that no longer exists, which GRANT could create.
func (s Session) restoreExemptions(ctx context.Context, method state.Fence) error {
	if len(method.ExemptAccounts) == 0 {
		return nil
	}
	listed, err := s.ListMariaDBAccounts(ctx)
	var names []string
	for _, account := range listed {
		if slices.Contains(method.ExemptAccounts, account.Quote()) {
			names = append(names, account.Quote())
		}
	}
	if err != nil || len(names) == 0 {
		return err
	}
	return s.executeWithSettings(ctx, disableBinlog, "GRANT "+mariadb.ReadOnlyAdmin+" ON *.* TO "+strings.Join(names, ", "))
}

func (mariaDBServer) listUnfenceStatements(unfenceScope, state.PersistedValue) []string { return nil }

// listClients counts every session of ownUser as the migration's.
func (s mariaDBServer) listClients(ctx context.Context, ownUser string, _ func() map[string]proxy.Response) ([]sourceClient, error) {
	return queryClients(ctx, s.conn, "SELECT ID, USER, SUBSTRING_INDEX(HOST, ':', 1), '', '"+ownLibraryName+"' FROM information_schema.PROCESSLIST "+
		"WHERE USER NOT IN ('system user', 'event_scheduler', 'unauthenticated user') AND COMMAND NOT IN ('Daemon', 'Killed')", ownUser)
}

func (mariaDBServer) listNamedLocks(context.Context) ([]namedLockRequest, error) {
	return nil, errNamedLocksHidden
}

func rejectMariaDBPrimaries(ctx context.Context, conn *source.Conn) error {
	count, err := preflight.CountMariaDBPrimaries(ctx, conn)
	if count > 0 {
		return errors.New("the source has a replication connection, whose writes bypass read_only; migrate from its primary, or run RESET SLAVE ALL once that has stopped for good")
	}
	return err
}

// executeUnlogged is ExecuteUnderFence for an account that is exempt from read_only.
func (s Session) executeUnlogged(ctx context.Context, statements []string) error {
	err := s.executeWithSettings(ctx, append([]string{disableBinlog}, statements...)...)
	if source.GetErrorNumber(err) != 0 {
		s.store.Logger.Warn("the old source has rejected a statement", "error", err)
		return nil
	}
	return err
}
