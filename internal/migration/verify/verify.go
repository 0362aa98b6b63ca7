// Package verify compares the cluster with the source while both keep running.
//
// It runs in short rounds. Each reads a snapshot of the source and a view of the cluster at the same GTID set, and compares
// digests of key ranges, and the rows of those that differ. The cluster's secondary indexes are checked against its rows without the source.
package verify

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// MaxListedDifferences is the number of differences per table that a Report names.
	MaxListedDifferences = 20
)

// ViewOpener calls openSnapshot and returns a view of the cluster at exactly the set that it returns.
type ViewOpener func(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error)

// OpenSnapshot returns a snapshot, which ends with ctx, and a view at its set, which the caller closes.
func (viewAt ViewOpener) OpenSnapshot(ctx context.Context, config source.Config, options source.SnapshotOptions) (*source.Snapshot, *statemachine.View, error) {
	var snapshot *source.Snapshot
	// The snapshot ends with ctx even if viewAt returns while it is being opened.
	view, err := viewAt(ctx, func(context.Context) (gtid.Set, error) {
		opened, err := source.OpenSnapshot(ctx, config, options)
		if err != nil {
			return gtid.Set{}, err
		}
		context.AfterFunc(ctx, opened.Close)
		snapshot = opened
		return opened.GTIDSet, nil
	})
	if err != nil {
		return nil, nil, err
	}
	return snapshot, view, nil
}

// Options configures Run. Source and ViewAt are required.
type Options struct {
	Source source.Config
	source.Selection
	// MayLackEvents accepts events that only the source has, because an earlier release copied none. A cutover copies them.
	MayLackEvents bool
	// TableIDs, unless nil, restricts the comparison to the rows of those tables.
	TableIDs map[uint32]bool
	// LocksNontransactionalTables copies the MyISAM and MEMORY tables under a lock even if TableIDs is set.
	LocksNontransactionalTables bool
	// IsReverse means that the source follows the cluster.
	IsReverse bool
	// Followed is the cluster's state machine if the source follows it without log_replica_updates, and nil otherwise.
	// Its catalog then replaces the source's binlog in showing the DDL after a snapshot.
	Followed *statemachine.Machine
	// Evaluator is scan.Options.Evaluator.
	Evaluator schemachange.Evaluator
	// Throttle grants bytes read from the source. Nil is unlimited.
	Throttle *rate.Limiter
	ViewAt   ViewOpener
	// IdentifyServer, if set, gets each connection of a snapshot before it reads rows.
	IdentifyServer func(context.Context, *source.Conn) error
	// ReadFreeBytes, if set, returns the free space of the disk that a view keeps rows on.
	ReadFreeBytes func() (uint64, error)
	// Members, if set, check the indexes of large tables, and are scan.Options.Members.
	Members Members
	// Feed is source.SnapshotOptions.Feed.
	Feed *source.Feed
	// SnapshotAge is the time after which the comparison continues at a new snapshot. Zero selects the default.
	SnapshotAge time.Duration
	// ConnectionCount is zero for scan.GetDefaultConnectionCount.
	ConnectionCount int
	// SaveProgress, if set, periodically receives JSON. A Run with that as its Progress compares only the remaining key ranges.
	SaveProgress func(progress []byte)
	Progress     []byte
	// Revisions identifies the rows of each table, by ID. The Progress of a table is discarded if it was saved under another value.
	Revisions map[uint32]string
}

// DifferenceKind says how a row or an index differs.
type DifferenceKind string

// The kinds of differences. A changed row of a table that is not ordered (see scan.IsOrdered) is
// reported as one missing and one extra row.
const (
	// RowChanged is a key that both sides have, with different values.
	RowChanged DifferenceKind = "changed"
	// RowMissing is a row that only the source has.
	RowMissing DifferenceKind = "missing"
	// RowExtra is a row that only the cluster has.
	RowExtra DifferenceKind = "extra"
	// IndexMismatch is an index of the cluster whose entries do not match the cluster's rows.
	IndexMismatch DifferenceKind = "index"
	// SourceIndexMismatch is an index of the source with virtual values that the cluster's rows lack.
	SourceIndexMismatch DifferenceKind = "source_index"
)

// Difference is one differing row or index.
type Difference struct {
	Kind DifferenceKind `json:"kind"`
	// Key is the primary key, all columns if the table has none, or the name of the index.
	Key string `json:"key"`
	// Columns are those that differ in a changed row.
	Columns []string `json:"columns,omitempty"`
}

// TableResult is the comparison of one table.
type TableResult struct {
	ID          uint32 `json:"-"`
	Database    string `json:"database"`
	Name        string `json:"name"`
	SourceRows  int64  `json:"source_rows"`
	ClusterRows int64  `json:"cluster_rows"`
	// DifferenceCount is a lower bound for a table that is not ordered.
	DifferenceCount int64        `json:"difference_count"`
	Differences     []Difference `json:"differences,omitempty"`
}

// Report is the result of a comparison.
type Report struct {
	IsEqual bool `json:"equal"`
	// GTIDSet is that of the last snapshot. If SnapshotCount exceeds 1, some key ranges were compared at earlier sets.
	GTIDSet       string        `json:"gtid_set"`
	SnapshotCount int           `json:"snapshot_count"`
	Tables        []TableResult `json:"tables"`
	// SchemaDifferences are sentences about objects, and parts of table definitions, that only one side has.
	SchemaDifferences []string `json:"schema_differences,omitempty"`
	ComparedRows      int64    `json:"compared_rows"`
	ComparedBytes     int64    `json:"compared_bytes"`
	// TransferredRows is the part of ComparedRows that the source sent, because digests did not show it equal.
	TransferredRows int64   `json:"transferred_rows"`
	Seconds         float64 `json:"seconds"`
	// UncomparedTables were being copied again at the last snapshot.
	UncomparedTables []string `json:"uncompared_tables,omitempty"`
	// InconclusiveObjects are sentences about the views and stored programs that were shown neither equal nor different.
	InconclusiveObjects []string `json:"inconclusive_objects,omitempty"`
	// InconclusiveNames has the source.Definition.Describe of each.
	InconclusiveNames map[string]bool `json:"-"`
	// RollbackBlockers are the InconclusiveObjects whose texts, schedules or connection collations were read on both sides, and do not match.
	RollbackBlockers []string `json:"-"`
	// ReplacedObjects, which Run leaves to its caller, were inconclusive and have got the source's definition.
	ReplacedObjects []string `json:"replaced_objects,omitempty"`
	// RecopyCommand, which Run leaves to its caller, repairs DifferingTables.
	RecopyCommand string `json:"recopy_command,omitempty"`
	// DifferingTables are the tables and views with a difference, in their triggers too.
	DifferingTables     source.TableNames `json:"-"`
	HasDifferingRoutine bool              `json:"-"`
	// UnreadableTables omits the DifferingTables in which only non-unique indexes and triggers differ.
	UnreadableTables source.TableNames `json:"-"`
	// DifferingObjects are the cluster's views and stored programs with a conclusive difference.
	DifferingObjects []*catalog.Object `json:"-"`
}

// AddMismatches also updates IsEqual, which is false while any object is inconclusive.
func (r *Report) AddMismatches(mismatches ...Mismatch) {
	if r.InconclusiveNames == nil {
		r.InconclusiveNames = map[string]bool{}
	}
	for _, mismatch := range mismatches {
		if mismatch.IsInconclusive {
			r.InconclusiveObjects, r.InconclusiveNames[mismatch.Describe()] = append(r.InconclusiveObjects, mismatch.Descriptions...), true
			if mismatch.hasOtherContent {
				r.RollbackBlockers = append(r.RollbackBlockers, mismatch.Descriptions...)
			}
			continue
		}
		if r.addSchemaDifferences(mismatch.GetTableName(), mismatch.Descriptions...); mismatch.Kind == source.KindTable {
			r.UnreadableTables = r.UnreadableTables.Union(mismatch.GetTableName())
		} else if mismatch.object != nil {
			r.DifferingObjects = append(r.DifferingObjects, mismatch.object)
		}
	}
	r.updateIsEqual()
}

func (r *Report) updateIsEqual() {
	r.IsEqual = len(r.ListDifferences())+len(r.InconclusiveObjects) == 0
}

// addSchemaDifferences takes the result of source.Definition.GetTableName.
func (r *Report) addSchemaDifferences(table ddl.Name, differences ...string) {
	if r.SchemaDifferences = append(r.SchemaDifferences, differences...); table.Name == "" {
		r.HasDifferingRoutine = true
	} else {
		r.DifferingTables = r.DifferingTables.Union(table)
	}
}

// beginSnapshot forgets the findings about definitions, and returns selection without the tables of cluster that are not readable.
func (r *Report) beginSnapshot(cluster *catalog.Catalog, selection source.Selection) source.Selection {
	r.SchemaDifferences, r.UncomparedTables, r.InconclusiveObjects, r.InconclusiveNames, r.DifferingTables, r.HasDifferingRoutine = nil, nil, nil, nil, nil, false
	r.UnreadableTables, r.DifferingObjects, r.RollbackBlockers = nil, nil, nil
	var unreadable []ddl.Name
	for _, table := range cluster.ListRecopiedTables() {
		if unreadable = append(unreadable, ddl.GetTableName(table)); table.Recopy.State == catalog.RecopyBlocked {
			r.addSchemaDifferences(ddl.GetTableName(table), table.QualifiedName()+" must be copied again: "+table.Recopy.Cause)
		} else {
			r.UncomparedTables = append(r.UncomparedTables, table.QualifiedName())
		}
	}
	selection.ExcludedTables = selection.ExcludedTables.Union(unreadable...)
	return selection
}

// ListDifferences returns one line for each difference that r names.
func (r *Report) ListDifferences() []string {
	lines := slices.Clone(r.SchemaDifferences)
	for _, table := range r.Tables {
		lines = append(lines, table.ListDifferences()...)
	}
	return lines
}

// ListDifferences returns one line for each difference that r names.
func (r *TableResult) ListDifferences() (lines []string) {
	name := catalog.QuoteQualifiedName(r.Database, r.Name)
	for _, difference := range r.Differences {
		description := map[DifferenceKind]string{
			RowChanged:    "row " + difference.Key + " differs in " + strings.Join(difference.Columns, ", "),
			RowMissing:    "row " + difference.Key + " is missing in the cluster",
			RowExtra:      "row " + difference.Key + " is only in the cluster",
			IndexMismatch: "index " + difference.Key + " does not match the cluster's rows",
			SourceIndexMismatch: "the source's index " + difference.Key + " has other virtual values than the cluster. If no row differs, " +
				"a session wrote them with settings that are not the global ones. Before a recopy, " + scan.UncopyableIndexHint,
		}[difference.Kind]
		lines = append(lines, name+": "+description)
	}
	if unlistedCount := r.DifferenceCount - int64(len(r.Differences)); unlistedCount > 0 {
		lines = append(lines, fmt.Sprintf("%s: %d more differences", name, unlistedCount))
	}
	return lines
}
