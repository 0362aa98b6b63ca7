package txn

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/commit/committest"
)

func requireNoLocks(t *testing.T, table *lockTable) {
	require.Empty(t, table.waiting)
	table.visitShards(func(shard *lockShard) { assert.Empty(t, shard.locks) })
	assert.False(t, slices.ContainsFunc(table.slots[:], func(slot lockSlot) bool { return slot.inlineLock != nil || slot.overflowCount != 0 }))
}

func TestIndexedHoldersConflictLikeAListOfModes(t *testing.T) {
	table, random := newLockTable(nil), rand.New(rand.NewPCG(1, 2))
	scopes, heldModes := make([]*lockScope, 3*maxUnindexedHolderCount), make([]modeSet, 3*maxUnindexedHolderCount)
	for i := range scopes {
		scopes[i] = &lockScope{table: table, session: &Session{}}
	}
	indexedGrantCounts := map[modeSet]int{}
	for step := range 100_000 {
		// The number of holders rises and falls in turn.
		index, releasePercent := random.IntN(len(scopes)), []int{10, 98}[step/500%2]
		if random.IntN(100) < releasePercent {
			scopes[index].release()
			heldModes[index] = 0
			continue
		}
		mode, isExpected := modeSet(1)<<random.IntN(4), true
		for other, modes := range heldModes {
			isExpected = isExpected && (other == index || modes&mode.getConflicts() == 0)
		}
		granted, err := scopes[index].acquire(t.Context(), []byte(tableLockPrefix+"t"), mode, 0)
		require.Equal(t, isExpected, err == nil, "step %d", step)
		if granted.lock != nil {
			if heldModes[index] |= mode; granted.lock.index != nil {
				indexedGrantCounts[mode]++
			}
		}
	}
	for _, mode := range []modeSet{modeIntentShared, modeIntentExclusive, modeShared} {
		require.Positive(t, indexedGrantCounts[mode], "mode %d", mode)
	}
	for _, scope := range scopes {
		scope.release()
	}
	requireNoLocks(t, table)
}

func TestShardedLocksExcludeAndEveryDeadlockIsDetected(t *testing.T) {
	const workerCount, transactionCount, keyCount = 24, 300, 40
	table := newLockTable(committest.Start(t).WaitForEpoch(t))
	// TryLock and TryRLock fail only if the table has granted conflicting modes.
	var rows [keyCount]sync.RWMutex
	runTransaction := func(scope *lockScope, random *rand.Rand) {
		defer scope.release()
		tableMode := modeIntentExclusive
		if random.IntN(100) == 0 {
			tableMode = modeExclusive
		}
		_, err := scope.acquire(t.Context(), []byte(tableLockPrefix+"t"), tableMode, time.Minute)
		assert.NoError(t, err)
		for _, key := range random.Perm(keyCount)[:4] {
			mode, tryLock, unlock := modeExclusive, rows[key].TryLock, rows[key].Unlock
			if random.IntN(2) == 0 {
				mode, tryLock, unlock = modeShared, rows[key].TryRLock, rows[key].RUnlock
			}
			if _, err := scope.acquire(t.Context(), fmt.Append(nil, "row", key), mode, time.Minute); err != nil {
				assert.ErrorIs(t, err, ErrDeadlock)
				return
			}
			if assert.True(t, tryLock(), "key %d has conflicting holders", key) {
				defer unlock()
			}
			runtime.Gosched()
		}
	}
	var workers sync.WaitGroup
	manager := &Manager{}
	for seed := range uint64(workerCount) {
		workers.Go(func() {
			scope, random := &lockScope{table: table, session: manager.NewSession(seed)}, rand.New(rand.NewPCG(seed, 0))
			for range transactionCount {
				runTransaction(scope, random)
			}
		})
	}
	workers.Wait()
	requireNoLocks(t, table)
}
