package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestDefinitionCheckFindsUnsupportedStatementsInEveryPartOfAProgram(t *testing.T) {
	const unsupported = "(SELECT MATCH (body) AGAINST ('a' WITH QUERY EXPANSION) FROM t)"
	server := enginetest.Start(t)
	client := server.Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
	client.MustExecute("CREATE PROCEDURE set_savepoint() SAVEPOINT a")
	client.MustExecute("CREATE PROCEDURE read_temporary() SELECT id FROM scratch ORDER BY CONVERT(id USING big5)")
	client.MustExecute("CREATE PROCEDURE read_staged() SELECT CONVERT(id USING big5) FROM staged")
	client.MustExecute("CREATE FUNCTION calls_savepoint() RETURNS INT DETERMINISTIC BEGIN CALL set_savepoint(); RETURN 1; END")
	client.MustExecute("CREATE TRIGGER has_savepoint BEFORE DELETE ON t FOR EACH ROW SAVEPOINT a")
	client.MustExecute(`CREATE PROCEDURE supported(n INT) BEGIN
		DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN GET DIAGNOSTICS CONDITION n @text = MESSAGE_TEXT; RESIGNAL SET MESSAGE_TEXT = @text; END;
		DROP TEMPORARY TABLE IF EXISTS copied; CREATE TEMPORARY TABLE copied (KEY (id)) SELECT id, n FROM t; ALTER TABLE copied ADD c INT; SELECT c FROM copied;
		CREATE TABLE created LIKE t; ALTER TABLE t ADD added INT; SELECT added FROM t; TRUNCATE t; DROP TABLE created;
		SET @text = 'SELECT id FROM t LIMIT ?', sql_mode = CONCAT(@@sql_mode, ''), GLOBAL time_zone = @zone; PREPARE s FROM @text;
		SET @text = 'DROP '; SET @text = CONCAT(@text, 'TABLE a', n); PREPARE s FROM @text;
		SET @text = 'SHOW kind'; SELECT REPLACE(@text, 'kind', 'TABLES') INTO @text; PREPARE s FROM @text;
		SHOW TABLES; SHOW WARNINGS; SHOW CREATE TABLE t; SHOW COLUMNS FROM t; EXPLAIN SELECT n; SAVEPOINT a; CALL supported(1); CALL p0();
	END`)
	expected := map[string]bool{"calls_savepoint": true, "has_savepoint": true}
	for index, body := range []string{
		"DECLARE EXIT HANDLER FOR SQLEXCEPTION GET DIAGNOSTICS CONDITION 1 @name = TABLE_NAME; SIGNAL SQLSTATE '45000'",
		"EXPLAIN SELECT " + unsupported,
		"EXPLAIN ANALYZE SELECT id FROM t FOR UPDATE",
		"SHOW TABLES WHERE " + unsupported,
		"SHOW CREATE TABLE information_schema.TABLES",
		"SET GLOBAL max_heap_table_size = 1 << 20",
		"DECLARE a, b INT; SELECT 1, (SELECT a) INTO a, b",
		"CREATE TABLE thai (a CHAR(1) CHARACTER SET tis620)",
		"CREATE TABLE matched SELECT " + unsupported + " AS a",
		"CREATE TEMPORARY TABLE thai (a CHAR(1) CHARACTER SET tis620)",
		"CREATE TEMPORARY TABLE own SELECT id FROM t; SELECT id FROM own ORDER BY CONVERT(id USING big5)",
		"CREATE TEMPORARY TABLE scratch (id INT, body TEXT); CALL read_temporary()",
		"SELECT MATCH (body) AGAINST ('a' WITH QUERY EXPANSION) FROM scratch",
		"PREPARE s FROM \"SELECT " + unsupported + "\"",
		"SET @text = \"SELECT ?, " + unsupported + "\"; PREPARE s FROM @text",
		"SET @text = \"SELECT " + unsupported + "\"; SET @text = CONCAT(@text, ' LIMIT 1'); PREPARE s FROM @text",
		"SELECT CONCAT('SELECT ', \"" + unsupported + "\") INTO @first; SET @text = @first; PREPARE s FROM @text",
		"CREATE DATABASE thai CHARACTER SET tis620",
		"CREATE TABLE queried (id INT); SELECT CONVERT(id USING big5) FROM queried",
		"CREATE TABLE staged (id INT); CALL read_staged()",
		"CREATE TABLE altered (id INT); ALTER TABLE altered ADD a CHAR(1) CHARACTER SET tis620",
		"DECLARE c CURSOR FOR SELECT CONVERT(id USING big5) FROM fetched; CREATE TEMPORARY TABLE fetched (id INT); OPEN c; DROP TABLE fetched",
		"DECLARE EXIT HANDLER FOR 1644 SELECT CONVERT(id USING big5) FROM handled; CREATE TEMPORARY TABLE handled (id INT); SIGNAL SQLSTATE '45000'",
		"DECLARE EXIT HANDLER FOR 1644 DROP TABLE dropped; CREATE TEMPORARY TABLE dropped (id INT); SELECT CONVERT(id USING big5) FROM dropped",
	} {
		name := fmt.Sprint("p", index)
		client.MustExecute("CREATE PROCEDURE " + name + "() BEGIN " + body + "; END")
		client.RequireError("CALL "+name+"()", sqlerror.NotSupportedYet)
		expected[name] = true
	}
	client.MustExecute("DROP TABLE queried, staged, altered")
	schema, actual := server.Machine.State().Catalog, map[string]bool{}
	server.FindUnsupportedDefinitions(t.Context(), schema, func(_, _, name string, cause error) {
		t.Log(name, cause)
		actual[name] = sqlerror.HasNumber(cause, sqlerror.NotSupportedYet) && !strings.Contains(cause.Error(), "internal error")
	})
	require.Equal(t, expected, actual)
	require.Same(t, schema, server.Machine.State().Catalog)
}

func TestUnsupportedStatementRollsBackOnlyTheProceduresOwnTransaction(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY)")
	client.MustExecute(`CREATE PROCEDURE p(begins BOOL, id INT) BEGIN
		DECLARE EXIT HANDLER FOR SQLEXCEPTION ROLLBACK;
		IF begins THEN START TRANSACTION; END IF;
		INSERT INTO t VALUES (id); GET DIAGNOSTICS CONDITION 1 @name = TABLE_NAME;
	END`)
	client.RequireError("CALL p(TRUE, 1)", sqlerror.NotSupportedYet)
	client.MustExecute("COMMIT; BEGIN; INSERT INTO t VALUES (2)")
	client.RequireError("CALL p(FALSE, 3)", sqlerror.NotSupportedYet)
	client.MustExecute("COMMIT")
	client.RequireRows("SELECT SUM(id) FROM t", "5")
}
