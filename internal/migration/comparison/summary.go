package comparison

import (
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// checkProgressRecordName has the verify.Options.Progress of an unfinished round.
	checkProgressRecordName = state.RecordPrefix + "check_progress"
	// MaxRecordedDifferenceCount and MaxDifferenceLength bound a record, which every member keeps in memory.
	MaxRecordedDifferenceCount = 5
	MaxDifferenceLength        = 500
)

// CheckStatus lists what a cutover or rollback waits for, and what makes it refuse.
type CheckStatus struct {
	// UncheckedTables have not been compared with the source since the last request for that.
	UncheckedTables []string `json:"unchecked_tables,omitempty"`
	// UncheckedReasons are some of the reasons for their comparison.
	UncheckedReasons []string `json:"unchecked_reasons,omitempty"`
	// UnreadableTableCount is the number of those that only root can read until then, because they come from a dump or a replica, or have ambiguous rows.
	UnreadableTableCount int `json:"unreadable_table_count,omitempty"`
	// ComparedRows is the number of their rows that an unfinished comparison has covered.
	ComparedRows int64 `json:"compared_rows,omitempty"`
	// Differences were found by such a comparison, or by the last verification.
	Differences []string `json:"differences,omitempty"`

	// DifferingTables are the tables with Differences.
	DifferingTables source.TableNames `json:"-"`
}

// tableCheck is the state of one table.
type tableCheck struct {
	comparisonstate.Table
	table *catalog.Table
	// sourceIsCluster is that of the record. A cluster has snapshots of all tables.
	sourceIsCluster bool
}

// includesRows is false for a table whose rows have only been streamed since they were equal.
func (c tableCheck) includesRows() bool { return c.RowsRequested != 0 }

// needsFreeze reports whether the source has no consistent snapshots of the rows.
func (c tableCheck) needsFreeze() bool {
	return c.includesRows() && !c.sourceIsCluster && (!c.table.HasTransactionalEngine() || c.IsNontransactional)
}

// checkSummary is the state of all comparisons at one applied index.
type checkSummary struct {
	position          comparisonstate.Position
	pending           []tableCheck
	differingTables   []*catalog.Table
	tableDifferences  []string
	verifyDifferences []string
	// verifiedTables are those with verifyDifferences.
	verifiedTables source.TableNames
}

func summarizeChecks(applied *statemachine.State, current *state.Record) (summary checkSummary, err error) {
	snapshot := comparisonstate.Read(applied)
	for _, table := range snapshot.ListTables() {
		if !current.IncludesDatabase(table.Database) || table.Recopy != nil {
			continue
		}
		if check := (tableCheck{snapshot.GetTable(table), table, current.SourceIsCluster}); check.IsPending() {
			summary.pending = append(summary.pending, check)
		} else if check.Differs() {
			summary.differingTables = append(summary.differingTables, table)
			summary.tableDifferences = append(summary.tableDifferences, check.Differences...)
		}
	}
	verification, err := readVerification(applied)
	summary.position, summary.verifyDifferences, summary.verifiedTables = snapshot.Position(), verification.Differences, verification.Tables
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
		if len(status.UncheckedReasons) < MaxRecordedDifferenceCount && !slices.Contains(status.UncheckedReasons, check.Reason) {
			status.UncheckedReasons = append(status.UncheckedReasons, check.Reason)
		}
		if access := comparisonstate.GetReadAccess(applied, check.table); access == comparisonstate.Uncompared || access == comparisonstate.Unconfirmed && !check.needsFreeze() {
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

// ListTableNames returns the sorted names of tables.
func ListTableNames(tables []*catalog.Table) source.TableNames {
	names := make([]ddl.Name, len(tables))
	for index, table := range tables {
		names[index] = ddl.GetTableName(table)
	}
	return source.TableNames(nil).Union(names...)
}

// truncateDifferences returns what a record keeps of differences.
func truncateDifferences(differences []string) (truncated []string) {
	for _, difference := range differences[:min(len(differences), MaxRecordedDifferenceCount)] {
		truncated = append(truncated, fmt.Sprintf("%.*s", MaxDifferenceLength, difference))
	}
	return truncated
}
