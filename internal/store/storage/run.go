package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/transload/transload/internal/base/scale"
)

// restartIntervalBytes is the distance between the keys of a Run that are stored whole.
const restartIntervalBytes = 16 << 10

func getRestartInterval() int { return max(scale.Divide(restartIntervalBytes), 128) }

// Run is an immutable sequence of changes in memory, in ascending key order.
type Run struct {
	// content has, for each change, three uvarints: the length of the prefix that its key shares with the previous key,
	// the length of the rest, and that of the value. The rest of the key and the value follow.
	content []byte
	// restarts are the offsets of the changes that share no prefix.
	restarts []int
	lastKey  []byte
}

// Size returns the bytes that r occupies.
func (r *Run) Size() int { return len(r.content) }

// TakeRun moves the buffered changes into a Run. It omits those that Flush has written.
func (s *Sorter) TakeRun() *Run {
	run, content := &Run{}, s.runBuffer[:0]
	var previous []byte
	nextRestart := 0
	_ = s.visitBuffer(func(key, value []byte) error {
		if len(content) >= nextRestart {
			run.restarts, nextRestart, previous = append(run.restarts, len(content)), len(content)+getRestartInterval(), nil
		}
		content, previous = append(appendRunKey(content, previous, key, len(value)), value...), key
		return nil
	})
	run.content, run.lastKey, s.runBuffer = bytes.Clone(content), bytes.Clone(previous), content
	s.buffer, s.items = s.buffer[:0], s.items[:0]
	return run
}

func countSharedBytes(a, b []byte) (count int) {
	for ; count+8 <= len(a) && count+8 <= len(b); count += 8 {
		if difference := binary.LittleEndian.Uint64(a[count:]) ^ binary.LittleEndian.Uint64(b[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < len(a) && count < len(b) && a[count] == b[count] {
		count++
	}
	return count
}

// runCursor is at one change of a Run, or has a nil value after the last.
type runCursor struct {
	remaining, key, value []byte
}

func (c *runCursor) advance() {
	if len(c.remaining) == 0 {
		c.value = nil
		return
	}
	var lengths [3]uint64
	remaining := c.remaining
	for i := range lengths {
		length, size := uint64(remaining[0]), 1
		if length >= 0x80 {
			length, size = binary.Uvarint(remaining)
		}
		lengths[i], remaining = length, remaining[size:]
	}
	c.key = append(c.key[:lengths[0]], remaining[:lengths[1]]...)
	c.value, c.remaining = remaining[lengths[1]:][:lengths[2]], remaining[lengths[1]+lengths[2]:]
}

func (r *Run) openRestart(index int) runCursor {
	cursor := runCursor{remaining: r.content[r.restarts[index]:]}
	cursor.advance()
	return cursor
}

// seekKey returns a cursor at the first key that is not less than lower.
func (r *Run) seekKey(lower []byte) (cursor runCursor) {
	if len(r.restarts) > 0 {
		following := sort.Search(len(r.restarts), func(i int) bool { return bytes.Compare(r.openRestart(i).key, lower) > 0 })
		cursor = r.openRestart(max(following-1, 0))
	}
	for cursor.value != nil && bytes.Compare(cursor.key, lower) < 0 {
		cursor.advance()
	}
	return cursor
}

// SplitRuns returns ascending bounds, of which the first and the last are nil, with about size bytes of runs between neighbors.
func SplitRuns(runs []*Run, size int) [][]byte {
	var samples [][]byte
	totalSize := 0
	for _, run := range runs {
		totalSize += run.Size()
		for i := 1; i < len(run.restarts); i++ {
			samples = append(samples, run.openRestart(i).key)
		}
	}
	slices.SortFunc(samples, bytes.Compare)
	bounds := make([][]byte, max(1, min(len(samples), (totalSize+size-1)/size))+1)
	for i := 1; i < len(bounds)-1; i++ {
		bounds[i] = samples[i*len(samples)/(len(bounds)-1)]
	}
	return bounds
}

// MergeRuns passes the changes of [lower, upper) to output in ascending key order. A nil bound is unlimited. If several
// runs have a key, the last of them wins. Calls may run concurrently.
func MergeRuns(ctx context.Context, output Writer, lower, upper []byte, runs []*Run) error {
	tree := newLoserTree(lower, upper, runs)
	if len(tree.cursors) == 0 {
		return nil
	}
	visit := newMergeVisitor(ctx, output)
	var previous []byte
	for winner := tree.buildSubtree(1); ; winner = tree.advanceWinner(winner.index) {
		cursor := &tree.cursors[winner.index]
		if cursor.value == nil {
			return nil
		}
		if previous != nil && bytes.Equal(cursor.key, previous) {
			continue
		}
		if err := visit(cursor.key, cursor.value); err != nil {
			return err
		}
		previous = append(previous[:0], cursor.key...)
	}
}
