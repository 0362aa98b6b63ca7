package verify

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// maximumStalledAttemptCount bounds the attempts in a row that get no further than an earlier one.
	maximumStalledAttemptCount = 10
	retryDelay                 = 100 * time.Millisecond
	// defaultSnapshotAge bounds the source's undo log, and the later rows that each of its reads must skip.
	defaultSnapshotAge = 20 * time.Second
)

// verifier is one call of Run.
type verifier struct {
	options     Options
	workerCount int
	report      Report
	startTime   time.Time
	// comparisons are those of the tables at the last snapshot.
	comparisons         []*tableComparison
	stalledAttemptCount int
	// unreadableTableIDs have a column that the source lacks or defines differently, so their rows are not compared.
	unreadableTableIDs map[uint32]bool
	// schema is the source's, as of the last comparison of definitions. That was with the cluster's catalog of catalogVersion.
	schema         *source.Schema
	catalogVersion uint64
	// appliedIndex is that of the last view.
	appliedIndex uint64
}

// Run compares the cluster with the source. A difference is a Report, not an error. If the snapshot is old,
// lost or invalidated by DDL, Run compares the remaining key ranges at a new one.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.ConnectionCount == 0 {
		options.ConnectionCount = scan.GetDefaultConnectionCount()
	}
	// A worker needs its connection for about half of the time, and hashes the cluster's rows in the rest.
	v := &verifier{options: options, workerCount: max(options.ConnectionCount, min(2*options.ConnectionCount, runtime.GOMAXPROCS(0)))}
	v.unreadableTableIDs = map[uint32]bool{}
	v.startTime = time.Now()
	v.restoreProgress()
	var maximumProgress int64
	for {
		err := v.runRounds(ctx)
		if err == nil {
			return v.finishReport(time.Since(v.startTime)), nil
		}
		if !source.IsTransient(err) {
			return nil, err
		}
		if progress := v.measureProgress(); progress > maximumProgress {
			maximumProgress, v.stalledAttemptCount = progress, 0
		} else if v.stalledAttemptCount++; v.stalledAttemptCount == maximumStalledAttemptCount {
			if source.IsCausedByDDL(err) {
				err = fmt.Errorf("DDL on the source prevented progress in %d attempts in a row; suspend it during the verification: %w",
					v.stalledAttemptCount, err)
			}
			return nil, err
		}
		if err := poll.Sleep(ctx, time.Duration(v.stalledAttemptCount)*retryDelay); err != nil {
			return nil, err
		}
	}
}

// measureProgress returns a number that grows with the compared rows and tables.
func (v *verifier) measureProgress() (progress int64) {
	for _, comparison := range v.comparisons {
		progress += comparison.countComparedRows()
		if comparison.compared.IsComplete() {
			progress++
		}
	}
	return progress
}

// runRounds returns nil once all rows are compared and all indexes are checked.
func (v *verifier) runRounds(ctx context.Context) error {
	v.schema = nil
	for v.schema == nil || slices.ContainsFunc(v.comparisons, func(c *tableComparison) bool { return !c.compared.IsComplete() }) {
		if err := v.runRound(ctx); err != nil {
			return err
		}
	}
	defer v.startSavingProgress(ctx)()
	_, delegated := v.listUncheckedTables()
	return v.delegateIndexChecks(ctx, delegated)
}

func (v *verifier) runRound(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options := &v.options
	snapshotOptions := source.SnapshotOptions{ConnectionCount: options.ConnectionCount, Databases: options.Databases, Feed: options.Feed, AdaptsCompression: true}
	// A comparison after DDL reads tables outside InnoDB only during a freeze.
	if options.TableIDs == nil || options.LocksNontransactionalTables {
		snapshotOptions.NeedsLockedCopy = options.IncludesTable
	}
	if options.Followed != nil {
		snapshotOptions.UnwatchedUUID = options.Followed.State().ServerUUID
	}
	snapshotContext, closeSnapshot := context.WithCancel(ctx)
	defer closeSnapshot()
	snapshot, view, err := options.ViewAt.OpenSnapshot(snapshotContext, options.Source, snapshotOptions)
	if err != nil {
		return err
	}
	defer view.Close()
	if options.IdentifyServer != nil {
		var group errgroup.Group
		for _, conn := range snapshot.ListReaders() {
			group.Go(func() error { return options.IdentifyServer(ctx, conn) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	if options.ReadFreeBytes != nil {
		go func() { cancel(monitorFreeSpace(ctx, options.ReadFreeBytes)) }()
	}
	if err := v.checkPosition(view, snapshot.GTIDSet); err != nil {
		return err
	}
	snapshot.SetCatalog(view.Catalog)
	if v.schema == nil || v.catalogVersion != view.Catalog.Version {
		if err := v.compareSchema(ctx, snapshot, view); err != nil {
			return err
		}
	}
	v.report.SnapshotCount++
	v.report.GTIDSet, v.appliedIndex = snapshot.GTIDSet.String(), view.AppliedIndex
	if err := v.compareTables(ctx, snapshot, view, closeSnapshot); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// compareSchema sets v.schema, and compares the definitions unless Options.TableIDs is set.
func (v *verifier) compareSchema(ctx context.Context, snapshot *source.Snapshot, view *statemachine.View) error {
	options := &v.options
	selection := v.report.beginSnapshot(view.Catalog, options.Selection)
	if options.TableIDs != nil {
		return v.listSelectedTables(ctx, snapshot, view, selection)
	}
	schema, err := snapshot.ListSchema(ctx, selection)
	if err != nil {
		return err
	}
	if options.Followed != nil && options.Followed.State().Catalog.Version != view.Catalog.Version {
		return fmt.Errorf("schema: %w", source.ErrDefinitionChanged)
	}
	v.report.AddMismatches(slices.DeleteFunc(compareNames(schema.Definitions, view.Catalog, selection.IncludesDefinition), func(mismatch Mismatch) bool {
		return options.MayLackEvents && mismatch.Kind == string(catalog.ObjectEvent) && !mismatch.ExistsIn(view.Catalog)
	})...)
	if err := v.compareDefinitions(ctx, snapshot, schema, view.Catalog); err != nil {
		return err
	}
	if err := v.compareObjects(ctx, snapshot, schema, view.Catalog); err != nil {
		return err
	}
	v.schema, v.catalogVersion = schema, view.Catalog.Version
	return nil
}

// listSelectedTables sets v.schema to the tables of Options.TableIDs. DDL on other tables does not disturb it.
func (v *verifier) listSelectedTables(ctx context.Context, snapshot *source.Snapshot, view *statemachine.View, selection source.Selection) error {
	unlisted := map[ddl.Name]*catalog.Table{}
	for id := range v.options.TableIDs {
		if table := view.Catalog.TableByID(id); table != nil && selection.IncludesTable(ddl.GetTableName(table)) {
			unlisted[ddl.GetTableName(table)] = table
		}
	}
	summaries, err := snapshot.ListCurrentTables(ctx, slices.Collect(maps.Keys(unlisted)))
	if err != nil {
		return err
	}
	schema := &source.Schema{}
	for _, summary := range summaries {
		if name := (ddl.Name{Database: summary.Database, Name: summary.Name}); unlisted[name] != nil && !summary.IsView {
			schema.Tables = append(schema.Tables, summary)
			delete(unlisted, name)
		}
	}
	for _, table := range unlisted {
		if err := snapshot.ConfirmUnchanged(ctx, table); err != nil {
			return err
		}
	}
	v.schema, v.catalogVersion = schema, view.Catalog.Version
	return nil
}

// checkPosition returns an error unless view and the snapshot have the same transactions of the stream.
func (v *verifier) checkPosition(view *statemachine.View, snapshotSet gtid.Set) error {
	viewSet := view.AppliedGTIDSet()
	isEqual := viewSet.Equal(snapshotSet)
	if v.options.IsReverse {
		next := view.LastClientGTID()
		next.Number++
		viewSet = view.ExecutedGTIDSet()
		isEqual = snapshotSet.ContainsSet(viewSet) && !snapshotSet.Contains(next)
	}
	if !isEqual {
		return fmt.Errorf("the cluster's view has GTID set %s, expected the snapshot's %s", viewSet, snapshotSet)
	}
	return nil
}

// hasFollowedDDL reports whether the cluster, while the source follows it, has dropped table or changed its result of getVersion.
func (v *verifier) hasFollowedDDL(table *catalog.Table, getVersion func(*catalog.Table) uint32) bool {
	if v.options.Followed == nil {
		return false
	}
	latest := v.options.Followed.State().Catalog.TableByID(table.ID)
	return latest == nil || getVersion(latest) != getVersion(table)
}

// checkFollowedRows is source.Snapshot.ConfirmUnchanged for the DDL of the reverse stream.
func (v *verifier) checkFollowedRows(table *catalog.Table) error {
	if v.hasFollowedDDL(table, (*catalog.Table).GetRowsVersion) {
		return fmt.Errorf("table %s: %w", table.QualifiedName(), source.ErrDefinitionChanged)
	}
	return nil
}

// compareTables keeps what earlier snapshots have compared of each primary index that still exists.
// It checks indexes meanwhile, and calls closeSnapshot once it needs only view.
func (v *verifier) compareTables(ctx context.Context, snapshot *source.Snapshot, view *statemachine.View, closeSnapshot func()) error {
	comparisonByIndexID := map[uint32]*tableComparison{}
	for _, comparison := range v.comparisons {
		comparisonByIndexID[comparison.indexID] = comparison
	}
	v.comparisons = nil
	// A table that one connection reads takes longest, so it starts first.
	jobsByIsOrdered := map[bool][]*scan.Job{}
	for _, summary := range v.schema.Tables {
		table := view.Catalog.Table(summary.Database, summary.Name)
		if table == nil || summary.IsView || v.unreadableTableIDs[table.ID] || (v.options.TableIDs != nil && !v.options.TableIDs[table.ID]) {
			continue
		}
		comparison, revision := comparisonByIndexID[table.Primary.ID], v.options.Revisions[table.ID]
		if comparison == nil || comparison.Revision != revision {
			comparison = &tableComparison{indexID: table.Primary.ID, tableProgress: tableProgress{Revision: revision}}
			comparisonByIndexID[table.Primary.ID] = comparison
		}
		comparison.beginSnapshot(view, table, summary.DataBytes+summary.IndexBytes)
		comparison.restartIfRowsMoved(view)
		v.comparisons = append(v.comparisons, comparison)
		if isOrdered := scan.IsOrdered(table); !comparison.compared.IsComplete() {
			target := &scan.Target{Table: table, Ranges: comparison.compared.Complement(), EstimatedRows: summary.RowCount, EstimatedBytes: summary.DataBytes}
			if err := correctRowSize(view, target); err != nil {
				return err
			}
			jobsByIsOrdered[isOrdered] = append(jobsByIsOrdered[isOrdered], &scan.Job{IsAtomic: !isOrdered || comparison.NeedsSingleSnapshot, Targets: []*scan.Target{target}})
		}
	}
	jobs := slices.Concat(jobsByIsOrdered[false], jobsByIsOrdered[true])
	scanOptions := scan.Options{
		Limiter: v.options.Throttle, StalledRunCount: v.stalledAttemptCount, WorkerCount: v.workerCount, Evaluator: v.options.Evaluator,
		MaximumAge: cmp.Or(v.options.SnapshotAge, defaultSnapshotAge), Members: v.options.Members,
		FindSplitBounds: func(table *catalog.Table, keys scan.Range, rowLimit int) ([]scan.Bound, error) {
			return findSplitBounds(view, table, keys, rowLimit)
		},
	}
	defer v.startSavingProgress(ctx)()
	local, delegated := v.listUncheckedTables()
	// runRounds repeats the call, and reports a lasting error.
	defer poll.StartGoroutine(ctx, func(ctx context.Context) { _ = v.delegateIndexChecks(ctx, delegated) })()
	group, ctx := errgroup.WithContext(ctx)
	var differingIndexes [][]string
	group.Go(func() (err error) {
		differingIndexes, err = v.checkIndexesInView(ctx, local)
		return err
	})
	group.Go(func() error {
		defer closeSnapshot()
		return scan.Run(ctx, snapshot, jobs, scanOptions, func(ctx context.Context, rangeQuery *scan.RangeQuery) error {
			return comparisonByIndexID[rangeQuery.Table.Primary.ID].compareRangeQuery(ctx, rangeQuery, v.options.Evaluator, v.checkFollowedRows)
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	for index, comparison := range local {
		if comparison.compared.IsComplete() {
			comparison.setDifferingIndexes(differingIndexes[index])
		}
	}
	return nil
}

func (v *verifier) finishReport(duration time.Duration) *Report {
	report := &v.report
	report.Seconds = duration.Seconds()
	for _, comparison := range v.comparisons {
		comparison.addIndexDifferences()
		slices.SortFunc(comparison.Result.Differences, func(a, b Difference) int { return strings.Compare(a.Key, b.Key) })
		report.Tables = append(report.Tables, comparison.Result)
		if comparison.Result.DifferenceCount > 0 {
			report.DifferingTables = report.DifferingTables.Union(ddl.GetTableName(comparison.table))
			report.UnreadableTables = report.UnreadableTables.Union(ddl.GetTableName(comparison.table))
		}
		report.ComparedRows += comparison.Result.SourceRows
		report.TransferredRows += comparison.TransferredRowCount
		report.ComparedBytes += comparison.ByteCount
	}
	report.updateIsEqual()
	return report
}
