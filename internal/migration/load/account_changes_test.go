package load

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
)

func TestAccountChangeAfterTheReadIsNotUnlogged(t *testing.T) {
	epoch := committest.Start(t).WaitForEpoch(t)
	buildServerState := func(privilege string) *ServerState {
		name := accounts.Name{User: "app", Host: "%"}
		migrated, failures := accounts.Import([]accounts.Definition{{Name: name, Statements: []string{"CREATE USER app", "GRANT " + privilege + " ON d.* TO app"}}})
		require.Empty(t, failures)
		return &ServerState{AccountNames: []accounts.Name{name}, migrated: migrated}
	}
	// setPrivilege changes only the cluster's account, as the stream or a client does.
	setPrivilege := func(privilege string) {
		transaction := &logentry.Transaction{}
		require.NoError(t, buildServerState(privilege).migrated.AddToTransaction(transaction, epoch.State().Record(accounts.RecordName)))
		require.NoError(t, epoch.Commit(t.Context(), transaction))
	}
	marksStale := func(readPrivilege string, accountsBeforeRead []byte) bool {
		records, err := buildServerState(readPrivilege).ListAccountChangeRecords(accountsBeforeRead, epoch.State())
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
	accountsBeforeRead := epoch.State().Record(accounts.RecordName)
	require.False(t, marksStale("SELECT", accountsBeforeRead), "only the copy has changed")
	setPrivilege("DELETE")
	require.False(t, marksStale("UPDATE", accountsBeforeRead), "the copy has changed during the read")
	require.True(t, marksStale("UPDATE", epoch.State().Record(accounts.RecordName)), "the next read still differs")

	// The source logs a change, and undoes it without a binlog event.
	setPrivilege("UPDATE")
	granted := buildServerState("DROP").migrated
	transaction = &logentry.Transaction{}
	require.NoError(t, stream.InvalidateAccountDigests(transaction, epoch.State().Record(stream.AccountDigestsRecordName), buildServerState("UPDATE").migrated.ListChangedNames(granted)))
	require.NoError(t, epoch.Commit(t.Context(), transaction))
	setPrivilege("DROP")
	require.True(t, marksStale("UPDATE", epoch.State().Record(accounts.RecordName)), "the read equals the last one")
}

func TestUnloggedChangeOfALoginRuleMarksAccountsStale(t *testing.T) {
	name := accounts.Name{User: "app", Host: "%"}
	buildServerState := func(clause string, secondaryCredential []byte) *ServerState {
		migrated, failures := accounts.Import([]accounts.Definition{
			{Name: accounts.Name{User: "reader", Host: "%"}, Statements: []string{"CREATE USER reader"}},
			{Name: name, Statements: []string{"CREATE USER app " + clause, "GRANT reader TO app"}, PasswordState: accounts.PasswordState{SecondaryCredential: secondaryCredential}},
		})
		require.Empty(t, failures)
		return &ServerState{AccountNames: []accounts.Name{name}, migrated: migrated}
	}
	epoch, transaction := committest.Start(t).WaitForEpoch(t), &logentry.Transaction{}
	require.NoError(t, buildServerState("", nil).AddCopiedAccounts(transaction, epoch.State()))
	require.NoError(t, epoch.Commit(t.Context(), transaction))
	for index, changed := range []*ServerState{
		buildServerState("", []byte("hash")), buildServerState("PASSWORD EXPIRE", nil), buildServerState("DEFAULT ROLE reader", nil),
		buildServerState("WITH MAX_USER_CONNECTIONS 1", nil), buildServerState("FAILED_LOGIN_ATTEMPTS 3", nil), buildServerState("PASSWORD HISTORY 3", nil),
	} {
		records, err := changed.ListAccountChangeRecords(epoch.State().Record(accounts.RecordName), epoch.State())
		require.NoError(t, err)
		require.Len(t, records, 2, "case %d", index)
		require.Equal(t, stream.StaleAccountsRecordName, records[1].Name)
	}
}
