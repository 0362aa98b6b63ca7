package txn

import (
	"math/bits"
	"slices"
)

// maxUnindexedHolderCount is the number of holders up to which a scan is faster than a holderIndex.
const maxUnindexedHolderCount = 16

type holder struct {
	scope *lockScope
	modes modeSet
	// spilledModes are those of modes that the scope also holds on disk, so that revert must keep them.
	spilledModes modeSet
}

// holderIndex makes the cost of a compatible request independent of the number of holders. Every open writer holds its table's lock.
type holderIndex struct {
	// indexes maps each scope to its index in lock.holders.
	indexes map[*lockScope]int
	// modeCounts has, for the bit of each mode, the number of its holders.
	modeCounts [4]int
}

func (x *holderIndex) countModes(modes modeSet, change int) {
	for ; modes != 0; modes &= modes - 1 {
		x.modeCounts[bits.TrailingZeros8(uint8(modes))] += change
	}
}

// findHolder returns the index of scope in l.holders, or -1.
func (l *lock) findHolder(scope *lockScope) int {
	if l.index == nil {
		return slices.IndexFunc(l.holders, func(h holder) bool { return h.scope == scope })
	}
	if index, found := l.index.indexes[scope]; found {
		return index
	}
	return -1
}

func (l *lock) isHeldBy(session *Session) bool {
	return slices.ContainsFunc(l.holders, func(h holder) bool { return h.scope.session == session })
}

// hasConflictingHolder reports whether a session other than session holds one of conflicts.
func (l *lock) hasConflictingHolder(session *Session, conflicts modeSet) bool {
	isPossible := l.index == nil
	for modes := conflicts; modes != 0 && !isPossible; modes &= modes - 1 {
		isPossible = l.index.modeCounts[bits.TrailingZeros8(uint8(modes))] > 0
	}
	return isPossible && slices.ContainsFunc(l.holders, func(h holder) bool { return h.modes&conflicts != 0 && h.scope.session != session })
}

func (l *lock) addHolder(scope *lockScope, mode modeSet) {
	if l.slot != nil {
		scope.predecessor.advanceTo(l.slot.history.findPredecessor(mode))
	}
	l.addModes(scope, mode)
}

func (l *lock) addModes(scope *lockScope, mode modeSet) {
	index := l.findHolder(scope)
	if index < 0 {
		index = len(l.holders)
		l.appendHolder(scope)
	}
	l.setHolderModes(index, l.holders[index].modes|mode)
}

// appendHolder adds scope without modes.
func (l *lock) appendHolder(scope *lockScope) {
	if l.holders == nil {
		l.holders = l.firstHolder[:0]
	}
	if l.index == nil && len(l.holders) == maxUnindexedHolderCount {
		l.index = &holderIndex{indexes: map[*lockScope]int{}}
		for index, h := range l.holders {
			l.index.indexes[h.scope] = index
			l.index.countModes(h.modes, 1)
		}
	}
	if l.index != nil {
		l.index.indexes[scope] = len(l.holders)
	}
	l.holders = append(l.holders, holder{scope: scope})
	if scope.held == nil {
		scope.held = scope.firstHeld[:0]
	}
	scope.setHeld(append(scope.held, l))
	if l.countedWaiters > 0 {
		scope.blockedCount += l.countedWaiters
	}
}

func (l *lock) setHolderModes(index int, modes modeSet) {
	if l.index != nil {
		l.index.countModes(l.holders[index].modes, -1)
		l.index.countModes(modes, 1)
	}
	l.holders[index].modes = modes
}

// removeHolder removes the holder at index, which has no modes. The caller maintains its lockScope.held.
func (l *lock) removeHolder(index int) {
	scope, last := l.holders[index].scope, len(l.holders)-1
	if l.index != nil {
		l.index.indexes[l.holders[last].scope] = index
		delete(l.index.indexes, scope)
	}
	l.holders[index], l.holders[last] = l.holders[last], holder{}
	l.holders = l.holders[:last]
	if l.countedWaiters > 0 {
		scope.blockedCount -= l.countedWaiters
	}
}
