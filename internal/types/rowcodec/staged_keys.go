package rowcodec

import (
	"encoding/binary"
	"slices"

	"github.com/transload/transload/internal/catalog"
)

// While a load copies a large table, its secondary indexes are staged: their entries wait in a part of the index's own key range
// that no entry can have, so whatever deletes the index deletes them too. See journal/single-index-merge.md.
//
//	IndexPrefix, stagedRunMarker, run number u32, parts of an entry    a block of a sorted run that starts with that entry
//	IndexPrefix, stagedChangeMarker, parts of an entry                 the entry's value, or StagedDeletion

const (
	stagedRunMarker    = 0x70
	stagedChangeMarker = 0x71
	// StagedDeletion is no value of an entry, because a primary key is not empty.
	StagedDeletion = "\x00"
)

// CanStage reports whether all entries of index are on one side of the staged keys.
func CanStage(index *catalog.Index) bool {
	return index.Kind == catalog.IndexFullText || index.Kind == catalog.IndexOrdered && !slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return part.Key != nil })
}

// StagedBounds returns the inclusive lower and the exclusive upper bound of the staged keys of an index.
func StagedBounds(indexID uint32) (lower, upper []byte) {
	return append(IndexPrefix(indexID), stagedRunMarker), append(IndexPrefix(indexID), stagedChangeMarker+1)
}

// StagedRunPrefix returns the bytes that replace IndexPrefix in the keys of the blocks of one run.
func StagedRunPrefix(indexID, runNumber uint32) []byte {
	return binary.BigEndian.AppendUint32(append(IndexPrefix(indexID), stagedRunMarker), runNumber)
}

// StagedChangePrefix returns the bytes that replace IndexPrefix in the key of a changed entry.
func StagedChangePrefix(indexID uint32) []byte {
	return append(IndexPrefix(indexID), stagedChangeMarker)
}
