package txn

import (
	"bytes"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// AmbiguousRowsRecordPrefix is followed by the ID of a table, a slash and any text. Such a record exists from the commit of rows that
// the source's binlog does not determine until the source has confirmed them.
const AmbiguousRowsRecordPrefix = "migration/ambiguous/"

// HasAmbiguousRows reports whether table has a record with AmbiguousRowsRecordPrefix.
func HasAmbiguousRows(state *statemachine.State, table *catalog.Table) bool {
	for range state.ScanRecords(AmbiguousRowsRecordPrefix + strconv.FormatUint(uint64(table.ID), 10) + "/") {
		return true
	}
	return false
}

// rejectDifferingTable keeps clients from reading rows that are known not to be the source's, or that are a guess. s may be nil.
func (s *Session) rejectDifferingTable(state *statemachine.State, table *catalog.Table) error {
	if !state.AccessPolicy.Mode.AcceptsSource() || s == nil || s.ReadsDifferingTables {
		return nil
	}
	switch access := comparisonstate.GetReadAccess(state, table); {
	case access == comparisonstate.Uncompared:
		return sqlerror.New(sqlerror.OptionPrevents, "Table %s was loaded from a dump or a replica, so only root can read it until it has been "+
			"compared with its source; see `transload migrate status`", table.QualifiedName())
	case access == comparisonstate.Differing:
		return sqlerror.New(sqlerror.OptionPrevents, "Table %s differs from its source, so only root can read it; see `transload migrate status`", table.QualifiedName())
	case access == comparisonstate.Unconfirmed || HasAmbiguousRows(state, table):
		return sqlerror.New(sqlerror.OptionPrevents, "Table %s has rows that its source has yet to confirm; try again", table.QualifiedName())
	default:
		return nil
	}
}

// differingObjectRecordPrefix is followed by the kind and name of a view or stored program that differs from its source's.
// The value is a digest of the compared definition, so the record does not apply to a later one.
const differingObjectRecordPrefix = "migration/differing_object/"

func newDifferingObjectRecord(object *catalog.Object) logentry.RecordWrite {
	return logentry.RecordWrite{
		Name:  differingObjectRecordPrefix + string(object.Kind) + "/" + catalog.QuoteQualifiedName(object.Database, object.Name),
		Value: strconv.AppendUint(nil, xxhash.Sum64String(object.SQL), 16),
	}
}

// MarkDifferingObjects returns the writes after which RejectDifferingObjects rejects exactly objects.
func MarkDifferingObjects(state *statemachine.State, objects []*catalog.Object) (writes []logentry.RecordWrite) {
	isMarked := map[string]bool{}
	for _, object := range objects {
		write := newDifferingObjectRecord(object)
		writes, isMarked[write.Name] = append(writes, write), true
	}
	for name := range state.ScanRecords(differingObjectRecordPrefix) {
		if !isMarked[name] {
			writes = append(writes, logentry.RecordWrite{Name: name})
		}
	}
	return writes
}

// RejectDifferingObjects keeps clients from using a view or routine that is known not to be the source's.
func (s *Session) RejectDifferingObjects(state *statemachine.State, objects ...*catalog.Object) error {
	if !state.AccessPolicy.Mode.AcceptsSource() || s.ReadsDifferingTables {
		return nil
	}
	for _, object := range objects {
		if mark := newDifferingObjectRecord(object); bytes.Equal(state.Record(mark.Name), mark.Value) {
			return sqlerror.New(sqlerror.OptionPrevents, "%s %s differs from its source, so only root can use it; see `transload migrate verify`",
				object.Kind, catalog.QuoteQualifiedName(object.Database, object.Name))
		}
	}
	return nil
}
