package load

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// carriedAccountsRecordName holds the accounts that came from the source, so that a later copy
// removes those that the source has dropped. It outlives the load.
const carriedAccountsRecordName = "carried_accounts"

type carriedAccountsRecord struct {
	Version int             `json:"version"`
	Names   []accounts.Name `json:"names"`
}

// ServerState holds the global settings and accounts of the source, and tells which of them the cluster cannot have.
type ServerState struct {
	Settings sessionvar.SettingsImport
	// CutoverSettings are those that only a cutover copies.
	CutoverSettings []logentry.RecordWrite
	// AccountNames lists every account of the source. It is empty if the migration's account may not read them.
	AccountNames []accounts.Name
	// AccountFailures has the cause for each account that is not carried, except for reserved ones.
	AccountFailures map[accounts.Name]error
	carried         *accounts.Set
}

// ReadServerState reads the current settings and accounts.
func ReadServerState(ctx context.Context, conn *source.Conn) (*ServerState, error) {
	definitions, err := conn.ReadAccounts(ctx)
	if err != nil && !source.IsAccessDenied(err) {
		return nil, err
	}
	var server ServerState
	for _, definition := range definitions {
		server.AccountNames = append(server.AccountNames, definition.Name)
	}
	server.carried, server.AccountFailures = accounts.Import(definitions)
	return server.ReadSettings(ctx, conn)
}

// ReadSettings returns a state with the accounts of s and the current settings.
func (s *ServerState) ReadSettings(ctx context.Context, conn *source.Conn) (*ServerState, error) {
	globals, err := conn.ReadSettings(ctx)
	if err != nil {
		return nil, err
	}
	server := *s
	if server.Settings = sessionvar.ImportSettings(globals); !conn.Capabilities().HasServerOptions {
		// Its other variables have no effect there either.
		server.Settings.Unsupported, server.Settings.Unclassified = nil, nil
		server.CutoverSettings = sessionvar.ImportPrimarySettings(globals)
	}
	return &server, nil
}

// AddToTransaction makes transaction replace the settings and accounts that were taken from the source earlier. It removes the accounts
// that came from the source, by a copy or through the stream, and that it no longer has.
// The transaction is refused if the cluster's accounts change after state.
func (s *ServerState) AddToTransaction(transaction *logentry.Transaction, state *statemachine.State) error {
	transaction.Records = append(transaction.Records, s.Settings.Records...)
	if len(s.AccountNames) == 0 {
		return nil
	}
	previous := state.Record(accounts.RecordName)
	set, err := accounts.Decode(previous)
	if err != nil {
		return err
	}
	var record carriedAccountsRecord
	if err := decodeRecord(state, carriedAccountsRecordName, &record, &record.Version); err != nil {
		return err
	}
	names := slices.DeleteFunc(slices.Clone(s.AccountNames), func(name accounts.Name) bool { return s.carried.Lookup(name) == nil })
	var dropped []accounts.Name
	for _, account := range set.List() {
		// Merge keeps local accounts. The releases that did not mark those recorded no PasswordChangedAt either.
		mayBeLocal := account.IsReserved() || (account.PasswordChangedAt.IsZero() && !slices.Contains(record.Names, account.Name))
		if !mayBeLocal && s.AccountFailures[account.Name] == nil && s.carried.Lookup(account.Name) == nil {
			dropped = append(dropped, account.Name)
		}
	}
	transaction.Records = append(transaction.Records, encodeRecord(carriedAccountsRecordName, carriedAccountsRecord{recordVersion, names}))
	// A cluster without accounts creates its administrator first, which an empty record would prevent.
	if set = set.Merge(s.carried, dropped); len(set.List()) == 0 {
		return nil
	}
	return set.AddToTransaction(transaction, previous)
}

// MarkLocalAccounts makes transaction, which starts a migration, mark all accounts as local if none has ever come from a source.
func MarkLocalAccounts(transaction *logentry.Transaction, state *statemachine.State) error {
	previous := state.Record(accounts.RecordName)
	set, err := accounts.Decode(previous)
	isUnmarked := func(account *accounts.Account) bool { return !account.IsReserved() && !account.IsLocal }
	if err != nil || state.Record(carriedAccountsRecordName) != nil || !slices.ContainsFunc(set.List(), isUnmarked) {
		return err
	}
	return set.MarkLocal(true, isUnmarked).AddToTransaction(transaction, previous)
}

// AddAccountsAndSettings adds the source's current ServerState to transaction. What cannot be carried is left out; the preflight
// and the cutover refuse it by name.
func AddAccountsAndSettings(ctx context.Context, conn *source.Conn, state *statemachine.State, transaction *logentry.Transaction) error {
	server, err := ReadServerState(ctx, conn)
	if err != nil {
		return err
	}
	return server.AddToTransaction(transaction, state)
}
