package logstore

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
)

// Salvage is what the intact batches of a corrupt log show.
type Salvage struct {
	// CommitIndex is that of the last intact batch header, or 0.
	CommitIndex uint64
	// HasIntactEnd is true if no batch is damaged from the one that wrote the last entry on. Only then are the other fields valid.
	HasIntactEnd              bool
	Term, LastIndex, LastTerm uint64
}

// SalvageLog reads the corrupt log in directory from its end.
func SalvageLog(filesystem vfs.FS, directory string) (salvage Salvage, err error) {
	names, err := filesystem.List(directory)
	if err != nil {
		return salvage, err
	}
	var laterSequence uint64
	hasGap := false
	for _, number := range slices.Backward(listSegmentNumbers(names)) {
		content, err := diskfile.ReadAll(filesystem, Options{FS: filesystem, Directory: directory}.segmentPath(number))
		if err != nil {
			return salvage, err
		}
		salt, err := decodeSegmentHeader(content, number)
		hasGap = hasGap || err != nil
		for offset := alignToSector(len(content)) - sectorSize; err == nil && offset > 0; offset -= sectorSize {
			header, entries, isIntact := decodeBatch(content[offset:], salt)
			if header.state.Sequence == 0 {
				continue // No batch starts in this sector.
			}
			if laterSequence == 0 {
				salvage.CommitIndex, salvage.Term, laterSequence = header.state.Commit, header.state.Term, header.state.Sequence+1
			}
			switch {
			case hasGap || !isIntact || header.state.Sequence != laterSequence-1:
				return salvage, nil
			case len(entries) > 0:
				last := entries[len(entries)-1]
				salvage.HasIntactEnd, salvage.LastIndex, salvage.LastTerm = true, last.GetIndex(), last.GetTerm()
				return salvage, nil
			case header.flags&flagReset != 0:
				salvage.HasIntactEnd, salvage.LastIndex, salvage.LastTerm = true, header.state.CompactedIndex, header.state.CompactedTerm
				return salvage, nil
			}
			laterSequence = header.state.Sequence
		}
	}
	return salvage, nil
}
