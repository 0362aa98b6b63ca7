package clients

import (
	"fmt"
	"strconv"
	"syscall"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestWithoutAQuorumAnApplicationSeesAServerThatIsDown(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	leader, followers := cluster.Leader(), cluster.Followers()
	database := createDatabase(t, leader.Endpoint, "CREATE TABLE t (id INT PRIMARY KEY)",
		"CREATE USER app IDENTIFIED BY '"+clustertest.Password+"'", "GRANT ALL ON t TO app")
	application := followers[0].Endpoint
	application.User = "app"
	beginner, reader, writer := connect(t, application, database), connect(t, application, database), connect(t, application, database)
	require.NoError(t, followers[1].Kill(t.Context()))
	require.NoError(t, leader.Kill(t.Context()))
	begin, read, write := beginner.start("BEGIN"), reader.start("SELECT id FROM t"), writer.start("INSERT INTO t VALUES (1)")
	require.ErrorIs(t, clustertest.Connect(t, application, database).PingContext(t.Context()), mysql.ErrInvalidConn)
	require.ErrorIs(t, <-begin, mysql.ErrInvalidConn)
	require.ErrorIs(t, <-read, mysql.ErrInvalidConn)
	requireErrorNumber(t, 1290, <-write, "write")
}

func TestStalledFollowerLosesOnlyTheTransactionsThatBlockOthers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	leader, follower := cluster.Leader(), cluster.Followers()[0]
	database := createDatabase(t, leader.Endpoint, "CREATE TABLE t (id INT PRIMARY KEY)")
	connect(t, follower.Endpoint, database).execute("BEGIN", "INSERT INTO t VALUES (1)")
	connect(t, follower.Endpoint, database).execute("BEGIN", "INSERT INTO t VALUES (2)")
	waiter := connect(t, leader.Endpoint, database)
	require.NoError(t, follower.Signal(syscall.SIGSTOP))
	waiter.execute("BEGIN", "INSERT INTO t VALUES (1)")
	waiter.requireRows("2", "SELECT COUNT(*) FROM information_schema.INNODB_TRX")
	require.NoError(t, follower.Signal(syscall.SIGCONT))
}

// The multiplexer's timeout would also end the transaction on the table unrelated.
func TestStalledFollowerDelaysNeitherDDLNorALockQueue(t *testing.T) {
	t.Parallel()
	const queuedCount = 30
	cluster := clustertest.Start(t, 3)
	leader, follower := cluster.Leader(), cluster.Followers()[0]
	database := createDatabase(t, leader.Endpoint, "CREATE TABLE dropped (id INT PRIMARY KEY)", "CREATE TABLE unrelated LIKE dropped",
		"CREATE TABLE counter (id INT PRIMARY KEY, n INT)", "INSERT INTO counter VALUES (1, 0)")
	const increment = "UPDATE counter SET n = n + 1 WHERE id = 1"
	for _, write := range []string{"INSERT INTO dropped VALUES (1)", "INSERT INTO unrelated VALUES (1)", increment} {
		connect(t, follower.Endpoint, database).execute("BEGIN", write)
	}
	for range queuedCount {
		queued := connect(t, follower.Endpoint, database)
		queued.execute("BEGIN")
		result := queued.start(increment)
		defer func() { require.Error(t, <-result) }()
	}
	defer func() { require.NoError(t, follower.Kill(t.Context())) }()
	writer, dropper := connect(t, leader.Endpoint, database), connect(t, leader.Endpoint, database)
	clustertest.WaitUntil(t, func() error {
		if actual := writer.query("SELECT COUNT(*) FROM information_schema.INNODB_TRX WHERE trx_state = 'LOCK WAIT'"); actual != strconv.Itoa(queuedCount) {
			return fmt.Errorf("waiting transactions: expected %d, actual %s", queuedCount, actual)
		}
		return nil
	})
	require.NoError(t, follower.Signal(syscall.SIGSTOP))
	drop := dropper.start("DROP TABLE dropped")
	writer.execute(increment)
	require.NoError(t, <-drop)
	writer.requireRows("1", "SELECT COUNT(*) FROM information_schema.INNODB_TRX")
	writer.requireRows("1", "SELECT n FROM counter")
}
