package txn

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkLockTable takes and releases the locks of a transaction that updates two rows and inserts one in each of four tables.
func BenchmarkLockTable(b *testing.B) {
	lockRows := func(scope *lockScope, states []*tableState) {
		acquire := func(key []byte, mode modeSet) {
			if _, err := scope.acquire(context.Background(), key, mode, time.Minute); err != nil {
				b.Error(err)
			}
		}
		var buffer [16]byte
		for tableID, state := range states {
			acquire(append(append(buffer[:0], tableLockPrefix...), byte(tableID)), modeIntentExclusive)
			var key []byte
			for range 3 {
				key = binary.BigEndian.AppendUint64(append(buffer[:0], 'r', byte(tableID)), rand.Uint64())
				acquire(key, modeExclusive)
			}
			if _, err := scope.addIntents(state, []string{string(key)}, nil); err != nil {
				b.Error(err)
			}
		}
		acquire([]byte(globalLockKey), modeIntentExclusive)
	}
	for _, openCount := range []int{0, 32, 2000} {
		b.Run(fmt.Sprintf("%d open transactions", openCount), func(b *testing.B) {
			table := newLockTable(nil)
			var states []*tableState
			for tableID := range uint32(4) {
				states = append(states, &tableState{locks: table.getTableLocks(tableID)})
			}
			for range openCount {
				lockRows(&lockScope{table: table, session: &Session{}}, states)
			}
			b.ReportAllocs()
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for session := (&Session{}); iterations.Next(); {
					scope := &lockScope{table: table, session: session}
					lockRows(scope, states)
					scope.release()
				}
			})
		})
	}
}
