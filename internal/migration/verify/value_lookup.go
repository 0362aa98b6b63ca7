package verify

import (
	"cmp"
	"context"
	"slices"

	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// CompareRowsByValue returns those of keyRows for which lookup finds other rows on conn than in reader. Equal keyRows count once.
func CompareRowsByValue(ctx context.Context, conn *source.Conn, reader storage.Reader, lookup scan.ValueLookup, keyRows []rowcodec.Row) ([]rowcodec.Row, error) {
	formatKey := func(row rowcodec.Row) string {
		var key []byte
		for _, columnIndex := range lookup.KeyColumns {
			key = rowcodec.AppendSortKey(key, &lookup.Table.Columns[columnIndex].Type, row[columnIndex])
		}
		return string(key)
	}
	// balances has, for each key, the sum of the hashes of the cluster's rows minus that of the source's.
	balances := map[string]uint64{}
	var distinctRows []rowcodec.Row
	for _, keyRow := range keyRows {
		key := formatKey(keyRow)
		if _, isRepeated := balances[key]; isRepeated {
			continue
		}
		distinctRows, balances[key] = append(distinctRows, keyRow), 0
		err := visitStoredRows(reader, lookup, keyRow, func(row rowcodec.Row) {
			if formatKey(row) == key { // An index on a prefix also has other values.
				balances[key] += hashRow(lookup.Table, lookup.SelectedColumns, row)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	err := lookup.ReadRows(ctx, conn, distinctRows, func(row rowcodec.Row) error {
		balances[formatKey(row)] -= hashRow(lookup.Table, lookup.SelectedColumns, row)
		return nil
	})
	return slices.DeleteFunc(distinctRows, func(keyRow rowcodec.Row) bool { return balances[formatKey(keyRow)] == 0 }), err
}

// visitStoredRows calls visit with each row whose entry in lookup.Index starts with the values of keyRow.
func visitStoredRows(reader storage.Reader, lookup scan.ValueLookup, keyRow rowcodec.Row, visit func(rowcodec.Row)) error {
	values := make([]rowcodec.Value, len(lookup.KeyColumns))
	for i, columnIndex := range lookup.KeyColumns {
		values[i] = keyRow[columnIndex]
	}
	prefix := rowcodec.AppendIndexPrefix(nil, lookup.Table, lookup.Index, values...)
	entries, err := reader.NewIterator(prefix, rowcodec.AppendPrefixEnd(nil, prefix))
	if err != nil {
		return err
	}
	visitEntry := func() (err error) {
		key := entries.Key()
		if lookup.Index.ID != lookup.Table.Primary.ID {
			if key, err = rowcodec.PrimaryKeyFromIndexEntry(nil, lookup.Table, key, entries.Value()); err != nil {
				return err
			}
		}
		encoded, isFound, err := reader.Get(nil, key)
		if !isFound || err != nil {
			return err
		}
		row, err := rowcodec.DecodeRow(nil, lookup.Table, encoded)
		if err == nil {
			visit(row)
		}
		return err
	}
	for err == nil && entries.Next() {
		err = visitEntry()
	}
	return cmp.Or(entries.Close(), err)
}
