package stream

import (
	"context"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	// StaleAccountsRecordName exists while the source may have changed its accounts in a way that the stream could not apply.
	// Its value is the GTID of the last such transaction. A new copy of the accounts deletes it.
	StaleAccountsRecordName = "migration/stale_accounts"
	// OmittedAccountsRecordName exists while the last copy lacks an account of the source, which any account statement may make supported.
	OmittedAccountsRecordName = "migration/omitted_accounts"
)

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
