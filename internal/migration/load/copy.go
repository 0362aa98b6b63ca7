package load

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A round that ends early, so that its snapshot keeps all of its transactions, lasts at least 1/earlyEndDivisor of the maximum age.
const earlyEndDivisor = 4

// copier turns the range queries of one snapshot into chunks.
type copier struct {
	*loader
	*round
	changes scan.ChangeReader
	// staleIndexIDs is true for each primary index with tableRecord.HasStaleRows.
	staleIndexIDs map[uint32]bool

	mutex sync.Mutex
	// openChunks wait for the range query that starts at their key. So the size of files does not depend on that of range queries,
	// which a throttle or a busy source makes small.
	openChunks map[string]*chunk
}

// copyJobs reads jobs into the queue of r until they are done or the snapshot has reached maximumAge.
func (l *loader) copyJobs(ctx context.Context, r *round, jobs []*scan.Job, maximumAge time.Duration) error {
	snapshot := r.snapshot
	if err := snapshot.RejectNontransactionalTables(ctx, listTargetTables(jobs)); err != nil {
		return err
	}
	staleIndexIDs, err := listStaleIndexIDs(l.epoch.State(), listTargetTables(jobs))
	if err != nil {
		return err
	}
	r.queue.retainWatcher(snapshot)
	c := &copier{loader: l, round: r, staleIndexIDs: staleIndexIDs, openChunks: map[string]*chunk{}}
	startTime := time.Now()
	readError := scan.Run(ctx, snapshot, jobs, scan.Options{
		Limiter: l.options.Throttle, MaximumAge: maximumAge, RangeQueryBytes: l.options.RangeQueryBytes, StalledRunCount: l.stalls.stalledRoundCount,
		WorkerCount: l.options.ConnectionCount, Evaluator: l.options.Evaluator, Members: l.options.Members,
		ShouldEndEarly: func() bool {
			return r.queue.getRejection() != nil || (time.Since(startTime) >= maximumAge/earlyEndDivisor && snapshot.IsReceiveBufferNearlyFull())
		},
	}, c.copyRangeQuery)
	var addError error
	for _, open := range c.openChunks {
		addError = cmp.Or(addError, r.queue.add(ctx, open))
	}
	return cmp.Or(addError, readError)
}

// takeChunk returns the open chunk that ends where rangeQuery starts, or else a new one.
func (c *copier) takeChunk(rangeQuery *scan.RangeQuery) *chunk {
	lowerKey, _ := rangeQuery.Range.EncodeKeys(rangeQuery.Table)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := c.openChunks[string(lowerKey)]
	if delete(c.openChunks, string(lowerKey)); taken == nil {
		taken = newChunk(c.epoch, rangeQuery.Table, true)
		taken.covered, taken.hasStaleRows = &scan.Range{Lower: rangeQuery.Range.Lower}, c.staleIndexIDs[rangeQuery.Table.Primary.ID]
	}
	return taken
}

// copyRangeQuery reads a range query into one or more chunks.
func (c *copier) copyRangeQuery(ctx context.Context, rangeQuery *scan.RangeQuery) error {
	table := rangeQuery.Table
	if !scan.IsOrdered(table) {
		return c.copyUnorderedRangeQuery(ctx, rangeQuery)
	}
	_, rangeEndKey := rangeQuery.Range.EncodeKeys(table)
	current := c.takeChunk(rangeQuery)
	err := c.readRows(ctx, rangeQuery, func(pair scan.RowPair) error {
		if current.getFillRatio() < 1 || pair.Source == nil {
			return current.addPair(pair)
		}
		if err := c.coverPastReads(ctx, current); err != nil {
			return err
		}
		full := current
		c.options.ReadCounts.addChunk(full)
		current = full.split(pair.Source)
		if err := c.queue.add(ctx, full); err != nil {
			return err
		}
		return current.addPair(pair)
	})
	if err != nil {
		current.close()
		return err
	}
	c.options.ReadCounts.addChunk(current)
	// The check also covers the earlier range queries of the chunk.
	current.covered.Upper, current.ddlCheck = rangeQuery.Range.Upper, rangeQuery.TakeDDLCheck()
	_, upperKey := rangeQuery.Range.EncodeKeys(table)
	if string(upperKey) == string(rangeEndKey) || current.getFillRatio() >= 0.5 || time.Since(current.startTime) >= c.getCommitInterval()/2 {
		return c.queue.add(ctx, current)
	}
	current.sortEntries()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.openChunks[string(upperKey)] = current
	return nil
}

// coverPastReads gives a check for DDL to target, which is full before its range query has ended.
func (c *copier) coverPastReads(ctx context.Context, target *chunk) error {
	target.ddlCheck = c.snapshot.NewDDLCheck(target.table)
	return target.ddlCheck.CoverPastReads(ctx)
}

// split ends the range of c before row, and returns the chunk that continues it.
func (c *chunk) split(row rowcodec.Row) *chunk {
	next := newChunk(c.epoch, c.table, true)
	c.covered.Upper = scan.NewBound(c.table, row)
	next.covered, next.hasStaleRows = &scan.Range{Lower: c.covered.Upper}, c.hasStaleRows
	return next
}
