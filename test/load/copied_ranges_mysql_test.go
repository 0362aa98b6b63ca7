//go:build mysql

package load_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each statement changes the order or the encoding of the keys that bound the copied ranges.
func testCopiedRangesSurviveKeyConversions(parent *fixture) {
	const text, mixedCase = "VARCHAR(20) COLLATE utf8mb4_bin", "CONCAT(IF(n % 2, 'Z', 'a'), n)"
	for _, test := range []struct{ keyType, keyValue, change string }{
		{text, mixedCase, "MODIFY id VARCHAR(20) COLLATE utf8mb4_0900_ai_ci"},
		{text, mixedCase, "MODIFY id CHAR(20) COLLATE utf8mb4_bin"},
		{text, mixedCase, "MODIFY id VARCHAR(99) COLLATE utf8mb4_bin"},
		{text, mixedCase, "MODIFY id VARBINARY(20)"},
		{text, mixedCase, "CONVERT TO CHARACTER SET utf16 COLLATE utf16_bin"},
		{"VARCHAR(20) COLLATE latin1_bin", "CONCAT('é', n)", "CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin"},
		{"INT", "n - 1000", "MODIFY id BIGINT"},
		{"INT", "n + 8", "MODIFY id INT UNSIGNED"},
		{"INT", "n + 8", "MODIFY id VARCHAR(9)"},
		{"INT", "n", "MODIFY id INT AFTER note, MODIFY a BIGINT"},
		{"INT", "n", "DROP PRIMARY KEY, ADD PRIMARY KEY (id DESC)"},
		{"INT", "n", "DROP PRIMARY KEY"},
		{"INT", "n - 1", "MODIFY id INT, ADD b INT AS (a + 1) STORED"},
		{"DECIMAL(8,1)", "n / 2", "MODIFY id DECIMAL(12,3)"},
		{"DATE", "'2000-01-01' + INTERVAL n DAY", "MODIFY id DATETIME(3)"},
		{"DATETIME", "'2000-01-01' + INTERVAL n DAY", "MODIFY id DATETIME(6)"},
	} {
		parent.runSubtest(test.change, func(t *testing.T) {
			f := newFixture(t, parent.server)
			f.execute("CREATE TABLE t (id " + test.keyType + " PRIMARY KEY, a INT, note VARCHAR(300))")
			f.insertSeries("t", test.keyValue+", n, REPEAT('x', 200)", 2000)
			release := f.startBlockedLoad(f.ctx)
			f.execute("UPDATE t SET a = a + 1", "ALTER TABLE t "+test.change, "UPDATE t SET note = 'later'")
			require.NoError(t, release())
			f.requireEqual()
		})
	}
}

// The child is the largest table, so it is partially copied before its new ancestors are.
func testNewCascadeReachesCopiedRows(parent *fixture) {
	for _, statement := range []string{"DELETE FROM middle", "DELETE FROM top", "UPDATE middle SET id = id + 10"} {
		parent.runSubtest(statement, func(t *testing.T) {
			f := newFixture(t, parent.server)
			f.execute("CREATE TABLE top (id INT PRIMARY KEY)", "INSERT INTO top VALUES (1)",
				"CREATE TABLE middle (id INT PRIMARY KEY, top_id INT, KEY (top_id))", "INSERT INTO middle VALUES (1, 1)",
				"CREATE TABLE child (id INT PRIMARY KEY, middle_id INT, note TEXT, KEY (middle_id))")
			f.insertSeries("child", "n, IF(n % 2, 1, NULL), REPEAT('x', 200)", 2000)
			f.execute("ANALYZE TABLE child")
			release := f.startBlockedLoad(f.ctx)
			f.execute("ALTER TABLE child ADD FOREIGN KEY (middle_id) REFERENCES middle (id) ON DELETE CASCADE ON UPDATE CASCADE",
				"ALTER TABLE middle ADD FOREIGN KEY (top_id) REFERENCES top (id) ON DELETE CASCADE", statement)
			require.NoError(t, release())
			f.requireEqual()
		})
	}
}
