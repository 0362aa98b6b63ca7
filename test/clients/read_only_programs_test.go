package clients

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestProgramInAReadOnlyTransactionCombinesLocksAndItsSnapshot(t *testing.T) {
	t.Parallel()
	const plainRead = "SELECT n INTO @old FROM t WHERE id = 1"
	cluster := clustertest.Start(t, 3)
	leader, follower := cluster.Leader().Endpoint, cluster.Followers()[0].Endpoint
	database := createDatabase(t, leader, "CREATE TABLE t (id INT PRIMARY KEY, n INT, KEY (n))",
		"INSERT INTO t WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 500) SELECT i, i FROM r",
		"CREATE PROCEDURE assign_both() BEGIN SET @n = (SELECT n FROM t WHERE id = 1); "+plainRead+"; END",
		"CREATE PROCEDURE assign_argument(value INT) SELECT value, n INTO @n, @old FROM t WHERE id = 1",
		"CREATE PROCEDURE compare_values() BEGIN "+plainRead+"; IF (SELECT MIN(n) FROM t) > @old THEN SET @n = @old + 1; END IF; END",
		"CREATE PROCEDURE run_text(statement TEXT) BEGIN SET @s = statement; PREPARE s FROM @s; EXECUTE s; "+plainRead+"; END",
		"CREATE PROCEDURE chain_transactions() BEGIN "+plainRead+"; COMMIT AND CHAIN; SET @n = (SELECT n FROM t WHERE id = 1); END",
		"CREATE FUNCTION read_both() RETURNS INT READS SQL DATA BEGIN "+plainRead+"; RETURN (SELECT n FROM t WHERE id = 1); END")
	writer := connect(t, leader, database)
	begin := func(reader client) (snapshotValue string) {
		reader.execute("START TRANSACTION READ ONLY")
		snapshotValue = reader.query("SELECT n FROM t WHERE id = 1")
		writer.execute("UPDATE t SET n = n + 1")
		return snapshotValue
	}
	reader := connect(t, follower, database)
	for _, reader := range []client{connect(t, leader, database), reader} {
		for _, statement := range []string{"CALL assign_both()", "CALL assign_argument((SELECT n FROM t WHERE id = 1))", "CALL compare_values()",
			"CALL run_text('SET @n = (SELECT n FROM t ORDER BY id LIMIT 1)')", "CALL chain_transactions()", "SET @n = read_both()"} {
			snapshotValue := begin(reader)
			reader.execute(statement)
			require.Equal(t, writer.query("SELECT n FROM t WHERE id = 1")+","+snapshotValue, reader.query("SELECT @n, @old"), statement)
			reader.execute("SELECT * FROM t WHERE id = 400 FOR SHARE")
			writer.requireError(sqlerror.LockNoWait, "SELECT * FROM t WHERE id = 1 FOR UPDATE NOWAIT")
			writer.execute("SELECT * FROM t WHERE id = 3 FOR UPDATE NOWAIT")
			reader.execute("COMMIT")
			writer.execute("SELECT * FROM t FOR UPDATE NOWAIT")
		}
		for _, query := range []string{"SELECT SUM(n * id) FROM t", "SELECT SUM(id) FROM t FORCE INDEX (n) WHERE n BETWEEN 100 AND 300", "SELECT COUNT(*) FROM t WHERE id = 0",
			"SELECT SUM(n) FROM (SELECT n FROM t ORDER BY id DESC LIMIT 77) d", "SELECT SUM(b.n) FROM t a JOIN t b ON b.id = a.n WHERE a.id < 20"} {
			begin(reader)
			reader.execute(fmt.Sprintf("CALL run_text('SET @n = (%s)')", query), "COMMIT")
			reader.requireRows(writer.query(query), "SELECT @n")
		}
	}

	// A timeout and KILL QUERY keep the transaction. A leader change ends it, since it holds locks.
	snapshotValue, connectionID := begin(reader), reader.query("SELECT CONNECTION_ID()")
	writer.execute("BEGIN", "UPDATE t SET n = 0 WHERE id = 1")
	result := reader.start("CALL assign_both()")
	killer := connect(t, follower, database)
	killer.waitUntilRunning("CALL assign_both()")
	killer.execute("KILL QUERY " + connectionID)
	requireErrorNumber(t, sqlerror.QueryInterrupted, <-result, "KILL QUERY")
	reader.execute("SET innodb_lock_wait_timeout = 1")
	reader.requireError(sqlerror.LockWaitTimeout, "CALL assign_both()")
	writer.execute("COMMIT")
	reader.execute("CALL assign_both()")
	reader.requireRows("0,"+snapshotValue, "SELECT @n, @old")
	idleReader := connect(t, follower, database)
	idleReader.execute("START TRANSACTION READ ONLY", plainRead, "CALL assign_both()")
	cluster.RunCLI("member", "transfer-leader", cluster.Followers()[1].Address)
	reader.requireError(sqlerror.Deadlock, "CALL assign_both()")
	time.Sleep(time.Second) // The follower closes its link to the former leader meanwhile.
	idleReader.requireError(sqlerror.Deadlock, "CALL assign_both()")
}

func TestPreparationOfAWriteFollowsTheAccessMode(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	database := createDatabase(t, cluster.Leader().Endpoint, "CREATE TABLE t (id INT PRIMARY KEY)")
	for _, node := range cluster.Nodes {
		session := connect(t, node.Endpoint, database)
		for _, step := range []struct {
			statement  string
			isReadOnly bool
		}{
			{"SET TRANSACTION READ ONLY", true}, {"COMMIT", false}, {"BEGIN", false}, {"SET SESSION TRANSACTION READ ONLY", false}, {"COMMIT", true},
			{"START TRANSACTION READ WRITE", false}, {"DELETE FROM t", false}, {"COMMIT", true},
		} {
			session.execute(step.statement)
			if prepared, err := session.PrepareContext(t.Context(), "INSERT INTO t VALUES (?)"); step.isReadOnly {
				requireErrorNumber(t, sqlerror.CannotExecuteInReadOnlyTransaction, err, step.statement)
			} else {
				require.NoError(t, err, step.statement)
				require.NoError(t, prepared.Close())
			}
		}
	}
}
