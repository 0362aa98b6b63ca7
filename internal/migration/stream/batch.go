package stream

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	// Batches grow only during a backlog, and travel as files from minFileBatchSize on.
	minFileBatchSize = 4 << 20
	minBatchSize     = 1 << 20
	// The first burstBatchCount batches of a backlog are smaller, because nothing overlaps with the last one. Each later batch
	// adds a sorted run that reads must probe until it is compacted, so they are as large as memory allows.
	maxBurstBatchSize        = 16 << 20
	burstBatchCount          = 16
	maxBatchSize             = 64 << 20
	maxBatchTransactionCount = 100_000
	maxInFlightBatchCount    = 6
	// maxRetainedBatchCount bounds the pending rows when a few logged bytes change many stored ones.
	maxRetainedBatchCount = 14
)

// batch is a run of whole transactions that commits atomically. It has one change for each key.
type batch struct {
	sequence         uint64
	gtids            gtid.Set
	transactionCount int
	// firstCommitTime is that of the first transaction. lastEvent and lastDigest describe the last one.
	firstCommitTime time.Time
	lastEvent       binlog.GTIDEvent
	lastDigest      uint64
	changes         []logentry.RowChange
	records         []logentry.RecordWrite
	// size counts the memory of changes and records, and binlogSize the bytes read from the source.
	size, binlogSize int
	// indexKeys are the keys that the batch added to pendingRows.entries.
	indexKeys []string
	// recorded is closed when knownRows has the batch, submitted when it has its position in the log or has failed,
	// and done when it is applied or has failed with err.
	recorded, submitted, done chan struct{}
	err                       error
}

// addTransaction completes a transaction whose row changes are already in b.
func (b *batch) addTransaction(transaction *binlog.Transaction, records []logentry.RecordWrite) {
	for id := range transaction.ScanGTIDs {
		b.gtids.Add(id)
	}
	b.lastEvent, b.lastDigest = transaction.GTIDEvent, transaction.Digest
	b.transactionCount++
	b.firstCommitTime = cmp.Or(b.firstCommitTime, transaction.CommitTime)
	b.binlogSize += max(int(transaction.Length), transaction.Size)
	for _, record := range records {
		b.records = append(b.records, record)
		b.size += len(record.Value)
	}
}

// newCommand returns the command that records the batch's transactions. Its condition makes it
// fail if its predecessor did, so the committed transactions are always a prefix of the stream.
func (r *resolver) newCommand(committed *batch) *logentry.Transaction {
	records := slices.Concat(committed.records, r.rows.unconfirmed.TakeRecords(r.epoch.Machine().State()), r.takeInflatedCounterRecords())
	if r.options.replay == nil {
		records = append(records, r.server.newBinlogEnd(committed.lastEvent, committed.lastDigest).encode())
	}
	return &logentry.Transaction{
		Origin:     logentry.OriginSource,
		GTIDs:      committed.gtids,
		CommitTime: committed.lastEvent.CommitTime,
		Conditions: logentry.Conditions{SourceGTIDs: new(r.submitted)},
		Records:    records,
		Counters:   r.rows.takeCounters(),
	}
}

// isPipelineFull also counts bytes, because one transaction can take a batch far beyond its target size.
func (r *resolver) isPipelineFull() bool {
	size := 0
	for _, submitted := range r.inFlight {
		size += submitted.size
	}
	return len(r.inFlight) == maxInFlightBatchCount || size >= maxInFlightBatchCount*r.options.getTargetBatchSize()
}

func (r *resolver) submitOpenBatch(ctx context.Context) error {
	open := r.pending.open
	if open.transactionCount == 0 {
		return nil
	}
	for r.isPipelineFull() {
		if err := r.retireOldestBatch(); err != nil {
			return err
		}
	}
	var previous *batch
	if len(r.inFlight) > 0 {
		previous = r.inFlight[len(r.inFlight)-1]
	}
	transaction, schema, known := r.newCommand(open), r.rows.catalog, r.prefetchVersion.generation.Load()
	open.recorded, open.submitted, open.done = make(chan struct{}), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(open.done)
		var future *commit.Future
		if future, open.err = r.submitBatch(ctx, schema, known, open, previous, transaction); open.err == nil {
			open.err = future.Wait(ctx)
		}
	}()
	r.submitted, r.inFlight = r.submitted.Union(open.gtids), append(r.inFlight, open)
	r.pending.openNextBatch()
	return nil
}

// submitBatch prepares a closed batch in parallel with others, and submits it after previous, which may be nil.
func (f *Follower) submitBatch(ctx context.Context, schema *catalog.Catalog, known *knownRows, closed, previous *batch,
	transaction *logentry.Transaction) (*commit.Future, error) {
	defer close(closed.submitted)
	if previous != nil {
		<-previous.recorded
	}
	f.avoidsFiles.Store(f.epoch.Machine().AvoidsSortedRuns())
	earlierLastKeys := known.recordBatch(closed.changes)
	close(closed.recorded)
	transaction.Rows, transaction.HasExactBeforeImages = closed.changes, f.epoch.SupportsFeature(logentry.FeatureLargeCellKeys)
	if isVoid := func(change logentry.RowChange) bool { return change.Before == nil && change.After == nil }; slices.ContainsFunc(closed.changes, isVoid) {
		transaction.Rows = slices.DeleteFunc(slices.Clone(closed.changes), isVoid)
	}
	if closed.size >= f.getMinFileBatchSize() && len(transaction.Rows) > 0 {
		if err := moveRowsToFiles(ctx, f.epoch, schema, transaction, closed.size, earlierLastKeys); err != nil {
			return nil, err
		}
		defer f.epoch.DiscardFiles(transaction.Files...)
	}
	if previous != nil {
		<-previous.submitted
	}
	release, err := f.lockTables(ctx, closed.firstCommitTime, collectTableIDs(closed.changes), nil)
	if err != nil {
		return nil, err
	}
	defer release()
	f.options.Progress.batchMutex.RLock()
	defer f.options.Progress.batchMutex.RUnlock()
	return f.epoch.Submit(ctx, transaction)
}

// retireOldestBatch waits for the oldest batch in flight. A failed one stays, so that drain fails too.
func (r *resolver) retireOldestBatch() error {
	oldest := r.inFlight[0]
	if <-oldest.done; oldest.err != nil {
		return oldest.err
	}
	r.inFlight = slices.Delete(r.inFlight, 0, 1)
	r.prefetchVersion.appliedSequence.Store(oldest.sequence)
	r.options.Progress.addCommitted(oldest)
	return nil
}

// drain returns when every resolved transaction is applied.
func (r *resolver) drain(ctx context.Context) error {
	err := r.submitOpenBatch(ctx)
	for err == nil && len(r.inFlight) > 0 {
		err = r.retireOldestBatch()
	}
	return err
}

// commitAlone commits a transaction that bypasses the pending rows. Nothing else may be pending.
// run must commit the command that it gets, and may add to it.
func (r *resolver) commitAlone(ctx context.Context, transaction *binlog.Transaction, records []logentry.RecordWrite, run func(*logentry.Transaction) error) error {
	var committed batch
	committed.addTransaction(transaction, records)
	if err := run(r.newCommand(&committed)); err != nil {
		return err
	}
	r.submitted = r.submitted.Union(committed.gtids)
	r.options.Progress.addCommitted(&committed)
	return r.resetPending(ctx)
}

// getMinFileBatchSize leaves room for the transaction that exceeds the result of resolver.getBatchSize.
func (f *Follower) getMinFileBatchSize() int {
	if f.avoidsFiles.Load() {
		return 2 * minFileBatchSize
	}
	return scale.Divide(minFileBatchSize)
}
