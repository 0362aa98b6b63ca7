package migration_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/node/admin"
)

// numbers is a derived table with the column n, from 1 to 900.
const numbers = "(WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 900) SELECT n FROM series)"

var shopStatements = []string{
	"CREATE TABLE customers (id INT PRIMARY KEY, name VARCHAR(40) CHARACTER SET latin1 UNIQUE, tier ENUM('basic', 'gold') DEFAULT 'basic', " +
		"profile JSON, credit DECIMAL(10, 2) CHECK (credit >= 0), score FLOAT DEFAULT 0.1, seen TIMESTAMP(3) NULL, flags BIT(4), photo BLOB)",
	"CREATE TABLE orders (id INT PRIMARY KEY, customer INT, amount INT, doubled INT AS (amount * 2) STORED, halved INT AS (amount DIV 2) VIRTUAL, " +
		"KEY (halved), KEY ((amount + 1)), FOREIGN KEY (customer) REFERENCES customers (id) ON DELETE CASCADE ON UPDATE CASCADE)",
	"CREATE TABLE parcels (code VARCHAR(10), part INT, `order` INT, PRIMARY KEY (code, part), FOREIGN KEY (`order`) REFERENCES orders (id) ON DELETE SET NULL)",
	"CREATE TABLE audit (customer INT, detail TEXT)",
	"CREATE TABLE readings (id INT PRIMARY KEY, value DOUBLE) PARTITION BY RANGE (id) (PARTITION low VALUES LESS THAN (400), PARTITION high VALUES LESS THAN MAXVALUE)",
	"CREATE TABLE cache (id INT PRIMARY KEY, value INT) ENGINE=MyISAM",
	"CREATE TRIGGER log_order AFTER INSERT ON orders FOR EACH ROW INSERT INTO audit VALUES (NEW.customer, 'ordered')",
	"CREATE VIEW totals AS SELECT name, SUM(amount) AS total FROM customers JOIN orders ON customer = customers.id GROUP BY name",
	"CREATE FUNCTION add_tax(amount INT) RETURNS INT DETERMINISTIC RETURN amount + 2",
	"CREATE PROCEDURE raise_amounts() UPDATE orders SET amount = add_tax(amount) WHERE id % 3 = 0",
	"INSERT INTO customers SELECT n, CONCAT('Zoë ', n), 1 + n % 2, JSON_OBJECT('n', n, 'tags', JSON_ARRAY(1.5, 'x')), n / 7, n / 3, FROM_UNIXTIME(n * 1000.5), n % 16, " +
		"REPEAT(x'00ff', n) FROM " + numbers + " a",
	"INSERT INTO orders (id, customer, amount) SELECT n, 1 + n % 50, n FROM " + numbers + " a",
	"INSERT INTO parcels SELECT CONCAT('p', n DIV 3), n % 3, n FROM " + numbers + " a",
	"INSERT INTO readings SELECT n, n / 9 FROM " + numbers + " a",
	"INSERT INTO cache VALUES (1, 1)",
}

var rowChanges = []string{
	"UPDATE customers SET id = id + 1000, profile = JSON_SET(profile, '$.n', NULL) WHERE id < 10", "DELETE FROM customers WHERE id BETWEEN 20 AND 30",
	"INSERT INTO orders (id, customer, amount) VALUES (5000, 40, 1)", "CALL raise_amounts()", "UPDATE audit SET detail = NULL WHERE customer = 40 LIMIT 3",
	"DELETE FROM audit WHERE customer = 41 LIMIT 2", "UPDATE readings SET id = id + 1000 WHERE id < 5", "REPLACE INTO cache VALUES (1, 2)",
	"BEGIN", "INSERT INTO notes VALUES (7, 'a')", "UPDATE notes SET note = 'b' WHERE id = 7", "DELETE FROM notes WHERE id = 1", "COMMIT",
	"SET foreign_key_checks = 0", "DELETE FROM customers WHERE id = 45", "SET foreign_key_checks = 1",
}

var schemaChanges = []string{
	"ALTER TABLE customers ADD country CHAR(2) DEFAULT 'DE', MODIFY credit DECIMAL(12, 3)", "CREATE INDEX by_part ON parcels (part)", "DROP INDEX by_part ON parcels",
	"CREATE INDEX by_value ON readings (value)", "ALTER TABLE readings TRUNCATE PARTITION low", "RENAME TABLE parcels TO packages",
	"CREATE TABLE archive AS SELECT id, amount FROM orders", "ALTER TABLE archive ADD PRIMARY KEY (id)", "OPTIMIZE TABLE customers", "ANALYZE TABLE orders",
	"SET time_zone = 'Europe/Berlin'", "ALTER TABLE customers MODIFY seen DATETIME(3)", "ALTER TABLE audit CONVERT TO CHARACTER SET latin1",
	"CREATE VIEW names AS SELECT name FROM customers", "DROP TRIGGER log_order", "DROP PROCEDURE raise_amounts", "TRUNCATE cache",
	"SET NAMES latin1", "CREATE TABLE labels (label ENUM('caf\xe9') PRIMARY KEY) COMMENT '\xfc'", "INSERT INTO labels VALUES (1)", "SET NAMES utf8mb4",
	"CREATE PROCEDURE clear_archive() DELETE FROM archive WHERE id > 100", "CALL clear_archive()", "UPDATE packages SET part = part + 10",
}

func TestStreamRepeatsRowAndSchemaChanges(t *testing.T) {
	k := newTakeover(t, shopStatements...)
	k.startFollowing()
	k.requireEqualData()
	for _, statements := range [][]string{rowChanges, schemaChanges} {
		k.source.execute(statements...)
		k.requireEqualData()
	}
	runOperation(k, admin.CutOver, migration.CutoverRequest{})
	const query = "SELECT CONCAT(name, total) FROM totals ORDER BY name"
	require.Equal(t, queryValue(t, k.source.pool, query), queryValue(t, k.cluster.pool, query))
}

func TestInterruptedLoadCatchesUpWithChanges(t *testing.T) {
	k := newTakeover(t, shopStatements...)
	request := k.newStartRequest()
	request.MaxBytesPerSecond = 100 << 10
	runOperation(k, admin.StartMigration, request)
	k.waitForStatus(func(status migration.Status) bool { return status.AppliedGTIDSet != "" })
	runOperation(k, admin.PauseMigration, admin.Empty{})
	k.source.execute(slices.Concat(rowChanges, schemaChanges)...)
	k.cluster.restart()
	runOperation(k, admin.ThrottleMigration, migration.ThrottleRequest{})
	runOperation(k, admin.ResumeMigration, migration.ResumeRequest{})
	k.requireEqualData()
}

func TestLargeTransactionIsAppliedWithItsCascades(t *testing.T) {
	k := newTakeover(t, "CREATE TABLE files (id INT PRIMARY KEY, note INT, content MEDIUMBLOB, FOREIGN KEY (note) REFERENCES notes (id) ON DELETE CASCADE)")
	k.startFollowing()
	k.source.execute("BEGIN", "INSERT INTO notes VALUES (2, 'second')", "INSERT INTO files SELECT n, 1 + n % 2, REPEAT(MD5(n), 2500) FROM "+numbers+" a",
		"DELETE FROM notes WHERE id = 2", "DELETE FROM files WHERE id > 50", "COMMIT")
	k.requireEqualData()
}

func TestStreamOmitsWhatIsNotSelected(t *testing.T) {
	k := newTakeover(t, "CREATE TABLE scratch (id INT)", "CREATE TABLE later (id INT)", "CREATE DATABASE other", "CREATE TABLE other.items (id INT PRIMARY KEY)")
	request := k.newStartRequest()
	request.Databases, request.ExcludedTables = []string{"shop"}, []string{"shop.scratch"}
	runOperation(k, admin.StartMigration, request)
	k.waitUntilCaughtUp()
	request.ExcludedTables = []string{"shop.later"}
	require.Len(t, runOperation(k, admin.StartMigration, request).ExcludedTables, 2)
	k.source.execute("INSERT INTO scratch VALUES (1)", "ALTER TABLE later ADD size INT", "INSERT INTO other.items VALUES (4)",
		"CREATE PROCEDURE other.add_note() INSERT INTO shop.notes (note) VALUES ('added')", "CALL other.add_note()", "RENAME TABLE other.items TO shop.items")
	status := k.waitForStatus(func(status migration.Status) bool { return status.RecopyCommand != "" || status.RecopyCount > 0 })
	if status.RecopyCommand != "" {
		runOperation(k, admin.RecopyTables, migration.RecopyRequest{Tables: []string{"shop.items"}})
	}
	k.waitUntilCaughtUp()
	require.Equal(t, "items,notes", queryValue(t, k.cluster.pool, "SHOW TABLES"))
	require.Equal(t, "4first,4added", queryValue(t, k.cluster.pool, "SELECT CONCAT(items.id, note) FROM items, notes ORDER BY notes.id"))
}

func TestDumpWithWrongRowsBlocksTheCutoverUntilARecopy(t *testing.T) {
	k := newTakeover(t, "CREATE TABLE keyless (size INT)", "INSERT INTO keyless VALUES (1), (1)", "CREATE TABLE stock (id INT PRIMARY KEY, size INT)", "INSERT INTO stock VALUES (1, 5)")
	script := "SET NAMES utf8mb4;\nSET TIME_ZONE='+00:00';\nSET @@GLOBAL.GTID_PURGED='" + queryValue(t, k.source.pool, "SELECT @@global.gtid_executed") + "';\nCREATE DATABASE `shop`;\nUSE `shop`;\n"
	for table, rows := range map[string]string{"notes": "(1,'wrong')", "keyless": "(1)", "stock": "(1,6)"} {
		var definition string
		require.NoError(t, k.source.pool.QueryRowContext(t.Context(), "SHOW CREATE TABLE "+table).Scan(new(string), &definition))
		script += definition + ";\nINSERT INTO `" + table + "` VALUES " + rows + ";\n"
	}
	request := k.newStartRequest()
	request.DumpPath = filepath.Join(t.TempDir(), "shop.sql")
	require.NoError(t, os.WriteFile(request.DumpPath, []byte(script+"\n-- Dump completed\n"), 0o600))
	runOperation(k, admin.StartMigration, request)
	k.waitUntilCaughtUp()
	report := runOperation(k, admin.VerifyMigration, comparison.NewVerifyRequest())
	require.Contains(t, report.RecopyCommand, "shop.keyless,shop.notes,shop.stock")
	requireRejection(k, admin.CutOver, migration.CutoverRequest{}, "differ")
	k.source.execute("UPDATE stock SET size = 4")
	status := k.waitForStatus(func(status migration.Status) bool { return len(status.InvalidTables) > 0 })
	require.Equal(t, "stock", status.InvalidTables[0].Name, "a before image that does not match is never overwritten")
	runOperation(k, admin.RecopyTables, migration.RecopyRequest{Tables: []string{"shop.keyless", "shop.notes", "shop.stock"}})
	k.requireEqualData()
	runOperation(k, admin.CutOver, migration.CutoverRequest{})
	k.requireOnlyWritable(k.cluster)
}
