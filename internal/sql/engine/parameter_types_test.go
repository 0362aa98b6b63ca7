package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// A driver whose numbers are doubles sends an integer only for a placeholder that is declared as one.
func TestPlaceholderIsDeclaredAsInteger(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (big BIGINT, y YEAR, b BIT(8), day DATE)")
	for item, expected := range map[string]wire.Type{
		"? - y": wire.TypeVarChar, "b - ?": wire.TypeVarChar, "? - YEAR(day)": wire.TypeVarChar,
		"big - ?": wire.TypeInt64, "big & ?": wire.TypeInt64, "LAG(big, 1, ?) OVER ()": wire.TypeUint64,
	} {
		statement, err := client.Prepare("SELECT " + item + " FROM t")
		require.NoError(t, err)
		_, err = client.Describe(t.Context(), statement)
		require.NoError(t, err)
		require.Equal(t, []wire.Type{expected}, statement.ParameterTypes, item)
	}
}

func TestDateTimeParameterMatchesTime(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (duration TIME); INSERT INTO t VALUES ('10:00'), ('11:00')")
	parameter := wire.NewValue(wire.TypeDateTime, []byte("2024-01-01 10:00:00"))
	result := client.MustExecute("SELECT NULLIF(duration, ?), CASE duration WHEN ? THEN 1 ELSE 0 END FROM t", parameter, parameter)
	require.Equal(t, "NULL,1; 11:00:00,0", result.String())
}

func TestConversionsFollowMySQLVersion(t *testing.T) {
	t.Parallel()
	const setup = "SET @city = '東京', @five = 5, @three = 3; PREPARE store_text FROM 'UPDATE IGNORE t SET latin = ?'; " +
		"PREPARE store_quotient FROM 'UPDATE t SET n = ? / ?'; PREPARE multiply FROM 'SELECT 7 * (? / ?)'"
	engine := enginetest.Start(t)
	client := engine.Connect(t)
	client.MustExecute("CREATE TABLE t (n INT, latin VARCHAR(9) CHARSET latin1, code VARCHAR(9) CHARSET ascii); INSERT INTO t VALUES (); " + setup)
	client.RequireError("EXECUTE store_text USING @city", 3988)
	client.RequireError("EXECUTE store_quotient USING @five, @three", sqlerror.NotSupportedYet)
	client.RequireError("EXECUTE multiply USING @five, @three", sqlerror.NotSupportedYet)
	client.RequireError("UPDATE t SET code = x'41FF'", sqlerror.IncorrectColumnValue)

	// These are the results of MySQL 5.7.20 and 8.0.21.
	client.MustExecute("SET GLOBAL transload_mysql_version = 80021")
	client = engine.Connect(t)
	client.MustExecute(setup + "; EXECUTE store_text USING @city; EXECUTE store_quotient USING @five, @three; UPDATE t SET code = x'41FF'")
	require.Equal(t, "2,??,41FF", client.MustExecute("SELECT n, latin, HEX(code) FROM t").String())
	require.Equal(t, "11.6667", client.MustExecute("EXECUTE multiply USING @five, @three").String())
}

// The expected values are those of MySQL 5.7.20.
func TestConditionsFollowMySQL57(t *testing.T) {
	t.Parallel()
	engine := enginetest.Start(t)
	engine.Connect(t).MustExecute("SET GLOBAL transload_mysql_version = 50720")
	client := engine.Connect(t)
	client.MustExecute(`CREATE TABLE t (id INT, price FLOAT(8,2), y YEAR, flag JSON); INSERT INTO t VALUES (1, 19.99, 2024, 'true'), (2, 1, NULL, 'false')`)
	for condition, expected := range map[string]string{"flag": "1", "NOT flag": "2", "flag OR id = 3": "1", "price = '19.99'": "", "price = 19.99": "1"} {
		require.Equal(t, expected, client.MustExecute("SELECT id FROM t WHERE "+condition).String(), condition)
	}
	fraction := wire.NewValue(wire.TypeVarChar, []byte("2.5"))
	for item, expected := range map[string]string{"LEFT('abc', ?)": "ab", "CAST(? AS SIGNED)": "2", "y - ?": "2021.5"} {
		require.Equal(t, expected, client.MustExecute("SELECT "+item+" FROM t WHERE id = 1", fraction).String(), item)
	}
}

// The expected values are those of MySQL 5.7.20.
func TestOperandsFollowMySQL57(t *testing.T) {
	t.Parallel()
	engine := enginetest.Start(t)
	engine.Connect(t).MustExecute("SET GLOBAL transload_mysql_version = 50720")
	client := engine.Connect(t)
	client.MustExecute("CREATE TABLE t (big BIGINT, flag JSON, at DATETIME, KEY (at)); INSERT INTO t VALUES (9007199254740992, 'false', '2024-01-01'); " +
		"SET @next = '9007199254740993'; CREATE PROCEDURE count_rows(v VARCHAR(30)) SELECT COUNT(*) FROM t WHERE at = v")
	client.RequireRows("SELECT NOT flag, flag IS TRUE, flag OR 0, big = @next, big < @next FROM t", "1,0,0,0,1")
	client.RequireRows("CALL count_rows('2024-01-01 00:00:00.4')", "0")
}

// The expected values are those of MySQL 5.7.20.
func TestGroupsAndNumbersFollowMySQL57(t *testing.T) {
	t.Parallel()
	engine := enginetest.Start(t)
	engine.Connect(t).MustExecute("SET GLOBAL transload_mysql_version = 50720")
	client := engine.Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, n INT, price DECIMAL(9,2)); INSERT INTO t VALUES (1, 3, 1.5), (2, 1, 2), (3, 2, 0)")
	client.RequireRows("SELECT n, COUNT(*) FROM t GROUP BY n", "1,1; 2,1; 3,1")
	client.RequireRows("SELECT (SELECT n + 1 AS next FROM t GROUP BY next LIMIT 1)", "2")
	client.RequireRows("SELECT n FROM t GROUP BY n ORDER BY n DESC", "3; 2; 1")
	client.RequireRows("SELECT GREATEST(n, '10'), ROUND(price, 4), TRUNCATE(price, 3), ROUND(n * 1e0, 2) FROM t WHERE id = 1", "10,1.5000,1.500,3.00")
	client.RequireRows("SELECT ROUND(5 / n, 6), TRUNCATE(5 / n, 6), ROUND(5 / n * 100, 6), ROUND(price, '3') FROM t WHERE id = 1", "1.666667,1.666666,166.666667,1.500")
	client.RequireRows("SELECT ROUND(n / 2e0, 2) FROM t WHERE id = 1 UNION ALL SELECT 0", "1.5; 0")
	client.RequireRows("SELECT ROUND(n / 2e0, 2) + 1, COALESCE(ROUND(n / 2e0, 2), 0), ROUND(n / 2e0, 2) FROM t WHERE id = 1 UNION ALL SELECT 0, 0, 'a'", "2.5,1.5,1.5; 0,0,a")
	client.RequireRows("SELECT SUM(ROUND(n / 2e0, 2)) FROM t UNION ALL SELECT 0", "3; 0")
	client.MustExecute("CREATE TABLE scaled (price DOUBLE(10,2)); INSERT INTO scaled VALUES (1.5)")
	client.RequireRows("SELECT AVG(price) FROM scaled UNION ALL SELECT price FROM scaled", "1.500000; 1.500000")
}

func TestMalformedParameterFailsOnlyIfStored(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, city VARCHAR(9) CHARSET latin1)")
	const upsert = "INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE city = ?"
	malformed := wire.NewValue(wire.TypeVarChar, []byte("\xff\xfe"))
	client.MustExecute(upsert, malformed)
	_, err := client.Run(t.Context(), upsert, malformed)
	require.True(t, sqlerror.HasNumber(err, sqlerror.IncorrectColumnValue), err)
}

func TestStatementCheckReportsValueDependentRejections(t *testing.T) {
	t.Parallel()
	engine := enginetest.Start(t)
	for _, text := range []string{"SELECT 100 * (? / ?)", "SELECT opens BETWEEN 1 AND 99 FROM (SELECT TIME '10:00' AS opens LIMIT 1) t"} {
		err := engine.CheckStatement(t.Context(), catalog.New(), "", "", text)
		require.True(t, sqlerror.HasNumber(err, sqlerror.NotSupportedYet), "%s: %v", text, err)
	}
	require.NoError(t, engine.CheckStatement(t.Context(), catalog.New(), "", "", "SELECT 100 * ? / ?, 1.5 * (? / ?)"))
}

// The expected values are those of MySQL 5.7.20 and 8.0.21.
func TestUserVariableHasCurrentTypeBeforeMySQL8022(t *testing.T) {
	t.Parallel()
	engine := enginetest.Start(t)
	engine.Connect(t).MustExecute("SET GLOBAL transload_mysql_version = 80021")
	client := engine.Connect(t)
	const insert = "INSERT INTO t (amount, reference) VALUES (@amount, @reference)"
	client.MustExecute("CREATE TABLE t (id SERIAL, amount DECIMAL(10,2), reference VARCHAR(20)); CREATE PROCEDURE pay() " + insert)
	client.MustExecute("SET @amount = 20, @reference = 1001; PREPARE pay FROM '" + insert + "'; CALL pay()")
	client.MustExecute("SET @amount = 19.49, @reference = 'INV-7'; CALL pay(); EXECUTE pay")
	client.RequireRows("SELECT amount, reference FROM t ORDER BY id", "20.00,1001; 19.49,INV-7; 19.49,INV-7")
}

// The expected values are those of MySQL 5.7.20 and 8.0.21.
func TestPlaceholderHasCurrentTypeBeforeMySQL8022(t *testing.T) {
	t.Parallel()
	engine := enginetest.Start(t)
	engine.Connect(t).MustExecute("SET GLOBAL transload_mysql_version = 80021")
	client := engine.Connect(t)
	client.MustExecute("CREATE TABLE t (id BIGINT PRIMARY KEY, code VARCHAR(20)); INSERT INTO t VALUES (9007199254740992, 'a'), (9007199254740993, 'b')")
	client.MustExecute("SET @number = 5e0, @code = 'b', @id = 9007199254740993; PREPARE by_code FROM 'SELECT id FROM t WHERE code = ?'; " +
		"PREPARE by_id FROM 'SELECT code FROM t WHERE id = ?'; EXECUTE by_code USING @number; EXECUTE by_id USING @number")
	client.RequireRows("EXECUTE by_code USING @code", "9007199254740993")
	client.RequireRows("EXECUTE by_id USING @id", "b")
}
