package storage

import (
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// After maxFailureCount consecutive rows of an index that did not compress, only every maxFailureCount-th is tried.
	maxFailureCount = 16
	// maxRetainedBufferSize bounds the buffer that a RowWriter keeps between calls.
	maxRetainedBufferSize = 1 << 20
)

// RowWriter is a Writer that passes rows on in their stored form. It is not safe for concurrent use.
type RowWriter struct {
	// LargeCellOutput receives the keys of large cells, and Output the others. Each gets its keys in the order of the calls.
	Output, LargeCellOutput Writer
	// Compresses has large cells compressed by themselves, so that flushes and compactions copy them instead of compressing
	// them again at each level. See journal/row-compression.md.
	Compresses bool
	// Separates stores large cells under keys of their own.
	Separates bool

	// registry is nil if the rows replace no others.
	registry *separationRegistry

	row, previousRow       rowcodec.SeparableRow
	key, value, compressed []byte
	compressedIndexID      uint32
	failureCount           int
}

// NewRowWriter returns a RowWriter for changes of d. It separates rows after EnableSeparation.
func (d *DB) NewRowWriter(output Writer) *RowWriter {
	return &RowWriter{Output: output, LargeCellOutput: output, Separates: d.IsSeparating(), registry: &d.separation}
}

// GetRowFormatVersion returns a number that identifies d and how it stores rows. The output of a RowWriter may be committed
// after a later write of d only if this number has not changed since before NewRowWriter.
func (d *DB) GetRowFormatVersion() uint64 { return d.separation.version.Load() }

// Set implements Writer.
func (w *RowWriter) Set(key, value []byte) error {
	if w.parseRow(key, value) {
		return w.writeSeparatedRow(key, true)
	}
	if err := w.Output.Set(key, w.compressRow(key, value)); err != nil {
		return err
	}
	return w.deleteUnknownLargeCells(key)
}

// Delete implements Writer.
func (w *RowWriter) Delete(key []byte) error {
	if err := w.Output.Delete(key); err != nil {
		return err
	}
	return w.deleteUnknownLargeCells(key)
}

// Replace is Set, or Delete if after is nil, for a key whose value is exactly before, or absent if that is nil.
// It does not write large cells that stay the same.
func (w *RowWriter) Replace(key, before, after []byte) (err error) {
	wasSeparable := w.Separates && isIndexKey(key) && w.previousRow.Parse(before)
	if w.parseRow(key, after) {
		return w.writeSeparatedRow(key, !wasSeparable || !w.registry.isFullySeparated(key) || !w.row.HasEqualLargeCells(&w.previousRow))
	}
	if after == nil {
		err = w.Output.Delete(key)
	} else {
		err = w.Output.Set(key, w.compressRow(key, after))
	}
	if err != nil || !wasSeparable {
		return err
	}
	return w.LargeCellOutput.Delete(w.buildLargeCellKey(key))
}

func (w *RowWriter) parseRow(key, value []byte) (isSeparable bool) {
	return len(value) >= rowcodec.MinLargeCellSize && w.Separates && isIndexKey(key) && w.row.Parse(value)
}

func (w *RowWriter) buildLargeCellKey(key []byte) []byte {
	w.key = appendLargeCellKey(w.key[:0], key)
	return w.key
}

// writeSeparatedRow writes w.row.
func (w *RowWriter) writeSeparatedRow(key []byte, includesLargeCells bool) error {
	w.value = w.row.AppendSeparatedRow(w.value[:0])
	err := w.Output.Set(key, w.value)
	if err == nil && includesLargeCells {
		if w.registry != nil {
			w.registry.recordLargeCells(key)
		}
		w.value = w.row.AppendLargeCells(w.value[:0])
		err = w.LargeCellOutput.Set(w.buildLargeCellKey(key), w.compressRow(key, w.value))
	}
	if cap(w.value) > maxRetainedBufferSize {
		w.value = nil
	}
	return err
}

// deleteUnknownLargeCells deletes those that the previous value of key may have.
func (w *RowWriter) deleteUnknownLargeCells(key []byte) error {
	if !w.Separates || w.registry == nil || !isIndexKey(key) {
		return nil
	}
	if mayExist, err := w.registry.mayHaveLargeCells(key); !mayExist || err != nil {
		return err
	}
	return w.LargeCellOutput.Delete(w.buildLargeCellKey(key))
}

// compressRow returns the compressed form of value if it has one, and else value.
func (w *RowWriter) compressRow(key, value []byte) []byte {
	if len(value) < rowcodec.MinLargeCellSize || !w.Compresses || key[0] != FirstDataByte {
		return value
	}
	if indexID, _ := rowcodec.DecodeIndexID(key); indexID != w.compressedIndexID {
		w.compressedIndexID, w.failureCount = indexID, 0
	}
	if w.failureCount++; w.failureCount < maxFailureCount || w.failureCount%maxFailureCount == 0 {
		var isCompressed bool
		if w.compressed, isCompressed = rowcodec.CompressRow(w.compressed, value); isCompressed {
			value, w.failureCount = w.compressed, 0
		}
	}
	return value
}
