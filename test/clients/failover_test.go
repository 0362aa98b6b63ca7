package clients

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// clustertest.Timeout bounds every statement, so a statement that hangs fails these tests.

func TestFollowerReportsTrueOutcomesWhenTheLeaderFails(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			cluster := clustertest.Start(t, 3)
			leader, endpoint := cluster.Leader(), cluster.Followers()[0].Endpoint
			database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 0)")
			open := func(statements ...string) client {
				c := connect(t, endpoint, database)
				c.execute(statements...)
				return c
			}
			holder := open("SET @v = 7", "BEGIN", "UPDATE t SET v = 1 WHERE id = 1")
			committer, rollbacker := open("BEGIN", "INSERT INTO t VALUES (2, 0)"), open("BEGIN", "INSERT INTO t VALUES (3, 0)")
			idle, lockHolder := open("INSERT INTO t VALUES (4, 0)"), open("DO GET_LOCK('lock', 0)")
			inTransaction := open("BEGIN", "INSERT INTO t VALUES (5, 0)").start("UPDATE t SET v = 2 WHERE id = 1")
			autocommit := open().start("UPDATE t SET v = 3 WHERE id = 1")
			reader := open("START TRANSACTION READ ONLY", "SELECT * FROM t", "SELECT * FROM t WHERE id = 4 FOR SHARE")
			beginner := open("BEGIN", "COMMIT", "BEGIN")
			observer := connect(t, leader.Endpoint, "")
			observer.waitUntilRunning("SET v = 2")
			observer.waitUntilRunning("SET v = 3")

			require.NoError(t, leader.Signal(signal))
			requireErrorNumber(t, 1213, <-inTransaction, "statement in a transaction")
			requireErrorNumber(t, 1213, <-autocommit, "autocommit statement")
			holder.requireError(1213, "UPDATE t SET v = 4 WHERE id = 1")
			committer.requireError(1213, "COMMIT")
			reader.requireError(1213, "SELECT * FROM t WHERE id = 4 FOR SHARE")
			rollbacker.execute("ROLLBACK")
			require.Error(t, lockHolder.try("SELECT 1"))
			require.Error(t, lockHolder.try("SELECT 1"), "the connection that lost its lock must be closed")

			holder.execute("BEGIN", "UPDATE t SET v = @v WHERE id = 1", "COMMIT")
			idle.execute("INSERT INTO t VALUES (6, 0)")
			beginner.execute("INSERT INTO t VALUES (7, 0)", "ROLLBACK")
			if signal == syscall.SIGSTOP {
				require.NoError(t, leader.Signal(syscall.SIGCONT))
				require.NoError(t, leader.WaitUntilServing(clustertest.NewContext(t)))
			}
			idle.requireRows("1,7;4,0;6,0", "SELECT * FROM t")
		})
	}
}

func TestWithoutAQuorumStatementsAreRefusedAndTheConnectionSurvives(t *testing.T) {
	cluster := clustertest.Start(t, 3)
	leader, followers := cluster.Leader(), cluster.Followers()
	c := connect(t, followers[0].Endpoint, createDatabase(t, leader.Endpoint, "CREATE TABLE t (id INT PRIMARY KEY)"))
	require.NoError(t, followers[1].Kill(t.Context()))
	require.NoError(t, leader.Kill(t.Context()))
	c.requireError(1290, "INSERT INTO t VALUES (1)")
	c.requireError(1290, "SELECT * FROM t")
	require.NoError(t, connect(t, followers[0].Endpoint, "").PingContext(t.Context()), "a login needs no quorum")
	cluster.StartNodes()
	c.execute("INSERT INTO t VALUES (2)")
	c.requireRows("2", "SELECT * FROM t")
}

// A pool reuses a connection after a failed COMMIT or ROLLBACK, so a transaction that stayed open would swallow acknowledged writes.
func TestTransactionWithoutAStatementEndsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	leader, followers := cluster.Leader(), cluster.Followers()
	database := createDatabase(t, leader.Endpoint, "CREATE TABLE t (id INT PRIMARY KEY)")
	begin := func() client {
		c := connect(t, followers[0].Endpoint, database)
		c.execute("BEGIN", "COMMIT", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN")
		return c
	}
	clients := []client{begin(), begin(), begin()}
	require.NoError(t, followers[1].Kill(t.Context()))
	require.NoError(t, leader.Kill(t.Context()))
	rollback, commit, insert := clients[0].start("ROLLBACK"), clients[1].start("COMMIT"), clients[2].start("INSERT INTO t VALUES (9)")
	require.NoError(t, <-rollback)
	require.Contains(t, []uint16{1180, 1213}, sqlclient.GetErrorNumber(<-commit))
	requireErrorNumber(t, 1213, <-insert, "first statement")
	cluster.StartNodes()
	observer := connect(t, cluster.Leader().Endpoint, database)
	for id, c := range clients {
		c.execute(fmt.Sprint("INSERT INTO t SET id = ", id))
		observer.requireRows(fmt.Sprint(id), "SELECT id FROM t")
		// READ COMMITTED has ended with its transaction.
		c.execute("BEGIN", "SELECT id FROM t")
		observer.execute("DELETE FROM t")
		c.requireRows(fmt.Sprint(id), "SELECT id FROM t")
	}
}

func TestPausedFollowerDoesNotKeepLocksOnTheLeader(t *testing.T) {
	cluster := clustertest.Start(t, 3)
	leader, follower := cluster.Leader(), cluster.Followers()[0]
	database := createDatabase(t, leader.Endpoint, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 0)")
	holder := connect(t, follower.Endpoint, database)
	holder.execute("BEGIN", "UPDATE t SET v = v + 1")
	require.NoError(t, follower.Signal(syscall.SIGSTOP))
	connect(t, leader.Endpoint, database).execute("UPDATE t SET v = v + 10")
	require.NoError(t, follower.Signal(syscall.SIGCONT))
	holder.requireError(1213, "COMMIT")
	holder.requireRows("10", "SELECT v FROM t")
}

func TestKillFindsAConnectionOnAnotherNode(t *testing.T) {
	cluster := clustertest.Start(t, 3)
	followers := cluster.Followers()
	victim, killer := connect(t, followers[0].Endpoint, ""), connect(t, followers[1].Endpoint, "")
	victim.requireRows("1", "SELECT GET_LOCK('lock', 0)")
	killer.execute("KILL " + killer.query("SELECT IS_USED_LOCK('lock')"))
	killer.requireRows("1", "SELECT GET_LOCK('lock', 60)")
	require.Error(t, victim.try("SELECT 1"))
}

// Each client adds 1 to its own row, on one connection to one node, while leadership moves and then the leader shuts down.
func TestLeaderChangesNeitherLoseNorRepeatStatements(t *testing.T) {
	cluster := clustertest.Start(t, 3)
	var stoppedAddress atomic.Value
	database := createDatabase(t, cluster.Leader().Endpoint, "CREATE TABLE t (id INT PRIMARY KEY, v INT)")
	done := make(chan struct{})
	var writers sync.WaitGroup
	counts := make([]map[uint16]int, 12)
	for id := range counts {
		c := connect(t, cluster.Nodes[id%3].Endpoint, database)
		c.execute(fmt.Sprintf("INSERT INTO t VALUES (%d, 0)", id))
		statements := []string{fmt.Sprintf("UPDATE t SET v = v + 1 WHERE id = %d", id)}
		if id%2 == 1 {
			statements = []string{"BEGIN", statements[0], "COMMIT"}
		}
		counts[id] = map[uint16]int{}
		writers.Go(func() {
			for {
				var err error
				for index := 0; index < len(statements) && err == nil; index++ {
					_, err = c.ExecContext(t.Context(), statements[index])
				}
				number := sqlclient.GetErrorNumber(err)
				if err != nil && number == 0 && stoppedAddress.Load() == cluster.Nodes[id%3].Address {
					counts[id][1180]++ // The outcome on a closed connection is unknown too.
					return
				}
				if err != nil && number != 1180 && number != 1213 && (number != 1290 || stoppedAddress.Load() != cluster.Nodes[id%3].Address) {
					t.Errorf("%s: %v", strings.Join(statements, "; "), err)
					return
				}
				counts[id][number]++
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	stop := sync.OnceFunc(func() { close(done); writers.Wait() })
	defer stop()
	for range 6 {
		cluster.RunCLI("member", "transfer-leader")
	}
	leader := cluster.Leader()
	stoppedAddress.Store(leader.Address)
	require.NoError(t, leader.Stop(clustertest.NewContext(t)))
	stop()
	c := connect(t, cluster.Leader().Endpoint, database)
	for id, count := range counts {
		require.Positive(t, count[0])
		c.requireRows("1", "SELECT v BETWEEN ? AND ? FROM t WHERE id = ?", count[0], count[0]+count[1180], id)
	}
}

func TestLoginOnAStaleNodeIsCheckedAgainWhenItHasCaughtUp(t *testing.T) {
	cluster := clustertest.Start(t, 3)
	stale := cluster.Followers()[0]
	user := createUser(t, stale.Endpoint, "caching_sha2_password")
	connect(t, user, "").execute("SHOW DATABASES")
	require.NoError(t, stale.Stop(clustertest.NewContext(t)))
	connect(t, cluster.Leader().Endpoint, "").execute("ALTER USER " + user.User + " IDENTIFIED BY 'second'")
	require.NoError(t, cluster.Kill(t.Context()))
	require.NoError(t, stale.Start(t.Context()))
	clustertest.WaitUntil(t, openPool(t, user, "").Ping)
	c := connect(t, user, "")
	c.requireError(1290, "SHOW DATABASES")
	cluster.StartNodes()
	require.NoError(t, stale.WaitUntilServing(clustertest.NewContext(t)))
	c.requireError(1045, "SHOW DATABASES")
}

func TestTemporaryTableIsLostWithItsConnectionWhenTheLeaderChanges(t *testing.T) {
	cluster := clustertest.Start(t, 3)
	leader, follower := cluster.Leader(), cluster.Followers()[0]
	endpoint := follower.Endpoint
	database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
	holder, dropper := connect(t, endpoint, database), connect(t, endpoint, database)
	for _, c := range []client{holder, dropper} {
		c.execute("CREATE TEMPORARY TABLE t SELECT id + 1 AS id FROM t", "INSERT INTO t VALUES (3)")
		c.requireRows("2;3", "SELECT * FROM t")
	}
	dropper.execute("DROP TABLE t")

	require.NoError(t, leader.Kill(t.Context()))
	require.NoError(t, follower.WaitUntilServing(clustertest.NewContext(t)))
	dropper.requireRows("1", "SELECT * FROM t")
	holder.requireError(1152, "SELECT * FROM t")
	require.Error(t, holder.try("DELETE FROM t"), "the hidden table must not take the place of the lost one")
}
