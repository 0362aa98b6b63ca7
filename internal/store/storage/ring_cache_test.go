package storage

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRingCacheReturnsLastValueOrNoneAndRetainsUsedRecord(t *testing.T) {
	type modelKey struct {
		kind   recordKind
		number int
	}
	shard, random, values := &newRingCache(minRingShardSize)[0], rand.New(rand.NewPCG(1, 1)), map[modelKey][]byte{}
	usedKey := newCacheKey(recordOfRow, []byte("used"))
	shard.storeRecord(usedKey, 2, nil)
	hitCount := 0
	for step := range 30_000 {
		drawn := modelKey{recordKind(random.IntN(2)), random.IntN(200)}
		key := newCacheKey(drawn.kind, encodeNumberedKey(drawn.number/3))
		key.bytes = encodeNumberedKey(drawn.number) // Six keys share each hash.
		switch operation := random.IntN(10); {
		case operation == 0:
			shard.removeRecord(key)
			delete(values, drawn)
		case operation < 5:
			values[drawn] = bytes.Repeat([]byte{byte(step)}, random.IntN(1+(maxRecordSize+1000)>>random.IntN(12)))
			shard.storeRecord(key, uint64(len(values[drawn])), values[drawn])
		default:
			if record := shard.findRecord(key); record != nil {
				expected, exists := values[drawn]
				require.True(t, exists && bytes.Equal(expected, record.value()) && record.version() == uint64(len(expected)), "step %d", step)
				hitCount++
			}
		}
		require.NotNil(t, shard.findRecord(usedKey), "step %d", step)
	}
	require.Greater(t, hitCount, 1000)
}
