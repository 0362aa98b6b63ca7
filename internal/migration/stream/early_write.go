package stream

import (
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// If a procedure calls a writing function in a condition or a DEFAULT, a session in statement format logs `SELECT f()` at once,
// without BEGIN. It logs nothing when the surrounding transaction commits, which may be after the table's recopy.

// earlyWriteRecordPrefix is followed by the qualified name of a table that such a statement may have written.
const earlyWriteRecordPrefix = "migration/early_write/"

func newEarlyWriteRecord(table ddl.Name) logentry.RecordWrite {
	return logentry.RecordWrite{Name: earlyWriteRecordPrefix + catalog.QuoteQualifiedName(table.Database, table.Name), Value: []byte("true")}
}

// isEarlyWrite takes a statement that the binlog has outside a transaction.
func isEarlyWrite(logged *binlog.Statement, mode lexer.Mode) bool {
	return lexer.NewCursor(logged.SQL, mode).Token.Is("SELECT")
}

// ListEarlyWriteComparisons returns the requests that a cutover commits under the fence, when no such transaction can commit any more.
func ListEarlyWriteComparisons(state *statemachine.State) (requests []logentry.RecordWrite) {
	for recordName := range state.ScanRecords(earlyWriteRecordPrefix) {
		names, err := source.ParseTableNames([]string{strings.TrimPrefix(recordName, earlyWriteRecordPrefix)})
		if err != nil || len(names) != 1 {
			requests = append(requests, comparisonstate.RequestFullComparison("unreadable record "+recordName))
		} else if table := state.Catalog.Table(names[0].Database, names[0].Name); table != nil {
			requests = append(requests, comparisonstate.RequestComparison(table, comparisonstate.Request{Reason: "a write that was logged before its commit"}))
		}
	}
	return requests
}
