//go:build mysql

package migration_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// listCascadeStatements returns statements of which some fail, depending on the types.
func listCascadeStatements() []string {
	statements := []string{
		"SET sql_mode = ''",
		"CREATE TABLE depots (country VARCHAR(2), number INT, PRIMARY KEY (country, number))",
		"CREATE TABLE parcels (id INT PRIMARY KEY, country VARCHAR(2), depot INT, FOREIGN KEY (country, depot) REFERENCES depots (country, number) ON UPDATE CASCADE)",
		"INSERT INTO depots VALUES ('de', 1)", "INSERT INTO parcels VALUES (1, 'DE', 1)", "UPDATE depots SET number = 2",

		"CREATE TABLE orders (id INT PRIMARY KEY, number INT UNIQUE)",
		"CREATE TABLE shipments (id INT PRIMARY KEY, order_id INT, number INT UNIQUE, CONSTRAINT m FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE, " +
			"CONSTRAINT a FOREIGN KEY (number) REFERENCES orders (number) ON DELETE SET NULL)",
		"CREATE TABLE labels (id INT PRIMARY KEY, number INT, FOREIGN KEY (number) REFERENCES shipments (number) ON DELETE CASCADE ON UPDATE CASCADE)",
		"INSERT INTO orders VALUES (1, 100)", "INSERT INTO shipments VALUES (1, 1, 100)", "INSERT INTO labels VALUES (1, 100)", "DELETE FROM orders",

		"CREATE TABLE words (word CHAR(3) PRIMARY KEY) CHARSET utf32", "INSERT INTO words VALUES ('МИР'), ('a'), ('b'), ('c')",
		"CREATE TABLE uses (id INT PRIMARY KEY, word CHAR(3), FOREIGN KEY (word) REFERENCES words (word) ON DELETE CASCADE) CHARSET utf32",
		"INSERT INTO uses VALUES (1, 'МИР'), (2, 'a'), (3, 'a')", "DELETE FROM words WHERE word = 'МИР'",
		"DELETE w, u FROM words w JOIN uses u USING (word) WHERE word = 'a'",
	}
	for _, options := range []string{"utf8mb4_0900_ai_ci", "utf8mb4_0900_bin", "utf8mb4_general_ci", "latin1_bin", "utf32_general_ci", "utf8mb4_bin ROW_FORMAT=REDUNDANT"} {
		for _, types := range [][2]string{{"CHAR(5)", "VARCHAR(30)"}, {"CHAR(5)", "VARCHAR(4)"}, {"VARCHAR(8)", "CHAR(5)"}, {"CHAR(5)", "CHAR(8)"}, {"CHAR(8)", "CHAR(5)"}} {
			suffix := fmt.Sprint(len(statements))
			for _, statement := range []string{
				"CREATE TABLE p$ (id INT PRIMARY KEY, code " + types[0] + " UNIQUE) COLLATE " + options,
				"CREATE TABLE c$ (id INT PRIMARY KEY, code " + types[1] + ", FOREIGN KEY (code) REFERENCES p$ (code) ON UPDATE CASCADE ON DELETE CASCADE) COLLATE " + options,
				"INSERT INTO p$ VALUES (1, 'a    '), (2, 'b    '), (3, 'c    ')", "INSERT INTO p$ VALUES (4, 'c ')", "INSERT INTO p$ VALUES (5, 'c')", "INSERT INTO p$ VALUES (6, 'd')",
				"INSERT INTO c$ VALUES (1, 'a')", "INSERT INTO c$ VALUES (2, 'a    ')", "INSERT INTO c$ VALUES (3, 'b    ')", "INSERT INTO c$ VALUES (4, 'c')",
				"INSERT INTO c$ VALUES (5, 'd')", "SET foreign_key_checks = 0", "INSERT INTO c$ VALUES (6, 'b')", "SET foreign_key_checks = 1",
				"UPDATE p$ SET code = 'éx' WHERE id = 1", "DELETE FROM p$ WHERE id IN (2, 4, 5)",
			} {
				statements = append(statements, strings.ReplaceAll(statement, "$", suffix))
			}
		}
	}
	return statements
}

func TestCascadesEqualInnoDB(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.follow()
	standalone := clustertest.StartUpstream(t).Endpoint
	clustertest.Execute(t, clustertest.Connect(t, standalone, ""), "CREATE DATABASE "+database)
	client := clustertest.Connect(t, standalone, database)
	sourceSession, clientSession := k.openSession(k.source), k.openSession(client)
	for _, statement := range listCascadeStatements() {
		_, expected := sourceSession.ExecContext(t.Context(), statement)
		_, actual := clientSession.ExecContext(t.Context(), statement)
		require.Equal(t, sqlclient.GetErrorNumber(expected), sqlclient.GetErrorNumber(actual), "%s: expected %v, got %v", statement, expected, actual)
	}
	k.requireCaughtUp()
	require.Zero(t, k.Status().Migration.RecopyCount)
	require.NoError(t, compareDumps(dumpDatabase(t, k.source), dumpDatabase(t, client)))
}

func TestHiddenCascadesInvalidateTheirTargets(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE orders (id INT PRIMARY KEY)", "CREATE TABLE shipments (id INT PRIMARY KEY)",
		"CREATE TABLE parcels (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES shipments (id) ON DELETE CASCADE)",
		"INSERT INTO orders VALUES (1), (2), (3), (4), (5), (6), (7)", "INSERT INTO shipments TABLE orders", "INSERT INTO parcels TABLE orders",
		"CREATE PROCEDURE remove_two(first_id INT) BEGIN DELETE FROM orders WHERE id = first_id; SET foreign_key_checks = 1 - @@foreign_key_checks; "+
			"DELETE FROM orders WHERE id = first_id + 1; END",
		"CREATE FUNCTION call_removal(first_id INT) RETURNS INT DETERMINISTIC BEGIN CALL remove_two(first_id); RETURN 1; END",
		"CREATE DATABASE other", "CREATE TABLE other.customers (id INT PRIMARY KEY)")
	k.follow("--databases", database)
	for _, statements := range [][]string{
		{"SET binlog_format = STATEMENT", "INSERT INTO shipments VALUES (10)", "SET binlog_format = ROW", "INSERT INTO orders VALUES (10)",
			"ALTER TABLE shipments ADD FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE", "DELETE FROM orders WHERE id = 1"},
		{"SET binlog_format = STATEMENT", "INSERT INTO orders VALUES (11)", "INSERT INTO shipments VALUES (11)", "SET binlog_format = ROW", "DELETE FROM orders WHERE id = 2"},
		{"DO call_removal(3)"},
		{"SET foreign_key_checks = 0", "DO call_removal(5)"},
	} {
		k.RunCLI("migrate", "pause")
		k.execute(statements...)
		k.RunCLI("migrate", "resume")
		k.requireRecopied()
	}
	k.execute("SET foreign_key_checks = 0", "ALTER TABLE orders ADD FOREIGN KEY (id) REFERENCES other.customers (id) ON DELETE CASCADE")
	k.waitForFailure("add that database to --databases")
	requireRejected(t, k.connect(k.Leader()), "SELECT * FROM orders", "SELECT column_of_later_ddl FROM orders")
}

func TestMyISAMParentDoesNotCascade(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("SET foreign_key_checks = 0", "CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)",
		"CREATE TABLE orders (id INT PRIMARY KEY) ENGINE = MyISAM", "INSERT INTO orders VALUES (1)", "INSERT INTO items VALUES (1)")
	k.follow()
	k.execute("DELETE FROM orders")
	k.requireCaughtUp()
}

func TestDetachedCascadeIsRepaired(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE orders (id INT PRIMARY KEY, total INT)", "CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)",
		"INSERT INTO orders (id) VALUES (1), (2), (3), (4), (5)", "INSERT INTO items SELECT id FROM orders",
		"CREATE TABLE dropped (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)", "INSERT INTO dropped TABLE items", "ALTER TABLE orders RENAME sales, MODIFY total BIGINT")
	k.follow()
	// A recopy does not repair the source.
	for _, statement := range []string{"DELETE FROM sales WHERE id = 4", "DELETE FROM sales WHERE id = 5"} {
		k.RunCLI("migrate", "pause")
		k.execute(statement, "DROP TABLE IF EXISTS dropped")
		k.RunCLI("migrate", "resume")
		k.requireRecopied()
	}
	// These leave no orphan.
	for _, statement := range []string{"REPLACE INTO sales VALUES (1, 1)", "REPLACE INTO sales VALUES (2, 2)"} {
		require.Equal(t, []string{"items"}, k.listRecopiedTables(func() { k.execute(statement) }))
	}
	k.execute("ALTER TABLE items FORCE", "DELETE FROM sales WHERE id = 3")
	k.RunCLI("migrate", "cutover")
	k.requireSameData()
	client := k.connect(k.Leader())
	_, err := client.ExecContext(t.Context(), "ALTER TABLE sales RENAME orders, MODIFY total INT")
	require.ErrorContains(t, err, "renaming the parent table")
	clustertest.Execute(t, client, "ALTER TABLE sales RENAME orders", "ALTER TABLE orders MODIFY total INT")
}

func TestCascadesAreCheckedAgainAfterSourceRestart(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.execute("CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2), (3), (4)",
		"CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)", "INSERT INTO items TABLE orders")
	k.follow()
	k.execute("DELETE FROM orders WHERE id = 1")
	k.waitUntilApplied()
	k.waitForStatus(func(status migration.Status) bool { return len(status.UncheckedTables) == 0 })
	defer k.suspendBackgroundScans()()
	require.NoError(t, server.Restart(t.Context()))
	k.source = server.Connect(t, database)
	k.execute("DELETE FROM orders WHERE id = 2")
	k.waitUntilApplied()
	require.Equal(t, []string{"`shop`.`items`"}, k.Status().Migration.UncheckedTables)
	// MySQL skips a cascade only in a race. A foreign key that the source lacks has the same effect.
	k.execute("SET sql_log_bin = 0", "ALTER TABLE items DROP FOREIGN KEY items_ibfk_1", "SET sql_log_bin = 1", "DELETE FROM orders WHERE id = 3")
	k.requireRecopied()
}

func TestCascadesThroughTwoSecondaryKeys(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	// The index on code precedes that on number in each definition, but InnoDB has it last in orders_added.
	for suffix, definition := range map[string][]string{
		"added": {"CREATE TABLE orders_$ (id INT PRIMARY KEY, number INT UNIQUE, code INT NOT NULL)", "ALTER TABLE orders_$ ADD UNIQUE (code)"},
		"créé日": {"CREATE TABLE orders_$ (id INT PRIMARY KEY, number INT UNIQUE, code INT NOT NULL UNIQUE)"},
	} {
		for _, statement := range append(definition,
			"CREATE TABLE shipments_$ (id INT PRIMARY KEY, number INT UNIQUE, code INT, FOREIGN KEY (code) REFERENCES orders_$ (code) ON DELETE CASCADE, "+
				"FOREIGN KEY (number) REFERENCES orders_$ (number) ON DELETE SET NULL)",
			"CREATE TABLE labels_$ (id INT PRIMARY KEY, number INT, FOREIGN KEY (number) REFERENCES shipments_$ (number) ON DELETE CASCADE ON UPDATE CASCADE)",
			"INSERT INTO orders_$ VALUES (1, 1, 1)", "INSERT INTO shipments_$ VALUES (1, 1, 1)", "INSERT INTO labels_$ VALUES (1, 1)") {
			k.execute(strings.ReplaceAll(statement, "$", suffix))
		}
	}
	// Two deletes have one result in either order.
	k.execute("CREATE TABLE users (id INT PRIMARY KEY, tenant INT NOT NULL, code INT NOT NULL, email INT, UNIQUE (tenant, email))", "ALTER TABLE users ADD UNIQUE (tenant, code)",
		"CREATE TABLE permits (id INT PRIMARY KEY, tenant INT, code INT, email INT, FOREIGN KEY (tenant, code) REFERENCES users (tenant, code) ON DELETE CASCADE ON UPDATE CASCADE, "+
			"FOREIGN KEY (tenant, email) REFERENCES users (tenant, email) ON DELETE CASCADE ON UPDATE CASCADE)", "INSERT INTO users VALUES (1, 1, 1, 1)", "INSERT INTO permits TABLE users")
	k.follow()
	k.execute("DELETE FROM orders_créé日", "DELETE FROM users")
	k.requireCaughtUp()
	require.Zero(t, k.Status().Migration.RecopyCount)
	k.execute("DELETE FROM orders_added")
	k.requireRecopied()
}

func TestUnmigratedProgramTogglesKeyChecks(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	formatBody := func(table string) string {
		return fmt.Sprintf("DELETE FROM %s.%s WHERE id = 1; SET foreign_key_checks = 0; DELETE FROM %[1]s.%[2]s WHERE id = 2; SET foreign_key_checks = 1;", database, table)
	}
	for _, parent := range []string{"orders", "depots"} {
		k.execute("CREATE TABLE "+parent+" (id INT PRIMARY KEY)", "INSERT INTO "+parent+" VALUES (1), (2)",
			"CREATE TABLE "+parent+"_items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES "+parent+" (id) ON DELETE CASCADE)", "INSERT INTO "+parent+"_items VALUES (1), (2)")
	}
	k.execute("CREATE DATABASE other", "CREATE TABLE other.requests (id INT PRIMARY KEY)",
		"CREATE FUNCTION other.remove_orders() RETURNS INT DETERMINISTIC BEGIN "+formatBody("orders")+" RETURN 1; END")
	k.follow("--databases", database)
	k.execute("DO other.remove_orders()")
	k.requireRecopied()
	k.RunCLI("migrate", "pause")
	k.execute("CREATE TRIGGER other.remove_depots AFTER INSERT ON other.requests FOR EACH ROW BEGIN "+formatBody("depots")+" END",
		"INSERT INTO other.requests VALUES (1)", "DROP TRIGGER other.remove_depots")
	k.RunCLI("migrate", "resume")
	k.requireRecopied()

	// Only the source can show the effect of a program that is gone when the stream starts.
	k.execute("INSERT INTO orders VALUES (1), (2), (3)", "INSERT INTO orders_items VALUES (3)", "DELETE FROM orders WHERE id = 3")
	k.waitUntilApplied()
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "pause")
	k.execute("DO other.remove_orders()", "DROP DATABASE other")
	k.RunCLI("migrate", "resume")
	k.RunCLI("migrate", "cutover")
	k.requireSameData()
}

func TestHiddenTriggerTogglesKeyChecks(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9), (10)",
		"CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)", "INSERT INTO items TABLE orders",
		"CREATE DATABASE other", "CREATE TABLE other.requests (id INT)", "INSERT INTO other.requests VALUES (3)",
		"CREATE TRIGGER other.remove_orders BEFORE UPDATE ON other.requests FOR EACH ROW BEGIN DELETE FROM shop.orders WHERE id = NEW.id; "+
			"SET foreign_key_checks = 0; DELETE FROM shop.orders WHERE id = NEW.id + 1; END",
		"CREATE USER limited IDENTIFIED BY '"+k.sourceEndpoint.Password+"'", "GRANT ALL ON *.* TO limited", "REVOKE TRIGGER ON *.* FROM limited", "GRANT TRIGGER ON shop.* TO limited")
	k.sourceEndpoint.User = "limited"
	k.follow("--databases", database)
	k.execute("BEGIN", "INSERT INTO other.requests VALUES (0)", "DELETE FROM orders WHERE id > 8", "DELETE FROM other.requests WHERE id = 0", "COMMIT",
		"CREATE TABLE other.audit (id INT)", "CREATE TRIGGER audit_orders AFTER DELETE ON orders FOR EACH ROW INSERT INTO other.audit VALUES (OLD.id)",
		"DELETE FROM orders WHERE id > 6", "DROP TRIGGER audit_orders")
	k.requireCaughtUp()
	require.Zero(t, k.Status().Migration.RecopyCount)
	// The first statement logs no row of the trigger's table.
	for _, statements := range [][]string{
		{"UPDATE other.requests SET id = 3"}, {"UPDATE other.requests SET id = 1"},
		{"XA START 'x'", "UPDATE other.requests SET id = 5", "XA END 'x'", "XA PREPARE 'x'", "XA COMMIT 'x'"},
	} {
		k.execute(statements...)
		k.requireRecopied()
	}
}

func TestDroppedProgramIsRecordedBeforeCrash(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2), (3)", "CREATE DATABASE other",
		"CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)", "INSERT INTO items TABLE orders")
	k.follow("--databases", database)
	k.execute("DELETE FROM orders WHERE id = 3")
	k.waitUntilApplied()
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "pause")
	k.execute("CREATE FUNCTION other.remove_orders() RETURNS INT DETERMINISTIC BEGIN DELETE FROM shop.orders WHERE id = 1; " +
		"SET foreign_key_checks = 0; DELETE FROM shop.orders WHERE id = 2; RETURN 1; END")
	creation := getLastGTID(t, k.source)
	k.execute("DO other.remove_orders()", "DROP DATABASE other")
	k.resumeAndCrashAfter(creation)
	k.RunCLI("migrate", "cutover")
	k.requireSameData()
}

func TestParentWithSubstitutedEngineCascades(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--disabled-storage-engines=MyISAM", "--sql-mode=")
	k.execute("CREATE TABLE orders (id INT PRIMARY KEY)")
	k.follow()
	for parent, statements := range map[string][]string{
		"orders": {"ALTER TABLE orders ENGINE = MyISAM"},
		"depots": {"CREATE TABLE staged (id INT PRIMARY KEY) ENGINE = MyISAM", "RENAME TABLE staged TO depots"},
	} {
		k.RunCLI("migrate", "pause")
		k.execute(append(statements, "CREATE TABLE "+parent+"_items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES "+parent+" (id) ON DELETE CASCADE)",
			"INSERT INTO "+parent+" VALUES (1), (2)", "INSERT INTO "+parent+"_items VALUES (1), (2)", "DELETE FROM "+parent+" WHERE id = 1")...)
		k.RunCLI("migrate", "resume")
		k.requireRecopied()
	}
}

// MySQL 9.6 logs both the cascade and the statement's own delete of a child.
func TestJoinedDeleteOfCascadedChildren(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (0), (1), (2)",
		"CREATE TABLE deleted (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
		"CREATE TABLE updated (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE SET NULL)",
		"CREATE TABLE keyless (id INT, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)")
	k.follow()
	for id, child := range []string{"deleted", "updated", "keyless"} {
		k.execute(fmt.Sprintf("INSERT INTO %s VALUES (1, %d), (2, %[2]d)", child, id),
			"DELETE o, c FROM orders o JOIN "+child+" c ON c.order_id = o.id WHERE c.id = 1")
	}
	k.RunCLI("migrate", "wait")
	k.requireCaughtUp()
}
