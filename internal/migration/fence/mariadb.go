package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/mariadb"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
)

// MariaDB has no super_read_only: an account with READ_ONLY ADMIN writes despite read_only. The fence therefore revokes that privilege
// from all accounts, which lasts over a restart, and ends the sessions that still have it. An abort and the reverse stream need it,
// so the migration's account gets it through mariadb.FenceRole, which a session must activate. See journal/mariadb.md.

type mariaDBServer struct{ mysqlServer }

// listExemptAccounts returns the quoted accounts and roles with READ_ONLY ADMIN, other than mariadb.FenceRole.
func listExemptAccounts(ctx context.Context, conn *source.Conn) (names []string, err error) {
	listed, err := conn.ListMariaDBAccounts(ctx)
	for _, account := range listed {
		if slices.ContainsFunc(account.Grants, func(text string) bool {
			grant, _ := mariadb.ParseGrant(text)
			return grant.Grantee == account.Name && grant.HasGlobal(mariadb.ReadOnlyAdmin)
		}) {
			names = append(names, account.Quote())
		}
	}
	return names, err
}

// planMariaDBFence completes method, which has the result of Read.
func planMariaDBFence(ctx context.Context, conn *source.Conn, current state.Record, method state.Fence) (_ state.Fence, err error) {
	if err := cmp.Or(conn.ActivateFenceRole(ctx), preflight.ValidateMariaDBFencePrivileges(ctx, conn)); err != nil {
		return method, fmt.Errorf("%w; grant them, or stop all writes yourself and use --external-fence", err)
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
	return []string{fmt.Sprintf("The source's accounts have lost %s. To undo that without a rollback, run this with the migration's account: SET ROLE %s; SET sql_log_bin = 0; GRANT %[1]s ON *.* TO %[3]s",
		mariadb.ReadOnlyAdmin, mariadb.FenceRole, strings.Join(method.ExemptAccounts, ", "))}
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
			err = s.executeWithSettings(ctx, disableBinlog, "CREATE ROLE IF NOT EXISTS "+mariadb.FenceRole, "GRANT "+mariadb.FenceRole+" TO CURRENT_USER WITH ADMIN OPTION",
				"GRANT "+mariadb.ReadOnlyAdmin+" ON *.* TO "+mariadb.FenceRole+" WITH GRANT OPTION", "REVOKE "+mariadb.ReadOnlyAdmin+" ON *.* FROM "+strings.Join(exempt, ", "))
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
	return s.executeWithSettings(ctx, disableBinlog, "GRANT "+mariadb.ReadOnlyAdmin+" ON *.* TO "+strings.Join(names, ", "), "DROP ROLE IF EXISTS "+mariadb.FenceRole)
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

// ExecuteUnlogged runs statements without a binlog event. The account must be exempt from read_only.
func (s Session) ExecuteUnlogged(ctx context.Context, statements ...string) error {
	return s.runWithSettings(ctx, true, func() error {
		err := s.Execute(ctx, append([]string{disableBinlog}, statements...)...)
		if source.IsRejection(err) {
			return cmp.Or(s.Execute(ctx, "ROLLBACK"), err)
		}
		return err
	})
}

// executeAsExemptAccount is ExecuteUnderFence for an account that is exempt from read_only.
func (s Session) executeAsExemptAccount(ctx context.Context, statements []string) error {
	err := s.ExecuteUnlogged(ctx, statements...)
	if source.GetErrorNumber(err) != 0 {
		s.store.Logger.Warn("the old source has rejected a statement", "error", err)
		return nil
	}
	return err
}

// IsReplayed reports whether c stands for the sessions of a leader, which hold named locks, instead of the server's own threads.
func (c Channel) IsReplayed() bool { return c.Conn.Profile().NeedsReplay }

func (c Channel) readReplayState(ctx context.Context) (ChannelState, error) {
	row, err := c.Conn.QueryRow(ctx, "SELECT IS_USED_LOCK("+profile.ReplayLock+")", 1)
	isRunning := err == nil && row[0] != ""
	return ChannelState{IsConfigured: isRunning, IsReceiverStopped: !isRunning, IsReceiving: isRunning, IsApplying: isRunning}, err
}

// endReplaySessions returns once those of any leader have ended. A running statement first gets time to end, because
// an interrupted one keeps its changes outside InnoDB.
func (c Channel) endReplaySessions(ctx context.Context) error {
	const statementTimeout = time.Second
	for startTime := time.Now(); c.Name == ReverseChannel; {
		rows, err := c.Conn.Query(ctx, fmt.Sprintf("SELECT ID, COMMAND FROM information_schema.PROCESSLIST WHERE ID IN (IS_USED_LOCK(%s), IS_USED_LOCK(%s))",
			profile.ReplayLock, profile.DirectReplayLock))
		if err != nil || len(rows) == 0 {
			return err
		}
		for _, row := range rows {
			if id, _ := strconv.ParseUint(row[0], 10, 64); row[1] == "Sleep" || time.Since(startTime) > statementTimeout {
				err = cmp.Or(err, KillSession(ctx, c.Conn, id))
			}
		}
		if err := cmp.Or(err, poll.Sleep(ctx, time.Millisecond)); err != nil {
			return err
		}
	}
	return nil
}
