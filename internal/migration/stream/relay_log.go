package stream

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// A source that is lost cannot send a transaction again. So when received transactions wait, as behind a table lock or DDL,
// the leader replicates them in records, the relay log. Any leader that cannot reach the source applies them from there.
// A stream that applies its backlog within maxUnrelayedAge writes no relay log: replicating would take about as long.

const (
	relayRecordPrefix = "migration/relay/"
	// relayInterval is the time without an applied transaction after which the backlog is replicated.
	relayInterval = 250 * time.Millisecond
	// maxUnrelayedAge is the age of a received transaction at which the backlog of an advancing stream is replicated.
	maxUnrelayedAge = 2 * time.Second
	// maxRelayBytes bounds the backlog that is kept and replicated, because every member has the records in memory.
	maxRelayBytes = 32 << 20
	// maxSegmentBytes is exceeded only by a segment of one transaction.
	maxSegmentBytes = 1 << 20
)

// relaySegment is the value of one record. It continues the applied set Base of the source at Address.
type relaySegment struct {
	Address, ServerUUID           string
	StartTime, ZoneChangeTime     int64
	IsMySQL, IsMySQL57, IsCluster bool
	ServerVersion                 int
	// End is Base with the GTIDs of Transactions.
	Base, End    string
	Transactions []byte
	// ChunkCount is 0 except in the record relayCopyRecordName.
	ChunkCount uint64
	// base and end are parsed by readRelaySegment.
	base, end gtid.Set
}

func (s relaySegment) encodeRecord(name string) (logentry.RecordWrite, error) {
	var value bytes.Buffer
	err := gob.NewEncoder(&value).Encode(s)
	return logentry.RecordWrite{Name: name, Value: value.Bytes()}, err
}

func readRelaySegment(state *statemachine.State, name string) (segment relaySegment, err error) {
	if err := gob.NewDecoder(bytes.NewReader(state.Record(name))).Decode(&segment); err != nil {
		return segment, fmt.Errorf("decode record %s: %w", name, err)
	}
	var baseError, endError error
	segment.base, baseError = gtid.Parse(segment.Base)
	if segment.end, endError = gtid.Parse(segment.End); baseError != nil || endError != nil {
		return segment, fmt.Errorf("decode record %s: invalid GTID set", name)
	}
	return segment, nil
}

// formatRelayRecordName orders the segments by their End, also those of successive connections.
func formatRelayRecordName(end gtid.Set) string {
	return fmt.Sprintf("%s%020d", relayRecordPrefix, end.Count())
}

// findRelaySegments returns the segments that continue the applied set of state, in order.
func findRelaySegments(state *statemachine.State, address string) (segments []relaySegment, err error) {
	var names []string
	for name := range state.ScanRecords(relayRecordPrefix) {
		names = append(names, name)
	}
	if slices.Sort(names); state.Record(relayCopyRecordName) != nil {
		names = append(names, relayCopyRecordName)
	}
	stored := make([]relaySegment, len(names))
	for index, name := range names {
		if stored[index], err = readRelaySegment(state, name); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(stored, func(a, b relaySegment) int { return cmp.Compare(a.end.Count(), b.end.Count()) })
	reached := state.SourceGTIDSet()
	for _, segment := range stored {
		if segment.Address == address && reached.ContainsSet(segment.base) && segment.end.ContainsSet(reached) && !segment.end.Equal(reached) {
			segments, reached = append(segments, segment), segment.end
		}
	}
	return segments, nil
}

// HasRelayedTransactions reports whether a Follower of the source at address can advance state without that source.
func HasRelayedTransactions(state *statemachine.State, address string) bool {
	segments, _ := findRelaySegments(state, address) // The Follower reports this error.
	return len(segments) > 0
}

// AddRelayLogDeletion makes transaction remove the relay log of state.
func AddRelayLogDeletion(transaction *logentry.Transaction, state *statemachine.State) {
	if transaction.Records = append(transaction.Records, listRelayRecordDeletions(state)...); state.Record(relayCopyRecordName) != nil {
		addRelayCopyDeletion(transaction)
	}
}

// listRelayRecordDeletions returns the writes that remove the segments of state other than the copy.
func listRelayRecordDeletions(state *statemachine.State) (deletions []logentry.RecordWrite) {
	for name := range state.ScanRecords(relayRecordPrefix) {
		deletions = append(deletions, logentry.RecordWrite{Name: name})
	}
	return deletions
}

func (f *Follower) usesRelayLog() bool {
	return f.options.Until == nil && f.options.replay == nil && f.epoch.State().AccessPolicy.Mode != logentry.AccessLoading
}

// discardForeignRelayLog precedes the first transaction of a connection to server. A source that has restarted may be restored, and give
// the relayed GTIDs to other transactions. If it is not, it sends them again.
func (f *Follower) discardForeignRelayLog(ctx context.Context, server serverProcess) error {
	state := f.epoch.Machine().State()
	var deletion logentry.Transaction
	if AddRelayLogDeletion(&deletion, state); len(deletion.Records) == 0 || f.options.replay != nil {
		return nil
	}
	segments, _ := findRelaySegments(state, f.options.Source.Address) // Records that do not decode are deleted.
	if len(segments) > 0 && server.startTime != 0 && !slices.ContainsFunc(segments, func(segment relaySegment) bool {
		return segment.ServerUUID != server.uuid || segment.StartTime != server.startTime
	}) {
		// A reset of the binlog needs no restart.
		if executed, err := source.ReadExecutedGTIDSet(ctx, f.options.Source); err != nil || executed.ContainsSet(segments[len(segments)-1].end) {
			return err
		}
	}
	return f.epoch.Commit(ctx, &deletion)
}

// applyRelayLog returns cause, the failure to reach the source, if the relay log has nothing to apply.
func (f *Follower) applyRelayLog(ctx context.Context, cause error) error {
	if !f.usesRelayLog() || !source.IsTransient(cause) {
		return cause
	}
	state := f.epoch.Machine().State()
	segments, err := findRelaySegments(state, f.options.Source.Address)
	if err != nil {
		return err
	} else if len(segments) == 0 {
		return cause
	}
	gtidSet, first := state.SourceGTIDSet(), segments[0]
	f.options.Logger.Warn("the source is unreachable; applying the transactions that the cluster has received",
		"transaction_count", segments[len(segments)-1].end.Subtract(gtidSet).Count())
	server := serverProcess{
		uuid: first.ServerUUID, startTime: first.StartTime, zoneChangeTime: first.ZoneChangeTime,
		isMySQL: first.IsMySQL, lacksCommitTimes: first.IsMySQL57, isCluster: first.IsCluster,
	}
	streamContext, cancel := context.WithCancel(ctx)
	defer cancel()
	resolver := newResolver(f, gtidSet)
	resolver.server, resolver.monitoredUUID, resolver.connectionContext, resolver.readsRelayLog = server, f.options.Progress.sourceUUID.Load(), streamContext, true
	received := &relayStream{machine: f.epoch.Machine(), serverVersion: first.ServerVersion, segments: segments, reached: gtidSet.Clone()}
	return resolver.resolveStream(ctx, received, nil, cancel)
}

// relayQueue has the transactions that one connection has received and that may be unapplied. A nil queue keeps nothing.
type relayQueue struct {
	mutex   sync.Mutex
	entries []relayEntry
	size    int
	// omittedCount is the number of entries without a transaction.
	omittedCount int
	// joiner has the start of a transaction that the stream applies in parts, because the relay log has only whole ones.
	joiner partJoiner
}

// relayEntry has no transaction if it stands for those up to id that were too large to keep.
// digest and receiveTime are then those of the last part.
type relayEntry struct {
	id          gtid.GTID
	digest      uint64
	transaction *binlog.Transaction
	size        int
	receiveTime time.Time
}

func (q *relayQueue) add(part *binlog.Transaction) {
	if q == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.joiner.maxSize = maxRelayBytes - q.size
	for _, transaction := range q.joiner.addPart(part) {
		q.addEntry(transaction)
	}
}

func (q *relayQueue) addEntry(transaction *binlog.Transaction) {
	size, lastIndex := source.EstimateTransactionMemory(transaction), len(q.entries)-1
	entry := relayEntry{id: transaction.GTID, digest: transaction.Digest, receiveTime: time.Now()}
	switch {
	case !transaction.HasMore && !transaction.IsContinuation && q.size+size <= maxRelayBytes:
		entry.transaction, entry.size = transaction, size
		q.entries, q.size = append(q.entries, entry), q.size+size
	case lastIndex >= 0 && q.entries[lastIndex].transaction == nil:
		q.entries[lastIndex] = entry
	default:
		q.entries, q.omittedCount = append(q.entries, entry), q.omittedCount+1
	}
}

// isComplete reports whether q has every received transaction that may be unapplied.
func (q *relayQueue) isComplete() bool {
	if q == nil {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.omittedCount == 0
}

// removeApplied drops the transactions of applied, and reports whether none remains.
func (q *relayQueue) removeApplied(applied gtid.Set) (isEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.entries) > 0 && applied.Contains(q.entries[0].id) {
		if q.size -= q.entries[0].size; q.entries[0].transaction == nil {
			q.omittedCount--
		}
		q.entries[0], q.entries = relayEntry{}, q.entries[1:]
	}
	return len(q.entries) == 0
}

// isOverdue reports whether the first transaction has waited for maxUnrelayedAge.
func (q *relayQueue) isOverdue() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.entries) > 0 && q.entries[0].transaction != nil && time.Since(q.entries[0].receiveTime) >= maxUnrelayedAge
}

// findWaitingOmission returns the last entry without a transaction if base lacks it, and no part of it has arrived for maxUnrelayedAge.
func (q *relayQueue) findWaitingOmission(base gtid.Set) (omission relayEntry, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := len(q.entries) - 1; q.omittedCount > 0 && index >= 0; index-- {
		if entry := q.entries[index]; entry.transaction == nil {
			return entry, !base.Contains(entry.id) && time.Since(entry.receiveTime) >= maxUnrelayedAge
		}
	}
	return relayEntry{}, false
}

// listNextSegment returns the transactions that directly follow base. isFull means that a later entry is left out.
func (q *relayQueue) listNextSegment(base gtid.Set) (transactions []*binlog.Transaction, isFull bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	size := 0
	for _, entry := range q.entries {
		if base.Contains(entry.id) {
			continue
		}
		if size += entry.size; entry.transaction == nil || len(transactions) > 0 && size > maxSegmentBytes {
			return transactions, true
		}
		transactions = append(transactions, entry.transaction)
	}
	return transactions, false
}

// relayWriter maintains the relay log during one connection to the source.
type relayWriter struct {
	*Follower
	queue *relayQueue
	// template has the fields that all segments share.
	template relaySegment
	// written is the End of the last segment.
	written        gtid.Set
	nextCopyTime   time.Time
	copyRetryDelay time.Duration
}

// startRelayWriter returns a nil queue if the Follower has no relay log.
func (f *Follower) startRelayWriter(ctx context.Context, server serverProcess, serverVersion int) (queue *relayQueue, stop func()) {
	if !f.usesRelayLog() {
		return nil, func() {}
	}
	writer := &relayWriter{Follower: f, queue: &relayQueue{}, template: relaySegment{
		Address: f.options.Source.Address, ServerUUID: server.uuid, StartTime: server.startTime, ZoneChangeTime: server.zoneChangeTime,
		IsMySQL: server.isMySQL, IsMySQL57: server.lacksCommitTimes, IsCluster: server.isCluster, ServerVersion: serverVersion,
	}}
	return writer.queue, poll.StartGoroutine(ctx, writer.run)
}

func (w *relayWriter) run(ctx context.Context) {
	var previous gtid.Set
	for wasEmpty := true; poll.Sleep(ctx, relayInterval) == nil; {
		state := w.epoch.Machine().State()
		applied := state.SourceGTIDSet()
		isEmpty := w.queue.removeApplied(applied)
		var err error
		if !wasEmpty && applied.Equal(previous) || w.queue.isOverdue() {
			err = w.writeSegments(ctx)
		} else if deletions := listRelayRecordDeletions(state); len(deletions) > 0 && applied.ContainsSet(w.written) &&
			!HasRelayedTransactions(state, w.template.Address) { // An earlier connection may have relayed more than this one.
			err = w.epoch.Commit(ctx, &logentry.Transaction{Records: deletions})
		}
		if err = cmp.Or(err, w.updateCopy(ctx, state)); err != nil && ctx.Err() == nil {
			w.options.Logger.Warn("received transactions could not be replicated", "error", err)
		}
		previous, wasEmpty = applied, isEmpty
	}
}

// writeSegments ends with the first segment that is not full, because a busy source sends more during each commit.
func (w *relayWriter) writeSegments(ctx context.Context) error {
	for {
		applied := w.epoch.Machine().State().SourceGTIDSet()
		w.queue.removeApplied(applied)
		base := applied.Union(w.written)
		transactions, isFull := w.queue.listNextSegment(base)
		if len(transactions) == 0 {
			return nil
		}
		segment, end := w.template, base.Clone()
		for _, transaction := range transactions {
			for id := range transaction.ScanGTIDs {
				end.Add(id)
			}
		}
		encoded, err := binlog.EncodeTransactions(transactions)
		if err != nil {
			return err
		}
		segment.Base, segment.End, segment.Transactions = base.String(), end.String(), encoded
		record, err := segment.encodeRecord(formatRelayRecordName(end))
		if err != nil {
			return err
		}
		records := slices.DeleteFunc(listRelayRecordDeletions(w.epoch.Machine().State()), func(old logentry.RecordWrite) bool {
			return old.Name > formatRelayRecordName(applied)
		})
		records = append(records, record)
		if err := w.epoch.Commit(ctx, &logentry.Transaction{Records: records}); err != nil {
			return err
		}
		w.options.Logger.Debug("replicated received transactions", "gtid_set", segment.End)
		if w.written = end; !isFull {
			return nil
		}
	}
}
