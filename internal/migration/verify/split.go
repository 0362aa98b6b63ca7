package verify

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// findMiddleKey interpolates between the first and the last key from lower up to upper. The result, which need not exist,
// is above the first and at most the last. It is nil if there are fewer than two keys.
func findMiddleKey(reader storage.Reader, lower, upper []byte) ([]byte, error) {
	first, firstError := readFirstKey(reader.NewIterator(lower, upper))
	last, lastError := readFirstKey(reader.NewReverseIterator(lower, upper))
	if err := cmp.Or(firstError, lastError); err != nil || bytes.Equal(first, last) {
		return nil, err
	}
	prefixLength := 0
	for prefixLength < len(first) && first[prefixLength] == last[prefixLength] {
		prefixLength++
	}
	readNumber := func(key []byte) uint64 {
		var padded [8]byte
		copy(padded[:], key[prefixLength:])
		return binary.BigEndian.Uint64(padded[:])
	}
	middle := binary.BigEndian.AppendUint64(slices.Clone(first[:prefixLength]), readNumber(first)+(readNumber(last)-readNumber(first))/2)
	if bytes.Compare(middle, first) <= 0 || bytes.Compare(middle, last) > 0 {
		return last, nil
	}
	return middle, nil
}

func readFirstKey(iterator storage.Iterator, err error) (key []byte, _ error) {
	if err != nil {
		return nil, err
	}
	if iterator.Next() {
		key = bytes.Clone(iterator.Key())
	}
	return key, iterator.Close()
}

// findSplitBounds is scan.Options.FindSplitBounds on the cluster's rows. To find its last key, the source would have to
// skip every row that was appended after its snapshot.
func findSplitBounds(reader storage.Reader, table *catalog.Table, keys scan.Range, rowLimit int) (bounds []scan.Bound, err error) {
	lower, upper := keys.EncodeKeys(table)
	iterator, err := reader.NewIterator(lower, upper)
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(iterator.Close(), err) }()
	for range rowLimit + 1 {
		if !iterator.Next() {
			return nil, nil
		}
	}
	middle, err := findMiddleKey(reader, iterator.Key(), upper)
	if err != nil || (middle != nil && !iterator.Seek(middle)) {
		return nil, err
	}
	row, err := rowcodec.DecodeRow(nil, table, iterator.Value())
	if err != nil {
		return nil, err
	}
	// The values of a row under a wrong key may lie outside keys.
	if !bytes.Equal(rowcodec.AppendPrimaryKey(nil, table, row), iterator.Key()) {
		return nil, nil
	}
	return []scan.Bound{scan.NewBound(table, row)}, nil
}
