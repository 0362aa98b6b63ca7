// Package verify compares the cluster with the source while both keep running.
//
// It reads a snapshot of the source and a view of the cluster at the same GTID set, and compares
// every value of every row. It also checks the cluster's secondary indexes against its rows.
package verify

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/gtid"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/poll"
	"github.com/transload/transload/internal/statemachine"
)

const (
	// MaxListedDifferences is the number of differences per table that a Report names.
	MaxListedDifferences = 20
	maximumAttemptCount  = 5
	retryDelay           = 200 * time.Millisecond
)

// Options configures Run. Source and ViewAt are required.
type Options struct {
	Source source.Config
	// Databases is empty to compare every user database.
	Databases []string
	// Throttle grants bytes read from the source. Nil is unlimited.
	Throttle *rate.Limiter
	// ViewAt calls openSnapshot and returns a view of the cluster at exactly the set that it returns.
	ViewAt func(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error)
	// ConnectionCount is zero for scan.GetDefaultConnectionCount.
	ConnectionCount int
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
	Database    string `json:"database"`
	Name        string `json:"name"`
	SourceRows  int64  `json:"source_rows"`
	ClusterRows int64  `json:"cluster_rows"`
	// DifferenceCount is a lower bound for a table that is not ordered.
	DifferenceCount int64        `json:"difference_count"`
	Differences     []Difference `json:"differences,omitempty"`
}

// Report is the comparison at one GTID set.
type Report struct {
	IsEqual bool          `json:"equal"`
	GTIDSet string        `json:"gtid_set"`
	Tables  []TableResult `json:"tables"`
	// SchemaDifferences are sentences about objects that only one side has.
	SchemaDifferences []string `json:"schema_differences,omitempty"`
	ComparedRows      int64    `json:"compared_rows"`
	ComparedBytes     int64    `json:"compared_bytes"`
	Seconds           float64  `json:"seconds"`
}

// ListDifferences returns one line for each difference that r names.
func (r *Report) ListDifferences() []string {
	lines := slices.Clone(r.SchemaDifferences)
	for _, table := range r.Tables {
		name := catalog.QuoteIdentifier(table.Database) + "." + catalog.QuoteIdentifier(table.Name)
		for _, difference := range table.Differences {
			description := map[DifferenceKind]string{
				RowChanged:    "row " + difference.Key + " differs in " + strings.Join(difference.Columns, ", "),
				RowMissing:    "row " + difference.Key + " is missing in the cluster",
				RowExtra:      "row " + difference.Key + " is only in the cluster",
				IndexMismatch: "index " + difference.Key + " does not match the cluster's rows",
			}[difference.Kind]
			lines = append(lines, name+": "+description)
		}
		if unlistedCount := table.DifferenceCount - int64(len(table.Differences)); unlistedCount > 0 {
			lines = append(lines, fmt.Sprintf("%s: %d more differences", name, unlistedCount))
		}
	}
	return lines
}

// Run compares the cluster with the source. A difference is a Report, not an error. It starts over
// a few times if the snapshot is lost or DDL runs on a table that it has yet to read.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.ConnectionCount == 0 {
		options.ConnectionCount = scan.GetDefaultConnectionCount()
	}
	for attempt := 1; ; attempt++ {
		result, err := runAttempt(ctx, options)
		if err == nil || !source.IsTransient(err) || attempt == maximumAttemptCount {
			return result, err
		}
		if err := poll.Sleep(ctx, time.Duration(attempt)*retryDelay); err != nil {
			return nil, err
		}
	}
}

func runAttempt(ctx context.Context, options Options) (*Report, error) {
	startTime := time.Now()
	// The snapshot ends with ctx even if ViewAt returns while it is being opened.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var snapshot *source.Snapshot
	view, err := options.ViewAt(ctx, func(context.Context) (gtid.Set, error) {
		opened, err := source.OpenSnapshot(ctx, options.Source, source.SnapshotOptions{ConnectionCount: options.ConnectionCount, Databases: options.Databases})
		if err != nil {
			return gtid.Set{}, err
		}
		context.AfterFunc(ctx, opened.Close)
		snapshot = opened
		return opened.GTIDSet, nil
	})
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if applied := view.AppliedGTIDSet(); !applied.Equal(snapshot.GTIDSet) {
		return nil, fmt.Errorf("the cluster's view has GTID set %s, expected the snapshot's %s", applied, snapshot.GTIDSet)
	}
	schema, err := snapshot.ReadSchema(ctx, options.Databases)
	if err != nil {
		return nil, err
	}
	result := &Report{GTIDSet: snapshot.GTIDSet.String(), SchemaDifferences: compareSchemas(schema, view.Catalog, options.Databases)}
	comparisons, err := compareTables(ctx, snapshot, schema, view, options)
	if err != nil {
		return nil, err
	}
	result.IsEqual = len(result.SchemaDifferences) == 0
	for _, comparison := range comparisons {
		slices.SortFunc(comparison.result.Differences, func(a, b Difference) int { return strings.Compare(a.Key, b.Key) })
		result.Tables = append(result.Tables, comparison.result)
		result.IsEqual = result.IsEqual && comparison.result.DifferenceCount == 0
		result.ComparedRows += comparison.result.SourceRows
		result.ComparedBytes += comparison.byteCount
	}
	result.Seconds = time.Since(startTime).Seconds()
	return result, nil
}

func compareTables(ctx context.Context, snapshot *source.Snapshot, schema *source.Schema, view *statemachine.View, options Options) ([]*tableComparison, error) {
	var jobs []*scan.Job
	var comparisons []*tableComparison
	comparisonByTable := map[*catalog.Table]*tableComparison{}
	for _, summary := range schema.Tables {
		if table := view.Catalog.Table(summary.Database, summary.Name); table != nil && !summary.IsView {
			comparisonByTable[table] = newTableComparison(view, table)
			comparisons = append(comparisons, comparisonByTable[table])
			jobs = append(jobs, &scan.Job{Targets: []*scan.Target{
				{Table: table, Ranges: []scan.Range{{}}, EstimatedRows: summary.RowCount, EstimatedBytes: summary.DataBytes},
			}})
		}
	}
	err := scan.Run(ctx, snapshot, jobs, scan.Options{Limiter: options.Throttle}, func(ctx context.Context, piece *scan.Piece) error {
		if err := comparisonByTable[piece.Table].comparePiece(ctx, piece); err != nil {
			return err
		}
		return snapshot.ConfirmUnchanged(ctx, piece.Table)
	})
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(options.ConnectionCount)
	for _, comparison := range comparisons {
		for position := range comparison.table.Indexes {
			group.Go(func() error { return comparison.checkIndex(ctx, position) })
		}
	}
	return comparisons, group.Wait()
}

// compareSchemas names the objects that only one side has. A column that only one side has fails
// the comparison of rows or stops the stream.
func compareSchemas(schema *source.Schema, cluster *catalog.Catalog, selected []string) []string {
	onSource := map[string]bool{}
	var differences []string
	for _, definition := range schema.Definitions {
		onSource[definition.Describe()] = true
		// The preflight has said that events are not carried.
		if !definition.ExistsIn(cluster) && definition.Kind != string(catalog.ObjectEvent) {
			differences = append(differences, definition.Describe()+" is missing in the cluster")
		}
	}
	var inCluster []source.Definition
	for _, table := range cluster.AllTables() {
		inCluster = append(inCluster, source.Definition{Kind: source.KindTable, Database: table.Database, Name: table.Name})
	}
	for _, object := range cluster.AllObjects() {
		inCluster = append(inCluster, source.Definition{Kind: string(object.Kind), Database: object.Database, Name: object.Name})
	}
	for _, definition := range inCluster {
		if !onSource[definition.Describe()] && (len(selected) == 0 || slices.Contains(selected, definition.Database)) {
			differences = append(differences, definition.Describe()+" is only in the cluster")
		}
	}
	return differences
}
