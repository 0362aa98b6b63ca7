//go:build mysql

package migration_test

import (
	"database/sql"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const disableKeyChecks = "SET foreign_key_checks = 0"

// suspendConfirmations keeps the leader from asking the source for computed rows until resume is called.
func (k *takeover) suspendConfirmations() (resume func()) {
	const name = "skip-confirmations"
	k.armFailpoint(name, "")
	return func() { k.disarmFailpoint(name) }
}

// connectReader returns a pool of an application's account on the leader. createReader must have run.
func (k *takeover) connectReader() *sql.DB {
	endpoint := k.Leader().Endpoint
	endpoint.User, endpoint.Password = "reader", k.sourceEndpoint.Password
	return clustertest.Connect(k.t, endpoint, database)
}

func (k *takeover) createReader() {
	k.execute("CREATE USER reader IDENTIFIED BY '"+k.sourceEndpoint.Password+"'", "GRANT SELECT ON "+database+".* TO reader")
}

// createOrders creates the orders 1 to 50, each with one item.
func (k *takeover) createOrders() {
	k.execute("CREATE TABLE orders (id INT PRIMARY KEY, batch INT, KEY (batch))",
		"CREATE TABLE items (id INT, order_id INT, PRIMARY KEY (order_id, id), FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE)")
	for id := 1; id <= 50; id++ {
		clustertest.Execute(k.t, k.source, fmt.Sprintf("INSERT INTO orders VALUES (%d, %[1]d)", id))
	}
	k.execute("INSERT INTO items SELECT 100, id FROM orders")
}

// runBesideTransaction commits concurrent while a transaction that has run first is open. That then runs last and commits.
func (k *takeover) runBesideTransaction(first string, concurrent []string, last ...string) {
	session := k.openSession(k.source)
	defer discardSession(session)
	clustertest.Execute(k.t, session, "SET TIMESTAMP = UNIX_TIMESTAMP() + 1000", "BEGIN", first)
	k.execute(concurrent...)
	clustertest.Execute(k.t, session, append(last, "COMMIT")...)
}

// A child row is written after a cascade and commits before it, so the binlog's order is not that of the execution.
func TestChildWrittenDuringCascadeIsRepaired(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createOrders()
	k.execute("SET restrict_fk_on_non_standard_key = OFF",
		"CREATE TABLE labels (id INT PRIMARY KEY, batch INT, FOREIGN KEY (batch) REFERENCES orders (batch) ON DELETE SET NULL)",
		"CREATE TABLE notes (order_id INT, body TEXT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE)",
		"INSERT INTO labels SELECT id + 100, id FROM orders", "INSERT INTO notes SELECT id, 'a' FROM orders", "INSERT INTO orders VALUES (0, 5)")
	k.follow()
	for _, race := range []struct {
		name, cascade string
		write, last   []string
		expectedTable string
	}{
		{"an insert", "DELETE FROM orders WHERE id = 1", []string{disableKeyChecks, "INSERT INTO items VALUES (1, 1)"}, nil, "items"},
		{"a minimal update", "UPDATE orders SET id = 60 WHERE id = 2",
			[]string{disableKeyChecks, "SET binlog_row_image = MINIMAL", "UPDATE items SET id = 1, order_id = 2 WHERE order_id = 15"}, nil, "items"},
		{"a later change of the row", "DELETE FROM orders WHERE id = 3", []string{disableKeyChecks, "INSERT INTO items VALUES (1, 3)"},
			[]string{"INSERT INTO orders VALUES (3, 3)", "UPDATE items SET id = 2 WHERE order_id = 3"}, "items"},
		{"a later cascade that moves the row", "DELETE FROM orders WHERE id = 4", []string{disableKeyChecks, "INSERT INTO items VALUES (1, 4)"},
			[]string{"INSERT INTO orders VALUES (4, 4)", "UPDATE orders SET id = 61 WHERE id = 4"}, "items"},
		{"a checked insert that locks another parent", "DELETE FROM orders WHERE id = 5", []string{"INSERT INTO labels VALUES (1, 5)"}, nil, "labels"},
	} {
		// The first cascade after a copy has the table compared in any case.
		require.Empty(t, k.listRecopiedTables(func() { k.execute("DELETE FROM orders WHERE id BETWEEN 20 AND 50 LIMIT 1") }), race.name)
		require.Equal(t, []string{race.expectedTable}, k.listRecopiedTables(func() { k.runBesideTransaction(race.cascade, race.write, race.last...) }), race.name)
	}
}

func TestAmbiguousCascadeIsNotServedAndOutlastsTheLeader(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MySQL57)
	k.createOrders()
	k.createReader()
	k.follow("--exclude", "defect:lost-cascades")
	k.execute("DELETE FROM orders WHERE id = 50")
	k.requireRecopied()
	k.RunCLI("migrate", "verify")
	resume := k.suspendConfirmations()

	k.execute("DELETE FROM orders WHERE id = 49")
	k.waitUntilApplied()
	require.Equal(t, "48", queryValue(t, k.connectReader(), "SELECT COUNT(*) FROM items"))
	require.Equal(t, []string{"`shop`.`items`"}, k.Status().Migration.Unconfirmed.Tables)

	// The transaction outlasts the time in which the stream would forget the insert.
	k.runBesideTransaction("DELETE FROM orders WHERE id = 1", []string{disableKeyChecks, "INSERT INTO items VALUES (1, 1)"}, "DO SLEEP(7)")
	k.waitUntilApplied()
	k.KillLeader()
	k.StartNodes()
	requireRejected(t, k.connectReader(), "SELECT COUNT(*) FROM items")
	require.Equal(t, "47", queryValue(t, k.connectReader(), "SELECT COUNT(*) FROM orders"))
	resume()
	k.requireRecopied()
	require.Equal(t, "48", queryValue(t, k.connectReader(), "SELECT COUNT(*) FROM items"))
}

func TestCascadeAfterAnUncheckedImportIsServed(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createOrders()
	k.follow()
	k.execute("DELETE FROM orders WHERE id = 50", disableKeyChecks, "INSERT INTO items SELECT 1, id FROM orders")
	k.requireRecopied()
	// The stream forgets the import once it has seen that no transaction was open beside it.
	for isAmbiguous := true; isAmbiguous; {
		require.NotEqual(t, "0", queryValue(t, k.source, "SELECT COUNT(*) FROM orders"), "every cascade was ambiguous")
		time.Sleep(time.Second)
		resume := k.suspendConfirmations()
		k.execute("DELETE FROM orders LIMIT 1")
		k.waitUntilApplied()
		backlog := k.Status().Migration.Unconfirmed
		isAmbiguous = backlog == nil || len(backlog.AmbiguousTables) > 0
		resume()
		k.requireRecopied()
	}
}

func TestFreezeConfirmsTheLastCascade(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createOrders()
	k.follow()
	k.execute("DELETE FROM orders WHERE id = 50")
	k.requireRecopied()
	k.armFailpoint("cutover-before-fence", failpoint.WaitAction)
	result := make(chan error, 1)
	go func() {
		_, err := k.TryCLI("migrate", "cutover")
		result <- err
	}()
	k.waitForFailpoint("cutover-before-fence")
	resume := k.suspendConfirmations()
	k.runBesideTransaction("DELETE FROM orders WHERE id = 1", []string{disableKeyChecks, "INSERT INTO items VALUES (1, 1)"})
	k.disarmFailpoint("cutover-before-fence" + failpoint.WaitingSuffix)
	clustertest.WaitUntil(t, func() error {
		if queryValue(t, k.source, "SELECT @@super_read_only") != "1" {
			return errors.New("the source is not fenced")
		}
		return nil
	})
	k.waitForStatus(func(status migration.Status) bool { return status.Unconfirmed != nil })
	resume()
	require.NoError(t, <-result)
	k.requireSameData()
}

// Each kind of inference recurs on a few rows, so their latest versions keep differing from the cluster's.
func TestCorrectInferencesUnderTrafficNeedNoRecopy(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createOrders()
	k.execute("CREATE TABLE audit (order_id INT, KEY (order_id))",
		"CREATE TRIGGER audit_order AFTER UPDATE ON orders FOR EACH ROW BEGIN CREATE TEMPORARY TABLE IF NOT EXISTS seen (id INT); INSERT INTO audit VALUES (NEW.id); END")
	k.follow()
	var count atomic.Int64
	stop := repeatInBackground(t, func() error {
		id := count.Add(1) % 3
		err := sqlclient.Execute(t.Context(), k.source, fmt.Sprintf("REPLACE INTO orders VALUES (%d, 0)", id), fmt.Sprintf("INSERT INTO items VALUES (1, %d)", id),
			fmt.Sprintf("UPDATE orders SET id = id + 100 WHERE id = %d", id), fmt.Sprintf("DELETE FROM orders WHERE id = %d", id+100))
		if sqlclient.GetErrorNumber(err) == errorReadOnly {
			return nil
		}
		return err
	})
	k.waitForStatus(func(migration.Status) bool { return count.Load() > 100 })
	k.RunCLI("migrate", "wait")
	k.RunCLI("migrate", "cutover", "--accept-refused-statements")
	stop()
	require.Zero(t, k.Status().Migration.RecopyCount)
	k.requireSameData()
}

func TestMisleadingRowsEventsAreRepaired(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createOrders()
	k.execute("CREATE TABLE payments (id INT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE)", "INSERT INTO payments VALUES (1, 3)",
		"CREATE TABLE contacts (id INT PRIMARY KEY, address TEXT, normalized BLOB AS (LOWER(address)), KEY (normalized(64)))",
		"INSERT INTO contacts (id, address) VALUES (1, 'Ann'), (2, 'Bea'), (3, 'Cem')")
	k.follow()
	require.Empty(t, k.listRecopiedTables(func() {
		k.execute("DELETE FROM orders WHERE id = 50", "BEGIN", "DELETE FROM contacts WHERE id < 3", "UPDATE contacts SET id = 1",
			"SET binlog_row_image = MINIMAL", "INSERT INTO contacts (id, address) VALUES (2, 'Dan')", "COMMIT")
	}))
	require.Equal(t, []string{"items"}, k.listRecopiedTables(func() {
		k.execute("CREATE FUNCTION skip_checks(id INT) RETURNS INT DETERMINISTIC BEGIN "+disableKeyChecks+"; SET @n = (SELECT COUNT(*) FROM contacts); "+
			"SET foreign_key_checks = 1; RETURN id < 4; END", "DELETE FROM orders WHERE skip_checks(id)", "DROP FUNCTION skip_checks")
	}))
	require.Equal(t, []string{"payments"}, k.listRecopiedTables(func() {
		session := k.openSession(k.source)
		clustertest.Execute(t, session, "CREATE FUNCTION get_code(code INT) RETURNS INT DETERMINISTIC BEGIN CREATE TEMPORARY TABLE IF NOT EXISTS seen (id INT); RETURN code; END", "BEGIN")
		require.Error(t, sqlclient.Execute(t.Context(), session, "INSERT INTO payments (code) VALUES (get_code(1)), (2), (3)"))
		clustertest.Execute(t, session, "INSERT INTO payments (code) VALUES (4)", "COMMIT")
	}))
}

func TestTableCopiesOnTheSourceAreRepaired(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--sql-mode=NO_ZERO_IN_DATE")
	k.execute("INSERT INTO mysql.time_zone VALUES (1, 'N')", "INSERT INTO mysql.time_zone_name VALUES ('Europe/Berlin', 1)",
		"INSERT INTO mysql.time_zone_transition_type VALUES (1, 0, 3600, 0, 'CET'), (1, 1, 7200, 1, 'CEST')",
		"INSERT INTO mysql.time_zone_transition VALUES (1, 1679792400, 1), (1, 1698541200, 0)", "SET sql_mode = '', time_zone = '+00:00'",
		"CREATE TABLE invoices (id INT PRIMARY KEY, due DATE)", "INSERT INTO invoices VALUES (1, '2020-05-00')",
		"CREATE TABLE keyless (due DATETIME, note TEXT, FULLTEXT (note))", "INSERT INTO keyless VALUES ('2020-05-00', '')",
		"CREATE TABLE posts (id INT PRIMARY KEY, at TIMESTAMP NULL, note TEXT, FULLTEXT (note))", "INSERT INTO posts VALUES (1, '2023-10-29 01:30:00', '')")
	k.follow()
	k.execute("CREATE INDEX by_date ON invoices (due)", "OPTIMIZE TABLE invoices")
	k.requireRecopied()
	require.Zero(t, k.Status().Migration.RecopyCount, "MySQL has copied no table")
	for _, statements := range [][]string{
		{"SET old_alter_table = ON", "ALTER TABLE invoices DROP INDEX by_date"}, {"SET time_zone = 'Europe/Berlin'", "OPTIMIZE TABLE keyless, posts"},
	} {
		previous := dumpDatabase(t, k.source)
		k.execute(statements...)
		require.NotEqual(t, previous, dumpDatabase(t, k.source))
		k.requireRecopied()
	}
}

// The transaction commits after the recopy, and logs nothing then.
func TestEarlyLoggedFunctionCallIsComparedInTheFreeze(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE counters (id INT PRIMARY KEY, value INT)", "INSERT INTO counters VALUES (1, 0)",
		"CREATE FUNCTION allocate_number() RETURNS INT DETERMINISTIC BEGIN UPDATE counters SET value = value + 1; RETURN 1; END",
		"CREATE PROCEDURE place_order() BEGIN DECLARE number INT DEFAULT allocate_number(); END")
	k.follow()
	session := k.openSession(k.source)
	clustertest.Execute(t, session, "SET binlog_format = MIXED", "BEGIN", "CALL place_order()")
	k.requireRecopied()
	k.RunCLI("migrate", "verify")
	clustertest.Execute(t, session, "COMMIT")
	discardSession(session)
	k.requireRejection("differ", "migrate", "cutover", "--accept-refused-statements")
	k.runRecopyCommand(database + ".counters")
	k.RunCLI("migrate", "wait")
	k.RunCLI("migrate", "cutover", "--accept-refused-statements")
	k.requireSameData()
}

func TestStreamedDDLLeavesTheClustersOwnTables(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE DATABASE staging", "CREATE TABLE staging.prices (id INT PRIMARY KEY, amount INT)", "INSERT INTO staging.prices VALUES (1, 1)")
	k.follow("--databases", database)
	client := k.connect(k.Leader())
	clustertest.Execute(t, client, "CREATE DATABASE staging", "CREATE TABLE staging.prices (id INT PRIMARY KEY)", "INSERT INTO staging.prices VALUES (100)")
	for _, statement := range []string{
		"CREATE TABLE similar LIKE staging.prices", "RENAME TABLE staging.prices TO prices", "RENAME TABLE prices TO staging.prices", "ALTER TABLE staging.prices RENAME shop.prices",
	} {
		k.execute(statement)
		k.requireRecopied()
		require.Equal(t, "100", queryValue(t, client, "TABLE staging.prices"), statement)
	}
	k.RunCLI("migrate", "verify")
}

// Each cascade is the first of its foreign key and has too many keys for lookups, so it marks the table for a comparison.
func TestComparisonKeepsALaterMark(t *testing.T) {
	const roundFailpoint = "check-before-definitions"
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE orders (id INT PRIMARY KEY)", "CREATE TABLE products LIKE orders", "INSERT INTO orders VALUES (0), (1)", "INSERT INTO products VALUES (0), (1)",
		"CREATE TABLE items (id VARBINARY(3000) PRIMARY KEY, order_id INT, product_id INT, "+
			"FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE, FOREIGN KEY (product_id) REFERENCES products (id) ON DELETE CASCADE)",
		"SET cte_max_recursion_depth = 4000",
		"INSERT INTO items WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 3200) SELECT RPAD(n, 3000, 'x'), n % 2, n % 2 FROM s")
	k.createReader()
	k.follow()
	k.waitForStatus(func(status migration.Status) bool { return len(status.UncheckedTables) == 0 })
	k.armFailpoint("skip-background-scans", "")
	deleteParent := func(statement string) {
		k.execute(statement)
		k.waitUntilApplied()
		k.waitForStatus(func(status migration.Status) bool { return status.Unconfirmed == nil })
	}
	deleteParent("DELETE FROM orders WHERE id = 0")
	k.armFailpoint(roundFailpoint, failpoint.WaitAction)
	result := make(chan error, 1)
	go func() {
		_, err := k.TryCLI("migrate", "cutover")
		result <- err
	}()
	k.waitForFailpoint(roundFailpoint)

	deleteParent("DELETE FROM products WHERE id = 1")
	k.armFailpoint("check-after-definitions", failpoint.WaitAction)
	k.disarmFailpoint(roundFailpoint + failpoint.WaitingSuffix)
	k.waitForFailpoint("check-after-definitions")
	k.armFailpoint(roundFailpoint, failpoint.WaitAction)
	k.disarmFailpoint("check-after-definitions" + failpoint.WaitingSuffix)
	k.waitForFailpoint(roundFailpoint)
	requireRejected(t, k.connectReader(), "SELECT COUNT(*) FROM items")

	k.disarmFailpoint(roundFailpoint + failpoint.WaitingSuffix)
	require.NoError(t, <-result)
	require.Equal(t, "0", queryValue(t, k.connectReader(), "SELECT COUNT(*) FROM items"))
}
