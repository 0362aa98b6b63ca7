package stream

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// An action of InnoDB locks the child rows that it finds, but not the gaps before them. Only the lock on the parent row keeps
// further children out. A write takes no such lock with foreign_key_checks=0, or if another parent row has the same key. It can then
// follow the action and still commit first, so that the stream cascades to a row that the source has left alone.
//
// The binlog does not show the order, so an action that reaches the value of such a write is ambiguous. A write that is not
// remembered only leaves the table readable until the confirmation. See journal/concurrent-cascades.md.

// maxUnlockedWriteCount bounds each set of unlockedWrites.
const maxUnlockedWriteCount = 100_000

// unlockedWrites has the hashes of the foreign key values that the latest such writes have set. The zero value is ready for use.
type unlockedWrites struct{ recent, earlier map[uint64]struct{} }

func hashReference(child *catalog.Table, foreignKey *catalog.ForeignKey, row rowcodec.Row) uint64 {
	encoded := binary.BigEndian.AppendUint32(nil, child.ID)
	for _, columnIndex := range foreignKey.Columns {
		encoded = append(binary.AppendUvarint(append(encoded, child.Columns[columnIndex].Name...), uint64(len(row[columnIndex]))), row[columnIndex]...)
	}
	return xxhash.Sum64(encoded)
}

// add is called for a change of the row before, which is nil for an insert.
func (u *unlockedWrites) add(child *catalog.Table, foreignKey *catalog.ForeignKey, before, after rowcodec.Row) {
	hash := hashReference(child, foreignKey, after)
	if before != nil && hash == hashReference(child, foreignKey, before) {
		return
	}
	if u.recent == nil || len(u.recent) == maxUnlockedWriteCount {
		u.earlier, u.recent = u.recent, map[uint64]struct{}{}
	}
	u.recent[hash] = struct{}{}
}

func (u *unlockedWrites) contains(child *catalog.Table, foreignKey *catalog.ForeignKey, row rowcodec.Row) bool {
	if u.recent == nil {
		return false
	}
	hash := hashReference(child, foreignKey, row)
	_, isRecent := u.recent[hash]
	_, isEarlier := u.earlier[hash]
	return isRecent || isEarlier
}

// skipsParentLock reports whether the current row can get a value of foreignKey while a parent row with that value is being changed.
func (r *rowResolver) skipsParentLock(foreignKey *catalog.ForeignKey) bool {
	if !foreignKey.ChangesChild() || r.currentEvent.HasLoggedCascades() {
		return false
	}
	isLocking, isCached := r.lockingForeignKeys[foreignKey]
	if !isCached {
		isLocking = referencesUniqueKey(r.catalog, foreignKey)
		r.lockingForeignKeys[foreignKey] = isLocking
	}
	return !isLocking || !r.currentEvent.NeedsCascade() || r.doubts.hasUncertainKeyChecks
}

func referencesUniqueKey(schema *catalog.Catalog, foreignKey *catalog.ForeignKey) bool {
	parent := schema.Table(foreignKey.ReferencedDatabase, foreignKey.ReferencedTable)
	if parent == nil {
		return true // The stream executes no action then.
	}
	columns, _ := parent.FindColumns(foreignKey.ReferencedColumns)
	return slices.ContainsFunc(parent.ListUserIndexes(), func(index *catalog.Index) bool {
		return index.Unique && !slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
			return part.Expression != "" || !slices.Contains(columns, part.Column)
		})
	})
}
