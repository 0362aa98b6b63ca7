package load

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	// A commit holds the work of at most 1/commitIntervalDivisor of the time that the load has run under this leader, which
	// is what a change of the leader loses. Fewer commits make longer sorted runs; see journal/load-indexes.md.
	commitIntervalDivisor = 8
	// Until the interval has reached shortCommitInterval, it is half of that time.
	shortCommitInterval   = time.Second
	maximumCommitInterval = 30 * time.Second
	maximumCommitBytes    = 1 << 30
	// maximumReplicationCount is the number of files that may be in transit to a member.
	maximumReplicationCount = 8
)

func (l *loader) getCommitInterval() time.Duration {
	elapsed := time.Since(l.startTime)
	return max(min(elapsed/2, shortCommitInterval), min(elapsed/commitIntervalDivisor, maximumCommitInterval))
}

// queueMemory bounds the memory of uncommitted chunks. It has room for one commit in progress and one that is being collected.
type queueMemory struct {
	commitBytes int64
	available   *semaphore.Weighted
}

func getQueueMemoryBytes() int64 {
	return min(getUnscaledQueueMemoryBytes(), scale.Divide[int64](2*maximumCommitBytes))
}

// getUnscaledQueueMemoryBytes returns half as much as reading may use.
func getUnscaledQueueMemoryBytes() int64 {
	const unitBytes = 1 << 20
	return min(int64(scan.CountAffordableBuffers(2*unitBytes))*unitBytes, 2*maximumCommitBytes)
}

func newQueueMemory() queueMemory {
	budget := getQueueMemoryBytes()
	return queueMemory{budget / 2, semaphore.NewWeighted(budget)}
}

// chunkQueue holds finished chunks until they commit together. Their rows replicate meanwhile.
type chunkQueue struct {
	loader *loader
	// ctx is that of the replications, which outlast the range query of their chunk.
	ctx          context.Context
	replications errgroup.Group
	// gtidSet is the load position that the chunks belong to, or nil for those of a dump.
	gtidSet *gtid.Set
	// changed has capacity 1.
	changed chan struct{}

	mutex       sync.Mutex
	chunks      []*chunk
	memoryBytes int64
	hasEnded    bool
	// releaseWatcher may be nil.
	releaseWatcher func()
	// rejection is the first failure of a chunk's check for DDL.
	rejection error

	// rejectedTableIDs have a chunk that was not committed. Only commitAll uses them.
	rejectedTableIDs map[uint32]bool
}

// newChunkQueue returns an empty queue, which the caller must discard.
func (l *loader) newChunkQueue(ctx context.Context, gtidSet *gtid.Set) *chunkQueue {
	queue := &chunkQueue{loader: l, ctx: ctx, gtidSet: gtidSet, changed: make(chan struct{}, 1), rejectedTableIDs: map[uint32]bool{}}
	queue.replications.SetLimit(maximumReplicationCount)
	return queue
}

// add finishes c and takes it over, even on failure.
func (q *chunkQueue) add(ctx context.Context, c *chunk) error {
	if err := c.finish(); err != nil {
		c.close()
		return err
	}
	memory := q.loader.memory
	weight := min(c.getMemoryBytes(), memory.commitBytes)
	if memory.available.Acquire(ctx, weight) != nil {
		c.close()
		return context.Cause(ctx)
	}
	c.replication.Add(1)
	q.replications.Go(func() error {
		defer c.replication.Done()
		c.files, c.replicationError = c.epoch.ReplicateOutput(q.ctx, c.sortedRows)
		return nil
	})
	q.update(func() { q.chunks, q.memoryBytes = append(q.chunks, c), q.memoryBytes+weight })
	return nil
}

// end tells commitAll that no chunk will be added.
func (q *chunkQueue) end() { q.update(func() { q.hasEnded = true }) }

func (q *chunkQueue) update(change func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	change()
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

// takeChunks empties the queue. release closes the chunks and returns their memory.
func (q *chunkQueue) takeChunks() (chunks []*chunk, release func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	chunks, memoryBytes := q.chunks, q.memoryBytes
	q.chunks, q.memoryBytes = nil, 0
	return chunks, func() {
		for _, c := range chunks {
			c.close()
		}
		q.loader.memory.available.Release(memoryBytes)
	}
}

func (q *chunkQueue) discard() {
	_, release := q.takeChunks()
	release()
	if q.releaseWatcher != nil {
		q.releaseWatcher()
	}
}

// commitAll returns nil once the queue has ended and each of its chunks is applied or rejected. See selectConfirmedChunks.
func (q *chunkQueue) commitAll(ctx context.Context) error {
	for timeout := time.After(q.loader.getCommitInterval()); ; {
		q.mutex.Lock()
		isEmpty, isFull, hasEnded := len(q.chunks) == 0, q.memoryBytes >= q.loader.memory.commitBytes, q.hasEnded
		q.mutex.Unlock()
		switch {
		case isEmpty && hasEnded:
			q.discard()
			return nil
		case !isEmpty && (isFull || hasEnded || timeout == nil):
			timeout = time.After(q.loader.getCommitInterval())
			chunks, release := q.takeChunks()
			err := q.loader.commitGroups(ctx, q.selectConfirmedChunks(ctx, chunks), q.gtidSet)
			if release(); err != nil {
				return err
			}
			continue
		}
		select {
		case <-q.changed:
		case <-timeout:
			timeout = nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
