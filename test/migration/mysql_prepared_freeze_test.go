//go:build mysql

package migration_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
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
