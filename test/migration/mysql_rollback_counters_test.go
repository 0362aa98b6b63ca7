//go:build mysql

package migration_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestRollbackRaisesManyCountersBeforeItsFreeze(t *testing.T) {
	const tableCount = 100
	k, _ := newRestartableTakeover(t, 1)
	var creations, inserts []string
	for index := range tableCount {
		creations = append(creations, fmt.Sprintf("CREATE TABLE t%03d (id INT AUTO_INCREMENT PRIMARY KEY)", index))
		inserts = append(inserts, fmt.Sprintf("INSERT INTO t%03d VALUES ()", index))
	}
	k.execute(creations...)
	k.follow()
	k.RunCLI("migrate", "cutover")
	session := k.openSession(k.connect(k.Leader()))
	clustertest.Execute(t, session, "BEGIN")
	clustertest.Execute(t, session, append(inserts, "ROLLBACK")...)
	// The source cannot raise this counter in place, which must not affect the later tables.
	k.executeUnlogged("ALTER TABLE t001 ENGINE = MyISAM")

	k.armFailpoint("rollback-before-drain", failpoint.StopAction)
	wait := k.startCLI("migrate", "rollback", "--timeout", "2m")
	k.waitForFailpoint("rollback-before-drain")
	raisedCount := queryValue(t, k.source, "SELECT /*+ SET_VAR(information_schema_stats_expiry = 0) */ COUNT(*) FROM information_schema.TABLES "+
		"WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME LIKE 't___' AND ENGINE = 'InnoDB' AND AUTO_INCREMENT > 1")
	output, err := k.continueStoppedNode(wait)
	require.NoError(t, err, output)
	require.Equal(t, fmt.Sprint(tableCount-1), raisedCount)
}

func TestStatementsUnderTheFenceLeaveTheApplierVariableWithoutALeader(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1)
	k.execute("SET GLOBAL init_slave = 'DO 1'")
	k.follow()
	k.armFailpoint("during-maintenance", failpoint.StopAction)
	wait := k.startCLI("migrate", "cutover")
	k.waitForFailpoint("during-maintenance")
	k.waitForCondition(k.source, "@@global.init_slave LIKE '%*/ DO 1'")
	output, err := k.continueStoppedNode(wait)
	require.NoError(t, err, output)
	k.waitForCondition(k.source, "@@global.init_slave = 'DO 1'")
}
