package engine_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/store/commit"
)

// runAcrossLeaderLoss runs SET with the values first and last, between which the node stops leading, and counts its commits.
func runAcrossLeaderLoss(t *testing.T, first, last string) (commitCount uint64, err error) {
	node := enginetest.Start(t)
	client := node.ConnectWithOptions(t, engine.SessionOptions{ListProcesses: func(context.Context) []systemtable.Process {
		node.Pipeline.Close()
		return nil
	}})
	client.MustExecute("CREATE TABLE t (v INT)")
	client.MustExecute("CREATE FUNCTION add_row() RETURNS INT DETERMINISTIC BEGIN INSERT INTO t VALUES (1); RETURN 1; END")
	before := node.Pipeline.Machine().State().ClientTransactionCount
	_, err = client.Run(t.Context(), "SET @a = "+first+", @b = (SELECT COUNT(*) FROM information_schema.PROCESSLIST), @c = "+last)
	return node.Pipeline.Machine().State().ClientTransactionCount - before, err
}

// The server repeats a statement on the next leader if its error matches commit.ErrNotLeader.
func TestStatementIsRepeatableOnlyIfItHadNoEffect(t *testing.T) {
	commitCount, err := runAcrossLeaderLoss(t, "add_row()", "add_row()")
	require.ErrorIs(t, err, commit.ErrNotLeader)
	require.Zero(t, commitCount)

	_, err = runAcrossLeaderLoss(t, "(@n := 1)", "1, GLOBAL sql_notes = OFF")
	require.NotErrorIs(t, err, commit.ErrNotLeader)
	require.True(t, sqlerror.HasNumber(err, sqlerror.ErrorDuringCommit), "%v", err)
}
