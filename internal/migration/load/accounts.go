package load

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/transload/transload/internal/accounts"
	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sqlengine"
	"github.com/transload/transload/internal/statemachine"
)

// carriedAccountsRecordName holds the accounts that came from the source, so that a later copy
// removes those that the source has dropped. It outlives the load.
const carriedAccountsRecordName = "carried_accounts"

type carriedAccountsRecord struct {
	Version int             `json:"version"`
	Names   []accounts.Name `json:"names"`
}

// AccountProblem is an account that is not carried, and the reason.
type AccountProblem struct {
	Name accounts.Name
	Err  error
}

// ApplyAccounts returns set with the accounts of the source, which replace those of the same name.
// An account with a clause that is not supported is left out entirely, since the clause may restrict it.
func ApplyAccounts(set *accounts.Set, sourceAccounts []source.Account) (*accounts.Set, []AccountProblem, error) {
	var problems []AccountProblem
	failed := map[accounts.Name]bool{}
	// All accounts are created before any grant, which may name a role.
	for _, isCreating := range []bool{true, false} {
		for _, account := range sourceAccounts {
			if len(account.Statements) == 0 || failed[account.Name] {
				continue
			}
			statements := account.Statements[1:]
			if isCreating {
				statements = []string{formatDropUser(account.Name), account.Statements[0]}
			}
			next, err := applyStatements(set, statements)
			if err != nil {
				problems, failed[account.Name] = append(problems, AccountProblem{account.Name, err}), true
				if next, err = applyStatements(set, []string{formatDropUser(account.Name)}); err != nil {
					return nil, nil, err
				}
			}
			set = next
		}
	}
	return set, problems, nil
}

func formatDropUser(name accounts.Name) string { return "DROP USER IF EXISTS " + name.Quote() }

func applyStatements(set *accounts.Set, statements []string) (_ *accounts.Set, err error) {
	for _, statement := range statements {
		if set, err = set.ApplyReplicated(accounts.Session{}, statement); err != nil {
			return nil, err
		}
	}
	return set, nil
}

// AddAccountsAndSettings makes transaction replace the accounts and global settings that were taken
// from the source with its current ones. What cannot be carried is left out; the preflight names it.
// The transaction is refused if the cluster's accounts change after state.
func AddAccountsAndSettings(ctx context.Context, conn *source.Conn, state *statemachine.State, transaction *command.Transaction) error {
	settings, err := conn.ReadSettings(ctx)
	if err != nil {
		return err
	}
	if settings["time_zone"] == source.SystemTimeZone {
		delete(settings, "time_zone")
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		transaction.Records = append(transaction.Records,
			command.RecordWrite{Name: sqlengine.SettingRecordPrefix + name, Value: append([]byte{}, settings[name]...)})
	}

	sourceAccounts, err := conn.ReadAccounts(ctx)
	if source.IsAccessDenied(err) {
		return nil
	}
	if err != nil {
		return err
	}
	previous := state.Record(accounts.RecordName)
	set, err := accounts.Decode(previous)
	if err != nil {
		return err
	}
	var carried carriedAccountsRecord
	if err := decodeRecord(state, carriedAccountsRecordName, &carried, &carried.Version); err != nil {
		return err
	}
	for _, name := range carried.Names {
		if set, err = applyStatements(set, []string{formatDropUser(name)}); err != nil {
			return fmt.Errorf("replace account %s: %w", name, err)
		}
	}
	carried = carriedAccountsRecord{Version: recordVersion}
	for _, account := range sourceAccounts {
		if !account.Name.IsReserved() {
			carried.Names = append(carried.Names, account.Name)
		}
	}
	if set, _, err = ApplyAccounts(set, sourceAccounts); err != nil {
		return err
	}
	transaction.Records = append(transaction.Records, encodeRecord(carriedAccountsRecordName, carried))
	// A cluster without accounts creates its administrator first, which an empty record would prevent.
	if len(set.List()) == 0 {
		return nil
	}
	return set.AddToTransaction(transaction, previous)
}
