package reverse

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
)

// The reverse stream overwrites a differing row when the cluster changes it. Stopping the stream would leave the source without
// acknowledged writes, so the leader instead saves each table in which a comparison finds values that only the source has.

// maxSaveAttemptCount bounds the sessions that the save of one differing table may end.
const maxSaveAttemptCount = 3

// maxCopyCount bounds the disk space that repeated comparisons of one table consume on the source.
const maxCopyCount = 3

// differingTable is the last finding of a term for one table.
type differingTable struct {
	name     ddl.Name
	findings string
	// remainingAttemptCount is 0 once the table is saved, or cannot be. isSaved tells those apart.
	remainingAttemptCount int
	isSaved               bool
}

// saveQueue is safe for concurrent use.
type saveQueue struct {
	mutex  sync.Mutex
	tables []*differingTable
}

// findPending returns nil if no save is due.
func (q *saveQueue) findPending() *differingTable {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.IndexFunc(q.tables, func(table *differingTable) bool { return table.remainingAttemptCount > 0 }); index >= 0 {
		return q.tables[index]
	}
	return nil
}

// recordAttempt takes the result of runSave, and reports whether the save of table has failed for good.
func (q *saveQueue) recordAttempt(table *differingTable, err error) (hasFailed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if table.remainingAttemptCount--; err == nil || errors.Is(err, errSaveIsImpossible) {
		table.remainingAttemptCount, table.isSaved = 0, err == nil
	}
	return table.remainingAttemptCount == 0 && err != nil
}

// RequestSave makes the leader save the source's table name, unless isKnownToDiffer and it has saved it after the same findings.
func (s *Stream) RequestSave(name ddl.Name, findings string, isKnownToDiffer bool) {
	s.saves.mutex.Lock()
	defer s.saves.mutex.Unlock()
	if isKnownToDiffer && slices.ContainsFunc(s.saves.tables, func(table *differingTable) bool {
		return table.name == name && table.findings == findings && table.isSaved
	}) {
		return
	}
	s.saves.tables = append(slices.DeleteFunc(s.saves.tables, func(table *differingTable) bool { return table.name == name }),
		&differingTable{name: name, findings: findings, remainingAttemptCount: maxSaveAttemptCount})
}

// WaitForSaves runs the requested saves now. Those that it cannot start within fence.StepTimeout are left to the next session.
func (s *Stream) WaitForSaves(ctx context.Context) {
	for err := error(nil); err == nil && s.saves.findPending() != nil; {
		current, readError := s.store.Read()
		if readError != nil || current.Phase != state.PhaseCompleted || !s.canSaveDifferingTables(current) {
			return
		}
		err = runStep(ctx, func(ctx context.Context) error {
			return s.runOnReverseSession(ctx, func(sessionContext context.Context, session fence.Session) error {
				return (&memoryResync{stream: s, session: session}).saveDifferingTable(sessionContext, current)
			})
		})
	}
}

// canSaveDifferingTables is false while the source has stale objects, whose filter would also skip the copy on MySQL 5.7.
func (s *Stream) canSaveDifferingTables(current state.Record) bool {
	return current.Reverse != nil && !current.SourceIsCluster && !current.Fence.ChannelControl.IsManaged() && !current.HasStaleObjects()
}

// saveDifferingTable runs one requested save, if there is any. After an error the channel may be stopped.
func (r *memoryResync) saveDifferingTable(ctx context.Context, expected state.Record) error {
	s, table := r.stream, r.stream.saves.findPending()
	current, err := s.store.Read()
	if err != nil || table == nil || !s.canSaveDifferingTables(current) {
		return err
	}
	name := catalog.QuoteQualifiedName(table.name.Database, table.name.Name)
	if copies := slices.DeleteFunc(slices.Clone(current.SavedTables), func(saved state.SavedTable) bool { return saved.OriginalName != name || saved.HasOnlyOverwrittenRows }); len(copies) >= maxCopyCount {
		s.saves.recordAttempt(table, errSaveIsImpossible)
		s.store.Logger.Error("a differing table of the old source is not saved again, and the reverse stream may overwrite its rows", "table", name, "copy_count", len(copies))
		return nil
	}
	channel := r.session.GetReverseChannel()
	err = r.runSave(ctx, func(ctx context.Context) error {
		if err := s.stopApplier(ctx, channel); err != nil {
			return err
		}
		// The copy may fill the source's disk until it fails, and a receiver that meets a full disk pauses for a minute.
		if err := channel.Stop(ctx, fence.Receiver); err != nil {
			return err
		}
		return r.copyTable(ctx, expected, current, table.name)
	})
	if s.saves.recordAttempt(table, err) {
		s.store.Logger.Error("a differing table of the old source cannot be saved, and the reverse stream may overwrite its rows", "error", state.DescribeError(err))
	}
	if err != nil && !errors.Is(err, errSaveIsImpossible) {
		return err
	}
	return runStep(ctx, func(ctx context.Context) error {
		err := errors.Join(channel.Start(ctx, fence.Receiver), s.startApplier(ctx, channel, fence.Applier),
			r.recordImplicitTruncations(ctx, expected, nil))
		if err != nil {
			return err
		}
		return waitForThreads(ctx, channel)
	})
}
