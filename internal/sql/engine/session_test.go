package engine_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestImportedStateEqualsExportedState(t *testing.T) {
	testEngine := enginetest.Start(t)
	source, target := testEngine.Connect(t), testEngine.Connect(t)
	source.MustExecute(`CREATE DATABASE other; USE other; SET time_zone = '+02:00', sql_mode = 'ANSI_QUOTES', NAMES latin1;
		SET @i = 18446744073709551615, @d = 1.50, @s = 'a' COLLATE latin1_bin, @b = X'00FF', @f = 1e100, @n = NULL;
		PREPARE p FROM 'SELECT ? + @d'`)
	target.MustExecute("SET @obsolete = 1, foreign_key_checks = 0")
	source.MustExecute("SET @c = CONVERT(_utf8mb4'é' USING latin1) COLLATE latin1_bin")
	state, err := source.ExportState()
	require.NoError(t, err)
	require.NoError(t, target.ImportState(state))
	for _, query := range []string{
		"SELECT DATABASE(), @@time_zone, @@sql_mode, @@collation_connection, @@foreign_key_checks",
		"SELECT @i, @d, @s, COLLATION(@s), HEX(@b), @f, @n, @obsolete",
		"SELECT HEX(@c), COLLATION(@c), COERCIBILITY(@c)",
		"EXECUTE p USING @d",
	} {
		target.RequireRows(query, source.MustExecute(query).String())
	}
	require.Error(t, target.ImportState([]byte("invalid")))
}

func TestImportedStatementKeepsTheSQLModeOfItsPrepare(t *testing.T) {
	testEngine := enginetest.Start(t)
	source, target := testEngine.Connect(t), testEngine.Connect(t)
	source.MustExecute(`SET sql_mode = 'ANSI_QUOTES'; PREPARE p FROM 'SELECT "t"."a", "a" FROM (SELECT 7 AS a) t'; SET sql_mode = DEFAULT`)
	state, err := source.ExportState()
	require.NoError(t, err)
	require.NoError(t, target.ImportState(state))
	target.RequireRows("EXECUTE p", "7,7")
}

func TestGlobalVariablesAreStoredInTheLog(t *testing.T) {
	testEngine := enginetest.Start(t)
	client := testEngine.Connect(t)
	client.MustExecute("SET GLOBAL time_zone = '+05:00'; SET GLOBAL sql_mode = ''; SET GLOBAL collation_server = 'latin1_bin'")
	client.RequireRows("SELECT @@time_zone, @@global.time_zone", "SYSTEM,+05:00")
	// Another testEngine on the same state machine stands for another node.
	testEngine.Engine = engine.New(engine.Config{Pipeline: testEngine.Pipeline, Transactions: testEngine.Transactions})
	testEngine.Connect(t).RequireRows(`CREATE DATABASE d; SELECT @@time_zone, @@sql_mode, default_collation_name
		FROM information_schema.schemata WHERE schema_name = 'd'`, "+05:00,,latin1_bin")
}

func TestSuperReadOnlyRefusesWrites(t *testing.T) {
	testEngine := enginetest.Start(t)
	client, writer := testEngine.Connect(t), testEngine.Connect(t)
	client.MustExecute("CREATE TABLE t (a INT)")
	writer.MustExecute("BEGIN; INSERT INTO t VALUES (1)")
	client.MustExecute("SET GLOBAL super_read_only = ON")
	writer.RequireError("COMMIT", sqlerror.OptionPrevents)
	writer.RequireError("INSERT INTO t VALUES (2)", sqlerror.OptionPrevents)
	writer.RequireError("DROP TABLE t", sqlerror.OptionPrevents)
	client.MustExecute("SET GLOBAL read_only = OFF")
	writer.RequireRows("INSERT INTO t VALUES (3); SELECT * FROM t", "3")
}

func TestExecutedGTIDSetMatchesTheSnapshot(t *testing.T) {
	testEngine := enginetest.Start(t)
	reader, writer := testEngine.Connect(t), testEngine.Connect(t)
	before := writer.MustExecute("CREATE TABLE t (a INT); SELECT @@gtid_executed").String()
	reader.MustExecute("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	after := writer.MustExecute("INSERT INTO t VALUES (1); SELECT @@gtid_executed").String()
	require.NotEqual(t, before, after)
	reader.RequireRows("SELECT @@gtid_executed, COUNT(*) FROM t", before+",0")
	reader.RequireRows("COMMIT; SELECT @@gtid_executed, COUNT(*) FROM t", after+",1")
}

func TestCachedPlanFollowsSchemaAndSession(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (a INT, KEY (a)); INSERT INTO t VALUES (1), (2); CREATE DATABASE other; CREATE TABLE other.t SELECT 1 AS a, 'x' AS c")
	statement, err := client.Prepare("SELECT * FROM t WHERE a = ?")
	require.NoError(t, err)
	for _, step := range []struct {
		change    string
		parameter wire.Value
		expected  string
	}{
		{"DO 0", wire.NewInt64(1), "1"},
		{"DO 0", wire.NewInt64(2), "2"},
		{"DO 0", wire.Value{}, ""},
		{"DO 0", wire.NewValue(wire.TypeVarChar, []byte("2.0")), "2"},
		{"DO 0", wire.NewValue(wire.TypeFloat64, []byte("1.5")), ""},
		{"ALTER TABLE t ADD b INT DEFAULT 7 FIRST", wire.NewInt64(1), "7,1"},
		{"ALTER TABLE t DROP KEY a", wire.NewInt64(1), "7,1"},
		{"TRUNCATE t", wire.NewInt64(1), ""},
		{"USE other", wire.NewInt64(1), ""},
	} {
		client.MustExecute(step.change)
		var result enginetest.Result
		_, err := client.Execute(t.Context(), statement, []wire.Value{step.parameter}, &result)
		require.NoError(t, err, step.change)
		require.Equal(t, step.expected, result.String(), "%s, parameter %v", step.change, step.parameter)
	}
}

func TestSchemaChangeEvaluatesExpressions(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (a INT); INSERT INTO t VALUES (1), (200)")
	client.RequireError("ALTER TABLE t ADD CHECK (a < 100)", sqlerror.CheckViolated)
	client.RequireError("ALTER TABLE t ADD b TINYINT AS (a) STORED", 1264)
	client.MustExecute("ALTER TABLE t ADD b INT AS (a * 2) STORED, ADD c CHAR(9) DEFAULT (CONCAT('x', a)), ADD KEY (b)")
	client.RequireRows("SELECT * FROM t WHERE b > 0 ORDER BY b", "1,2,x1; 200,400,x200")
}

func TestLoadDataLocal(t *testing.T) {
	for _, test := range []struct{ name, clauses, content, expected string }{
		{"defaults", "INTO TABLE t", "1\ta\\tb\n2\t\\N\n3\tc", "1,a\tb; 2,NULL; 3,c"},
		{"CSV", `INTO TABLE t FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' LINES TERMINATED BY '\r\n' IGNORE 1 LINES`,
			"id,s\r\n1,\"a,\"\"b\"\"\r\nc\"\r\n2,NULL\r\n3,\"NULL\"!\"\r\n", "1,a,\"b\"\r\nc; 2,NULL; 3,NULL\"!"},
		{"escape character at the end of the file", `INTO TABLE t FIELDS TERMINATED BY ',' ENCLOSED BY '"' ESCAPED BY '"'`, "1,\"a\"\n2,\"b\"", `1,a; 2,"b"`},
		{"line prefix", "INTO TABLE t LINES STARTING BY '>'", "x>1\ta\nskipped\n>2\tb\n", "1,a; 2,b"},
		{"assignments", "INTO TABLE t (@s, id) SET s = UPPER(@s)", "a\t1\nb\t2\n", "1,A; 2,B"},
		{"missing and surplus fields", "INTO TABLE t", "1\n2\tb\tc\n", "1,NULL; 2,b"},
		{"duplicates are skipped", "INTO TABLE t", "1\ta\n1\tb\n", "1,a"},
		{"surplus field in an unterminated line", "REPLACE INTO TABLE t", "1\ta\tb", "1,a"},
		{"duplicates are replaced", "REPLACE INTO TABLE t", "1\ta\n1\tb\n", "1,b"},
		{"default of a column", "INTO TABLE t (id, @s) SET s = IF(@s = '', DEFAULT(s), @s)", "1\ta\n2\t\n", "1,a; 2,NULL"},
		{"character set", "INTO TABLE t CHARACTER SET latin1", "1\t\xe9\n", "1,é"},
	} {
		t.Run(test.name, func(t *testing.T) {
			client := connectWithLocalFile(t, test.content)
			client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(20)); LOAD DATA LOCAL INFILE 'f' " + test.clauses)
			client.RequireRows("SELECT * FROM t", test.expected)
		})
	}
}

func connectWithLocalFile(t *testing.T, content string) *enginetest.Client {
	return enginetest.Start(t).ConnectWithOptions(t, newLocalFileOptions(content))
}

func newLocalFileOptions(content string) engine.SessionOptions {
	return engine.SessionOptions{OpenLocalFile: func(string) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(content)), nil }}
}

func TestLoadDataUsesAssignedDatabaseCharacterSet(t *testing.T) {
	client := connectWithLocalFile(t, "é\n")
	client.MustExecute("CREATE TABLE t (s TEXT); SET character_set_database = latin1; LOAD DATA LOCAL INFILE 'f' INTO TABLE t")
	client.MustExecute("SET character_set_database = binary; LOAD DATA LOCAL INFILE 'f' INTO TABLE t")
	client.MustExecute("SET character_set_database = latin1; USE test; LOAD DATA LOCAL INFILE 'f' INTO TABLE t")
	client.RequireRows("SELECT s FROM t", "Ã©; é; é")
}

// The expected values are those of MySQL 5.7.20.
func TestLoadDataAssignmentsFollowMySQLVersion(t *testing.T) {
	started := enginetest.Start(t)
	started.Connect(t).MustExecute("SET GLOBAL transload_mysql_version = 50720")
	client := started.ConnectWithOptions(t, newLocalFileOptions("a1\t2.5\nwd\t10\n"))
	client.MustExecute("CREATE TABLE t (s VARCHAR(9), n DECIMAL(5,1), has_d INT, rounded VARCHAR(9))")
	client.MustExecute(`LOAD DATA LOCAL INFILE 'f' INTO TABLE t (s, n) SET has_d = s REGEXP '\\d', rounded = ROUND(n, 4)`)
	client.RequireRows("SELECT has_d, rounded FROM t ORDER BY s", "0,2.5000; 1,10.0000")
}

func TestLoadDataRefusesUnsupportedAssignments(t *testing.T) {
	client := connectWithLocalFile(t, "a\n")
	client.MustExecute("CREATE TABLE t (a TEXT, b TEXT)")
	const load = "LOAD DATA LOCAL INFILE 'f' INTO TABLE t (a) SET b = "
	client.RequireError(load+"(SELECT CONCAT(a, '!'))", sqlerror.NotSupportedYet)
	client.RequireError(load+"RAND(1)", sqlerror.NotSupportedYet)
	client.RequireError(load+"(SELECT missing)", sqlerror.UnknownColumn)
}
