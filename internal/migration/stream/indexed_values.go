package stream

import (
	"bytes"
	"errors"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// keepIndexedValues returns the complete image after with the stored value of each indexed virtual column that is equal in both images.
// MySQL computes both in the session of the update, and then leaves the index entry that another session may have written.
func keepIndexedValues(table *catalog.Table, before, after image, stored []byte) (image, error) {
	if !after.exists() || bytes.Equal(before.encoded, stored) || !bytes.Equal(before.key, after.key) || !slices.ContainsFunc(table.Indexes, table.IsIndexOnExpression) {
		return after, nil
	}
	beforeRow, beforeError := decodeImage(table, before)
	afterRow, afterError := decodeImage(table, after)
	storedRow, storedError := rowcodec.DecodeRow(nil, table, stored)
	if err := errors.Join(beforeError, afterError, storedError); err != nil {
		return image{}, err
	}
	for columnIndex := range table.Columns {
		column, isLogged := &table.Columns[columnIndex], before.partial == nil || before.partial.IsPresent(columnIndex)
		if column.IsVirtual() && isLogged && table.HasStoredValue(columnIndex) && rowcodec.Equal(&column.Type, beforeRow[columnIndex], afterRow[columnIndex]) {
			afterRow[columnIndex] = storedRow[columnIndex]
		}
	}
	return encodeImage(table, afterRow), nil
}
