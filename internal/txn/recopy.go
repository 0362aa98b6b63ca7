package txn

import (
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// refuseRecopiedTable refuses access to a table that a migration must copy again. planned is the definition of
// the statement, and stored, which may be nil, is that of the state that it reads.
func refuseRecopiedTable(planned, stored *catalog.Table) error {
	if planned.Recopy == nil && (stored == nil || stored.Recopy == nil) {
		return nil
	}
	return sqlerror.New(sqlerror.OptionPrevents, "Table %s cannot be read or written until it is copied from its source again; "+
		"see `transload migrate status`", planned.QualifiedName())
}

// DifferingTableRecordPrefix is followed by the ID of a table that a comparison has found different from its source's.
const DifferingTableRecordPrefix = "migration/differing/"

// MarkDifferingTable returns the write that sets the result of IsDifferingTable.
func MarkDifferingTable(table *catalog.Table, isDiffering bool) logentry.RecordWrite {
	write := logentry.RecordWrite{Name: getDifferingTableRecordName(table)}
	if isDiffering {
		write.Value = []byte(table.QualifiedName())
	}
	return write
}

// IsDifferingTable reports whether the last comparison of table has found a difference.
func IsDifferingTable(state *statemachine.State, table *catalog.Table) bool {
	return state.Record(getDifferingTableRecordName(table)) != nil
}

func getDifferingTableRecordName(table *catalog.Table) string {
	return DifferingTableRecordPrefix + strconv.FormatUint(uint64(table.ID), 10)
}

// rejectDifferingTable keeps clients from reading rows that are known not to be the source's. s may be nil.
func (s *Session) rejectDifferingTable(state *statemachine.State, table *catalog.Table) error {
	if !state.Gate.Mode.AcceptsUpstream() || s == nil || s.ReadsDifferingTables || !IsDifferingTable(state, table) {
		return nil
	}
	return sqlerror.New(sqlerror.OptionPrevents, "Table %s differs from its source, so only root can read it; see `transload migrate status`", table.QualifiedName())
}
