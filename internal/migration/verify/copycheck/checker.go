// Package copycheck shows the ranges of a load equal to the source without reading them a second time.
//
// A range is equal if three things hold:
//
//  1. When it was committed, its stored rows formatted to the text that the source had sent; see scan.ReadChecksum.
//  2. Each of its rows that the binlog has changed since has the hash that the source computes.
//  3. So have the row at its first bound, and the source's row after its last stored one.
//
// Changed rows are looked up after each commit of the load, while the source has them cached. Those lookups need no snapshot:
// a row that does not match stays pending, and either a later change explains that or its table is excluded.
// Finish compares the last ones at one GTID set. Nothing here reports a difference. What is not shown equal is left to verify.Run.
package copycheck

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// defaultMinimumLoadBytes is the size up to which a second pass takes only seconds.
	defaultMinimumLoadBytes = 256 << 20
	// A full queue delays the load or the stream.
	maximumQueuedCommitCount      = 2
	maximumQueuedTransactionCount = 64
	// The changed keys may take 1/keyMemoryDivisor of Options.MemoryBudget.
	keyMemoryDivisor      = 8
	minimumKeyMemoryBytes = 32 << 20
)

// Options configures a Checker.
type Options struct {
	Source    source.Config
	Databases []string
	Machine   *statemachine.Machine
	// Feed is that of the stream.
	Feed *source.Feed
	// Members is verify.Options.Members.
	Members verify.Members
	// GetRevision returns the value of table in verify.Options.Revisions, or "" if it needs a full comparison in any case.
	GetRevision func(applied *statemachine.State, table *catalog.Table) string
	// EstimateLoadBytes returns the expected size of all rows.
	EstimateLoadBytes func(applied *statemachine.State) int64
	// SaveProgress receives JSON. A Checker with that as its Progress continues from it.
	SaveProgress func(progress []byte)
	Progress     []byte
	// MemoryBudget is the node's, in bytes.
	MemoryBudget int64
	// MinimumLoadBytes is the size below which the Checker does nothing. Zero selects the default.
	MinimumLoadBytes int64
	Logger           *slog.Logger
}

// Checker checks one load on one leader.
type Checker struct {
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	// tasks run in order, and only they use record, lookupSet, newBoundCount and nextSaveTime. observations update changes in the order of the binlog.
	tasks, observations chan func()
	goroutines          sync.WaitGroup
	// startMutex guards unsubscribe, which is nil until the Checker has started.
	startMutex  sync.Mutex
	unsubscribe func()

	record *record
	// lookupSet is the applied set at the last lookups of changed rows, and newBoundCount counts the bounds that were added since.
	lookupSet     gtid.Set
	newBoundCount int
	nextSaveTime  time.Time
	changes       changeSet
}

// New returns a Checker that the caller must close.
func New(ctx context.Context, options Options) *Checker {
	if options.MinimumLoadBytes == 0 {
		options.MinimumLoadBytes = scale.Divide[int64](defaultMinimumLoadBytes)
	}
	c := &Checker{options: options, tasks: make(chan func(), maximumQueuedCommitCount), observations: make(chan func(), maximumQueuedTransactionCount)}
	c.ctx, c.cancel = context.WithCancel(ctx)
	if saved := decodeRecord(options.Progress); saved != nil {
		c.start(saved)
	}
	return c
}

func (c *Checker) start(initial *record) {
	c.record, c.lookupSet = initial, initial.CheckedSet
	c.changes = changeSet{
		limitBytes: max(minimumKeyMemoryBytes, c.options.MemoryBudget/keyMemoryDivisor), observedSet: initial.CheckedSet.Clone(),
		keys: map[uint32]map[string]*changedKey{}, excludedTableIDs: initial.ExcludedTableIDs,
		reportExclusion: func(tableID uint32, cause string) {
			if table := c.options.Machine.State().Catalog.TableByID(tableID); table != nil {
				c.options.Logger.Info("table will be compared in full after the load", "table", table.QualifiedName(), "cause", cause)
			}
		},
	}
	for _, pending := range initial.PendingBounds {
		c.changes.addKey(pending.TableID, &changedKey{key: string(pending.Key), bound: pending.Bound})
	}
	for _, queue := range []chan func(){c.tasks, c.observations} {
		c.goroutines.Go(func() {
			for {
				select {
				case run := <-queue:
					run()
				case <-c.ctx.Done():
					return
				}
			}
		})
	}
	c.unsubscribe = c.options.Feed.Subscribe(func(transaction *binlog.Transaction) {
		if transaction.Kind != binlog.KindHeartbeat {
			c.enqueue(c.observations, func() { c.changes.addTransaction(transaction, c.options.Machine.State().Catalog) })
		}
	})
}

// Close may be called more than once.
func (c *Checker) Close() {
	c.cancel()
	if c.hasStarted() {
		c.unsubscribe()
	}
	c.goroutines.Wait()
}

func (c *Checker) hasStarted() bool {
	c.startMutex.Lock()
	defer c.startMutex.Unlock()
	return c.unsubscribe != nil
}

// enqueue drops run once c is closed.
func (c *Checker) enqueue(queue chan<- func(), run func()) {
	select {
	case queue <- run:
	case <-c.ctx.Done():
	}
}

// runInOrder returns the result of run, which follows everything in queue.
func runInOrder[T any](c *Checker, queue chan<- func(), run func() T) (result T, err error) {
	results := make(chan T, 1)
	c.enqueue(queue, func() { results <- run() })
	select {
	case result = <-results:
		return result, nil
	case <-c.ctx.Done():
		return result, errClosed
	}
}

// CheckReads takes the reads whose rows the load has just committed. The stream must not have advanced since their snapshot.
func (c *Checker) CheckReads(checksums []*scan.ReadChecksum) {
	view := c.options.Machine.View()
	c.startMutex.Lock()
	if c.unsubscribe == nil && c.ctx.Err() == nil && c.options.EstimateLoadBytes(view.State) >= c.options.MinimumLoadBytes {
		c.start(&record{recordVersion, view.SourceGTIDSet(), map[uint32]*verify.EqualRanges{}, map[uint32]bool{}, nil})
	}
	c.startMutex.Unlock()
	if !c.hasStarted() {
		view.Close()
		return
	}
	takeView := context.AfterFunc(c.ctx, view.Close)
	c.enqueue(c.tasks, func() {
		if !takeView() {
			return
		}
		defer view.Close()
		if err := c.checkCommit(c.ctx, view, checksums); err != nil && c.ctx.Err() == nil {
			c.options.Logger.Warn("check of copied rows interrupted; they are compared later", "error", err)
		}
		c.saveProgress()
	})
}

func (c *Checker) saveProgress() {
	if c.ctx.Err() != nil || time.Now().Before(c.nextSaveTime) {
		return
	}
	var encoded []byte
	c.changes.update(func() {
		c.record.PendingBounds = c.changes.listPendingBounds()
		encoded, _ = json.Marshal(c.record) // Numbers, strings and bytes always encode.
	})
	c.options.SaveProgress(encoded)
	c.nextSaveTime = time.Now().Add(verify.GetSaveInterval(encoded))
	failpoint.Trigger("copy-check-after-save")
}
