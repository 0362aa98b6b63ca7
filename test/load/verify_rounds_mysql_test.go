//go:build mysql

package load_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestComparisonInRounds(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t, "--general-log", "--log-output=TABLE")
	countCommands := func(f *fixture, condition string) (count int) {
		require.NoError(f.t, f.pool.QueryRow("SELECT COUNT(*) FROM mysql.general_log WHERE argument NOT LIKE '%general_log%' AND "+condition).Scan(&count))
		return count
	}
	t.Run("EachRangeIsComparedOnceWithoutASearchForBounds", func(t *testing.T) {
		f := newFixture(t, server)
		f.execute("CREATE TABLE t (tenant INT, id INT, body TEXT, PRIMARY KEY (tenant, id), KEY (id))")
		f.insertSeries("t", "n % 4, n, REPEAT('x', 100)", 2000)
		f.load(load.Options{})
		f.execute("SET sql_log_bin = 0", "UPDATE t SET body = '' WHERE id IN (1, 1999)", "INSERT INTO t VALUES (9, 1, '')", "SET sql_log_bin = 1")
		const boundQueries = "argument LIKE '%DESC LIMIT 1%'"
		expectedCount := countCommands(f, boundQueries)
		report, err := f.tryVerify(verify.Options{SnapshotAge: 200 * time.Millisecond, Throttle: rate.NewLimiter(150_000, 1000), ConnectionCount: 2}, func() {
			f.execute("INSERT INTO t SELECT tenant, MAX(id) + 1, '' FROM t WHERE tenant < 4 GROUP BY tenant")
		})
		require.NoError(t, err)
		require.Greater(t, report.SnapshotCount, 2)
		require.EqualValues(t, 3, report.Tables[0].DifferenceCount)
		require.Equal(t, expectedCount, countCommands(f, boundQueries))
	})
	t.Run("SnapshotSeesDDLWithAndWithoutItsFeed", func(t *testing.T) {
		c := &checkedLoad{fixture: newFixture(t, server)}
		c.execute("CREATE TABLE first (id INT PRIMARY KEY)", "CREATE TABLE second (id INT PRIMARY KEY)")
		c.load(load.Options{})
		const binlogConnections = "command_type LIKE 'Binlog Dump%'"
		first, second, initialCount := c.getTable("first"), c.getTable("second"), countCommands(c.fixture, binlogConnections)
		heartbeats, stopHeartbeats := context.WithCancel(c.ctx)
		go func() {
			for poll.Sleep(heartbeats, time.Millisecond) == nil {
				c.feed.Publish(&binlog.Transaction{Kind: binlog.KindHeartbeat})
			}
		}()
		snapshot, err := source.OpenSnapshot(c.ctx, c.config, source.SnapshotOptions{ConnectionCount: 1, Feed: &c.feed})
		require.NoError(t, err)
		defer snapshot.Close()
		c.stream("TRUNCATE first")
		require.ErrorIs(t, snapshot.ConfirmUnchanged(c.ctx, first), source.ErrDefinitionChanged)
		require.NoError(t, snapshot.ConfirmUnchanged(c.ctx, second))
		require.Equal(t, initialCount+1, countCommands(c.fixture, binlogConnections))
		stopHeartbeats()
		c.execute("TRUNCATE second")
		require.ErrorIs(t, snapshot.ConfirmUnchanged(c.ctx, second), source.ErrDefinitionChanged)
	})
}
