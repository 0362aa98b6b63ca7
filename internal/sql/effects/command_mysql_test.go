//go:build mysql

package effects

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestMySQLHasTheExpectedSessionEffects(t *testing.T) {
	const tableNotLocked, readOnlyTransaction = 1100, 1792
	pool := mysqltest.Start(t).Connect(t, "")
	pool.SetMaxIdleConns(0)
	// runSession executes statements and then query in a new session, and returns the first value of query.
	runSession := func(statements, query string) (value int, err error) {
		connection, err := pool.Conn(t.Context())
		require.NoError(t, err)
		defer connection.Close()
		for statement := range strings.SplitSeq(statements, "; ") {
			_, err := connection.ExecContext(t.Context(), statement)
			require.NoError(t, err, statement)
		}
		err = connection.QueryRowContext(t.Context(), query).Scan(&value)
		return value, err
	}
	_, err := runSession("CREATE DATABASE d; USE d; CREATE TABLE t (a INT); CREATE TABLE u (a INT); INSERT u VALUES (1), (2), (3), (4), (5), (6), (7)", "TABLE t")
	require.ErrorIs(t, err, sql.ErrNoRows)
	for text, expected := range replacesFoundRows {
		foundRows, err := runSession("USE d; TABLE u; "+text, "SELECT FOUND_ROWS()")
		require.NoError(t, err)
		assert.Equal(t, expected, foundRows != 7, text)
	}
	for text, expected := range leavesNextTransactionReadOnly {
		_, err := runSession("USE d; "+setReadOnly+text, "DELETE FROM t")
		assert.Equal(t, expected, sqlclient.GetErrorNumber(err) == readOnlyTransaction, text)
	}
	for text, expected := range leavesTablesLocked {
		_, err := runSession("USE d; "+text, "TABLE u")
		assert.Equal(t, expected, sqlclient.GetErrorNumber(err) == tableNotLocked, text)
	}
}
