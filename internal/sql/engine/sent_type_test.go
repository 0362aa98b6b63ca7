package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// The expected types and rows are those of MySQL 8.4.
func TestStoredIntegersHaveTheTypeOfTheTemporaryTable(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, name CHAR(1), day DATE, is_paid BOOLEAN, is_active BIT(1))")
	client.MustExecute("INSERT INTO t VALUES (1, 'a', '2024-03-05', 1, 0)")
	for _, test := range []struct {
		statement    string
		expectedType wire.Type
		expectedRows string
	}{
		{"SELECT YEAR(day) FROM t", wire.TypeYear, "2024"},
		{"SELECT YEAR(day) FROM t GROUP BY id", wire.TypeYear, "2024"},
		{"SELECT YEAR(day) FROM t GROUP BY 1", wire.TypeUint32, "2024"},
		{"SELECT MAX(YEAR(day)) FROM t GROUP BY name", wire.TypeUint64, "2024"},
		{"SELECT MONTH(day) FROM t", wire.TypeInt64, "3"},
		{"SELECT MONTH(day) FROM t GROUP BY 1", wire.TypeInt32, "3"},
		{"SELECT SQL_BIG_RESULT MONTH(day) FROM t GROUP BY 1", wire.TypeInt64, "3"},
		{"SELECT DISTINCT EXTRACT(YEAR_MONTH FROM day) FROM t", wire.TypeInt32, "202403"},
		{"SELECT DISTINCT MICROSECOND(day) FROM t", wire.TypeInt64, "0"},
		{"SELECT FIRST_VALUE(is_active) OVER (ORDER BY id) FROM t", wire.TypeUint32, "0"},
		{"SELECT ANY_VALUE(is_active) FROM t GROUP BY name", wire.TypeUint32, "0"},
		{"SELECT MAX(NULLIF(is_active, id)) FROM t GROUP BY name", wire.TypeUint64, "0"},
		{"SELECT DISTINCT is_active FROM t", wire.TypeBit, "\x00"},
		{"SELECT * FROM (SELECT (SELECT MAX(is_paid) FROM t) FROM t LIMIT 1) page", wire.TypeInt32, "1"},
		{"SELECT DISTINCT is_paid + 1 FROM t", wire.TypeInt32, "2"},
		{"SELECT DISTINCT is_paid + 5000000000 FROM t", wire.TypeInt64, "5000000001"},
	} {
		result := client.MustExecute(test.statement)
		require.Equal(t, test.expectedType, result.Fields[0].Type, test.statement)
		require.Equal(t, test.expectedRows, result.String(), test.statement)
	}
}
