package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// The expected values are those of MySQL 5.7.20.
func TestRegexpOperatorFollowsMySQL57(t *testing.T) {
	t.Parallel()
	engine := enginetest.Start(t)
	engine.Connect(t).MustExecute("SET GLOBAL transload_mysql_version = 50720")
	client := engine.Connect(t)
	for condition, expected := range map[string]string{
		`'1' REGEXP '\\d'`: "0", `'D' RLIKE '\\d'`: "1", `'\\' REGEXP '[\\d]'`: "1", `'a' REGEXP BINARY 'A'`: "0", `NULL REGEXP 'a'`: "NULL",
		`'a b' REGEXP '[[:<:]]b[[:>:]]'`: "1", `'a_b' REGEXP '[[:<:]]b'`: "0", `'aé' REGEXP 'a[[:>:]]'`: "0", `'a b' REGEXP 'a[[:<:]]'`: "0",
		`'é' REGEXP '^..$'`: "1", `'É' REGEXP 'é'`: "0", `CONVERT('É' USING latin1) REGEXP 'é'`: "1", `'a\n' REGEXP 'a$'`: "0", `'a\nb' REGEXP 'a.b'`: "1",
		`'a{)' REGEXP 'a{)'`: "1", `'$' REGEXP '[[:punct:]]'`: "1", `'a.b' REGEXP 'a[[.period.]]b'`: "1", `'A' REGEXP '[^a-c]'`: "0", `']-' REGEXP '^[]-]{2}$'`: "1",
		`'иванов' COLLATE utf8mb4_unicode_ci REGEXP 'Иванов'`: "1", `'École' COLLATE utf8mb4_unicode_ci REGEXP 'école'`: "0",
		`CONVERT('a🌻' USING utf16) REGEXP 'a'`:                                "1",
		`'www.example.com' REGEXP '^([a-z0-9-]{1,63}[.]){1,125}[a-z]{2,63}$'`: "1", `'a.a.a.' REGEXP '^(a{1,200}[.]){0,2}$'`: "0",
		`'' REGEXP '^(a{1,200}[.]){0,9}$'`: "1", `REPEAT('a.', 7) REGEXP '^(a{1,200}[.]){6,}$'`: "1", `REPEAT('a.', 5) REGEXP '^(a{1,200}[.]){6,}$'`: "0",
		`REPEAT('ab', 20000) REGEXP '^(a|b)*$'`: "1",
	} {
		client.RequireRows("SELECT "+condition, expected)
	}
	for _, pattern := range []string{"", "a|", "a*?", "(?i)a", "(a", "[a", "[b-a]", "a{256}", "a{2,1}", "[[:word:]]", `a\\`} {
		client.RequireError("SELECT 'a' REGEXP '"+pattern+"'", sqlerror.RegexpError)
	}
}

func TestParsedDayIsUncheckedInMySQL57(t *testing.T) {
	t.Parallel()
	engine := enginetest.Start(t)
	engine.Connect(t).MustExecute("SET GLOBAL transload_mysql_version = 50720")
	client := engine.Connect(t)
	const parsed = "STR_TO_DATE('2024-02-30', '%Y-%m-%d')"
	client.RequireRows("SELECT "+parsed+", "+parsed+" + INTERVAL 1 DAY, STR_TO_DATE('2024-02-32', '%Y-%m-%d')", "2024-02-30,2024-03-02,NULL")
	client.MustExecute("CREATE TABLE t (day DATE)")
	client.RequireError("INSERT INTO t VALUES ("+parsed+")", sqlerror.IncorrectValue)
}

func TestTableExpressionsIgnoreMySQL57(t *testing.T) {
	t.Parallel()
	engine := enginetest.Start(t)
	engine.Connect(t).MustExecute("SET GLOBAL transload_mysql_version = 50720")
	client := engine.Connect(t)
	client.MustExecute(`CREATE TABLE t (s VARCHAR(10), has_digit BOOL AS (s REGEXP '\\d'), KEY (has_digit), KEY by_day ((STR_TO_DATE(s, '%Y-%m-%d'))))`)
	client.MustExecute("INSERT INTO t (s) VALUES ('2024-02-03'), ('2024-02-04'), ('2024-02-05')")
	client.RequireRows(`SELECT SUM(has_digit), SUM(REGEXP_LIKE(s, '\\d')), SUM(s REGEXP '\\d') FROM t`, "3,3,0")
	require.Contains(t, client.MustExecute("EXPLAIN SELECT s FROM t FORCE INDEX (by_day) WHERE STR_TO_DATE(s, '%Y-%m-%d') = DATE'2024-02-03'").String(), "by_day")
}

// The expected values are those of MySQL 5.7.20.
func TestParameterActsAsLiteralInMySQL57(t *testing.T) {
	t.Parallel()
	engine := enginetest.Start(t)
	engine.Connect(t).MustExecute("SET GLOBAL transload_mysql_version = 50720")
	client := engine.Connect(t)
	client.MustExecute("CREATE TABLE t (price DECIMAL(12,2), n INT, due DATE); INSERT INTO t VALUES (19.99, 10, '2024-01-01'); SET @text = '2.5', @decimal = 2.5")
	client.MustExecute("PREPARE p FROM 'UPDATE t SET price = price * ?, n = GREATEST(n, ?), due = due + INTERVAL ? DAY'; EXECUTE p USING @text, @text, @text")
	client.MustExecute("PREPARE p FROM 'SELECT price, n + ?, due FROM t'")
	client.RequireRows("EXECUTE p USING @decimal", "49.97,12.5,2024-01-03")
}
