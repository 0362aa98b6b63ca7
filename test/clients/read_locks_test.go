package clients

import (
	"database/sql"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// readLockFixture has three sessions on one node.
type readLockFixture struct {
	reader, other, observer client
	// beginStatements start a transaction of reader.
	beginStatements []string
}

// startBlocked returns once statement waits for a metadata lock.
func (f readLockFixture) startBlocked(session client, statement string) <-chan error {
	result := session.start(statement)
	clustertest.WaitUntil(session.t, func() error {
		require.Empty(session.t, result, "%s did not wait", statement)
		if !strings.Contains(f.observer.query("SHOW FULL PROCESSLIST"), "Waiting for table metadata lock,"+statement) {
			return sql.ErrNoRows
		}
		return nil
	})
	return result
}

func TestPlainReadsTakeMetadataLocks(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	leader, follower := cluster.Leader().Endpoint, cluster.Followers()[0].Endpoint
	for _, placement := range []struct {
		name            string
		endpoint        sqlclient.Endpoint
		beginStatements []string
	}{
		{"leader", leader, []string{"BEGIN"}},
		{"shared_snapshot", follower, []string{"BEGIN", "SELECT * FROM unrelated"}},
		{"read_only", follower, []string{"START TRANSACTION READ ONLY"}},
	} {
		for name, check := range map[string]func(*testing.T, readLockFixture){
			"ddl": checkDDLWaitsForReader, "release": checkReadLockRelease, "lock_tables": checkReaderWaitsForTableLock,
			"deadlock": checkReadLockDeadlocks, "contention": checkReadsSeeNoPartialWork, "first_read": checkFirstReadAfterRename,
			"replaced_object": checkReadOfReplacedObject, "later_readers": checkDDLWaitsForLaterReaders, "queued_ddl": checkWaitingReadFollowsQueuedDDL,
		} {
			t.Run(placement.name+"/"+name, func(t *testing.T) {
				endpoint := placement.endpoint
				database := createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 10), (2, 20)",
					"CREATE TABLE u LIKE t", "CREATE TABLE unrelated LIKE t", "CREATE VIEW v AS SELECT * FROM t")
				check(t, readLockFixture{connect(t, endpoint, database), connect(t, endpoint, database), connect(t, endpoint, database), placement.beginStatements})
			})
		}
	}
	t.Run("leader_change", func(t *testing.T) {
		database := createDatabase(t, follower, "CREATE TABLE t (n INT)")
		connect(t, follower, database).execute("START TRANSACTION WITH CONSISTENT SNAPSHOT", "SELECT * FROM t")
		cluster.KillLeader()
		connect(t, cluster.Leader().Endpoint, database).execute("DROP TABLE t")
	})
}

func checkDDLWaitsForReader(t *testing.T, f readLockFixture) {
	f.reader.execute(f.beginStatements...)
	f.reader.requireRows("30", "SELECT SUM(n) FROM v")
	f.reader.execute("SET autocommit = 0", "UNLOCK TABLES")
	otherID := f.other.query("SELECT CONNECTION_ID()")
	for _, statement := range []string{
		"RENAME TABLE t TO old, u TO t", "ALTER TABLE t DROP n, ADD n INT", "CREATE INDEX n ON t (n)", "TRUNCATE t", "DROP VIEW v", "LOCK TABLES t WRITE",
	} {
		result := f.startBlocked(f.other, statement)
		f.reader.requireRows("30", "SELECT SUM(n) FROM v")
		f.observer.execute("KILL QUERY " + otherID)
		requireErrorNumber(t, sqlerror.QueryInterrupted, <-result, statement)
	}
	f.other.execute("LOCK TABLES t READ")
	f.other.requireError(1099, "SELECT * FROM t FOR UPDATE")
	f.other.execute("UNLOCK TABLES", "FLUSH TABLES WITH READ LOCK", "UNLOCK TABLES", "DROP TABLE u")
	result := f.startBlocked(f.other, "DROP TABLE t")
	f.observer.execute("SELECT * FROM t", "INSERT INTO t VALUES (3, 30)")
	f.reader.execute("COMMIT")
	require.NoError(t, <-result)
}

// checkDDLWaitsForLaterReaders keeps one of two overlapping transactions open, for more rounds than DDL waits without blocking reads.
func checkDDLWaitsForLaterReaders(t *testing.T, f readLockFixture) {
	current, next := f.reader, f.observer
	current.execute(f.beginStatements...)
	current.execute("SELECT * FROM t")
	result := f.startBlocked(f.other, "ALTER TABLE t DROP n")
	for range 3 {
		next.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
		next.execute(f.beginStatements...)
		next.requireRows("30", "SELECT SUM(n) FROM t")
		current.execute("COMMIT")
		time.Sleep(150 * time.Millisecond) // DDL polls the readers meanwhile.
		next.requireRows("30", "SELECT SUM(n) FROM t")
		require.Empty(t, result)
		current, next = next, current
	}
	current.execute("COMMIT")
	require.NoError(t, <-result)
}

func checkWaitingReadFollowsQueuedDDL(t *testing.T, f readLockFixture) {
	f.reader.execute("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED")
	f.observer.execute("LOCK TABLES t WRITE")
	f.reader.execute(f.beginStatements...)
	read := f.startBlocked(f.reader, "SELECT SUM(n) INTO @sum FROM t")
	rename := f.startBlocked(f.other, "RENAME TABLE t TO old, u TO t")
	f.observer.execute("UNLOCK TABLES")
	require.NoError(t, <-read)
	require.NoError(t, <-rename)
	f.reader.requireRows("0,1", "SELECT COUNT(*), @sum IS NULL FROM t")
}

func checkFirstReadAfterRename(_ *testing.T, f readLockFixture) {
	f.reader.execute(f.beginStatements...)
	f.reader.execute("SELECT * FROM unrelated")
	f.other.execute("DROP VIEW v", "RENAME TABLE t TO v", "CREATE VIEW t AS SELECT * FROM v WHERE id = 1")
	for range 2 {
		f.reader.requireRows("30", "SELECT SUM(n) FROM v")
		f.reader.requireRows("10", "SELECT SUM(n) FROM t")
	}
}

func checkReadLockRelease(_ *testing.T, f readLockFixture) {
	for _, statement := range []string{"ROLLBACK TO start", "COMMIT AND CHAIN", "BEGIN", "ROLLBACK"} {
		f.reader.execute(f.beginStatements...)
		f.reader.execute("SAVEPOINT start", "SELECT * FROM t", statement)
		f.other.execute("TRUNCATE t")
		f.reader.execute("COMMIT")
	}
	f.reader.execute("BEGIN", "SELECT * FROM u", "SELECT * FROM t", "TRUNCATE t")
	f.reader.execute(f.beginStatements...)
	f.reader.execute("SELECT * FROM t")
	f.reader.Close()
	f.other.execute("DROP TABLE t")
}

func checkReaderWaitsForTableLock(t *testing.T, f readLockFixture) {
	readerID := f.reader.query("SELECT CONNECTION_ID()")
	f.other.execute("LOCK TABLES t WRITE", "UPDATE t SET n = n - 5 WHERE id = 1")
	f.reader.execute("SET lock_wait_timeout = 1")
	f.reader.execute(f.beginStatements...)
	f.reader.requireError(sqlerror.LockWaitTimeout, "SELECT SUM(n) FROM v")
	f.reader.execute("SET lock_wait_timeout = DEFAULT")
	result := f.startBlocked(f.reader, "SELECT SUM(n) FROM t")
	f.observer.execute("KILL QUERY " + readerID)
	requireErrorNumber(t, sqlerror.QueryInterrupted, <-result, "the killed read")
	f.reader.execute("COMMIT")
	f.observer.execute("SET transload_read_consistency = 'local'", "SELECT * FROM t")

	result = f.startBlocked(f.reader, "SELECT SUM(n) INTO @total FROM t")
	f.other.execute("UPDATE t SET n = n + 6 WHERE id = 2", "UNLOCK TABLES")
	require.NoError(t, <-result)
	f.reader.requireRows("31", "SELECT @total")
}

func checkReadLockDeadlocks(t *testing.T, f readLockFixture) {
	f.reader.execute(f.beginStatements...)
	f.reader.execute("SELECT * FROM u")
	result := f.startBlocked(f.other, "LOCK TABLES t WRITE, u WRITE")
	f.reader.execute("SELECT * FROM t", "SELECT * FROM u FOR SHARE")
	f.reader.requireError(sqlerror.Deadlock, "SELECT * FROM t FOR SHARE")
	require.NoError(t, <-result)

	f.reader.execute(f.beginStatements...)
	f.reader.execute("SELECT * FROM unrelated", "DO GET_LOCK(DATABASE(), 0)")
	result = f.startBlocked(f.reader, "SELECT * FROM t")
	namedLockResult := f.other.start("DO GET_LOCK(DATABASE(), -1)")
	requireErrorNumber(t, sqlerror.Deadlock, <-result, "the read of the named lock's holder")
	f.reader.execute("DO RELEASE_ALL_LOCKS()")
	require.NoError(t, <-namedLockResult)
}

func checkReadsSeeNoPartialWork(t *testing.T, f readLockFixture) {
	const transferCount = 10
	statements := []string{"LOCK TABLES t WRITE", "UPDATE t SET n = n - 1 WHERE id = 1", "UPDATE t SET n = n + 1 WHERE id = 2", "UNLOCK TABLES"}
	writers, ctx := errgroup.WithContext(t.Context())
	for _, writer := range []client{f.other, f.observer} {
		writers.Go(func() (err error) {
			for i := 0; i < transferCount*len(statements) && err == nil; i++ {
				err = writer.try(statements[i%len(statements)])
			}
			return err
		})
	}
	result := make(chan error, 1)
	go func() { result <- writers.Wait() }()
	for ctx.Err() == nil {
		f.reader.requireRows("30", "SELECT SUM(n) FROM t")
		f.reader.execute(f.beginStatements...)
		f.reader.execute("SELECT * FROM t", "SELECT * FROM v", "COMMIT")
	}
	require.NoError(t, <-result)
}

func TestSubqueriesOfAReadOnlyTransactionLockCurrentRows(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	leader, follower := cluster.Leader().Endpoint, cluster.Followers()[0].Endpoint
	database := createDatabase(t, leader, "CREATE TABLE t (n INT)", "INSERT INTO t VALUES (0)", "CREATE PROCEDURE assign(value INT) SET @n = value",
		"CREATE PROCEDURE assign_subquery() SET @n = (SELECT n FROM t)")
	writer := connect(t, leader, database)
	writer.execute("CREATE PROCEDURE report(value INT) SELECT * FROM t", "CREATE FUNCTION read_n() RETURNS INT READS SQL DATA BEGIN SELECT n INTO @n FROM t; RETURN @n; END",
		"CREATE VIEW v AS SELECT read_n() FROM t")
	connect(t, follower, database).execute("START TRANSACTION READ ONLY", "SELECT * FROM t", "CALL report((SELECT n FROM t))", "SET @n = (SELECT * FROM v)", "COMMIT")
	statements := []string{"SET @n = (SELECT n FROM t)", "SET @n = (SELECT SUM(n) FROM t)", "DO @n := (SELECT n FROM t)", "CALL assign((SELECT n FROM t))", "CALL assign_subquery()",
		"SET @other = 0, @n = (SELECT n FROM t)", "SET @n = lock_n()", "SET @n = (SELECT * FROM locking_view)"}
	writer.execute("CREATE FUNCTION lock_n() RETURNS INT READS SQL DATA RETURN (SELECT n FROM t)", "CREATE VIEW locking_view AS SELECT lock_n()")
	for _, reader := range []client{connect(t, leader, database), connect(t, follower, database)} {
		for _, statement := range statements {
			reader.execute("START TRANSACTION READ ONLY")
			snapshotValue := reader.query("SELECT n FROM t")
			writer.execute("UPDATE t SET n = n + 1")
			reader.execute(statement)
			reader.requireRows(writer.query("SELECT n FROM t")+","+snapshotValue, "SELECT @n, n FROM t")
			writer.requireError(sqlerror.LockNoWait, "SELECT * FROM t FOR UPDATE NOWAIT")
			reader.execute("COMMIT")
		}
	}

	// A subquery that locks nothing does not tie the transaction to the leadership.
	reader := connect(t, leader, database)
	reader.execute("START TRANSACTION READ ONLY", "SELECT * FROM t", "SET @n = (SELECT COUNT(*) FROM information_schema.SCHEMATA)")
	cluster.RunCLI("member", "transfer-leader", follower.Address)
	reader.execute("SELECT * FROM t", "COMMIT")
}

func checkReadOfReplacedObject(_ *testing.T, f readLockFixture) {
	f.other.execute("CREATE VIEW repeated AS SELECT 1", "CREATE FUNCTION inner_value() RETURNS INT DETERMINISTIC RETURN 1",
		"CREATE FUNCTION outer_value() RETURNS INT DETERMINISTIC RETURN inner_value()")
	f.reader.execute(f.beginStatements...)
	f.reader.execute("SELECT * FROM unrelated", "SAVEPOINT start", "SELECT * FROM repeated", "ROLLBACK TO start")
	f.other.execute("ALTER VIEW repeated AS SELECT 2", "ALTER VIEW v AS SELECT * FROM t WHERE id = 1",
		"DROP FUNCTION inner_value", "CREATE FUNCTION inner_value() RETURNS INT DETERMINISTIC RETURN 2", "SELECT * FROM v")
	f.reader.requireRows("2", "SELECT outer_value() FROM t WHERE id = 1")
	f.reader.requireRows("10", "SELECT SUM(n) FROM v")
	f.reader.requireError(1412, "SELECT * FROM repeated")
}

func TestReadOnlyTransactionWithoutRowLocksSurvivesALeaderChange(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	leader := cluster.Leader().Endpoint
	database := createDatabase(t, leader, "CREATE TABLE t (n INT)", "CREATE FUNCTION f() RETURNS INT DETERMINISTIC RETURN 1")
	reader, other := connect(t, leader, database), connect(t, leader, database)
	reader.execute("START TRANSACTION READ ONLY", "SELECT * FROM t", "DO f()")
	other.execute("SET lock_wait_timeout = 1")
	other.requireError(sqlerror.LockWaitTimeout, "DROP FUNCTION f")
	cluster.RunCLI("member", "transfer-leader")
	reader.execute("SELECT * FROM t", "DO f()", "COMMIT")
	other.execute("DROP FUNCTION f")
}
