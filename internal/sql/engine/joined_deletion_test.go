package engine_test

import (
	"testing"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestDeleteIsRefusedOnlyIfCascadesChangeItsSubquery(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE orders (id INT PRIMARY KEY); CREATE TABLE items (order_id INT PRIMARY KEY);
		CREATE TABLE links (order_id INT, linked_id INT, KEY (linked_id), FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
		INSERT INTO orders VALUES (1), (2), (3), (4); INSERT INTO links VALUES (1, 2), (4, 3); BEGIN; INSERT INTO items VALUES (9)`)
	const statement = `DELETE o FROM orders o LEFT JOIN items i ON i.order_id = o.id
		WHERE i.order_id IS NULL AND NOT EXISTS (SELECT 1 FROM links WHERE linked_id = o.id)`
	client.RequireError(statement, 1235)
	client.RequireRows("SELECT (SELECT COUNT(*) FROM orders), (SELECT COUNT(*) FROM links), (SELECT COUNT(*) FROM items)", "4,2,1")
	client.MustExecute(statement + " AND o.id > 1")
	client.RequireRows("SELECT id FROM orders", "1; 2; 3")
}

func TestInterleavedDeleteHashesUnindexedTableOfView(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE orders (id INT PRIMARY KEY); INSERT INTO orders VALUES (1), (2), (3), (4), (5), (6);
		CREATE TABLE items (id INT, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
		CREATE TABLE labels (item_id INT, code TEXT); INSERT INTO items VALUES (1, NULL); INSERT INTO labels VALUES (1, '9x');
		CREATE VIEW labeled_items AS SELECT id, code FROM items JOIN labels ON item_id = id; SET sql_mode = ''`)
	// Each evaluation of the key raises one warning.
	client.MustExecute("DELETE o FROM orders o LEFT JOIN labeled_items i ON CAST(i.code AS SIGNED) = o.id WHERE i.id IS NULL")
	client.RequireRows("SELECT @@warning_count", "1")
}

func TestWriteWithUnknownCallCountIsRejected(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY, x INT); CREATE TABLE u LIKE t; INSERT INTO t VALUES (1, 1), (2, 2); INSERT INTO u TABLE t;
		CREATE FUNCTION get_next() RETURNS INT NO SQL RETURN @counter := @counter + 1; SET @counter = 0`)
	for _, statement := range []string{
		"DELETE FROM t WHERE id IN (SELECT FLOOR(RAND(8) * 7) UNION SELECT 9)",
		"DELETE FROM t WHERE id IN (SELECT 8 UNION SELECT 9 UNION SELECT FLOOR(RAND(8) * 7)) OR x = 5",
		"DELETE FROM t WHERE id NOT IN (SELECT FLOOR(RAND(8) * 7) UNION SELECT 9)",
		"DELETE FROM t WHERE id IN (SELECT id FROM u WHERE RAND(@counter) < 0.5 UNION SELECT 9)",
		"DELETE FROM t WHERE id IN (SELECT x FROM u WHERE RAND(8) < 0.5)",
		"UPDATE t SET x = id IN (SELECT MAX(id) FROM u WHERE RAND(8) < 0.5 GROUP BY x)",
		"UPDATE t SET x = 0 WHERE id IN (SELECT a.id FROM u a JOIN u b USING (x) WHERE get_next() < 2)",
		"INSERT INTO t VALUES (3, 2 IN (SELECT id FROM u WHERE get_next() < 2))",
		"UPDATE t JOIN (SELECT id, RAND(8) AS r FROM u) d USING (id) SET x = r WHERE r > 0.5",
		"INSERT INTO t SELECT n + 2, n FROM (SELECT get_next() AS n FROM u) d",
		"INSERT INTO t SELECT id + 2, get_next() AS n FROM u HAVING n > 0",
		"INSERT INTO t SELECT id + 2, n FROM (SELECT DISTINCT id, get_next() AS n FROM u) d WHERE id > 0 LIMIT 1",
		"INSERT INTO t SELECT x + 2, get_next() AS n FROM u GROUP BY x ORDER BY n",
		"UPDATE t JOIN (SELECT x AS id, RAND(8) AS r FROM u GROUP BY x HAVING r > 0.3) d USING (id) SET x = r",
		"INSERT INTO t SELECT id, 0 FROM (SELECT id, RAND(8) AS r FROM u) d ON DUPLICATE KEY UPDATE x = r",
		"INSERT INTO t SELECT id, n FROM (SELECT id, get_next() AS n FROM t) d ON DUPLICATE KEY UPDATE x = n",
	} {
		t.Log(statement)
		client.RequireError(statement, 1235)
	}
	client.RequireRows("SELECT @counter, SUM(x) FROM t", "0,3")
	client.MustExecute(`UPDATE t SET x = RAND(8); UPDATE t SET x = 1 WHERE id IN (SELECT id FROM u WHERE RAND(8) < 0.5);
		UPDATE t SET x = 2 WHERE id IN (SELECT id FROM (SELECT id FROM u ORDER BY RAND(8) LIMIT 1) d);
		UPDATE t SET x = 3 WHERE id IN (SELECT x FROM u WHERE RAND() < 0.5 OR RAND(id) < 0.5 UNION SELECT 9);
		UPDATE t JOIN (SELECT id, RAND(8) AS r FROM u) d USING (id) SET x = r;
		INSERT INTO t SELECT n + 2, n FROM (SELECT get_next() AS n FROM u LIMIT 9) d`)
}

func TestPostponedDeletionThatCascadesToTargetIsUndone(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE orders (id INT PRIMARY KEY); INSERT INTO orders VALUES (1), (2);
		CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE SET NULL);
		CREATE TABLE holds (order_id INT, item_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
		INSERT INTO items VALUES (1, 1), (2, 1), (3, 2)`)
	const deletion = "DELETE o, i FROM orders o LEFT JOIN items i ON i.order_id = o.id WHERE NOT EXISTS (SELECT 1 FROM holds WHERE item_id = i.id) AND o.id = "
	client.RequireError(deletion+"1", 1235)
	client.MustExecute(deletion + "2")
	client.RequireRows("SELECT * FROM orders, items ORDER BY 2", "1,1,1; 1,2,1")
}
