package reverse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/statemachine"
)

// A resend replaces only the rows that differ, while the source follows with an idempotent applier. Each pass compares the tables in
// rounds, at one GTID set each, and gives the keys that differ to a rowWriter. That applier can lose a change that conflicts with a stale
// row, so a table is done only after a pass without a difference. See journal/resynchronization.md.

const (
	// maxRepairPassCount bounds the passes over a table, which is then sent whole.
	maxRepairPassCount = 5
	repairSnapshotAge  = 20 * time.Second
	maxRepairDelay     = 5 * time.Second
)

// rowRepair is the comparison of the tables of one resync. It outlasts the sessions of a term.
type rowRepair struct {
	stream *Stream
	// tableIDs is ReverseStream.ResentTableIDs at the start.
	tableIDs     []uint32
	canWriteRows bool
	cancel       context.CancelFunc
	done         chan struct{}
	changes      scan.ChangeReader
	// isComplete is readable once done is closed.
	isComplete bool

	// mutex guards the following fields until done is closed.
	mutex sync.Mutex
	// tables are those that need a further range, by ID.
	tables map[uint32]*repairedTable
	// wholeTableIDs must be logged again.
	wholeTableIDs []uint32
}

// repairedTable is the progress of one table.
type repairedTable struct {
	// definition is the one to which compared belongs. It is nil before the first round of a pass.
	definition    *catalog.Table
	compared      scan.RangeSet
	hasDifference bool
	passCount     int
}

// startRowRepair returns the running repair of the resent tables of current, or starts one that ends with ctx.
func (s *Stream) startRowRepair(ctx context.Context, current state.Record, server *profile.Profile) *rowRepair {
	if running := s.rowRepair; running != nil && slices.Equal(running.tableIDs, current.Reverse.ResentTableIDs) {
		return running
	}
	s.stopRowRepair()
	ctx, cancel := context.WithCancel(ctx)
	repair := &rowRepair{stream: s, tableIDs: current.Reverse.ResentTableIDs, cancel: cancel, done: make(chan struct{})}
	repair.canWriteRows = canWriteRows(current, server)
	s.rowRepair = repair
	go func() {
		defer close(repair.done)
		for backoff := (poll.Backoff{Minimum: poll.MinimumRetryDelay, Maximum: maxRepairDelay}); ; {
			err := repair.run(ctx, current)
			if err != nil && ctx.Err() == nil {
				s.store.Logger.Warn("the comparison of resent tables is interrupted", "error", state.DescribeError(err))
				s.config.ReportRetry(fmt.Errorf("%w: %w", errResyncing, err))
			}
			if err == nil || backoff.Wait(ctx) != nil {
				repair.isComplete = err == nil
				return
			}
		}
	}()
	return repair
}

func (s *Stream) stopRowRepair() {
	if s.rowRepair != nil {
		s.rowRepair.cancel()
		s.rowRepair = nil
	}
}

// getResult returns the tables that must be sent whole, once all others are equal. The error means that the repair was canceled.
func (r *rowRepair) getResult() (wholeTableIDs []uint32, isDone bool, err error) {
	select {
	case <-r.done:
		if !r.isComplete {
			return nil, false, errResyncIsDue
		}
		return r.wholeTableIDs, true, nil
	default:
		return nil, false, nil
	}
}

// canWriteRows reports whether the leader can run MySQL's BINLOG statement on the source, despite its fence.
func canWriteRows(current state.Record, server *profile.Profile) bool {
	return !current.Fence.ChannelControl.IsManaged() && !current.Fence.IsExternal && !server.HasGTIDDomains
}

// canRepairRows reports whether row events without session settings can make the source's table equal.
func canRepairRows(table *catalog.Table) bool {
	return scan.IsOrdered(table) && table.HasTransactionalEngine() &&
		!slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Generated != nil }) &&
		!slices.ContainsFunc(slices.Concat(table.Indexes, table.DeclaredIndexes), func(index *catalog.Index) bool { return index.Kind == catalog.IndexFunctional })
}

// run continues the repair until it is complete or fails.
func (r *rowRepair) run(ctx context.Context, current state.Record) error {
	if r.tables == nil {
		if err := r.planTables(ctx, current); err != nil {
			return err
		}
	}
	for len(r.tables) > 0 {
		if err := r.runRound(ctx, current); err != nil {
			return err
		}
	}
	return nil
}

// planTables sets r.tables and r.wholeTableIDs. After a gap, it also finds the definitions that the source has missed.
func (r *rowRepair) planTables(ctx context.Context, current state.Record) error {
	s, hasGap := r.stream, current.Reverse.HasGap
	if hasGap {
		if err := s.markMissedDefinitions(ctx, current); err != nil {
			return err
		}
	}
	tables, comparedIDs, wholeIDs := map[uint32]*repairedTable{}, map[uint32]bool{}, []uint32(nil)
	for _, id := range r.tableIDs {
		switch table := s.store.Machine.State().Catalog.TableByID(id); {
		case table == nil:
		case r.canWriteRows && canRepairRows(table):
			tables[id] = &repairedTable{}
		case !hasGap || !table.HasTransactionalEngine():
			wholeIDs = append(wholeIDs, id)
		case !s.isStale(table):
			comparedIDs[id] = true
		}
	}
	if len(comparedIDs) > 0 {
		options := verify.Options{
			Source: current.Source, Selection: current.Selection, TableIDs: comparedIDs, IsReverse: true, ViewAt: s.openViewDuringResync,
			Evaluator: s.config.Evaluator, Throttle: s.config.Throttle,
		}
		if current.Reverse.IsUnlogged {
			options.Followed = s.store.Machine
		}
		report, err := verify.Run(ctx, options)
		if err != nil {
			return err
		}
		for _, result := range report.Tables {
			comparedIDs[result.ID] = result.DifferenceCount > 0
		}
		maps.DeleteFunc(comparedIDs, func(_ uint32, differs bool) bool { return !differs })
	}
	r.tables, r.wholeTableIDs = tables, slices.AppendSeq(wholeIDs, maps.Keys(comparedIDs))
	return nil
}

// isStale reports whether a rebuild is going to replace table on the source.
func (s *Stream) isStale(table *catalog.Table) bool {
	current, err := s.store.Read()
	return err == nil && current.HasStaleObjects() && slices.Contains(current.Reverse.Stale.Keys, newTableKey(ddl.GetTableName(table)))
}

func (r *rowRepair) runRound(ctx context.Context, current state.Record) error {
	s := r.stream
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options := source.SnapshotOptions{ConnectionCount: scan.GetDefaultConnectionCount(), Databases: current.Databases}
	if current.Reverse.IsUnlogged {
		options.UnwatchedUUID = s.store.Machine.State().ServerUUID
	}
	snapshot, view, err := verify.ViewOpener(s.openViewDuringResync).OpenSnapshot(ctx, current.Source, options)
	if err != nil {
		return err
	}
	defer view.Close()
	snapshot.SetCatalog(view.Catalog)
	writer := &rowWriter{stream: s}
	scanOptions := scan.Options{Limiter: s.config.Throttle, MaximumAge: repairSnapshotAge, Evaluator: s.config.Evaluator}
	err = scan.Run(ctx, snapshot, r.planJobs(view), scanOptions, func(ctx context.Context, rangeQuery *scan.RangeQuery) error {
		return r.compareRange(ctx, rangeQuery, view, writer)
	})
	snapshot.Close()
	// A key that is not written differs again in the next pass.
	err = errors.Join(err, writer.flush(ctx))
	r.endCompletePasses()
	return err
}

// planJobs returns the ranges that remain of each table's pass. It forgets the tables that are dropped or stale.
func (r *rowRepair) planJobs(view *statemachine.View) (jobs []*scan.Job) {
	for _, id := range slices.Sorted(maps.Keys(r.tables)) {
		progress, table := r.tables[id], view.Catalog.TableByID(id)
		if table == nil || r.stream.isStale(table) {
			delete(r.tables, id)
			continue
		}
		if progress.definition == nil || progress.definition.Version != table.Version {
			progress.definition, progress.compared = table, nil
		}
		if !scan.IsOrdered(table) {
			r.giveUp(id)
			continue
		}
		jobs = append(jobs, &scan.Job{Targets: []*scan.Target{{Table: table, Ranges: progress.compared.Complement()}}})
	}
	return jobs
}

// giveUp has the table id sent whole.
func (r *rowRepair) giveUp(id uint32) {
	if r.tables[id] != nil {
		delete(r.tables, id)
		r.wholeTableIDs = append(r.wholeTableIDs, id)
	}
}

func (r *rowRepair) compareRange(ctx context.Context, rangeQuery *scan.RangeQuery, view *statemachine.View, writer *rowWriter) error {
	table := rangeQuery.Table
	var differing []differingRow
	err := r.changes.Read(ctx, rangeQuery, view, func(pair scan.RowPair) error {
		if !pair.IsEqual {
			differing = append(differing, newDifferingRow(table, pair))
		}
		return nil
	})
	r.update(table.ID, func(progress *repairedTable) {
		if progress.hasDifference = progress.hasDifference || len(differing) > 0; err != nil && ctx.Err() == nil && !source.IsTransient(err) {
			r.stream.store.Logger.Warn("a resent table cannot be compared, and is sent whole", "table", table.QualifiedName(), "error", state.DescribeError(err))
			r.giveUp(table.ID)
		}
	})
	if keys := rangeQuery.Range; err == nil {
		rangeQuery.OnConfirmed(func() {
			r.update(table.ID, func(progress *repairedTable) { progress.compared = progress.compared.Add(table, keys) })
		})
	}
	return cmp.Or(err, writer.addRows(ctx, table, differing))
}

// update calls change unless the table id is done.
func (r *rowRepair) update(id uint32, change func(*repairedTable)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if progress := r.tables[id]; progress != nil {
		change(progress)
	}
}

// endCompletePasses removes each table whose pass has found no difference, and starts the next pass of the other complete ones.
func (r *rowRepair) endCompletePasses() {
	for id, progress := range r.tables {
		switch {
		case !progress.compared.IsComplete():
		case !progress.hasDifference:
			delete(r.tables, id)
		case progress.passCount+1 == maxRepairPassCount:
			r.stream.store.Logger.Warn("a resent table still differs, and is sent whole", "table", progress.definition.QualifiedName(), "pass_count", maxRepairPassCount)
			r.giveUp(id)
		default:
			*progress = repairedTable{passCount: progress.passCount + 1}
		}
	}
}
