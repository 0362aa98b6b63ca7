package engine_test

import (
	"testing"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestDDLUnderLockTablesRequiresAWriteLock(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT); CREATE TABLE r LIKE t; CREATE TABLE u LIKE t; CREATE TRIGGER g BEFORE INSERT ON r FOR EACH ROW SET @a = 1")
	client.MustExecute("LOCK TABLES t WRITE, r READ")
	for statement, number := range map[string]uint16{
		"TRUNCATE u": 1100, "DROP TABLE t, u": 1100, "ALTER TABLE u ADD a INT": 1100, "CREATE INDEX i ON u (id)": 1100, "CREATE TABLE n (id INT)": 1100,
		"RENAME TABLE t TO n, u TO t": 1100, "CREATE TRIGGER h BEFORE INSERT ON u FOR EACH ROW SET @a = 1": 1100, "DROP TRIGGER g": 1099,
		"CREATE VIEW v AS SELECT 1": 1192, "CREATE DATABASE other": 1192,
	} {
		client.RequireError(statement, number)
	}
	client.MustExecute("CREATE TEMPORARY TABLE n (id INT); DROP TABLE n; TRUNCATE t; RENAME TABLE t TO n, n TO m; ALTER TABLE m RENAME TO t")
	client.MustExecute("LOCK TABLES t WRITE; RENAME TABLE t TO n; DROP TABLE n; TRUNCATE u")
	client.MustExecute("CREATE VIEW v AS SELECT * FROM r; LOCK TABLES v WRITE; DROP TABLE r; TRUNCATE u")
}
