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
