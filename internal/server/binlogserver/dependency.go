package binlogserver

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

const dependencySlotCount = 1 << 14

// dependencyTracker finds the last earlier transaction of a file that a transaction conflicts with,
// so that a MySQL replica can apply the others in parallel. A hash collision only adds a dependency.
// Foreign keys add none, because the events turn their checks off. It is stored in the manifest.
type dependencyTracker struct {
	// Barrier is the sequence number of the last transaction that conflicts with all others.
	Barrier uint32
	// Slots hold, by hash of a unique key, the sequence number of the last transaction that changed it. A replica applies a
	// transaction after all up to the one that it depends on, so a later number in a slot stands for the earlier ones too.
	Slots [dependencySlotCount]uint32
}

// writeSet is what one transaction changes.
type writeSet struct {
	// The transaction follows the last changes of slots and readSlots, and becomes the last change of slots and overwrittenSlots.
	slots, readSlots, overwrittenSlots []uint32
	isBarrier                          bool
	// freedKeys has the hashes of the secondary keys that it has freed. reusesKey says that it has taken one of them again.
	freedKeys map[uint64]bool
	reusesKey bool
	keyBuffer []byte
}

func (w *writeSet) reset() {
	*w = writeSet{slots: w.slots[:0], readSlots: w.readSlots[:0], overwrittenSlots: w.overwrittenSlots[:0], keyBuffer: w.keyBuffer}
}

func computeSlot(key []byte) uint32 { return uint32(xxhash.Sum64(key) % dependencySlotCount) }

func (w *writeSet) addKey(key []byte) { w.slots = append(w.slots, computeSlot(key)) }

// hasUntrackedUniqueIndex reports whether table has a unique functional index, whose keys are not computed here.
func hasUntrackedUniqueIndex(table *catalog.Table) bool {
	return slices.ContainsFunc(table.DeclaredIndexes, func(index *catalog.Index) bool { return index.Unique })
}

// addTable orders the changes of a table whose conflicts no key shows. A replica scans a table without a key for each update and delete,
// so those follow all earlier changes of the table. Inserts commute, and follow only the last update or delete.
func (w *writeSet) addTable(table *catalog.Table, isInsert bool) {
	const anyChangeTag, exclusiveChangeTag = 'a', 'e'
	computeTableSlot := func(tag byte) uint32 {
		w.keyBuffer = binary.BigEndian.AppendUint32(append(w.keyBuffer[:0], tag), table.ID)
		return computeSlot(w.keyBuffer)
	}
	anyChange, exclusiveChange := computeTableSlot(anyChangeTag), computeTableSlot(exclusiveChangeTag)
	if isInsert && !hasUntrackedUniqueIndex(table) {
		w.readSlots, w.overwrittenSlots = append(w.readSlots, exclusiveChange), append(w.overwrittenSlots, anyChange)
	} else {
		w.slots = append(w.slots, anyChange, exclusiveChange)
	}
}

// addUniqueKeys adds the secondary keys that a change frees or takes, by collation weight. An absent image is nil.
func (w *writeSet) addUniqueKeys(table *catalog.Table, before, after rowcodec.Row) {
	for _, index := range table.Indexes {
		if !index.Unique || before != nil && after != nil && rowcodec.EqualParts(index, before, after) {
			continue
		}
		for _, row := range [...]rowcodec.Row{before, after} {
			if row != nil && !rowcodec.HasNullPart(table, index, row) {
				w.keyBuffer = rowcodec.AppendRowPrefix(w.keyBuffer[:0], table, index, row)
				w.addKey(w.keyBuffer)
			}
		}
	}
}

// detectKeyReuse sets reusesKey. InnoDB checks such a key under gap locks, which deadlock with an earlier transaction
// if the replica keeps the commit order. MySQL 8 then retries a transaction after a second.
func (w *writeSet) detectKeyReuse(table *catalog.Table, before, after rowcodec.Row, isPrimaryKeyChanged bool) {
	for _, index := range table.Indexes {
		if w.reusesKey || !changesUniqueEntry(index, before, after, isPrimaryKeyChanged) {
			continue
		}
		if before != nil && !rowcodec.HasNullPart(table, index, before) {
			if w.freedKeys == nil {
				w.freedKeys = map[uint64]bool{}
			}
			w.keyBuffer = rowcodec.AppendRowPrefix(w.keyBuffer[:0], table, index, before)
			w.freedKeys[xxhash.Sum64(w.keyBuffer)] = true
		}
		if after != nil && w.freedKeys != nil {
			w.keyBuffer = rowcodec.AppendRowPrefix(w.keyBuffer[:0], table, index, after)
			w.reusesKey = w.freedKeys[xxhash.Sum64(w.keyBuffer)]
		}
	}
}

// addUniqueIndexes makes all transactions that change entries of one unique secondary index conflict. An insert beside a
// delete-marked entry locks its neighbors and gaps, and the binlog cannot tell which entries a replica has not purged yet.
func (w *writeSet) addUniqueIndexes(table *catalog.Table, before, after rowcodec.Row, isPrimaryKeyChanged bool) {
	for _, index := range table.Indexes {
		if changesUniqueEntry(index, before, after, isPrimaryKeyChanged) {
			w.keyBuffer = binary.BigEndian.AppendUint32(w.keyBuffer[:0], index.ID)
			w.addKey(w.keyBuffer)
		}
	}
}

func changesUniqueEntry(index *catalog.Index, before, after rowcodec.Row, isPrimaryKeyChanged bool) bool {
	return index.Unique && (isPrimaryKeyChanged || before == nil || after == nil || !rowcodec.EqualParts(index, before, after))
}

// addTransaction returns the sequence number that the transaction must be applied after.
func (d *dependencyTracker) addTransaction(sequenceNumber uint32, changed *writeSet) (lastCommitted uint32) {
	if changed.isBarrier {
		d.Barrier = sequenceNumber
		return sequenceNumber - 1
	}
	// MySQL takes 0 for an unknown dependency and applies such a transaction alone, so all depend on the file's first.
	lastCommitted = max(d.Barrier, min(sequenceNumber-1, 1))
	for _, slot := range changed.readSlots {
		lastCommitted = max(lastCommitted, d.Slots[slot])
	}
	for _, slot := range changed.slots {
		if d.Slots[slot] != sequenceNumber {
			lastCommitted, d.Slots[slot] = max(lastCommitted, d.Slots[slot]), sequenceNumber
		}
	}
	for _, slot := range changed.overwrittenSlots {
		d.Slots[slot] = sequenceNumber
	}
	if changed.reusesKey {
		return sequenceNumber - 1
	}
	return lastCommitted
}
