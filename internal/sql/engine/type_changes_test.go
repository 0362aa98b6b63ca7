package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// In each case, the last statement has another result in MySQL than it would have here. It succeeds after the control's setup.
func TestStatementsThatWouldDifferFromMySQLAreRefused(t *testing.T) {
	const (
		dateTime = "JSON_VALUE(j, '$' RETURNING DATETIME)"
		dueTime  = dateTime + " + INTERVAL 1 DAY"
	)
	roundedUp, roundedDown := []string{`UPDATE t SET j = '"2024-03-01 23:59:59.700"'`}, []string{`UPDATE t SET j = '"2024-03-01 23:59:59.300"'`}
	executeAfter := func(assignment, first, second string) []string {
		return []string{"SET sql_mode = ''", "PREPARE p FROM 'UPDATE t SET " + assignment + " WHERE code = ?'", "SET @a = " + first + ", @b = 1", "EXECUTE p USING @a, @b", "SET @a = " + second + ", @b = 'abc'"}
	}
	prepareBetween := func(first, statement, second string) []string {
		return []string{first, `PREPARE p FROM "` + statement + `"`, "SET @v = " + second}
	}
	insertChild := func(code string) []string {
		return []string{"CREATE TABLE parent (n INT, code CHAR(5), PRIMARY KEY (n, code))", "SET foreign_key_checks = 0",
			"CREATE TABLE child (n INT, code VARCHAR(8), FOREIGN KEY (n, code) REFERENCES parent (n, code) ON DELETE CASCADE)",
			"INSERT INTO parent VALUES (1, 'aa')", "INSERT INTO child VALUES (1, 'aab'), (2, 'aa '), (1, '" + code + "')", "SET foreign_key_checks = 1"}
	}
	for name, scenario := range map[string]struct {
		setup, control []string
		statement      string
	}{
		"text of an unknown conversion": {executeAfter("n = ?", "2", "'1e100'"), executeAfter("n = ?", "2", "'10'"), "EXECUTE p USING @a, @b"},
		"former DECIMAL that is no number": {
			prepareBetween("SET @v = 1.5", "UPDATE t SET code = GREATEST(@v, 10)", "'abc'"), prepareBetween("SET @v = 1.5", "UPDATE t SET code = GREATEST(@v, 10)", "'2.75'"), "EXECUTE p",
		},
		"stored under LIMIT":      {roundedUp, roundedDown, "INSERT INTO t (due) SELECT " + dueTime + " FROM t LIMIT 1"},
		"stored from a union":     {roundedUp, roundedDown, "INSERT INTO t (due) SELECT " + dueTime + " FROM t UNION ALL SELECT NULL"},
		"stored from a derived":   {roundedUp, roundedDown, "INSERT INTO t (due) SELECT * FROM (SELECT " + dueTime + " FROM t) AS d"},
		"group key":               {roundedUp, roundedDown, "SELECT " + dueTime + " AS day, COUNT(*) FROM t GROUP BY day"},
		"time of a DATE":          {roundedDown, []string{`UPDATE t SET j = '"2024-03-01"'`}, "SELECT TIMEDIFF(JSON_VALUE(j, '$' RETURNING DATE), TIMESTAMP '2020-12-31 01:00:00') FROM t"},
		"partly padded child row": {insertChild("aa "), insertChild("aa"), "DELETE FROM parent"},
	} {
		t.Run(name, func(t *testing.T) {
			run := func(setup []string) error {
				client := enginetest.Start(t).Connect(t)
				for _, statement := range append([]string{
					"CREATE TABLE t (code VARCHAR(20), n INT, due DATETIME, j JSON)", "INSERT INTO t (code) VALUES ('xyz')", "CREATE VIEW v AS SELECT " + dateTime + " AS at FROM t",
				}, append(setup, "SELECT at FROM v")...) {
					_, err := client.Run(t.Context(), statement)
					require.NoError(t, err, statement)
				}
				_, err := client.Run(t.Context(), scenario.statement)
				return err
			}
			err := run(scenario.setup)
			require.True(t, sqlerror.HasNumber(err, sqlerror.NotSupportedYet), "expected error 1235, actual %v", err)
			require.NoError(t, run(scenario.control))
		})
	}
}
