//go:build mysql

package migration_test

import (
	"strings"
	"testing"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestStatusNamesAQueryThatWaitsForALock(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
	k.follow()
	locker := k.openSession(k.source)
	clustertest.Execute(t, locker, "LOCK TABLES orders WRITE")
	k.RunCLI("migrate", "recopy", "--tables", database+".orders")
	k.waitForStatus(func(status migration.Status) bool { return strings.Contains(status.WaitingFor, "`orders`") })
	clustertest.Execute(t, locker, "UNLOCK TABLES")
	k.requireRecopied()
}
