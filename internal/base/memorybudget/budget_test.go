package memorybudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharesStayWithinTheirOwnAndTheCommonLimit(t *testing.T) {
	budget := New(800)
	transactions, variables, statements := &Share{Budget: budget}, &Share{Budget: budget}, &Share{Budget: budget, IsTransient: true}
	require.False(t, transactions.TryAdd(501, 500), "own limit")
	require.True(t, transactions.TryAdd(500, 500))
	require.False(t, variables.TryAdd(201, 500), "reserve for statements")
	require.True(t, variables.TryAdd(200, 500))
	require.False(t, statements.TryAdd(101, 500), "common limit")
	require.True(t, statements.TryAdd(100, 500))
	handles := &Share{Budget: budget}
	require.True(t, handles.TryAdd(12, 500), "guaranteed part")
	require.False(t, handles.TryAdd(1, 500))
	transactions.Add(-500)
	require.True(t, variables.TryAdd(300, 500))
	require.EqualValues(t, 500, variables.Used())
}
