package stream

import (
	"context"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// StaleAccountsRecordName exists while the source may have changed its accounts in a way that the stream could not apply.
	// Its value is the GTID of the last such transaction. A new copy of the accounts deletes it.
	StaleAccountsRecordName = "migration/stale_accounts"
	// OmittedAccountsRecordName exists while the last copy lacks an account of the source, which any account statement may make supported.
	OmittedAccountsRecordName = "migration/omitted_accounts"
	// AccountDigestsRecordName holds an AccountDigests.
	AccountDigestsRecordName = "migration/account_digests"
	// ChangedAccountPrefix and a quoted name are a record that exists if the source has changed that account since AccountDigests.
	ChangedAccountPrefix = "migration/changed_account/"
)

// AccountDigests describes the source's accounts at their last read, so that any leader can tell a change of the source
// from a change that a client has made to the copy.
type AccountDigests struct {
	Version int `json:"version"`
	// Digests maps a quoted name to Account.HashAccess.
	Digests map[string][]byte `json:"digests"`
}

// InvalidateAccountDigests makes transaction record that the source has changed names. If it undoes that without a binlog event, the next
// read would otherwise equal the last one.
func InvalidateAccountDigests(transaction *logentry.Transaction, state *statemachine.State, names []accounts.Name) {
	if state.Record(AccountDigestsRecordName) == nil {
		return
	}
	for _, name := range names {
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: ChangedAccountPrefix + name.Quote(), Value: []byte{1}})
	}
}

func markAccountsStale(transaction *logentry.Transaction, id gtid.GTID) {
	transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: StaleAccountsRecordName, Value: []byte(id.String())})
}

// reloadsGrantTables reports whether text is a FLUSH that gives effect to direct edits of the grant tables.
func reloadsGrantTables(text string, mode lexer.Mode) bool {
	cursor := lexer.NewCursor(text, mode)
	if !cursor.Accept("FLUSH") {
		return false
	}
	for cursor.Token.Kind != lexer.End {
		if cursor.Advance().Is("PRIVILEGES") {
			return true
		}
	}
	return false
}

func (r *resolver) resolvePrivilegeFlush(ctx context.Context, transaction *binlog.Transaction) error {
	if err := r.drain(ctx); err != nil {
		return err
	}
	return r.commitAlone(ctx, transaction, nil, func(committed *logentry.Transaction) error {
		markAccountsStale(committed, transaction.GTID)
		return r.commitUnderLock(ctx, committed)
	})
}
