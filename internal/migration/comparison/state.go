package comparison

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/replicarules"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

// A copy can be wrong, and each side executes DDL separately, so a table counts as equal only after a comparison. No writer
// maintains the pending set: a table is pending while its revision, which derives from the replicated catalog,
// differs from the one in its check record. A result for an outdated revision therefore has no effect.

const (
	// checkRecordPrefix is followed by a catalog.Table.ID.
	checkRecordPrefix = state.RecordPrefix + "check/"
	// checkProgressRecordName has the verify.Options.Progress of an unfinished round.
	checkProgressRecordName = state.RecordPrefix + "check_progress"
	// verifyRecordName exists from a verification that found differences until one that finds none.
	verifyRecordName   = state.RecordPrefix + "verify"
	checkRecordVersion = 1
	// MaxRecordedDifferenceCount and MaxDifferenceLength bound a record, which every member keeps in memory.
	MaxRecordedDifferenceCount = 5
	MaxDifferenceLength        = 500
)

// CheckStatus lists what a cutover or rollback waits for, and what makes it refuse.
type CheckStatus struct {
	// UncheckedTables have not been compared with the source since their copy or their last DDL.
	UncheckedTables []string `json:"unchecked_tables,omitempty"`
	// UnreadableTableCount is the number of those that only root can read until then, because they come from a dump or a replica, or have ambiguous rows.
	UnreadableTableCount int `json:"unreadable_table_count,omitempty"`
	// ComparedRows is the number of their rows that an unfinished comparison has covered.
	ComparedRows int64 `json:"compared_rows,omitempty"`
	// Differences were found by such a comparison, or by the last verification.
	Differences []string `json:"differences,omitempty"`

	// DifferingTables are the tables with Differences.
	DifferingTables source.TableNames `json:"-"`
}

// checkRecord is the result of a comparison.
type checkRecord struct {
	Version int `json:"version"`
	// Revision identifies what was compared. In a table's record, an empty one requests a new comparison.
	Revision    string   `json:"revision,omitempty"`
	Differences []string `json:"differences,omitempty"`
	// EqualRowsRevision is the tableCheck.rowsRevision at which a table's rows are known to be equal, or empty.
	EqualRowsRevision string `json:"equal_rows_revision,omitempty"`
	// IsCopyCompared means that a scan has found the table's rows equal since they were copied. A recopy gives the table a new ID.
	IsCopyCompared bool `json:"is_copy_compared,omitempty"`
	// IsNontransactional means that the source's table has no snapshots, although the catalog says InnoDB: the binlog omits default_storage_engine.
	IsNontransactional bool `json:"is_unversioned,omitempty"`
	// Tables and HasDifferingRoutine say what a verification found different.
	Tables              source.TableNames `json:"tables,omitempty"`
	HasDifferingRoutine bool              `json:"has_differing_routine,omitempty"`
}

func getCheckRecordName(table *catalog.Table) string {
	return checkRecordPrefix + strconv.FormatUint(uint64(table.ID), 10)
}

func (r checkRecord) encode(name string) logentry.RecordWrite {
	differences := r.Differences[:min(len(r.Differences), MaxRecordedDifferenceCount)]
	r.Version, r.Differences = checkRecordVersion, nil
	for _, difference := range differences {
		r.Differences = append(r.Differences, fmt.Sprintf("%.*s", MaxDifferenceLength, difference))
	}
	encoded, _ := json.Marshal(r) // Strings and integers always encode.
	return logentry.RecordWrite{Name: name, Value: encoded}
}

// readCheckRecord returns the zero value if the record does not exist.
func readCheckRecord(applied *statemachine.State, name string) (decoded checkRecord, err error) {
	if encoded := applied.Record(name); encoded != nil && (json.Unmarshal(encoded, &decoded) != nil || decoded.Version != checkRecordVersion) {
		return checkRecord{}, fmt.Errorf("record %s is not of version %d", name, checkRecordVersion)
	}
	return decoded, nil
}

// tableCheck is the comparison of one revision of a table.
type tableCheck struct {
	table *catalog.Table
	// rowsRevision is like revision, but stays the same when only secondary indexes change.
	revision, rowsRevision string
	// includesRows is false for a table whose rows have only been streamed since they were equal.
	includesRows bool
	// isOnlyForCopy means that the only reason for includesRows is that the rows have never been compared.
	isOnlyForCopy bool
	// isNontransactional is checkRecord.IsNontransactional for this revision.
	isNontransactional bool
	// sourceIsCluster is that of the record. A cluster has snapshots of all tables.
	sourceIsCluster bool
}

// needsFreeze reports whether the source has no consistent snapshots of the rows.
func (c tableCheck) needsFreeze() bool {
	return c.includesRows && !c.sourceIsCluster && (!c.table.HasTransactionalEngine() || c.isNontransactional)
}

// subtract returns what remains of c after the comparison last, which is the zero value if there was none.
func (c tableCheck) subtract(last checkRecord) (remaining tableCheck, isPending bool) {
	areRowsOutdated := !strings.HasPrefix(last.EqualRowsRevision, c.rowsRevision) && (c.includesRows || last.Version != 0)
	c.isOnlyForCopy = c.isOnlyForCopy && !last.IsCopyCompared && !areRowsOutdated
	c.isNontransactional = last.IsNontransactional && strings.HasPrefix(last.Revision, c.revision)
	c.includesRows = areRowsOutdated || c.isOnlyForCopy
	return c, !strings.HasPrefix(last.Revision, c.revision) || (c.includesRows && len(last.Differences) == 0)
}

// listRowsRevisions returns verify.Options.Revisions.
func listRowsRevisions(applied *statemachine.State, current *state.Record) map[uint32]string {
	revisions := map[uint32]string{}
	for _, table := range applied.Catalog.AllTables() {
		revisions[table.ID] = readTableCheck(applied, table, current).rowsRevision
	}
	return revisions
}

func readTableCheck(applied *statemachine.State, table *catalog.Table, current *state.Record) tableCheck {
	skippedStatement := applied.Record(stream.SkippedStatementRecordPrefix + table.Database)
	if request := applied.Record(recordstore.ComparisonRequestRecordName); request != nil { // The source may have lost any statement.
		skippedStatement = slices.Concat(skippedStatement, request)
	}
	if revision := stream.GetCascadeRevision(applied.Record, table); revision != nil {
		skippedStatement = slices.Concat(skippedStatement, revision)
	}
	if revision := applied.Record(replicarules.GetUncertainTableRecordName(table)); revision != nil {
		skippedStatement = slices.Concat(skippedStatement, revision)
	}
	check := newTableCheck(applied.Catalog, table, skippedStatement, current.Reverse != nil)
	check.sourceIsCluster = current.SourceIsCluster
	return check
}

// newTableCheck returns revisions of two parts. The second covers the tables whose referential actions reach table:
// in a parent that differs, a minimal row image changes another row, and the stream cascades to other children.
// That part is empty if isReverse, because the cluster logs cascaded rows and the source executes no action.
func newTableCheck(schema *catalog.Catalog, table *catalog.Table, skippedStatement []byte, isReverse bool) tableCheck {
	var ancestors []*catalog.Table
	if !isReverse {
		ancestors = listCascadingAncestors(schema, table)
	}
	formatRevision := func(getVersion func(*catalog.Table) uint32) string {
		revision := fmt.Sprintf("%d.%d %s;", table.ID, getVersion(table), skippedStatement)
		if isReverse {
			return revision
		}
		var versions []byte
		for _, ancestor := range ancestors {
			versions = fmt.Appendf(versions, " %d.%d", ancestor.ID, getVersion(ancestor))
		}
		return revision + strconv.FormatUint(xxhash.Sum64(versions), 16)
	}
	isAltered := func(table *catalog.Table) bool { return table.GetRowsVersion() > firstTableVersion }
	return tableCheck{
		table: table, revision: formatRevision(func(table *catalog.Table) uint32 { return table.Version }),
		rowsRevision:  formatRevision((*catalog.Table).GetRowsVersion),
		includesRows:  skippedStatement != nil || isAltered(table) || slices.ContainsFunc(ancestors, isAltered),
		isOnlyForCopy: !isReverse,
	}
}

func listCascadingAncestors(schema *catalog.Catalog, table *catalog.Table) []*catalog.Table {
	tables := []*catalog.Table{table}
	for index := 0; index < len(tables); index++ {
		for _, foreignKey := range tables[index].ForeignKeys {
			parent := schema.Table(foreignKey.ReferencedDatabase, foreignKey.ReferencedTable)
			if parent != nil && foreignKey.ChangesChild() && !slices.Contains(tables, parent) {
				tables = append(tables, parent)
			}
		}
	}
	return tables[1:]
}

// firstTableVersion is the catalog.Table.Version after CREATE TABLE.
const firstTableVersion = 1

// checkSummary is the state of all comparisons at one applied index.
type checkSummary struct {
	pending           []tableCheck
	differingTables   []*catalog.Table
	tableDifferences  []string
	verifyDifferences []string
	// verifiedTables are those with verifyDifferences.
	verifiedTables source.TableNames
}

func summarizeChecks(applied *statemachine.State, current *state.Record) (summary checkSummary, err error) {
	for _, table := range applied.Catalog.AllTables() {
		if !current.IncludesDatabase(table.Database) || table.Recopy != nil {
			continue
		}
		last, err := readCheckRecord(applied, getCheckRecordName(table))
		if err != nil {
			return summary, err
		}
		if check, isPending := readTableCheck(applied, table, current).subtract(last); isPending {
			summary.pending = append(summary.pending, check)
		} else if len(last.Differences) > 0 {
			summary.differingTables = append(summary.differingTables, table)
			summary.tableDifferences = append(summary.tableDifferences, last.Differences...)
		}
	}
	verification, err := readCheckRecord(applied, verifyRecordName)
	summary.verifyDifferences, summary.verifiedTables = verification.Differences, verification.Tables
	return summary, err
}

// ListDifferingTables returns the tables in which the last comparison or verification has found a difference.
func ListDifferingTables(applied *statemachine.State, current *state.Record) (source.TableNames, error) {
	summary, err := summarizeChecks(applied, current)
	return summary.listDifferingNames(), err
}

func (s *checkSummary) listDifferingNames() source.TableNames {
	return s.verifiedTables.Union(ListTableNames(s.differingTables)...)
}

// rejectDifferences returns the differences with remedy, or nil if there are none.
func (s *checkSummary) rejectDifferences(hint string) error {
	switch {
	case len(s.verifyDifferences) > 0:
		return fmt.Errorf("the last `transload migrate verify` found differences: %s. %s", strings.Join(s.verifyDifferences, "; "), hint)
	case len(s.tableDifferences) > 0:
		return fmt.Errorf("the source and the cluster differ: %s. %s", strings.Join(s.tableDifferences, "; "), hint)
	default:
		return nil
	}
}

// RemoveVerifiedDifferences makes transaction forget the differences that the last verification found in the tables names.
func RemoveVerifiedDifferences(transaction *logentry.Transaction, applied *statemachine.State, names source.TableNames) error {
	last, err := readCheckRecord(applied, verifyRecordName)
	if err != nil || len(last.Tables) == 0 {
		return err
	}
	write := logentry.RecordWrite{Name: verifyRecordName}
	if last = last.removeTables(names); len(last.Differences) > 0 {
		write = last.encode(verifyRecordName)
	}
	transaction.Records = append(transaction.Records, write)
	return nil
}

// addFindings returns a verification's record with the findings of another one.
func (r checkRecord) addFindings(other checkRecord) checkRecord {
	added := slices.DeleteFunc(slices.Clone(other.Differences), func(line string) bool { return slices.Contains(r.Differences, line) })
	r.Differences, r.Tables = slices.Concat(r.Differences, added), r.Tables.Union(other.Tables...)
	r.HasDifferingRoutine = r.HasDifferingRoutine || other.HasDifferingRoutine
	return r
}

// removeTables returns a verification's record without the tables names. The record has only the first lines of
// the report, so each remaining finding that has no line gets one.
func (r checkRecord) removeTables(names source.TableNames) checkRecord {
	if !slices.ContainsFunc(r.Tables, names.Contains) {
		return r
	}
	lines := r.Differences
	r.Tables, r.Differences = slices.DeleteFunc(slices.Clone(r.Tables), names.Contains), nil
	for _, table := range r.Tables {
		name := catalog.QuoteQualifiedName(table.Database, table.Name)
		tableLines := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return !strings.HasPrefix(line, name+": ") })
		if len(tableLines) == 0 {
			tableLines = []string{name + " differs"}
		}
		r.Differences = append(r.Differences, tableLines...)
	}
	if r.HasDifferingRoutine {
		r.Differences = append(r.Differences, "a stored routine differs")
	}
	return r
}

// GetStatus returns the state of the comparisons, on any node.
func GetStatus(applied *statemachine.State, current *state.Record) (status CheckStatus) {
	if !current.HasSecondCopy() {
		return status
	}
	summary, err := summarizeChecks(applied, current)
	if err != nil {
		return CheckStatus{Differences: []string{err.Error()}}
	}
	for _, check := range summary.pending {
		status.UncheckedTables = append(status.UncheckedTables, check.table.QualifiedName())
		if txn.IsUncomparedTable(applied, check.table) || txn.IsUnconfirmedTable(applied, check.table) && !check.needsFreeze() {
			status.UnreadableTableCount++
		}
	}
	if len(summary.pending) > 0 {
		status.ComparedRows = verify.CountComparedRows(applied.Record(checkProgressRecordName))
	}
	status.DifferingTables = summary.listDifferingNames()
	status.Differences = slices.Compact(slices.Sorted(slices.Values(append(summary.tableDifferences, summary.verifyDifferences...))))
	return status
}

// listObsoleteCheckRecords returns the deletions of the records of dropped tables.
func listObsoleteCheckRecords(applied *statemachine.State) (deletions []logentry.RecordWrite) {
	for name := range applied.ScanRecords(checkRecordPrefix) {
		if id, err := strconv.ParseUint(strings.TrimPrefix(name, checkRecordPrefix), 10, 32); err == nil && applied.Catalog.TableByID(uint32(id)) == nil {
			deletions = append(deletions, logentry.RecordWrite{Name: name})
		}
	}
	return deletions
}

// ListTableNames returns the sorted names of tables.
func ListTableNames(tables []*catalog.Table) source.TableNames {
	names := make([]ddl.Name, len(tables))
	for index, table := range tables {
		names[index] = ddl.GetTableName(table)
	}
	return source.TableNames(nil).Union(names...)
}

// HasResult reports whether a comparison of table has been recorded.
func HasResult(applied *statemachine.State, table *catalog.Table) bool {
	return applied.Record(getCheckRecordName(table)) != nil
}
