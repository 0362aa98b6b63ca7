package binlog

import "github.com/transload/transload/internal/types/rowcodec"

// imageLayout lists the columns of a row image. formats is aligned with positions.
type imageLayout struct {
	columns       bitmap
	columnIndexes []int
	formats       []columnFormat
}

// selectBeforeImage omits the nullable virtual columns of a table without a key. A MySQL replica finds such a row by comparing the
// image, including whether each virtual column is NULL, which their cells do not tell.
func (t *encodedTable) selectBeforeImage() imageLayout {
	layout := imageLayout{columns: make(bitmap, getBitmapSize(len(t.formats)))}
	for columnIndex, format := range t.formats {
		if !t.table.HasRowID() || t.table.HasStoredValue(columnIndex) || !t.table.Columns[columnIndex].Nullable {
			layout.columns.set(columnIndex)
			layout.columnIndexes, layout.formats = append(layout.columnIndexes, columnIndex), append(layout.formats, format)
		}
	}
	if len(layout.columnIndexes) == len(t.formats) {
		layout.columns = t.allColumns
	}
	return layout
}

func (t *encodedTable) appendBeforeImage(dst []byte, row rowcodec.Row) []byte {
	if columnIndexes := t.beforeImage.columnIndexes; len(columnIndexes) < len(row) {
		selected := make(rowcodec.Row, len(columnIndexes))
		for i, columnIndex := range columnIndexes {
			selected[i] = row[columnIndex]
		}
		row = selected
	}
	return appendImage(dst, t.beforeImage.formats, row)
}
