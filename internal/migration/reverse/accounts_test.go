package reverse

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// startCompletedCluster returns a cluster after a cutover, with the local account `own` and the migrated account `clerk`.
func startCompletedCluster(t *testing.T, restrictions state.SourceRestrictions) *recordstore.Store {
	node := committest.Start(t)
	store := recordstore.New(t.Context(), node.WaitForEpoch(t), node.Machine, slog.New(slog.DiscardHandler))
	require.NoError(t, store.CommitAccountChange("CREATE USER own"))
	require.NoError(t, store.CommitRecord(nil, func(_ state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		return state.Started{}, load.MarkLocalAccounts(transaction, applied)
	}))
	require.NoError(t, store.CommitAccountChange("CREATE USER clerk IDENTIFIED BY 'secret'"))
	for _, event := range []state.Event{
		state.LoadCompleted{RunNumber: 1}, state.CutoverBegan{CheckedRunNumber: 1, StartsReverseStream: true}, state.CutoverCompleted{ReversePassword: "secret"},
		state.CutoverReported{}, state.ReverseStreamConfigured{Restrictions: restrictions},
	} {
		require.NoError(t, store.CommitEvent(nil, event))
	}
	return store
}

// checkAccountStatement returns the text that the binlog would get.
func checkAccountStatement(t *testing.T, store *recordstore.Store, text string) (string, error) {
	transaction := &logentry.Transaction{Statement: &logentry.Statement{SQL: text}}
	require.NoError(t, recordstore.ChangeAccounts(transaction, store.Machine.State(), text))
	err := CheckAccountChange(store.Machine.State(), accounts.Session{}, transaction)
	return transaction.Statement.SQL, err
}

func TestAccountStatementThatWouldStopTheOldSourceIsRejectedUntilFinish(t *testing.T) {
	store := startCompletedCluster(t, state.SourceRestrictions{LacksNativePassword: true, ValidatesPasswords: true})
	expectedErrors := map[string]string{
		"CREATE USER guest":                 "an empty password",
		"ALTER USER clerk IDENTIFIED BY ''": "an empty password",
		"CREATE USER guest IDENTIFIED WITH 'mysql_native_password' BY 'secret'": "mysql_native_password",
		"GRANT SELECT ON *.* TO own, clerk":                                     "which the old source lacks",
		"DROP USER IF EXISTS " + binlogserver.ReverseUser:                       "connects with it",
	}
	for text, expected := range expectedErrors {
		_, err := checkAccountStatement(t, store, text)
		require.ErrorContains(t, err, expected, text)
	}
	require.NoError(t, store.CommitEvent(nil, state.Finished{}))
	for text := range expectedErrors {
		_, err := checkAccountStatement(t, store, text)
		require.NoError(t, err, text)
	}
	_, err := PrepareReplica(store.Machine.State(), binlogserver.ReverseUser)
	require.ErrorContains(t, err, "no reverse stream")
}

func TestOnlyAStatementOnALocalAccountGetsTheMarker(t *testing.T) {
	store := startCompletedCluster(t, state.SourceRestrictions{ValidatesPasswords: true})
	marker := formatLocalMarker(&state.ReverseStream{Password: "secret"})
	for text, expectedPrefix := range map[string]string{"GRANT SELECT ON *.* TO own": marker, "GRANT SELECT ON *.* TO clerk": "", "CREATE ROLE reader": ""} {
		actual, err := checkAccountStatement(t, store, text)
		require.NoError(t, err, text)
		require.Equal(t, expectedPrefix+text, actual)
	}
}
