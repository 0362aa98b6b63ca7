//go:build mysql

package migration_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestAbortedCutoverUnfencesASourceWithOneFreeConnection(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1)
	// MySQL counts only the connections that began under a limit.
	k.execute("SET GLOBAL max_user_connections = 1000", "CREATE USER mover IDENTIFIED BY 'mover-password'", "GRANT ALL ON *.* TO mover")
	k.sourceEndpoint.User, k.sourceEndpoint.Password = "mover", "mover-password"
	k.follow()
	k.armFailpoint("cutover-after-fence", failpoint.StopAction)
	wait := k.startCLI("migrate", "cutover", "--timeout", "2m")
	k.waitForFailpoint("cutover-after-fence")
	session := k.openSession(k.source) // The limit also binds this test's account.
	const refusalsQuery = "SELECT VARIABLE_VALUE FROM performance_schema.global_status WHERE VARIABLE_NAME = 'Aborted_connects'"
	refusalCount := queryValue(t, session, refusalsQuery)
	clustertest.Execute(t, session, "SET GLOBAL max_user_connections = 1", "KILL "+queryValue(t, session, "SELECT IS_USED_LOCK('transload.control')"))
	_, err := k.continueStoppedNode(func() (string, error) {
		clustertest.WaitUntil(t, func() error {
			if queryValue(t, session, refusalsQuery) == refusalCount {
				return errors.New("the leader still has a spare connection")
			}
			return nil
		})
		return k.startCLI("migrate", "abort")()
	})
	require.NoError(t, err)
	require.Equal(t, "0", queryValue(t, session, "SELECT @@global.read_only"))
	clustertest.Execute(t, session, "SET GLOBAL max_user_connections = 0")
	_, err = wait()
	require.Error(t, err)
	k.requireOnlySourceWritable()
	k.requireCaughtUp()
}
