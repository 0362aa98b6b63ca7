package engine_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestExplainShowsEstimatedAndActualRows(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE c (id INT PRIMARY KEY); CREATE TABLE o (id INT PRIMARY KEY, c INT, KEY (c));
		INSERT INTO o WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200) SELECT i, i % 20 FROM n;
		INSERT INTO c SELECT DISTINCT c FROM o`)
	const query = "SELECT o.id FROM c JOIN o ON o.c = c.id WHERE c.id IN (1, 2, 3)"
	require.Contains(t, client.MustExecute("EXPLAIN FORMAT=TREE "+query).String(), "LookupJoin (rows=30)\n")
	client.MustExecute("PREPARE p FROM 'EXPLAIN ANALYZE " + query + "'")
	for range 2 {
		text := client.MustExecute("EXECUTE p").String()
		require.Equal(t, []string{"rows=30", "rows=30 loops=1", "rows=3", "rows=3 loops=1", "rows=10", "rows=10 loops=3"},
			regexp.MustCompile(`rows=\d+( loops=\d+)?`).FindAllString(text, -1), text)
	}
	require.Contains(t, client.MustExecute("EXPLAIN ANALYZE SELECT (SELECT c FROM o WHERE id = c.id) FROM c WHERE id < 0").String(), "(never executed)")

	const readOnlyTransaction = 1792
	client.MustExecute("CREATE FUNCTION delete_orders() RETURNS INT DETERMINISTIC BEGIN DELETE FROM o; RETURN 1; END")
	client.MustExecute("BEGIN; DELETE FROM o WHERE id = 1")
	client.RequireError("EXPLAIN ANALYZE SELECT delete_orders()", readOnlyTransaction)
	for _, rejected := range []string{"DELETE FROM o", "SELECT * FROM o FOR UPDATE", "SELECT 1 INTO @a"} {
		client.RequireError("EXPLAIN ANALYZE "+rejected, sqlerror.NotSupportedYet)
	}
	client.MustExecute("COMMIT")
	client.RequireRows("SELECT COUNT(*) FROM o", "199")
}

func TestExplainHasTheColumnsOfMySQL(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	createSequence(client)
	client.MustExecute("CREATE TABLE keyless (s VARCHAR(10), KEY (s), KEY ((LOWER(s)))); INSERT INTO keyless SELECT i FROM n")
	client.RequireRows("EXPLAIN SELECT * FROM n", "1,SIMPLE,n,NULL,ALL,NULL,NULL,NULL,NULL,1000,100,NULL")
	client.RequireRows("EXPLAIN SELECT * FROM n WHERE i BETWEEN 1 AND 20", "1,SIMPLE,n,NULL,range,PRIMARY,PRIMARY,4,NULL,20,100,NULL")
	client.RequireRows("EXPLAIN SELECT * FROM keyless WHERE s = '7'", "1,SIMPLE,keyless,NULL,ref,s,s,43,NULL,1,100,NULL")
	client.RequireRows("EXPLAIN SELECT 1", "1,SIMPLE,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,No tables used")
	require.Contains(t, client.MustExecute("EXPLAIN SELECT (SELECT 1 FROM keyless WHERE LOWER(s) = 'a')").String(), "2,SUBQUERY,keyless,NULL,")
}
