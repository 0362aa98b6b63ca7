package stream

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	// Read-ahead is bounded by this and by Options.getMaxQueuedSize.
	maxQueuedGroupCount = 32
	// initialExpansion keeps the groups small until the resolver has measured one.
	initialExpansion = 64
)

// prefetchVersion tells a decoder what its prefetched rows can be trusted for. The resolver advances each
// field after the change is applied, and a decoder reads both before it opens its view.
type prefetchVersion struct {
	// generation is replaced after each change that bypasses the pending rows: DDL, ingestion and invalidation.
	generation atomic.Pointer[knownRows]
	// appliedSequence is the sequence number of the last applied batch.
	appliedSequence atomic.Uint64
	pendingIndex    *pendingIndex
}

// groupReader is the read stage. It starts one decoder for each group.
type groupReader struct {
	// groups is closed when the stream ends, and err then has the cause.
	groups chan *group
	err    error
	// heartbeatCount increases while the source has nothing more to send.
	heartbeatCount atomic.Uint64
	// expansion is the recent number of row bytes for each logged byte, which is 1 with full images.
	expansion atomic.Int64

	*Follower
	server          serverProcess
	prefetchVersion *prefetchVersion
	queuedSize      *semaphore.Weighted
	goroutines      sync.WaitGroup
	current         *group
	commitJoiner    commitJoiner
	joiner          partJoiner
	relayQueue      *relayQueue

	// mutex protects waitingGroups and each send on groups. waitingGroups did not fit into the read-ahead, and have no decoder yet.
	// release queues them, so the resolver never finds groups empty while one waits.
	mutex         sync.Mutex
	waitingGroups []*group
	// released signals a call of release. isStalled means that none came for relayInterval while a group waited.
	released  chan struct{}
	isStalled atomic.Bool
}

// transactionStream returns transactions in commit order.
type transactionStream interface {
	Next() (*binlog.Transaction, error)
	// SetBeforeWait sets a function that Next calls each time that it has used up what was received.
	SetBeforeWait(func())
	ServerVersion() int
	Close()
}

func startGroupReader(ctx context.Context, stream transactionStream, follower *Follower, server serverProcess, prefetchVersion *prefetchVersion, relayQueue *relayQueue) *groupReader {
	reader := &groupReader{
		groups: make(chan *group, maxQueuedGroupCount), Follower: follower, server: server, prefetchVersion: prefetchVersion, relayQueue: relayQueue,
		released: make(chan struct{}, 1), queuedSize: semaphore.NewWeighted(follower.options.getMaxQueuedSize()), joiner: partJoiner{maxSize: int(follower.options.getMaxQueuedSize() / 2)},
	}
	reader.expansion.Store(initialExpansion)
	stream.SetBeforeWait(func() { reader.dispatchGroup(ctx) })
	reader.goroutines.Go(func() {
		reader.err = reader.readStream(ctx, stream)
		reader.dispatchGroup(ctx)
		reader.waitUntilQueued(ctx, nil)
		reader.mutex.Lock()
		defer reader.mutex.Unlock()
		reader.waitingGroups = nil
		close(reader.groups)
	})
	return reader
}

func (r *groupReader) readStream(ctx context.Context, stream transactionStream) error {
	// A group that was dropped because ctx ended must be the last one.
	for isFirst := true; ; isFirst = false {
		transaction, err := stream.Next()
		if ctx.Err() != nil {
			r.current = nil
			return context.Cause(ctx)
		}
		if err != nil {
			if incomplete, isIncomplete := errors.AsType[*binlog.IncompleteError](err); isIncomplete {
				r.options.Progress.addKnownGTID(incomplete.GTID)
			}
			return err
		}
		// A load balancer may lead the binlog's connection to another cluster than that of inspectServer.
		if r.server.isCluster && transaction.Kind != binlog.KindHeartbeat && gtid.FormatUUID(transaction.GTID.UUID) != r.server.uuid {
			return fmt.Errorf("the source's address leads to the cluster %s too: %w", transaction.GTID.Source, source.ErrRetry)
		}
		if isFirst {
			r.options.Progress.setConnected()
		}
		r.options.Feed.Publish(transaction)
		if transaction.Kind == binlog.KindHeartbeat {
			if transaction.IsIdle {
				r.heartbeatCount.Add(1)
			}
			continue
		}
		if isStopTimeReached(r.options.replay, transaction) {
			return errStopTimeReached
		}
		if r.options.replay != nil && transaction.FollowsSource && r.options.Until.Contains(transaction.GTID) {
			return ErrPurged
		}
		r.options.Progress.addKnownGTID(transaction.GTID)
		// A replay has no readers, and checks its target between the GTIDs of a commit.
		if r.options.replay == nil {
			if transaction = r.commitJoiner.addPart(transaction); transaction == nil {
				continue
			}
		}
		if !transaction.HasMore {
			id := new(transaction.GTID)
			r.options.Progress.lastReceivedGTID.Store(id)
			if transaction.Statement == nil || !transaction.Statement.IsTemporaryTableDrop() {
				r.options.Progress.lastChangeGTID.Store(id)
			}
		}
		for _, joined := range r.joiner.addPart(transaction) {
			r.relayQueue.add(joined)
			r.addTransaction(ctx, joined)
		}
	}
}

func (r *groupReader) addTransaction(ctx context.Context, transaction *binlog.Transaction) {
	if r.current == nil {
		r.current = &group{decoded: make(chan struct{})}
	}
	r.current.transactions = append(r.current.transactions, decodedTransaction{Transaction: transaction})
	r.current.size += transaction.Size
	r.current.expandedSize += int64(transaction.Size) * r.expansion.Load()
	if r.current.expandedSize >= r.options.getMaxGroupSize() {
		r.dispatchGroup(ctx)
	}
}

func (r *groupReader) dispatchGroup(ctx context.Context) {
	dispatched := r.current
	r.current = nil
	if dispatched == nil || ctx.Err() != nil {
		return
	}
	r.mutex.Lock()
	r.waitingGroups = append(r.waitingGroups, dispatched)
	r.mutex.Unlock()
	// Only what is read can reach the relay log, so the reader passes a stalled resolver while relayQueue keeps every transaction.
	r.waitUntilQueued(ctx, r.relayQueue)
}

// waitUntilQueued returns once no group waits, ctx has ended, or the resolver is stalled and relayQueue is complete.
func (r *groupReader) waitUntilQueued(ctx context.Context, relayQueue *relayQueue) {
	for ctx.Err() == nil && !r.queueWaitingGroups() && (!r.isStalled.Load() || !relayQueue.isComplete()) {
		select {
		case <-r.released:
		case <-time.After(relayInterval):
			r.isStalled.Store(true)
		case <-ctx.Done():
		}
	}
}

// queueWaitingGroups starts the decoders of the groups that fit into the read-ahead, and reports whether no group remains.
func (r *groupReader) queueWaitingGroups() (isEmpty bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.waitingGroups) > 0 && len(r.groups) < cap(r.groups) && r.queuedSize.TryAcquire(r.getWeight(r.waitingGroups[0])) {
		queued := r.waitingGroups[0]
		r.waitingGroups[0], r.waitingGroups = nil, r.waitingGroups[1:]
		queued.generation = r.prefetchVersion.generation.Load()
		queued.appliedSequence = r.prefetchVersion.appliedSequence.Load()
		r.groups <- queued
		r.goroutines.Go(func() { r.decodeGroup(queued) })
	}
	return len(r.waitingGroups) == 0
}

func (r *groupReader) decodeGroup(queued *group) {
	defer close(queued.decoded)
	view := r.epoch.Machine().View()
	defer view.Close()
	decodeTransactions(queued.transactions, &r.options, view.Catalog)
	maxPrefetchSize := 2 * int(max(r.getWeight(queued), r.options.getMaxGroupSize()))
	prefetchRows(queued.transactions, view.Reader, queued.generation, maxPrefetchSize, func(key []byte) bool {
		return r.prefetchVersion.pendingIndex.isChangedAfter(key, queued.appliedSequence)
	})
}

func (r *groupReader) getWeight(queued *group) int64 {
	return min(queued.expandedSize, r.options.getMaxQueuedSize())
}

// release returns the read-ahead that a resolved group used. Its partial images changed unloggedSize bytes of stored rows.
func (r *groupReader) release(resolved *group, unloggedSize int) {
	r.expansion.Store(estimateExpansion(r.expansion.Load(), resolved.size, unloggedSize))
	r.queuedSize.Release(r.getWeight(resolved))
	r.isStalled.Store(false)
	r.queueWaitingGroups()
	select {
	case r.released <- struct{}{}:
	default:
	}
}

// wait returns when every goroutine has ended. The stream's context must have ended.
func (r *groupReader) wait() { r.goroutines.Wait() }

// group is a run of consecutive transactions that one goroutine decodes.
type group struct {
	transactions []decodedTransaction
	// size counts logged bytes, and expandedSize also the estimate of the stored rows that they change.
	size         int
	expandedSize int64
	// decoded is closed when the decoder has finished.
	decoded         chan struct{}
	generation      *knownRows
	appliedSequence uint64
}
