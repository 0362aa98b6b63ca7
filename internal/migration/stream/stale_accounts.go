package stream

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	// StaleAccountsRecordName exists while the source may have changed its accounts in a way that the stream could not apply.
	// Its value is the GTID of the last such transaction. A new copy of the accounts deletes it.
	StaleAccountsRecordName = "migration/stale_accounts"
	// OmittedAccountsRecordName exists while the last copy lacks an account of the source, which any account statement may make supported.
	OmittedAccountsRecordName = "migration/omitted_accounts"
	// AccountDigestsRecordName holds an AccountDigests.
	AccountDigestsRecordName = "migration/account_digests"
)

// AccountDigests describes the source's accounts at their last read, so that any leader can tell a change of the source
// from a change that a client has made to the copy.
type AccountDigests struct {
	Version int `json:"version"`
	// Digests maps a quoted name to Account.HashAccess, or to one zero byte if the source has changed the account since.
	Digests map[string][]byte `json:"digests"`
}

// InvalidateAccountDigests makes transaction record that the source has changed names. If it undoes that without a binlog event, the next
// read would otherwise equal the last one. previous is the record AccountDigestsRecordName.
func InvalidateAccountDigests(transaction *logentry.Transaction, previous []byte, names []accounts.Name) (err error) {
	if previous == nil || len(names) == 0 {
		return nil
	}
	record := AccountDigests{Digests: map[string][]byte{}}
	if err := json.Unmarshal(previous, &record); err != nil {
		return fmt.Errorf("record %s: %w", AccountDigestsRecordName, err)
	}
	for _, name := range names {
		record.Digests[name.Quote()] = []byte{0}
	}
	encoded, err := json.Marshal(record)
	transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: AccountDigestsRecordName, Value: encoded})
	return err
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
