package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func TestOnlyStatementsThatDependOnUncheckedKeysWait(t *testing.T) {
	t.Parallel()
	testEngine := enginetest.Start(t)
	client := testEngine.Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, n INT, doubled INT AS (n * 2), KEY (doubled), KEY magnitude ((ABS(n))));" +
		"CREATE TABLE u (n INT, UNIQUE ((n + 1))); SET innodb_lock_wait_timeout = 1")
	epoch, err := testEngine.Pipeline.Epoch()
	require.NoError(t, err)
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Records: []logentry.RecordWrite{{Name: statemachine.NewFunctionsRecord().Name}}}))

	client.MustExecute("INSERT INTO t (id, n) VALUES (1, 1); UPDATE t SET n = 2 WHERE id = 1; SELECT * FROM t WHERE id = 1; SELECT * FROM u")
	dependent := []string{"SELECT (SELECT id FROM t FORCE INDEX (doubled) WHERE doubled = 4)", "DELETE t FROM t FORCE INDEX (magnitude) WHERE ABS(n) = 9", "INSERT INTO u VALUES (1)"}
	for _, statement := range dependent {
		client.RequireError(statement, sqlerror.LockWaitTimeout)
	}
	testEngine.UpdateComputedKeys(t.Context(), epoch)
	for _, statement := range dependent {
		client.MustExecute(statement)
	}
}
