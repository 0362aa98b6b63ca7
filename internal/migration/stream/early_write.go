package stream

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// If a procedure calls a writing function in a condition or a DEFAULT, a session in statement format logs `SELECT f()` at once,
// without BEGIN. It logs nothing when the surrounding transaction commits, which may be after the table's recopy.

// earlyWriteRecordPrefix is followed by the qualified name of a table that such a statement may have written.
const earlyWriteRecordPrefix = "migration/early_write/"

func getEarlyWriteRecordName(table ddl.Name) string {
	return earlyWriteRecordPrefix + catalog.QuoteQualifiedName(table.Database, table.Name)
}

// isEarlyWrite takes a statement that the binlog has outside a transaction.
func isEarlyWrite(logged *binlog.Statement, mode lexer.Mode) bool {
	return lexer.NewCursor(logged.SQL, mode).Token.Is("SELECT")
}

// ListEarlyWriteComparisons returns the requests that a cutover commits under the fence, when no such transaction can commit any more.
func ListEarlyWriteComparisons(state *statemachine.State) (requests []logentry.RecordWrite) {
	for _, table := range state.Catalog.AllTables() {
		if state.Record(getEarlyWriteRecordName(ddl.GetTableName(table))) != nil {
			requests = append(requests, confirm.NewComparisonRequest(table, false)...)
		}
	}
	return requests
}
