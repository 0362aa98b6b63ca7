package verify

import (
	"context"
	"maps"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// CompareRowsByKey returns a description of one row of table, among those with the given storage keys, that the source lacks or
// has with other values, or "". It ignores the keys that reader lacks. Both sides must have the same transactions.
func CompareRowsByKey(ctx context.Context, conn *source.Conn, reader storage.Reader, table *catalog.Table, keys [][]byte) (string, error) {
	type expectedRow struct {
		hash        uint64
		description string
	}
	columnIndexes, unmatchedRows := scan.ListComparableColumns(table), map[string]expectedRow{}
	var bounds []scan.Bound
	for _, key := range keys {
		encoded, isFound, err := reader.Get(nil, key)
		if err != nil {
			return "", err
		} else if !isFound {
			continue
		}
		row, err := rowcodec.DecodeRow(nil, table, encoded)
		if err != nil {
			return "", err
		}
		bounds, unmatchedRows[string(key)] = append(bounds, scan.NewBound(table, row)), expectedRow{hashRow(table, columnIndexes, row), scan.DescribeKey(table, row)}
	}
	if len(bounds) == 0 {
		return "", nil
	}
	err := scan.ReadRowsByKey(ctx, conn, table, bounds, func(key []byte, row rowcodec.Row) error {
		if unmatchedRows[string(key)].hash == hashRow(table, columnIndexes, row) {
			delete(unmatchedRows, string(key))
		}
		return nil
	})
	if err != nil || len(unmatchedRows) == 0 {
		return "", err
	}
	return unmatchedRows[slices.Min(slices.Collect(maps.Keys(unmatchedRows)))].description, nil
}
