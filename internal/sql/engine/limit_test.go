package engine_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// createSequence creates the table n with the values 1 to 1000 in its column i.
func createSequence(client *enginetest.Client) {
	client.MustExecute("CREATE TABLE n (i INT PRIMARY KEY);" +
		"INSERT INTO n WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 1000) SELECT i FROM r")
}

func TestMemoryLimitStopsBufferingStatements(t *testing.T) {
	client := enginetest.Start(t, func(config *engine.Config) { config.MemoryLimit = 4 << 20 }).Connect(t)
	createSequence(client)
	for _, statement := range []string{
		"SELECT a.i FROM n a, n b ORDER BY a.i + b.i",
		"SELECT DISTINCT a.i, b.i FROM n a, n b",
		"SELECT COUNT(*) FROM n a, n b GROUP BY a.i, b.i",
		"SELECT a.i, b.i FROM n a, n b UNION SELECT 1, 1",
		"SELECT ROW_NUMBER() OVER (ORDER BY a.i + b.i) FROM n a, n b",
		"SELECT COUNT(DISTINCT a.i, b.i) FROM n a, n b",
		"SELECT COUNT(*) FROM n WHERE i IN (SELECT a.i * 1000 + b.i FROM n a, n b) OR i = 1",
		"SELECT COUNT(*) FROM (SELECT a.i * 1000 + b.i AS v FROM n a, n b LIMIT 900000) x JOIN (SELECT a.i * 1000 - b.i AS v FROM n a, n b LIMIT 900000) y USING (v)",
		"WITH RECURSIVE r (v) AS (SELECT 1 UNION ALL SELECT v + 1 FROM r, n WHERE v < 3) SELECT COUNT(*) FROM r",
		"INSERT INTO n SELECT a.i * 1000 + b.i FROM n a, n b",
	} {
		t.Run(statement, func(t *testing.T) {
			_, err := client.Run(t.Context(), statement)
			require.True(t, sqlerror.HasNumber(err, 3170), "actual error: %v", err)
		})
	}
	// The failed statements have released their memory, and a sort with LIMIT keeps only the rows that it returns.
	client.RequireRows("SELECT a.i + b.i AS s FROM n a, n b WHERE b.i <= 200 ORDER BY s DESC LIMIT 1", "1200")
}

func TestDeepNestingIsRefused(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	const depth = 200_000
	for name, statement := range map[string]string{
		"parentheses": "SELECT " + strings.Repeat("(", depth) + "1" + strings.Repeat(")", depth),
		"operators":   "SELECT 1" + strings.Repeat(" + 1", depth),
		"negations":   "SELECT " + strings.Repeat("NOT ", depth) + "1",
		"unions":      "SELECT 1" + strings.Repeat(" UNION SELECT 1", depth),
	} {
		_, err := client.Run(t.Context(), statement)
		require.True(t, sqlerror.HasNumber(err, 1436), "%s: actual error: %.200v", name, err)
	}
	client.RequireRows("SELECT 1"+strings.Repeat(" + 1", 999), "1000")
	client.RequireRows("SELECT 1 IN (0"+strings.Repeat(", 1", depth/2)+")", "1")
	client.MustExecute("CREATE PROCEDURE p() CALL p()")
	client.RequireError("CALL p()", 1456)
}

func TestServerFilesAreUnreachable(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (a TEXT)")
	directory := t.TempDir()
	for _, format := range []string{
		"SELECT 1 INTO OUTFILE '%s/f'", "SELECT * FROM t INTO DUMPFILE '%s/f'", "(SELECT 1) UNION (SELECT 2) INTO OUTFILE '%s/f'",
		"LOAD DATA INFILE '%s/f' INTO TABLE t",
	} {
		client.RequireError(fmt.Sprintf(format, directory), sqlerror.OptionPrevents)
	}
	require.NoFileExists(t, directory+"/f")
	client.RequireRows("SELECT LOAD_FILE('limit_test.go')", "NULL")
}

func TestTimeoutAndCancellationInterruptJoins(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	createSequence(client)
	const join = " COUNT(*) FROM n a, n b, n c, n d"
	client.RequireError("SELECT /*+ MAX_EXECUTION_TIME(20) */"+join, 3024)
	client.RequireError("SET max_execution_time = 20; SELECT"+join, 3024)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := client.Run(ctx, "SET max_execution_time = 0; SELECT"+join)
	require.True(t, sqlerror.HasNumber(err, 1317), "actual error: %v", err)
}

func TestTimeoutInterruptsQuadraticFunctions(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("SET max_execution_time = 50")
	client.RequireError("SELECT JSON_CONTAINS(CONCAT('[', REPEAT('0,', 30000), '1]'), CONCAT('[', REPEAT('1,', 30000), '1]'))", 3024)
	client.RequireError("SELECT LOCATE(CONCAT(REPEAT('a', 50000), 'b'), REPEAT('a', 2000000))", 3024)
	client.RequireError("SELECT REPEAT('a', 100000) LIKE CONCAT('%', REPEAT('a', 20000), 'b')", 3024)
}

type panickingWriter struct{ discardingWriter }

func (panickingWriter) WriteRow([]wire.Value) error { panic("injected by the test") }

func TestPanicFailsOnlyItsStatement(t *testing.T) {
	engine := enginetest.Start(t)
	client := engine.Connect(t)
	createSequence(client)
	statement, _, err := client.Parse("SELECT i FROM n FOR UPDATE")
	require.NoError(t, err)
	_, err = client.Execute(t.Context(), statement, nil, panickingWriter{})
	require.True(t, sqlerror.HasNumber(err, 1235), "actual error: %v", err)
	engine.Connect(t).RequireRows("SELECT i FROM n WHERE i = 1 FOR UPDATE NOWAIT", "1")
	client.RequireRows("SELECT MAX(i) FROM n", "1000")
}
