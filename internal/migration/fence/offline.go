package fence

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/proxy"
)

// After Finish, the old source no longer receives the cluster's writes. offline_mode makes a forgotten client fail instead of reading stale rows.

// proxiedReadTimeout bounds the wait for the proxied reads that began before the cutover, which offline_mode would interrupt.
const proxiedReadTimeout = time.Minute

// storedFenceTimeout allows for thousands of databases.
const storedFenceTimeout = time.Minute

// RetireSource stores the fence in the source's data, and takes it offline if current.Cleanup asks for that. It returns sentences
// about the outcome, for the result of Finish.
func RetireSource(ctx context.Context, store *recordstore.Store, current state.Record) string {
	if current.HasUsedProxy {
		waitForProxiedReads(ctx, current.Source)
	}
	var fenceNote, offlineNote string
	var fenceError error
	isFenceStored := false
	offlineContext, cancel := context.WithTimeout(ctx, StepTimeout)
	defer cancel()
	err := poll.Retry(offlineContext, source.IsTransient, func(connectContext context.Context) error {
		session, err := OpenSession(connectContext, store, current)
		if err != nil {
			return err
		}
		defer session.Close()
		if !isFenceStored { // offline_mode may lock the migration's own account out.
			fenceContext, cancel := context.WithTimeout(ctx, storedFenceTimeout)
			defer cancel()
			fenceNote, fenceError = session.storeFence(fenceContext, current)
			isFenceStored = fenceError == nil
		}
		if current.Cleanup.SetsOfflineMode {
			stepContext, cancel := context.WithTimeout(ctx, StepTimeout)
			defer cancel()
			offlineNote, err = session.setOfflineMode(stepContext, current)
		}
		return err
	})
	if err != nil && current.Cleanup.SetsOfflineMode {
		offlineNote = "warning: the source stays readable, and its clients get stale rows: " + state.DescribeError(err) + "\n" + offlineNote
	}
	if cause := cmp.Or(fenceError, err); !isFenceStored && !current.Fence.IsExternal {
		fenceNote = "warning: a restart with other options could make the source writable: " + state.DescribeError(cause) + "\n" + fenceNote
	}
	return strings.TrimSpace(strings.TrimSpace(offlineNote) + "\n" + fenceNote)
}

func (s Session) setOfflineMode(ctx context.Context, current state.Record) (note string, err error) {
	if !s.Profile().HasServerOptions {
		return "", errors.New("it has no offline_mode")
	}
	if cause := s.validateCompleteMigration(ctx, current); source.IsTransient(cause) {
		return "", cause
	} else if cause != nil {
		note, err := s.lockStaleReaders(ctx, current)
		if err != nil && !source.IsAccessDenied(err) {
			s.store.Logger.Warn("the accounts of the migrated databases could not be locked on the source", "error", err)
		}
		return note, cause
	}
	if s.Profile().HasReadOnlyAdminPrivilege { // storeFence has locked the accounts.
		_, err := s.endDirectSessions(ctx, current)
		return "", err
	}
	statement := "SET " + s.Profile().DurableScope + " offline_mode = "
	if err := s.Execute(ctx, statement+"ON"); err != nil {
		return "", err
	}
	return "The source now accepts only accounts with CONNECTION_ADMIN or SUPER. To undo that, run " + statement + "OFF there.", nil
}

// findDatabasesWithOwnTables returns the databases in which the source may have created tables after the cutover. Without
// transactions of its own, it only has more than the cluster where that has dropped something.
func (s Session) findDatabasesWithOwnTables(ctx context.Context, current state.Record) (map[string]bool, error) {
	databases, applied := map[string]bool{}, s.store.Machine.State()
	executed, err := s.ReadExecutedGTIDSet(ctx)
	if err != nil || applied.ExecutedGTIDSet().ContainsSet(executed.Subtract(current.ImplicitTruncations)) {
		return databases, err
	}
	selected, err := source.ListMigratedDatabases(ctx, s.Conn, current.Selection)
	if err != nil || len(selected) == 0 {
		return databases, err
	}
	for _, database := range selected {
		if applied.Catalog.Database(database) == nil {
			databases[database] = true
		}
	}
	rows, err := s.Query(ctx, "SELECT TABLE_SCHEMA, TABLE_NAME FROM information_schema.TABLES WHERE TABLE_TYPE = 'BASE TABLE' AND TABLE_SCHEMA IN ("+source.FormatStringList(selected)+")")
	for _, row := range rows {
		if applied.Catalog.Table(row[0], row[1]) == nil {
			databases[row[0]] = true
		}
	}
	return databases, err
}

// validateCompleteMigration returns nil if the source has no data that was not migrated.
func (s Session) validateCompleteMigration(ctx context.Context, current state.Record) error {
	if len(current.ExcludedTables) > 0 {
		return errors.New("it has excluded tables")
	}
	databases, err := s.ListDatabases(ctx, nil)
	if err != nil {
		return err
	}
	hasOwnTables, err := s.findDatabasesWithOwnTables(ctx, current)
	if err != nil {
		return err
	}
	for _, database := range databases {
		if !current.IncludesDatabase(database) {
			return fmt.Errorf("database %s was not migrated", catalog.QuoteIdentifier(database))
		} else if hasOwnTables[database] {
			return fmt.Errorf("database %s has data that was created after the cutover", catalog.QuoteIdentifier(database))
		}
	}
	// Only an account that sees every database is told that one does not exist.
	if err := s.Execute(ctx, "SHOW TABLES FROM "+catalog.QuoteIdentifier(rand.Text())); source.IsAccessDenied(err) {
		return errors.New("it may have databases that the migration's account cannot see")
	} else if source.GetErrorNumber(err) != sqlerror.UnknownDatabase {
		return err
	}
	return nil
}

// waitForProxiedReads also returns after an error, which the caller's next session reports. After a read, a node exports the
// session's state in several round trips, and then closes it. So only a session that stays idle, that of an unreachable node, is ignored.
func waitForProxiedReads(ctx context.Context, config source.Config) {
	const pollInterval, idleTimeout = 100 * time.Millisecond, 5 * time.Second
	connectContext, cancelConnect := context.WithTimeout(ctx, StepTimeout)
	defer cancelConnect()
	conn, err := source.Connect(connectContext, config)
	if err != nil {
		return
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, proxiedReadTimeout)
	defer cancel()
	for lastActiveTime := time.Now(); time.Since(lastActiveTime) < idleTimeout; {
		rows, _ := conn.Query(ctx, "SELECT PROCESSLIST_COMMAND <> 'Sleep' FROM performance_schema.threads JOIN performance_schema.session_connect_attrs "+
			"USING (PROCESSLIST_ID) WHERE ATTR_NAME = "+catalog.QuoteString(proxy.NodeAttribute)+" ORDER BY 1 DESC LIMIT 1")
		if len(rows) == 0 || poll.Sleep(ctx, pollInterval) != nil {
			return
		}
		if rows[0][0] == "1" {
			lastActiveTime = time.Now()
		}
	}
}
