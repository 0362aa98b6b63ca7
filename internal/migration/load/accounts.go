package load

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// migratedAccountsRecordName holds the accounts that came from the source, so that a later copy
// removes those that the source has dropped. It outlives the load.
const migratedAccountsRecordName = "carried_accounts"

type migratedAccountsRecord struct {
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
	// AccountFailures has the cause for each account that is not migrated, except for reserved ones.
	AccountFailures map[accounts.Name]error
	migrated        *accounts.Set
	// undatedNames are the migrated accounts that listCopiedAccounts recognizes only by migratedAccountsRecord.
	undatedNames []accounts.Name
	// digests is the record stream.AccountDigestsRecordName for migrated.
	digests logentry.RecordWrite
}

// ReadServerState reads the current settings and accounts.
func ReadServerState(ctx context.Context, conn *source.Conn) (*ServerState, error) {
	definitions, err := conn.ReadAccounts(ctx)
	if err != nil && !source.IsAccessDenied(err) {
		return nil, err
	}
	return newServerState(definitions).ReadSettings(ctx, conn)
}

// newServerState does all work that needs each account decoded, because a freeze may reuse its result.
func newServerState(definitions []accounts.Definition) *ServerState {
	var server ServerState
	server.migrated, server.AccountFailures = accounts.Import(definitions)
	digests := map[string][]byte{}
	for _, definition := range definitions {
		server.AccountNames = append(server.AccountNames, definition.Name)
		if account := server.migrated.Lookup(definition.Name); account != nil {
			if digests[account.Quote()] = account.HashAccess(); account.PasswordChangedAt.IsZero() {
				server.undatedNames = append(server.undatedNames, account.Name)
			}
		}
	}
	server.digests = encodeRecord(stream.AccountDigestsRecordName, stream.AccountDigests{Version: recordVersion, Digests: digests})
	return &server
}

// GetAccountsSize returns the bytes that the accounts add to a log entry at most.
func (s *ServerState) GetAccountsSize() int { return s.migrated.GetStoredSize() + len(s.digests.Value) }

// ReadSettings returns a state with the accounts of s and the current settings.
func (s *ServerState) ReadSettings(ctx context.Context, conn *source.Conn) (*ServerState, error) {
	globals, err := conn.ReadSettings(ctx)
	if err != nil {
		return nil, err
	}
	server := *s
	if server.Settings = sessionvar.ImportSettings(globals); !conn.Profile().HasServerOptions {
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
	return s.addAccounts(transaction, state, false)
}

// AddCopiedAccounts is AddToTransaction for the accounts alone. It replaces no local account.
func (s *ServerState) AddCopiedAccounts(transaction *logentry.Transaction, state *statemachine.State) error {
	return s.addAccounts(transaction, state, true)
}

func (s *ServerState) addAccounts(transaction *logentry.Transaction, state *statemachine.State, keepsLocal bool) error {
	if state.Record(stream.StaleAccountsRecordName) != nil {
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: stream.StaleAccountsRecordName})
	}
	if len(s.AccountNames) == 0 {
		return nil
	}
	if hasOmissions := len(s.AccountFailures) > 0; hasOmissions != (state.Record(stream.OmittedAccountsRecordName) != nil) {
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: stream.OmittedAccountsRecordName, Value: generic.IfElse(hasOmissions, []byte{1}, nil)})
	}
	set, err := accounts.Load(state.Records)
	if err != nil {
		return err
	}
	migrated := s.migrated
	if keepsLocal {
		migrated = migrated.Omit(set.ScanLocal)
	}
	// An account that can no longer be migrated is dropped too: its earlier copy may give access that the source has revoked.
	dropped, err := listCopiedAccounts(state, set, migrated)
	if err != nil {
		return err
	}
	names := slices.DeleteFunc(slices.Clone(s.undatedNames), func(name accounts.Name) bool { return !migrated.Has(name) })
	transaction.Records = append(transaction.Records, encodeRecord(migratedAccountsRecordName, migratedAccountsRecord{recordVersion, names}))
	transaction.Records = append(transaction.Records, s.listDigestWrites(state)...)
	// A cluster without accounts creates its administrator first, which an empty record would prevent.
	if set = set.Merge(migrated, dropped); !set.IsEmpty() {
		set.AddToTransaction(transaction)
	}
	return nil
}

// listCopiedAccounts returns the accounts of set, which is that of state, that came from a source by a copy or through the stream,
// and that omitted lacks.
func listCopiedAccounts(state *statemachine.State, set, omitted *accounts.Set) (copied []accounts.Name, err error) {
	var record migratedAccountsRecord
	if err := decodeRecord(state, migratedAccountsRecordName, &record, &record.Version); err != nil {
		return nil, err
	}
	for account := range set.ScanAbsent(omitted) {
		// The releases that did not mark local accounts recorded no PasswordChangedAt either.
		if !account.IsReserved() && !account.IsLocal && (!account.PasswordChangedAt.IsZero() || slices.Contains(record.Names, account.Name)) {
			copied = append(copied, account.Name)
		}
	}
	return copied, nil
}

// DropCopiedAccounts makes transaction, which discards a migration, drop the accounts that came from a source.
func DropCopiedAccounts(transaction *logentry.Transaction, state *statemachine.State) error {
	set, err := accounts.Load(state.Records)
	if err != nil {
		return err
	}
	copied, err := listCopiedAccounts(state, set, &accounts.Set{})
	if len(copied) > 0 {
		set.Merge(&accounts.Set{}, copied).AddToTransaction(transaction)
	}
	return err
}

// MarkLocalAccounts makes transaction, which starts a migration, mark all accounts as local if none has ever come from a source.
func MarkLocalAccounts(transaction *logentry.Transaction, state *statemachine.State) error {
	set, err := accounts.Load(state.Records)
	if err != nil || state.Record(migratedAccountsRecordName) != nil {
		return err
	}
	if unmarked := slices.DeleteFunc(set.List(), func(account *accounts.Account) bool { return account.IsReserved() || account.IsLocal }); len(unmarked) > 0 {
		set.MarkLocal(true, unmarked).AddToTransaction(transaction)
	}
	return nil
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
