//go:build mysql

package migration_test

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

// acquireNamedLock returns a new session of pool that holds the lock "job".
func (k *takeover) acquireNamedLock(pool *sql.DB) *sql.Conn {
	holder := k.openSession(pool)
	require.Equal(k.t, "1", queryValue(k.t, holder, "SELECT GET_LOCK('job', 10)"))
	return holder
}

func isSessionOpen(t *testing.T, session *sql.Conn) bool {
	_, err := session.ExecContext(t.Context(), "COMMIT")
	return err == nil
}

func TestNamedLockHasOneHolderAfterEachSwitch(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]string{
		"8.4": nil, "5.7": {mysqltest.MySQL57}, "no performance_schema": {"--performance-schema=OFF"},
		"no instrument": {"--performance-schema-instrument=wait/lock/metadata/sql/mdl=OFF"},
	} {
		t.Run(name, func(t *testing.T) {
			k := newMySQLTakeover(t, 3, options...)
			k.follow()
			sourceHolder, bystander := k.acquireNamedLock(k.source), k.openSession(k.source)
			waiter, waitResult := k.openSession(k.source), make(chan error)
			var isGranted sql.NullBool
			go func() {
				waitResult <- waiter.QueryRowContext(t.Context(), "SELECT GET_LOCK('job', 60)").Scan(&isGranted)
			}()
			k.waitForCondition(k.source, "COUNT(*) FROM information_schema.PROCESSLIST WHERE STATE = 'User lock' AND INFO LIKE '%job%'")
			k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
			require.False(t, <-waitResult == nil && isGranted.Bool, "the waiter got the lock on the fenced source")
			require.False(t, isSessionOpen(t, sourceHolder))
			require.Equal(t, options == nil, isSessionOpen(t, bystander))

			follower := k.connect(k.Followers()[0])
			clusterHolder := k.acquireNamedLock(follower)
			k.RunCLI("migrate", "rollback")
			requireLocksLost(t, clusterHolder)
			requireRejected(t, follower, "SELECT GET_LOCK('job', 0)")

			sourceHolder = k.acquireNamedLock(k.source)
			k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
			require.False(t, isSessionOpen(t, sourceHolder))
			k.acquireNamedLock(follower)
		})
	}
}

func TestCutoverEndsNamedLockHoldersOfTheBuiltInUpstream(t *testing.T) {
	k := newUpstreamTakeover(t, 1)
	k.follow()
	holder, bystander := k.acquireNamedLock(k.source), k.openSession(k.source)
	k.RunCLI("migrate", "cutover")
	require.Equal(t, []bool{false, true}, []bool{isSessionOpen(t, holder), isSessionOpen(t, bystander)})
}

func TestOldSourceDoesNotKeepGrantingNamedLocks(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.follow()
	uninstrumented := k.openSession(k.source)
	clustertest.Execute(t, uninstrumented, "UPDATE performance_schema.threads SET INSTRUMENTED = 'NO' WHERE PROCESSLIST_ID = CONNECTION_ID()", "DO GET_LOCK('job', 0)")
	k.RunCLI("migrate", "cutover")
	require.Equal(t, "0", queryValue(t, k.source, "SELECT GET_LOCK('job', 0)"), "the holder has reconnected")
	lateHolder := k.openSession(k.source)
	connectionID := queryValue(t, lateHolder, "SELECT CONNECTION_ID()")
	clustertest.Execute(t, lateHolder, "DO GET_LOCK('late', 0)")
	k.waitForCondition(k.source, "IFNULL(IS_USED_LOCK('late') <> "+connectionID+", 0)")
	require.False(t, isSessionOpen(t, lateHolder))
}
