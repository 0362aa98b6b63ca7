//go:build mysql

package migration_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestFreezeReadsOnlyTheAccountsAndCountersThatHaveChanged(t *testing.T) {
	const count = 120
	k := newMySQLTakeover(t, 1, "--innodb-file-per-table=OFF", "--innodb-flush-log-at-trx-commit=0")
	k.createLedger()
	for index := range count {
		k.execute(fmt.Sprintf("CREATE TABLE t%d (id INT AUTO_INCREMENT PRIMARY KEY)", index), fmt.Sprint("CREATE USER u", index))
	}
	k.follow()
	k.execute("BEGIN", "INSERT INTO t0 VALUES (40)", "ROLLBACK")
	k.armFailpoint("cutover-before-fence", failpoint.StopAction)
	wait := k.startCLI("migrate", "cutover", "--timeout", "2m")
	k.waitForFailpoint("cutover-before-fence")
	k.execute("BEGIN", "INSERT INTO t1 VALUES (50)", "ROLLBACK")
	countReads := func() string {
		return queryValue(t, k.source, "SELECT SUM(COUNT_STAR) FROM performance_schema.events_statements_summary_by_digest "+
			"WHERE DIGEST_TEXT LIKE 'SHOW CREATE USER%' OR DIGEST_TEXT LIKE '%`t0` WHERE ? %'")
	}
	expected := countReads()
	output, err := k.continueStoppedNode(wait)
	require.NoError(t, err, output)
	require.Equal(t, expected, countReads(), "reads of unchanged accounts and tables")
	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, "INSERT INTO t0 VALUES ()", "INSERT INTO t1 VALUES ()")
	require.Equal(t, "41 51", queryValue(t, cluster, "SELECT CONCAT(t0.id, ' ', t1.id) FROM t0, t1"))
}

func TestRollbackFreezeOpensNoTableWhoseLastIDIsStored(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	for _, name := range []string{"inserted", "updated", "rolled_back"} {
		k.execute("CREATE TABLE " + name + " (id INT AUTO_INCREMENT PRIMARY KEY)")
	}
	k.follow()
	k.RunCLI("migrate", "cutover")
	clustertest.Execute(t, k.openSession(k.connect(k.Leader())), "INSERT INTO inserted VALUES (10)", "INSERT INTO updated VALUES (1)", "UPDATE updated SET id = 20",
		"INSERT INTO rolled_back VALUES (1)", "BEGIN", "INSERT INTO rolled_back VALUES (30)", "ROLLBACK")
	k.execute("SET GLOBAL log_output = 'TABLE', GLOBAL general_log = ON")
	k.RunCLI("migrate", "rollback")
	k.execute("SET GLOBAL general_log = OFF")
	const counterReads = "SELECT COUNT(*) FROM mysql.general_log WHERE argument LIKE '%%auto_increment FROM information_schema.tables%%''%s''%%'"
	require.Equal(t, "0", queryValue(t, k.source, fmt.Sprintf(counterReads, "inserted")))
	require.NotEqual(t, "0", queryValue(t, k.source, fmt.Sprintf(counterReads, "rolled_back")))
	k.execute("INSERT INTO inserted VALUES ()", "INSERT INTO updated VALUES ()", "INSERT INTO rolled_back VALUES ()")
	require.Equal(t, "11 21 31", queryValue(t, k.source, "SELECT CONCAT_WS(' ', MAX(inserted.id), MAX(updated.id), MAX(rolled_back.id)) FROM inserted, updated, rolled_back"))
}

func TestCutoverTriesNoFenceBesideALongWrite(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	holder, writer := k.openSession(k.source), k.openSession(k.source)
	clustertest.Execute(t, holder, "DO GET_LOCK('batch', 0)")
	var running errgroup.Group
	running.Go(func() error {
		return sqlclient.Execute(t.Context(), writer, "UPDATE totals SET entry_count = GET_LOCK('batch', 600) + RELEASE_LOCK('batch') + 4")
	})
	clustertest.WaitUntil(t, func() error {
		if queryValue(t, k.source, "SELECT COUNT(*) FROM performance_schema.threads WHERE PROCESSLIST_INFO LIKE 'UPDATE totals%' AND PROCESSLIST_TIME >= 3") == "0" {
			return errors.New("the write is not long yet")
		}
		return nil
	})
	wait := k.startCLI("migrate", "cutover", "--timeout", "5m")
	const statementCount = "SELECT COALESCE(SUM(COUNT_STAR), 0) FROM performance_schema.events_statements_summary_by_digest WHERE DIGEST_TEXT LIKE "
	clustertest.WaitUntil(t, func() error {
		if queryValue(t, k.source, "SELECT ("+statementCount+"'%PROCESSLIST_TIME%metadata_locks%') > 20") == "0" {
			return errors.New("the cutover has not waited for the write")
		}
		return nil
	})
	require.Equal(t, "0", queryValue(t, k.source, statementCount+"'SET PERSIST `super_read_only`%'"))
	clustertest.Execute(t, holder, "DO RELEASE_LOCK('batch')")
	require.NoError(t, running.Wait())
	output, err := wait()
	require.NoError(t, err, output)
	require.Equal(t, "1", queryValue(t, k.source, statementCount+"'SET PERSIST `super_read_only`%'"))
	require.Equal(t, "6", queryValue(t, k.connect(k.Leader()), "SELECT entry_count FROM totals"))
}
