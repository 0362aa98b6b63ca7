package recordstore

import (
	"context"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// FormatDropUser returns a statement that also succeeds if user does not exist.
func FormatDropUser(user string) string { return "DROP USER IF EXISTS " + catalog.QuoteString(user) }

// ChangeAccounts adds the effect of statements to transaction. They do not reach the binlog.
func ChangeAccounts(transaction *logentry.Transaction, applied *statemachine.State, statements ...string) error {
	set, err := accounts.Load(applied.Records)
	if err != nil {
		return err
	}
	for _, statement := range statements {
		if set, err = set.ApplyReplicated(accounts.Session{}, statement); err != nil {
			return err
		}
	}
	set.AddToTransaction(transaction)
	return nil
}

// CommitAccountChange commits ChangeAccounts by itself, and retries after transient errors.
func (s *Store) CommitAccountChange(statements ...string) error {
	return poll.Retry(s.ctx, stream.IsTransient, func(ctx context.Context) error {
		var transaction logentry.Transaction
		if err := ChangeAccounts(&transaction, s.Epoch.State(), statements...); err != nil {
			return err
		}
		return s.Epoch.Commit(ctx, &transaction)
	})
}
