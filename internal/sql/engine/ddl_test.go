package engine_test

import (
	"testing"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestDefinitionsKeepTheirCreateTime(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("SET timestamp = 86400; CREATE TABLE t (n INT); CREATE PROCEDURE p() DO 1; CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW DO 1;" +
		"SET timestamp = 172800; CREATE TABLE u LIKE t; CREATE VIEW v AS SELECT 1; CREATE TABLE w SELECT 1 AS n;" +
		"RENAME TABLE t TO s; ALTER PROCEDURE p COMMENT 'changed'; SET time_zone = '+02:00'")
	client.RequireRows("SELECT GROUP_CONCAT(table_name, DAY(create_time) ORDER BY table_name) FROM information_schema.tables WHERE table_schema = 'test'", "s2,u3,v3,w3")
	client.RequireRows("SELECT created FROM information_schema.routines UNION SELECT created FROM information_schema.triggers", "1970-01-02 02:00:00")
}

func TestExpressionDefaultMayHaveBinaryData(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t SELECT 1 AS n; ALTER TABLE t ADD content BLOB DEFAULT ('\xff\\0'); INSERT INTO t (n) VALUES (2)")
	client.RequireRows("SELECT DISTINCT HEX(content) FROM t", "FF00")
}

func TestDDLThatMySQLRejectsFails(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE parent (id INT PRIMARY KEY, n INT); CREATE TABLE child (p INT, CONSTRAINT k FOREIGN KEY (p) REFERENCES parent (id))")
	client.RequireError("ALTER TABLE child RENAME COLUMN p TO q, ALGORITHM = COPY", 1846)
	client.RequireError("ALTER TABLE parent RENAME COLUMN id TO number, MODIFY n BIGINT", 1846)
	client.RequireError("ALTER DATABASE CHARSET latin1", sqlerror.ParseError)
	client.RequireError("PREPARE s FROM 'CREATE TABLE q (a DECIMAL(90))'", 1426)
	client.MustExecute("ALTER TABLE child DROP FOREIGN KEY k, CHANGE p q INT, ADD FOREIGN KEY (q) REFERENCES parent (id);" +
		"ALTER TABLE child RENAME COLUMN q TO r, ADD n INT; ALTER DATABASE CHAR SET latin1; PREPARE s FROM 'DROP TABLE missing'")
}
