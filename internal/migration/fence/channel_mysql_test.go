//go:build mysql

package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestApplierErrorWithoutAMessageIsReported(t *testing.T) {
	pool := mysqltest.Start(t).Connect(t, "")
	for worker, expected := range map[string]string{"0, ''": "", "1317, ''": "error 1317", "1062, 'Duplicate entry'": "Duplicate entry"} {
		var actual string
		require.NoError(t, pool.QueryRowContext(t.Context(), "SELECT "+applierErrorExpression+
			" FROM (SELECT 0 AS LAST_ERROR_NUMBER, '' AS LAST_ERROR_MESSAGE UNION ALL SELECT "+worker+") AS workers").Scan(&actual))
		require.Equal(t, expected, actual)
	}
}
