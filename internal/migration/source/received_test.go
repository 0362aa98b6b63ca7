package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

func newSet(numbers ...int) (set gtid.Set) {
	for _, number := range numbers {
		set.Add(gtid.GTID{Number: uint64(number)})
	}
	return set
}

func newBuffer(capacity int, numbers ...int) *transactionBuffer {
	buffer := &transactionBuffer{limitBytes: int64(capacity) * transactionOverheadBytes}
	for _, number := range numbers {
		buffer.add(&binlog.Transaction{GTIDEvent: binlog.GTIDEvent{GTID: gtid.GTID{Number: uint64(number)}}})
	}
	return buffer
}

func TestReceivedTransactionsHaveNoGap(t *testing.T) {
	for name, test := range map[string]struct {
		earlier, later, expectedEarlier, expectedLater *transactionBuffer
		isPrefix                                       bool
	}{
		"complete":     {newBuffer(2, 1, 2), newBuffer(2, 3, 4), newBuffer(3, 1, 2, 3), newBuffer(1, 4), true},
		"overflowed":   {newBuffer(1, 1, 2), newBuffer(2, 3, 4), newBuffer(1, 1), newBuffer(1, 4), true},
		"parts":        {newBuffer(3, 1, 2, 3), newBuffer(3, 3, 4, 4), newBuffer(4, 1, 2, 3, 3), newBuffer(2, 4, 4), true},
		"out of order": {newBuffer(2, 1, 2), newBuffer(2, 4, 3), newBuffer(2, 1, 2), newBuffer(2, 4, 3), false},
	} {
		require.Equal(t, test.isPrefix, test.later.movePrefix(newSet(1, 2, 3), test.earlier), name)
		require.Equal(t, test.expectedEarlier.transactions, test.earlier.transactions, name)
		require.Equal(t, test.expectedLater.transactions, test.later.transactions, name)
	}
}

func TestCacheServesOnlyItsPositionAndOnlyOnce(t *testing.T) {
	var cache TransactionCache
	received := &ReceivedTransactions{gtidSet: newSet(1), transactions: newBuffer(1, 2).transactions}
	for _, gtidSet := range []gtid.Set{newSet(), newSet(1, 2)} {
		cache.Store(received)
		require.Nil(t, cache.Take(gtidSet))
	}
	cache.Store(received)
	require.Same(t, received, cache.Take(newSet(1)))
	require.Nil(t, cache.Take(newSet(1)))
}

func TestRestrictionEndsAtTheFirstLostTransaction(t *testing.T) {
	received := &ReceivedTransactions{transactions: newBuffer(3, 1, 2, 3).transactions}
	require.Equal(t, newBuffer(1, 1).transactions, received.RestrictTo(newSet(1, 3)).transactions)
}
