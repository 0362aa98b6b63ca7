package source

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

// The memory of a binlog.Transaction beyond its Size.
const (
	transactionOverheadBytes = 512
	rowsEventOverheadBytes   = 256
)

// ErrEndOfReceived is the end of ReceivedTransactions. The source has the later transactions.
var ErrEndOfReceived = errors.New("the received transactions have ended")

// ReceivedTransactions are the first transactions after a snapshot's set, in commit order. The snapshot receives
// them to detect DDL, and keeps them so that the source need not send them to the stream again. The last may be incomplete.
type ReceivedTransactions struct {
	gtidSet       gtid.Set
	serverVersion int
	transactions  []*binlog.Transaction
	// watcher, if set, has the transactions until collect is called.
	watcher *definitionWatcher
}

// collect ends the buffering of r.watcher, and takes what that has received.
func (r *ReceivedTransactions) collect() {
	if r != nil && r.watcher != nil {
		r.watcher.useBuffer(func(buffer *transactionBuffer) { r.transactions, *buffer = buffer.transactions, transactionBuffer{} })
		r.watcher = nil
	}
}

// EstimateTransactionMemory returns a number of bytes.
func EstimateTransactionMemory(transaction *binlog.Transaction) int {
	return transaction.Size + transactionOverheadBytes + len(transaction.RowsEvents)*rowsEventOverheadBytes
}

// Next is BinlogStream.Next.
func (r *ReceivedTransactions) Next() (*binlog.Transaction, error) {
	if r.collect(); len(r.transactions) == 0 {
		return nil, ErrEndOfReceived
	}
	next := r.transactions[0]
	r.transactions[0], r.transactions = nil, r.transactions[1:]
	return next, nil
}

// RestrictTo drops the first transaction that set lacks, and all later ones. r may be nil.
func (r *ReceivedTransactions) RestrictTo(set gtid.Set) *ReceivedTransactions {
	if r.collect(); r != nil {
		r.transactions = r.transactions[:countPrefixWithin(r.transactions, set)]
	}
	return r
}

func countPrefixWithin(transactions []*binlog.Transaction, set gtid.Set) (count int) {
	for count < len(transactions) && set.Contains(transactions[count].GTID) {
		count++
	}
	return count
}

// SetBeforeWait does nothing, because Next never waits.
func (r *ReceivedTransactions) SetBeforeWait(func()) {}

// ServerVersion is BinlogStream.ServerVersion.
func (r *ReceivedTransactions) ServerVersion() int { return r.serverVersion }

// Close does nothing.
func (r *ReceivedTransactions) Close() {}

// TransactionCache passes ReceivedTransactions from the load to the stream. A nil cache is always empty.
type TransactionCache struct {
	received atomic.Pointer[ReceivedTransactions]
}

// Store replaces the content with received, which may be nil.
func (c *TransactionCache) Store(received *ReceivedTransactions) {
	if received.collect(); c != nil {
		c.received.Store(received)
	}
}

// Take empties the cache. It returns the content only if that starts exactly at position.
func (c *TransactionCache) Take(gtidSet gtid.Set) *ReceivedTransactions {
	if c == nil {
		return nil
	}
	if received := c.received.Swap(nil); received != nil && len(received.transactions) > 0 && received.gtidSet.Equal(gtidSet) {
		return received
	}
	return nil
}

// transactionBuffer keeps the first transactions that it is given, up to limitBytes.
type transactionBuffer struct {
	transactions []*binlog.Transaction
	// offeredBytes also counts the transactions that were not kept.
	offeredBytes, limitBytes int64
}

func (b *transactionBuffer) add(transaction *binlog.Transaction) {
	b.offeredBytes += int64(EstimateTransactionMemory(transaction))
	if !b.hasOverflowed() {
		b.transactions = append(b.transactions, transaction)
	}
}

func (b *transactionBuffer) hasOverflowed() bool { return b.offeredBytes > b.limitBytes }

// takeAll returns the content and leaves b empty.
func (b *transactionBuffer) takeAll() transactionBuffer {
	taken := *b
	*b = transactionBuffer{limitBytes: b.limitBytes}
	return taken
}

// movePrefix removes the first transactions of b while set contains them, and appends them to earlier unless that has a gap at its end.
// It reports whether set contains none of the others.
func (b *transactionBuffer) movePrefix(set gtid.Set, earlier *transactionBuffer) bool {
	count := countPrefixWithin(b.transactions, set)
	if !earlier.hasOverflowed() {
		earlier.transactions = append(earlier.transactions, b.transactions[:count]...)
	}
	b.transactions = slices.Delete(b.transactions, 0, count)
	return !slices.ContainsFunc(b.transactions, func(later *binlog.Transaction) bool { return set.Contains(later.GTID) })
}

// TakeReceived returns the transactions after the set of s. A retained watcher adds to them until they are restricted or stored.
// Renew invalidates the result.
func (s *Snapshot) TakeReceived() *ReceivedTransactions {
	return &ReceivedTransactions{gtidSet: s.GTIDSet, serverVersion: s.watcher.serverVersion, watcher: s.watcher}
}

// IsReceiveBufferNearlyFull reports whether s still has all transactions after its set, and will soon have to drop some.
func (s *Snapshot) IsReceiveBufferNearlyFull() (isNearlyFull bool) {
	s.watcher.useBuffer(func(buffer *transactionBuffer) {
		isNearlyFull = !buffer.hasOverflowed() && buffer.offeredBytes > buffer.limitBytes*7/8
	})
	return isNearlyFull
}
