package load

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func TestAccountChangeAfterTheReadIsNotUnlogged(t *testing.T) {
	epoch := committest.Start(t).WaitForEpoch(t)
	buildServerState := func(privilege string) *ServerState {
		name := accounts.Name{User: "app", Host: "%"}
		return newServerState([]accounts.Definition{{Name: name, Statements: []string{"CREATE USER app", "GRANT " + privilege + " ON d.* TO app"}}})
	}
	// setPrivilege changes only the cluster's account, as the stream or a client does.
	setPrivilege := func(privilege string) {
		transaction := &logentry.Transaction{}
		set, err := accounts.Load(epoch.State().Records)
		require.NoError(t, err)
		set.Merge(buildServerState(privilege).migrated, nil).AddToTransaction(transaction)
		require.NoError(t, epoch.Commit(t.Context(), transaction))
	}
	marksStale := func(readPrivilege string, beforeRead *statemachine.State) bool {
		records, err := buildServerState(readPrivilege).ListAccountChangeRecords(beforeRead, epoch.State())
		require.NoError(t, err)
		if len(records) > 0 {
			require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Records: records}))
		}
		return slices.ContainsFunc(records, func(write logentry.RecordWrite) bool { return write.Name == stream.StaleAccountsRecordName })
	}
	transaction := &logentry.Transaction{}
	require.NoError(t, buildServerState("SELECT").AddCopiedAccounts(transaction, epoch.State()))
	require.NoError(t, epoch.Commit(t.Context(), transaction))

	setPrivilege("INSERT")
	beforeRead := epoch.State()
	require.False(t, marksStale("SELECT", beforeRead), "only the copy has changed")
	setPrivilege("DELETE")
	require.False(t, marksStale("UPDATE", beforeRead), "the copy has changed during the read")
	require.True(t, marksStale("UPDATE", epoch.State()), "the next read still differs")

	// The source logs a change, and undoes it without a binlog event.
	setPrivilege("UPDATE")
	before := buildServerState("UPDATE").migrated
	transaction = &logentry.Transaction{}
	stream.InvalidateAccountDigests(transaction, epoch.State(), before.Merge(buildServerState("DROP").migrated, nil).ListChangedNames(before))
	require.NoError(t, epoch.Commit(t.Context(), transaction))
	setPrivilege("DROP")
	require.True(t, marksStale("UPDATE", epoch.State()), "the read equals the last one")
}

func TestUnloggedChangeOfALoginRuleMarksAccountsStale(t *testing.T) {
	name := accounts.Name{User: "app", Host: "%"}
	buildServerState := func(clause string, secondaryCredential []byte) *ServerState {
		server := newServerState([]accounts.Definition{
			{Name: accounts.Name{User: "reader", Host: "%"}, Statements: []string{"CREATE USER reader"}},
			{Name: name, Statements: []string{"CREATE USER app " + clause, "GRANT reader TO app"}, PasswordState: accounts.PasswordState{SecondaryCredential: secondaryCredential}},
		})
		require.Empty(t, server.AccountFailures)
		return server
	}
	epoch, transaction := committest.Start(t).WaitForEpoch(t), &logentry.Transaction{}
	require.NoError(t, buildServerState("", nil).AddCopiedAccounts(transaction, epoch.State()))
	require.NoError(t, epoch.Commit(t.Context(), transaction))
	for index, changed := range []*ServerState{
		buildServerState("", []byte("hash")), buildServerState("PASSWORD EXPIRE", nil), buildServerState("DEFAULT ROLE reader", nil),
		buildServerState("WITH MAX_USER_CONNECTIONS 1", nil), buildServerState("FAILED_LOGIN_ATTEMPTS 3", nil), buildServerState("PASSWORD HISTORY 3", nil),
	} {
		records, err := changed.ListAccountChangeRecords(epoch.State(), epoch.State())
		require.NoError(t, err)
		require.Len(t, records, 2, "case %d", index)
		require.Equal(t, stream.StaleAccountsRecordName, records[1].Name)
	}
}
