package storage

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/transload/transload/internal/types/rowcodec"
)

// minRecordedStepCount is the number of steps in one move at which an iterator first records an empty range.
const minRecordedStepCount = 32

// An iterator of a snapshot compares its age with maxIteratorAge once in renewalCheckInterval uses.
const renewalCheckInterval, maxIteratorAge = 64, 2 * time.Second

// pebbleIterator is the Iterator of a pebbleReader. On a snapshot it seeks past the known empty ranges, and records new ones.
type pebbleIterator struct {
	// iterator is nil after Close.
	iterator         *pebble.Iterator
	reverse, started bool
	// err keeps an error that a later seek would clear in iterator.
	err error
	// restoredRow is the decompressed or joined value. It is empty after each move.
	restoredRow []byte
	isUnjoined  bool
	largeCells  largeCellCursor

	// cache is nil if the fields below are unused. version is that of the snapshot.
	cache   *emptyRangeCache
	version uint64
	// position separates the keys that were passed from the others. It is within [lower, upper].
	lower, upper, position []byte
	// ahead are the empty ranges that were not passed.
	ahead emptyRanges
	// stepCount is the number of Pebble's internal steps so far. recordedCount is the number of recorded ranges; each doubles
	// the steps that the next requires, so that a scan with many small ones does not flood the cache.
	stepCount, recordedCount int
	keyBuffers               [3][32]byte

	// snapshot is the source of a replacement for iterator. renewalTime is zero before renewalCheckInterval uses.
	snapshot    pebble.Reader
	useCount    int
	renewalTime time.Time

	// statement may be nil. readDuration is the time that iterator has spent reading files.
	statement    context.Context
	readDuration time.Duration
}

// reset prepares a scan of [lower, upper) in reader.
func (i *pebbleIterator) reset(reader pebbleReader, lower, upper []byte, reverse bool) {
	i.reverse, i.started, i.cache, i.recordedCount, i.largeCells.scannedCount = reverse, false, nil, 0, 0
	if reader.cache != nil && upper != nil {
		if i.snapshot = reader.reader; i.lower == nil {
			i.lower, i.upper, i.position = i.keyBuffers[0][:], i.keyBuffers[1][:], i.keyBuffers[2][:]
		}
		i.cache, i.version, i.lower, i.upper = reader.cache, reader.version, append(i.lower[:0], lower...), append(i.upper[:0], upper...)
	}
}

// renewIfOld reports whether it has replaced Pebble's iterator with an unpositioned one. An iterator keeps every sstable
// of the database on disk, even after compaction has rewritten it. A snapshot keeps only the overwritten rows.
func (i *pebbleIterator) renewIfOld() bool {
	if i.useCount++; i.useCount%renewalCheckInterval != 0 {
		return false
	}
	if i.renewalTime.IsZero() {
		i.renewalTime = time.Now().Add(maxIteratorAge)
	}
	if time.Now().Before(i.renewalTime) {
		return false
	}
	var options pebble.IterOptions
	if i.cache != nil {
		options.LowerBound, options.UpperBound = i.lower, i.upper
	}
	replacement, err := i.snapshot.NewIter(&options)
	if err != nil {
		return false // The old iterator stays usable.
	}
	_, _ = i.iterator.Close(), i.largeCells.close() // Each move has reported its own error.
	i.iterator, i.stepCount, i.readDuration, i.renewalTime = replacement, 0, 0, time.Now().Add(maxIteratorAge)
	return true
}

func (i *pebbleIterator) Next() bool {
	if !i.reverse {
		i.largeCells.scannedCount++
	}
	switch {
	case i.err != nil:
		return false
	case i.started && i.cache == nil:
		return i.checkMove(i.step())
	case i.started:
		return i.iterator.Valid() && i.move(i.renewIfOld())
	case i.cache != nil && i.reverse:
		return i.Seek(i.upper)
	case i.cache != nil:
		return i.Seek(i.lower)
	}
	if i.started = true; i.reverse {
		return i.checkMove(i.iterator.Last())
	}
	return i.checkMove(i.iterator.First())
}

func (i *pebbleIterator) Seek(key []byte) bool {
	switch i.started, i.largeCells.scannedCount = true, 0; {
	case i.err != nil:
		return false
	case i.cache == nil:
		return i.checkMove(i.seekKey(key))
	case bytes.Compare(key, i.lower) < 0:
		key = i.lower
	case bytes.Compare(key, i.upper) > 0:
		key = i.upper
	}
	if i.position = append(i.position[:0], key...); i.reverse {
		i.ahead = i.cache.ranges.Load().selectOverlapping(i.lower, i.position)
	} else {
		i.ahead = i.cache.ranges.Load().selectOverlapping(i.position, i.upper)
	}
	return i.move(true)
}

func (i *pebbleIterator) step() bool {
	if i.reverse {
		return i.iterator.Prev()
	}
	// A key is its own prefix. Next would step through every old version of a hot row, and this seeks past them.
	return i.iterator.NextPrefix()
}

func (i *pebbleIterator) seekKey(key []byte) bool {
	if i.reverse {
		return i.iterator.SeekLT(key)
	}
	return i.iterator.SeekGE(key)
}

// move moves to the first key beyond i.position. Without mustSeek, Pebble's iterator is at the last key before it.
func (i *pebbleIterator) move(mustSeek bool) (isValid bool) {
	switch target, hasSkipped := i.skipEmptyRanges(); {
	case hasSkipped && i.reverse:
		isValid = i.seekPredecessor(target)
	case hasSkipped || mustSeek:
		isValid = i.seekKey(target)
	default:
		isValid = i.step()
	}
	if !i.checkMove(isValid) && i.err != nil {
		return false
	}
	if stepCount := i.updateStatistics(); stepCount >= minRecordedStepCount<<i.recordedCount {
		i.recordPassedRange(isValid, stepCount)
	}
	if isValid {
		if i.position = append(i.position[:0], i.iterator.Key()...); !i.reverse {
			i.position = append(i.position, 0)
		}
	}
	return isValid
}

// updateStatistics accounts for the work since its last call, and returns the number of Pebble's internal steps in it.
func (i *pebbleIterator) updateStatistics() (stepCount int) {
	statistics := i.iterator.Stats()
	if readDuration := statistics.InternalStats.BlockReadDuration; readDuration != i.readDuration {
		excludeDiskWait(i.statement, readDuration-i.readDuration)
		i.readDuration = readDuration
	}
	stepCount = statistics.ForwardStepCount[pebble.InternalIterCall] + statistics.ReverseStepCount[pebble.InternalIterCall] - i.stepCount
	i.stepCount += stepCount
	return stepCount
}

// skipEmptyRanges returns the position beyond the empty ranges that continue from i.position.
func (i *pebbleIterator) skipEmptyRanges() (target []byte, hasSkipped bool) {
	target = i.position
	for ; !i.reverse && len(i.ahead) > 0 && bytes.Compare(i.ahead[0].start, target) <= 0; i.ahead = i.ahead[1:] {
		if next := i.ahead[0]; bytes.Compare(target, next.end) < 0 && next.markUsed(i.version) {
			target, hasSkipped = next.end, true
		}
	}
	for ; i.reverse && len(i.ahead) > 0 && bytes.Compare(i.ahead[len(i.ahead)-1].end, target) >= 0; i.ahead = i.ahead[:len(i.ahead)-1] {
		if next := i.ahead[len(i.ahead)-1]; bytes.Compare(next.start, target) < 0 && next.markUsed(i.version) {
			target, hasSkipped = next.start, true
		}
	}
	return target, hasSkipped
}

// seekPredecessor moves to the last key before rangeStart. A reverse seek reads every version of its key, so it first seeks
// forward to the key of which rangeStart is the immediate successor.
func (i *pebbleIterator) seekPredecessor(rangeStart []byte) bool {
	if key, isSuccessor := bytes.CutSuffix(rangeStart, []byte{0}); isSuccessor && bytes.Compare(key, i.lower) >= 0 {
		if i.iterator.SeekGEWithLimit(key, rangeStart) == pebble.IterValid && bytes.Equal(i.iterator.Key(), key) {
			return true
		}
		if i.iterator.Error() != nil {
			return false
		}
	}
	return i.iterator.SeekLT(rangeStart)
}

// recordPassedRange records the keys between i.position and the current key, or the iterator's bound, as empty.
func (i *pebbleIterator) recordPassedRange(isValid bool, stepCount int) {
	start, end := i.position, i.upper
	switch {
	case i.reverse && isValid:
		start, end = append(bytes.Clone(i.iterator.Key()), 0), i.position
	case i.reverse:
		start, end = i.lower, i.position
	case isValid:
		end = i.iterator.Key()
	}
	i.recordedCount++
	i.cache.recordRange(start, end, i.version, stepCount)
}

func (i *pebbleIterator) checkMove(valid bool) bool {
	i.restoredRow = i.restoredRow[:0]
	if !valid {
		i.err = i.iterator.Error()
	}
	return valid
}

func (i *pebbleIterator) Key() []byte { return i.iterator.Key() }

func (i *pebbleIterator) Value() []byte {
	stored := i.StoredValue()
	switch key := i.Key(); {
	case len(i.restoredRow) > 0:
	case isCompressedRow(key, stored):
		i.restoredRow, i.err = rowcodec.AppendDecompressedRow(i.restoredRow, stored)
	case isSeparatedRow(key, stored) && !i.isUnjoined:
		i.restoredRow, i.err = i.largeCells.joinRow(i.statement, i.iterator, i.restoredRow, stored)
	default:
		return stored
	}
	return i.restoredRow
}

func (i *pebbleIterator) StoredValue() []byte {
	value, err := i.iterator.ValueAndErr()
	if err != nil {
		i.err = err
		return nil
	}
	return value
}

func (i *pebbleIterator) Err() error { return i.err }

func (i *pebbleIterator) Close() error {
	if i.iterator != nil {
		if err := cmp.Or(i.iterator.Close(), i.largeCells.close()); i.err == nil {
			i.err = err
		}
		i.iterator = nil
	}
	return i.err
}
