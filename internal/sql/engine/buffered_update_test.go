package engine_test

import (
	"testing"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestUpdateWithPlanDependentValueIsRefused(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE stock (id INT PRIMARY KEY, code VARCHAR(10), quantity INT, total INT, KEY (code, quantity));
		CREATE TABLE holds (id INT PRIMARY KEY, name VARCHAR(10) UNIQUE)`)
	for _, condition := range []string{
		"code = '3' AND id NOT IN (SELECT id FROM holds)",
		"code = 3 AND NOT EXISTS (SELECT 1 FROM holds WHERE holds.id = stock.id)",
		"EXISTS (SELECT 1 FROM holds WHERE name = 3)",
		"EXISTS (SELECT 1 FROM holds WHERE name = BINARY '3')",
	} {
		client.RequireError("UPDATE stock SET quantity = 7, total = quantity WHERE "+condition, 1235)
	}
}

func TestWriteWithStatefulMemberIsRefused(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE orders (id INT PRIMARY KEY); CREATE TABLE holds (id INT); INSERT INTO orders VALUES (1), (2); INSERT INTO holds VALUES (1);
		CREATE FUNCTION get_next() RETURNS INT NO SQL BEGIN SET @counter = @counter + 1; RETURN @counter; END;
		CREATE FUNCTION get_first_order() RETURNS INT READS SQL DATA RETURN (SELECT MIN(id) FROM orders);
		CREATE FUNCTION get_first_hold() RETURNS INT READS SQL DATA RETURN (SELECT MIN(id) FROM holds); SET @counter = 0`)
	client.RequireError("DELETE FROM orders WHERE id IN (SELECT get_next() FROM holds)", 1235)
	client.RequireError("DELETE FROM orders WHERE id IN (SELECT get_first_order() FROM holds)", 1235)
	client.RequireError("DELETE FROM orders WHERE id IN (SELECT MAX(id) FROM holds WHERE id <= get_next())", 1235)
	client.RequireRows("SELECT @counter", "0")
	client.MustExecute("DELETE FROM orders WHERE id IN (SELECT id FROM holds WHERE get_next() > 0 AND id > get_first_order())")
	client.MustExecute("DELETE FROM orders WHERE id IN (SELECT get_first_hold() FROM holds)")
	client.RequireRows("SELECT id FROM orders", "2")
}

func TestInterleavedDeleteHashesUnindexedChild(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE orders (id INT PRIMARY KEY); INSERT INTO orders VALUES (1), (2), (3), (4), (5), (6);
		CREATE TABLE items (id INT, order_id INT, code TEXT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
		INSERT INTO items VALUES (1, NULL, '9x'); SET sql_mode = ''`)
	// Each evaluation of the key raises one warning.
	client.MustExecute("DELETE o FROM orders o LEFT JOIN items i ON CAST(i.code AS SIGNED) = o.id WHERE i.id IS NULL")
	client.RequireRows("SELECT @@warning_count", "1")
}
