package fence

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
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

// TakeSourceOffline returns a sentence about the outcome, for the result of Finish.
func TakeSourceOffline(ctx context.Context, store *recordstore.Store, current state.Record) string {
	if current.HasUsedProxy {
		waitForProxiedReads(ctx, current.Source)
	}
	ctx, cancel := context.WithTimeout(ctx, StepTimeout)
	defer cancel()
	var statement string
	err := poll.Retry(ctx, source.IsTransient, func(ctx context.Context) error {
		session, err := OpenSession(ctx, store, current)
		if err != nil {
			return err
		}
		defer session.Close()
		if !session.Capabilities().HasServerOptions {
			return errors.New("it has no offline_mode")
		}
		if err := validateCompleteMigration(ctx, session.Conn, current.Selection); err != nil {
			return err
		}
		statement = "SET " + GetDurableScope(session.Conn) + " offline_mode = "
		return session.Execute(ctx, statement+"ON")
	})
	if err != nil {
		return "warning: the source stays readable, and its clients get stale rows: " + state.DescribeError(err)
	}
	return "The source now accepts only accounts with CONNECTION_ADMIN or SUPER. To undo that, run " + statement + "OFF there."
}

// validateCompleteMigration returns nil if the source has no data outside selection.
func validateCompleteMigration(ctx context.Context, conn *source.Conn, selection source.Selection) error {
	if len(selection.ExcludedTables) > 0 {
		return errors.New("it has excluded tables")
	}
	databases, err := conn.ListDatabases(ctx, nil)
	if err != nil {
		return err
	}
	if unmigrated := slices.DeleteFunc(databases, selection.IncludesDatabase); len(unmigrated) > 0 {
		return fmt.Errorf("database %s was not migrated", catalog.QuoteIdentifier(unmigrated[0]))
	}
	// Only an account that sees every database is told that one does not exist.
	if err := conn.Execute(ctx, "SHOW TABLES FROM "+catalog.QuoteIdentifier(rand.Text())); source.IsAccessDenied(err) {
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
