//go:build mysql

package migration_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

// repeatStatements runs statements on the source without a pause. After stop, the last round is complete.
func (k *takeover) repeatStatements(statements ...string) (stop func()) {
	ctx, cancel := context.WithCancel(k.t.Context())
	session := k.openSession(k.source)
	var group errgroup.Group
	group.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			err = sqlclient.Execute(k.t.Context(), session, statements...)
		}
		return err
	})
	return func() {
		cancel()
		require.NoError(k.t, group.Wait())
	}
}

const stableTableCount = 50

func (k *takeover) createStableTables() {
	for index := range stableTableCount {
		k.execute(fmt.Sprintf("CREATE TABLE stable_%d (id INT PRIMARY KEY)", index), fmt.Sprintf("INSERT INTO stable_%d VALUES (1)", index))
	}
}

func TestRecurringViewDDLDoesNotHoldUpTheLoad(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createStableTables()
	k.execute("CREATE VIEW replaced AS SELECT 0 AS n", "CREATE VIEW altered AS SELECT 0 AS n", "CREATE VIEW dependent AS SELECT n FROM replaced")
	stop := k.repeatStatements("CREATE OR REPLACE VIEW replaced AS SELECT 1 AS n", "ALTER VIEW altered AS SELECT 2 AS n", "CREATE OR REPLACE VIEW replaced AS SELECT 3 AS n")
	k.startMigration()
	k.waitForPhase(migration.PhaseFollowing)
	require.Equal(t, "2", queryValue(t, k.connect(k.Leader()), "SELECT n FROM altered"))
	k.RunCLI("migrate", "recopy", "--tables", "shop.stable_0")
	k.waitForStatus(func(status migration.Status) bool { return len(status.InvalidTables) == 0 })
	stop()
	k.requireCaughtUp()
	k.RunCLI("migrate", "verify")
}

func TestRecurringRenamesHoldUpOnlyTheirTables(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createStableTables()
	k.execute("CREATE TABLE blue (id INT PRIMARY KEY)", "CREATE TABLE green (id INT PRIMARY KEY, n INT)", "INSERT INTO blue VALUES (1)", "INSERT INTO green VALUES (2, 2)",
		"CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES blue (id))", "INSERT INTO child VALUES (1)",
		"CREATE TRIGGER set_n BEFORE INSERT ON green FOR EACH ROW SET NEW.n = 5", "CREATE PROCEDURE report() SELECT 1")
	k.armFailpoint("load-before-schema", failpoint.StopAction)
	wait := k.startCLI("migrate", "start", "--source", k.sourceEndpoint.FormatURL()) // Its checks need a moment without such DDL.
	k.waitForFailpoint("load-before-schema")
	stop := k.repeatStatements("RENAME TABLE blue TO spare, green TO blue, spare TO green", "DROP PROCEDURE report", "CREATE PROCEDURE report() SELECT 2")
	output, err := k.continueStoppedNode(func() (string, error) {
		status := k.waitForStatus(func(status migration.Status) bool {
			return status.Load != nil && status.Load.CopiedRows >= stableTableCount
		})
		require.False(t, slices.ContainsFunc(status.InvalidTables, func(table migration.InvalidTable) bool { return strings.HasPrefix(table.Name, "stable") }))
		return wait()
	})
	require.NoError(t, err, output)
	stop()
	k.RunCLI("migrate", "wait")
	k.requireCaughtUp()
	k.RunCLI("migrate", "verify")
}
