package isolation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// A statement may answer while the row that it read is ordered but not committed only if the
// committed row gives the same answer.
func TestNoAnswerDependsOnAnUncommittedRow(t *testing.T) {
	const increment = "UPDATE t SET n = n + 1 WHERE id = 1"
	for name, c := range map[string]struct {
		// responded must return although row 1 is pending, and waiting must not.
		responded []string
		waiting   string
	}{
		"increment, then read":         {[]string{increment}, "SELECT n FROM t WHERE id = 1"},
		"increment, then locking read": {[]string{increment}, "SELECT n FROM t WHERE id = 1 FOR UPDATE"},
		"increment, then condition":    {[]string{increment}, "UPDATE t SET note = 'x' WHERE id = 1 AND n = 11"},
		"increment, then range":        {[]string{increment}, "DELETE FROM t WHERE n = 11"},
		"condition true for both":      {[]string{"UPDATE t SET n = n - 1, note = CONCAT('a', n) WHERE id = 1 AND n >= 1"}, "COMMIT"},
		"delete and insert":            {[]string{"DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (1, 0, 1, '')"}, "SELECT * FROM t"},
		"delete, then undo":            {[]string{"SAVEPOINT s", "DELETE FROM t WHERE id = 1", "ROLLBACK TO s"}, "UPDATE t SET n = 10 WHERE id = 1"},
		"condition true if pending":    {nil, "UPDATE t SET note = 'x' WHERE id = 1 AND n >= 10"},
		"unchanged if committed":       {nil, "UPDATE t SET n = 5 WHERE id = 1"},
		"out of range if committed":    {nil, "UPDATE t SET n = n - 7 WHERE id = 1"},
		"warning if committed":         {nil, "UPDATE IGNORE t SET note = 1 / (n - 5) WHERE id = 1"},
		"unique value":                 {nil, "UPDATE t SET code = n + 10 WHERE id = 1"},
		"side effect":                  {nil, "UPDATE t SET n = LAST_INSERT_ID(n + 1) WHERE id = 1"},
		"inserted row":                 {nil, "UPDATE t SET n = n + 1 WHERE id = 2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			engine := enginetest.Start(t)
			first, second := engine.Connect(t), engine.Connect(t)
			first.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY, n INT UNSIGNED, code INT, note VARCHAR(20));
				INSERT INTO t VALUES (1, 5, 1, '')`)
			if name == "unique value" {
				first.MustExecute("ALTER TABLE t ADD UNIQUE (code)")
			}
			first.MustExecute("BEGIN; UPDATE t SET n = 10 WHERE id = 1; INSERT INTO t VALUES (2, 0, 2, '')")
			engine.Log.SetPaused(true)
			results := make(chan error, 2)
			start := func(client *enginetest.Client, statement string) {
				go func() {
					_, err := client.Run(t.Context(), statement)
					results <- err
				}()
			}
			start(first, "COMMIT")
			require.NoError(t, poll.WaitUntil(t.Context(), func() error {
				if engine.Log.PendingCount() == 0 {
					return errors.New("the first transaction is not proposed")
				}
				return nil
			}))

			second.MustExecute("BEGIN")
			for _, statement := range c.responded {
				second.MustExecute(statement)
				require.Zero(t, second.WarningCount())
			}
			start(second, c.waiting)
			require.Never(t, func() bool { return len(results) > 0 }, 300*time.Millisecond, 5*time.Millisecond)
			engine.ChangeLeader(t)
			for range 2 {
				err := <-results
				require.True(t, sqlerror.HasNumber(err, sqlerror.Deadlock) || sqlerror.HasNumber(err, sqlerror.OptionPrevents), "actual %v", err)
			}
			first.RequireRows("SELECT id, n FROM t", "1,5")
		})
	}
}
