package storage

import (
	"bytes"
	"math"
	"math/bits"
)

// loserTree finds the cursor with the smallest key with one comparison for each level. Node n has the children 2n and
// 2n+1, and cursor i is the leaf len(cursors)+i.
type loserTree struct {
	cursors []runCursor
	losers  []loserTreeNode
	// A cursor ends at upper, unless that is nil. All earlier keys share their first prefixLength bytes.
	upper        []byte
	prefixLength int
}

// loserTreeNode decides most comparisons without reading the cursor at index.
type loserTreeNode struct {
	abbreviation uint64
	index        int
}

// newLoserTree returns a tree, which is not built yet, of the runs that have keys in [lower, upper).
func newLoserTree(lower, upper []byte, runs []*Run) *loserTree {
	t := &loserTree{upper: upper, prefixLength: math.MaxInt}
	for _, run := range runs {
		if cursor := run.seekKey(lower); cursor.value != nil && !t.isAfterEnd(cursor.key) {
			t.cursors = append(t.cursors, cursor)
			end := run.lastKey
			if t.isAfterEnd(end) {
				end = upper
			}
			t.prefixLength = min(t.prefixLength, countSharedBytes(t.cursors[0].key, cursor.key), countSharedBytes(cursor.key, end))
		}
	}
	t.losers = make([]loserTreeNode, len(t.cursors))
	return t
}

func (t *loserTree) isAfterEnd(key []byte) bool {
	return t.upper != nil && bytes.Compare(key, t.upper) >= 0
}

func (t *loserTree) newLeaf(index int) loserTreeNode {
	cursor := &t.cursors[index]
	if cursor.value == nil || t.isAfterEnd(cursor.key) {
		cursor.value = nil
		return loserTreeNode{math.MaxUint64, index}
	}
	return loserTreeNode{abbreviateKey(cursor.key[t.prefixLength:]), index}
}

func (t *loserTree) isBefore(first, second int) bool {
	a, b := &t.cursors[first], &t.cursors[second]
	if a.value == nil || b.value == nil {
		return b.value == nil
	}
	order := bytes.Compare(a.key, b.key)
	return order < 0 || (order == 0 && first > second)
}

func (t *loserTree) buildSubtree(node int) (winner loserTreeNode) {
	if node >= len(t.cursors) {
		return t.newLeaf(node - len(t.cursors))
	}
	winner, loser := t.buildSubtree(2*node), t.buildSubtree(2*node+1)
	if t.isBefore(loser.index, winner.index) {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

// advanceWinner moves the cursor at index, and returns the next winner.
func (t *loserTree) advanceWinner(index int) loserTreeNode {
	t.cursors[index].advance()
	winner := t.newLeaf(index)
	for node := (len(t.cursors) + index) >> 1; node > 0; node >>= 1 {
		loser := &t.losers[node]
		_, loserWins := bits.Sub64(loser.abbreviation, winner.abbreviation, 0)
		if loser.abbreviation == winner.abbreviation && t.isBefore(loser.index, winner.index) {
			loserWins = 1
		}
		// The outcome is random, so a branch around this exchange would be mispredicted half of the time.
		abbreviationBits, indexBits := (loser.abbreviation^winner.abbreviation)&-loserWins, (loser.index^winner.index)&-int(loserWins)
		*loser = loserTreeNode{loser.abbreviation ^ abbreviationBits, loser.index ^ indexBits}
		winner = loserTreeNode{winner.abbreviation ^ abbreviationBits, winner.index ^ indexBits}
	}
	return winner
}
