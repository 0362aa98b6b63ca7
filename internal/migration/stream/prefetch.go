package stream

import (
	"bytes"
	"maps"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// minHashSearchCount is the number of distinct before images from which a decoder searches for them. It starts at the first
// entry of a hash, whereas the resolver skips the tombstones that repeated deletes of equal rows leave.
const minHashSearchCount = 4

// hashSearch is the result of a decoder's search in the row-hash index.
type hashSearch struct {
	prefix []byte
	// rowKey is the row of the first entry with prefix, or nil if there is none.
	rowKey []byte
}

// searchRowHashes sets decodedRow.search for the updates and deletes of tables without a key.
func searchRowHashes(transactions []decodedTransaction, reader storage.Reader) {
	rowsByPrefix := map[string][]*decodedRow{}
	for _, transaction := range transactions {
		for index := range transaction.rows {
			if row := &transaction.rows[index]; row.table.HasRowID() && row.before.exists() {
				if prefix, err := getRowHashPrefix(row); err == nil {
					rowsByPrefix[viewAsString(prefix)] = append(rowsByPrefix[viewAsString(prefix)], row)
				}
			}
		}
	}
	if len(rowsByPrefix) < minHashSearchCount {
		return
	}
	iterator, err := reader.NewIterator(nil, nil)
	if err != nil {
		return
	}
	defer iterator.Close()
	for _, prefix := range slices.Sorted(maps.Keys(rowsByPrefix)) {
		rows, search := rowsByPrefix[prefix], &hashSearch{prefix: []byte(prefix)}
		if iterator.Seek(search.prefix) && bytes.HasPrefix(iterator.Key(), search.prefix) {
			search.rowKey, err = rowcodec.PrimaryKeyFromIndexEntry(nil, rows[0].table, iterator.Key(), iterator.Value())
		}
		if err != nil || iterator.Err() != nil {
			return
		}
		for _, row := range rows {
			row.search = search
		}
	}
}

// prefetchRows reads the stored rows in key order, and copies up to maxSize bytes. It is an optimization: the resolver reads
// whatever is left, and reports the error if that fails too.
func prefetchRows(transactions []decodedTransaction, reader storage.Reader, known *knownRows, maxSize int, isPending func(key []byte) bool) {
	searchRowHashes(transactions, reader)
	type lookup struct {
		key []byte
		row *decodedRow
	}
	var lookups []lookup
	upperBounds := map[*catalog.Table][]byte{}
	isAfterLastKey := func(row *decodedRow) bool {
		bound, isCached := upperBounds[row.table]
		if !isCached {
			bound = known.findUpperBound(row.table, reader)
			upperBounds[row.table] = bound
		}
		return bytes.Compare(row.after.key, bound) > 0
	}
	for _, transaction := range transactions {
		for index := range transaction.rows {
			switch row := &transaction.rows[index]; {
			case row.getKey() == nil || isPending(row.getKey()):
			case !row.before.exists() && isAfterLastKey(row), row.before.partial == nil && known.hasRow(row.getKey(), row.before.encoded):
				row.stored, row.isPrefetched = row.before.encoded, true
			default:
				lookups = append(lookups, lookup{row.getKey(), row})
			}
		}
	}
	if len(lookups) == 0 {
		return
	}
	slices.SortStableFunc(lookups, func(a, b lookup) int { return bytes.Compare(a.key, b.key) })
	// A later change of the same key finds the first one among the pending rows.
	lookups = slices.CompactFunc(lookups, func(a, b lookup) bool { return bytes.Equal(a.key, b.key) })
	keys := func(yield func(int, []byte) bool) {
		for ordinal := 0; ordinal < len(lookups) && yield(ordinal, lookups[ordinal].key); ordinal++ {
		}
	}
	size := 0
	_ = storage.VisitKeys(reader, keys, func(ordinal int, value []byte, found bool) bool {
		switch row := lookups[ordinal].row; {
		case !found:
			row.isPrefetched = true
		case bytes.Equal(value, row.before.encoded):
			row.stored, row.isPrefetched = row.before.encoded, true
		default:
			row.stored, row.isPrefetched = bytes.Clone(value), true
			size += len(value)
		}
		return size <= maxSize
	})
}
