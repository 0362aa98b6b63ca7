package commit

import (
	"slices"
	"strconv"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// FormatStagedIndexRecordName returns the name of the record that exists while a load stages an index; see rowcodec.StagedBounds.
func FormatStagedIndexRecordName(indexID uint32) string {
	return "load/staged-index/" + strconv.FormatUint(uint64(indexID), 10)
}

// IsStagedIndex reports whether a reader would miss entries of an index. state may be nil.
func IsStagedIndex(state *statemachine.State, indexID uint32) bool {
	return state != nil && state.AccessPolicy.Mode == logentry.AccessLoading && state.Record(FormatStagedIndexRecordName(indexID)) != nil
}

// stagedChangeWriter is the storage.Writer for the entries of a staged index. It stores a deletion as a value, because
// compaction drops a tombstone that has no entry below it yet.
type stagedChangeWriter struct {
	output storage.Writer
	prefix []byte
}

func (w stagedChangeWriter) Set(key, value []byte) error {
	return w.output.Set(slices.Concat(w.prefix, key[rowcodec.IndexPrefixSize:]), value)
}

func (w stagedChangeWriter) Delete(key []byte) error {
	return w.Set(key, []byte(rowcodec.StagedDeletion))
}
