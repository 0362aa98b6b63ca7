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
