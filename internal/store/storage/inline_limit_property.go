package storage

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/types/rowcodec"
)

const inlineLimitProperty = "transload.inline-limit"

// inlineLimitCollector is the sstable.BlockPropertyCollector that gives each file of a TableWriter the inline limit that its rows require.
// The invariant of that limit therefore does not depend on who writes the file.
type inlineLimitCollector struct{ limit uint32 }

// addValue receives the values, which Pebble does not pass to AddPointKey. The keys ascend.
func (c *inlineLimitCollector) addValue(key, value []byte) {
	if isIndexKey(key) && getIndexID(key) >= c.limit && rowcodec.IsSeparable(value) {
		c.limit = getLimitAbove(getIndexID(key))
	}
}

func (c *inlineLimitCollector) FinishTable(dst []byte) ([]byte, error) {
	return binary.BigEndian.AppendUint32(dst, c.limit), nil
}

func (*inlineLimitCollector) Name() string                                           { return inlineLimitProperty }
func (*inlineLimitCollector) AddPointKey(sstable.InternalKey, []byte) error          { return nil }
func (*inlineLimitCollector) AddRangeKeys(sstable.Span) error                        { return nil }
func (*inlineLimitCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error { return nil }
func (*inlineLimitCollector) SupportsSuffixReplacement() bool                        { return false }
func (*inlineLimitCollector) FinishDataBlock(dst []byte) ([]byte, error)             { return dst, nil }
func (*inlineLimitCollector) AddPrevDataBlockToIndexBlock()                          {}
func (*inlineLimitCollector) FinishIndexBlock(dst []byte) ([]byte, error)            { return dst, nil }

// readInlineLimit returns the highest limit for a file of an earlier release.
func readInlineLimit(filesystem vfs.FS, path string) (uint32, error) {
	reader, _, err := openTable(filesystem, path)
	if err != nil {
		return 0, err
	}
	limit := uint32(math.MaxUint32)
	// Pebble puts the collector's number first.
	if property := reader.UserProperties[inlineLimitProperty]; len(property) == 1+4 {
		limit = binary.BigEndian.Uint32([]byte(property[1:]))
	}
	return limit, reader.Close()
}
