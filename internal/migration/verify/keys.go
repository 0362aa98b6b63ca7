package verify

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// CompareRowsByKey returns, by storage key, a description of each row of table with one of keys that the source lacks or
// has with other values. It ignores the keys that reader lacks.
func CompareRowsByKey(ctx context.Context, conn *source.Conn, reader storage.Reader, table *catalog.Table, keys []string) (map[string]string, error) {
	type expectedRow struct {
		hash        uint64
		description string
	}
	columnIndexes, unmatchedRows := scan.ListComparableColumns(table), map[string]expectedRow{}
	var bounds []scan.Bound
	for _, key := range keys {
		encoded, isFound, err := reader.Get(nil, []byte(key))
		if err != nil {
			return nil, err
		} else if !isFound {
			continue
		}
		row, err := rowcodec.DecodeRow(nil, table, encoded)
		if err != nil {
			return nil, err
		}
		bounds, unmatchedRows[key] = append(bounds, scan.NewBound(table, row)), expectedRow{hashRow(table, columnIndexes, row), scan.DescribeKey(table, row)}
	}
	if len(bounds) == 0 {
		return nil, nil
	}
	err := scan.ReadRowsByKey(ctx, conn, table, bounds, func(key []byte, row rowcodec.Row) error {
		if unmatchedRows[string(key)].hash == hashRow(table, columnIndexes, row) {
			delete(unmatchedRows, string(key))
		}
		return nil
	})
	descriptions := map[string]string{}
	for key, row := range unmatchedRows {
		descriptions[key] = row.description
	}
	return descriptions, err
}
