package accounts

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// commitStatement executes text as Root, and returns the next state and the bytes of the transaction's records.
func commitStatement(t *testing.T, state *statemachine.State, text string) (*statemachine.State, int) {
	statement, _, err := Parse(Session{Account: Root}, text)
	require.NoError(t, err, text)
	transaction, err := NewTransaction(state, Session{Account: Root}, statement)
	require.NoError(t, err, text)
	size := 0
	for _, write := range append(transaction.Records, transaction.Conditions.Records...) {
		size += len(write.Name) + len(write.Value)
	}
	next, err := state.Advance(transaction)
	require.NoError(t, err, text)
	return next, size
}

func storeSet(t *testing.T, set *Set) *statemachine.State {
	var transaction logentry.Transaction
	set.AddToTransaction(&transaction)
	state, err := (&statemachine.State{Catalog: testSchema}).Advance(&transaction)
	require.NoError(t, err)
	return state
}

func buildLargeSet(t *testing.T, accountCount int) *Set {
	definitions := []Definition{{Name: Name{"reader", "%"}, Statements: []string{"CREATE USER reader"}}}
	for index := range accountCount {
		user := fmt.Sprint("app", index)
		definitions = append(definitions, Definition{Name: Name{user, "%"}, Statements: []string{"CREATE USER " + user, "GRANT reader TO " + user}})
	}
	imported, failures := Import(definitions)
	require.Empty(t, failures)
	set, err := NewBootstrapSet("password")
	require.NoError(t, err)
	return set.Merge(imported, nil)
}

func TestStatementCostIsIndependentOfTheAccountCount(t *testing.T) {
	small, large := storeSet(t, buildLargeSet(t, 10).ConvertFormat()), storeSet(t, buildLargeSet(t, 5000).ConvertFormat())
	for _, text := range []string{"GRANT SELECT ON d.* TO app1", "CREATE USER fresh", "ALTER USER app2 ACCOUNT LOCK", "DROP USER app3", "RENAME USER app4 TO other", "FLUSH PRIVILEGES"} {
		measure := func(state *statemachine.State) (size int, allocationCount float64) {
			allocationCount = testing.AllocsPerRun(3, func() {
				var next *statemachine.State
				next, size = commitStatement(t, state, text)
				set, err := Load(next.Records)
				require.NoError(t, err)
				require.NotNil(t, set.Match("app9", netip.IPv6Loopback()))
			})
			return size, allocationCount
		}
		smallSize, smallCount := measure(small)
		largeSize, largeCount := measure(large)
		require.Equal(t, smallSize, largeSize, text)
		require.Less(t, largeCount, smallCount+200, text)
	}
}

func TestBothFormatsHoldTheSameAccounts(t *testing.T) {
	inline, converted := storeSet(t, buildLargeSet(t, 5)), storeSet(t, buildLargeSet(t, 5).ConvertFormat())
	for _, text := range []string{
		"CREATE USER 'a@b'@'c', 'a'@'b@c', 'a b', ''@localhost WITH MAX_QUERIES_PER_HOUR 5", "CREATE ROLE writer", "GRANT writer TO reader, app1", "SET DEFAULT ROLE ALL TO app1",
		"FLUSH PRIVILEGES", "RENAME USER app2 TO renamed, app3 TO app2", "DROP USER reader, app4", "DROP ROLE writer", "DROP USER 'a'@'b@c'",
	} {
		inline, _ = commitStatement(t, inline, text)
		converted, _ = commitStatement(t, converted, text)
	}
	expected, err := Load(inline.Records)
	require.NoError(t, err)
	actual, err := Load(converted.Records)
	require.NoError(t, err)
	require.True(t, expected.NeedsConversion(), "a member of an earlier release can read it")
	require.False(t, actual.NeedsConversion())
	var names []string
	for _, account := range actual.List() {
		names = append(names, account.User)
		require.Empty(t, account.Roles, account.User)
		if !account.IsReserved() { // Each set has salted that password differently.
			require.Equal(t, expected.Lookup(account.Name), account)
		}
	}
	require.ElementsMatch(t, []string{"root", "a@b", "a b", "", "app0", "app1", "app2", "renamed"}, names)
	require.Len(t, expected.List(), len(names))
	require.Equal(t, 2, actual.Lookup(Name{"", "localhost"}).HourlyLimits.Generation, "FLUSH PRIVILEGES has reset the counts")
}

func TestConcurrentChangeOfAnotherAccountRefusesATransaction(t *testing.T) {
	state := storeSet(t, buildLargeSet(t, 2).ConvertFormat())
	statement, _, err := Parse(Session{Account: Root}, "GRANT reader TO root")
	require.NoError(t, err)
	set, err := Load(state.Records)
	require.NoError(t, err)
	e, err := set.edit(statement, NewUnrestrictedAccess(), nil)
	require.NoError(t, err)
	var transaction logentry.Transaction
	e.buildSet().AddToTransaction(&transaction)
	state, _ = commitStatement(t, state, "DROP USER reader")
	_, err = state.Advance(&transaction)
	require.ErrorIs(t, err, statemachine.ErrConditionFailed)
}
