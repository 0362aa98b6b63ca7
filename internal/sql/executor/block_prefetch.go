package executor

import (
	"math/big"

	"github.com/transload/transload/internal/store/storage"
)

const (
	// Prefetching begins after minPrefetchBatchCount batches, and stays prefetchDistance batches ahead of the scan.
	minPrefetchBatchCount, prefetchDistance = 32, 6
	// prefetchStepSize is below the size of a block, so that a seek for each step meets nearly every block.
	prefetchStepSize = 12 << 10
	// extrapolatedKeySize is the length of the prefix of a key that is read as a number.
	extrapolatedKeySize = 48
)

// keyPredictor extrapolates the keys of a scan. Workers seek to them, and so read and decompress blocks in parallel that the one
// iterator of the scan then finds in the block cache. A wrong prediction costs time only.
type keyPredictor struct {
	batchCount int
	// width is the difference between the last and the first key of the previous batch. frontier is the last predicted key.
	width, frontier big.Int
}

func convertKeyToNumber(key []byte) *big.Int {
	var prefix [extrapolatedKeySize]byte
	copy(prefix[:], key)
	return new(big.Int).SetBytes(prefix[:])
}

// predictKeys takes the ends and the size of the next batch. It returns no keys unless the last two batches have similar widths.
func (p *keyPredictor) predictKeys(firstKey, lastKey []byte, size int) (keys [][]byte) {
	last := convertKeyToNumber(lastKey)
	width := new(big.Int).Sub(last, convertKeyToNumber(firstKey))
	change := new(big.Int).Sub(width, &p.width)
	p.width.Set(width)
	if p.batchCount++; p.batchCount < minPrefetchBatchCount || change.Lsh(change, 1).CmpAbs(width) >= 0 {
		return nil
	}
	extrapolateKey := func(batchCount int64) *big.Int {
		key := big.NewInt(batchCount)
		return key.Add(last, key.Mul(key, width))
	}
	start, end, direction := extrapolateKey(1), extrapolateKey(prefetchDistance), width.Sign()
	if p.frontier.Cmp(start) != direction || p.frontier.Cmp(extrapolateKey(2*prefetchDistance)) == direction {
		p.frontier.Set(start)
	}
	stepCount := size/prefetchStepSize + 1
	step := new(big.Int).Quo(width, big.NewInt(int64(stepCount)))
	for len(keys) < 2*stepCount && end.Cmp(&p.frontier) == direction && p.frontier.Sign() > 0 && p.frontier.BitLen() <= 8*extrapolatedKeySize {
		keys = append(keys, p.frontier.FillBytes(make([]byte, extrapolatedKeySize)))
		p.frontier.Add(&p.frontier, step)
	}
	return keys
}

// prefetchBlocks ignores errors, because the scan reports those of the blocks that it needs.
func prefetchBlocks(reader storage.Reader, lower, upper []byte, keys [][]byte) {
	defer func() { _ = recover() }()
	iterator, err := reader.NewIterator(lower, upper)
	if err != nil {
		return
	}
	defer func() { _ = iterator.Close() }()
	for _, key := range keys {
		iterator.Seek(key)
	}
}
