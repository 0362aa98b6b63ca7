package stream

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
)

// moveRowsToFiles replaces the rows of transaction by replicated sstables. The leader then sorts and
// compresses them once, and no member writes them to its log and its memtable, which is the serial
// step that limits catch-up. See journal/catch-up.md.
func moveRowsToFiles(ctx context.Context, epoch *commit.Epoch, schema *catalog.Catalog, transaction *logentry.Transaction, size int,
	earlierLastKeys map[uint32][]byte) error {
	// Only the index entries are copied for sorting. The rows, which are most of the bytes, are merged in from where they are.
	entries := epoch.NewSorter(size)
	defer entries.Close()
	indexes := commit.RowResolver{State: epoch.State()}
	for index := range transaction.Rows {
		change := &transaction.Rows[index]
		if err := indexes.WriteIndexChanges(entries, schema.TableByID(change.TableID), change); err != nil {
			return err
		}
	}
	rows := sortRows(transaction.Rows)
	output := &batchWriter{ctx: ctx, epoch: epoch, splitKeys: listSplitKeys(rows, earlierLastKeys)}
	largeCellOutput := &batchWriter{ctx: ctx, epoch: epoch}
	for _, key := range output.splitKeys {
		largeCellOutput.splitKeys = append(largeCellOutput.splitKeys, storage.GetLargeCellBound(key))
	}
	rowWriter, release, err := epoch.Machine().NewRowWriter(output)
	if err != nil {
		return err
	}
	defer release()
	rowWriter.LargeCellOutput = largeCellOutput
	merger := &rowMerger{output: rowWriter, rows: rows}
	err = storage.MergeSorters(ctx, merger, entries)
	if err == nil {
		err = merger.writeRowsBefore(nil)
	}
	if err == nil {
		err = output.closeFile()
	}
	largeCellFiles, err := largeCellOutput.finish(err)
	files, err := output.finish(err)
	if err != nil {
		epoch.DiscardFiles(largeCellFiles...)
		return err
	}
	transaction.Rows, transaction.Files = nil, append(files, largeCellFiles...)
	transaction.Counters = append(transaction.Counters, indexes.Counters()...)
	return nil
}

// minAppendedFileSize bounds the number of files of a batch.
const minAppendedFileSize = 2 << 20

// listSplitKeys returns the ascending keys that start a file, so that the rows appended to a table get their own. Such a file
// overlaps no other, so storage places it below the sorted runs that reads probe and that compaction rewrites.
func listSplitKeys(rows []sortedRow, earlierLastKeys map[uint32][]byte) (keys [][]byte) {
	startIndex, size := 0, 0
	for index, row := range rows {
		size += len(row.Key) + len(row.After)
		isAppended := row.Before == nil && bytes.Compare(row.Key, earlierLastKeys[row.TableID]) > 0
		isLastOfTable := index == len(rows)-1 || rows[index+1].TableID != row.TableID
		if isAppended && isLastOfTable && size >= minAppendedFileSize {
			keys = append(keys, rows[startIndex].Key, append(slices.Clip(row.Key), 0))
		}
		if !isAppended || isLastOfTable {
			startIndex, size = index+1, 0
		}
	}
	return keys
}

// batchWriter is a storage.Writer of ascending keys that replicates each file while it writes the next.
type batchWriter struct {
	ctx          context.Context
	epoch        *commit.Epoch
	splitKeys    [][]byte
	current      *storage.TableWriter
	replications errgroup.Group
	// files has the zero value for a file that is not replicated.
	files []*logentry.FileReference
}

func (w *batchWriter) Set(key, value []byte) error {
	if err := w.selectFile(key); err != nil {
		return err
	}
	return w.current.Set(key, value)
}

func (w *batchWriter) Delete(key []byte) error {
	if err := w.selectFile(key); err != nil {
		return err
	}
	return w.current.Delete(key)
}

func (w *batchWriter) selectFile(key []byte) (err error) {
	for ; err == nil && len(w.splitKeys) > 0 && bytes.Compare(key, w.splitKeys[0]) >= 0; w.splitKeys = w.splitKeys[1:] {
		err = w.closeFile()
	}
	if err == nil && w.current == nil {
		w.current, err = storage.NewTableWriter(w.epoch.NewFilePath())
	}
	return err
}

func (w *batchWriter) closeFile() error {
	writer, file := w.current, new(logentry.FileReference)
	if w.current = nil; writer == nil {
		return nil
	}
	if err := writer.Close(); err != nil {
		return err
	}
	w.files = append(w.files, file)
	w.replications.Go(func() (err error) {
		*file, err = w.epoch.ReplicateFile(w.ctx, writer.DescribeFile())
		return err
	})
	return nil
}

// finish returns the replicated files. If writeError is not nil, or it fails, no file remains.
func (w *batchWriter) finish(writeError error) (files []logentry.FileReference, err error) {
	if err = writeError; err == nil {
		err = w.closeFile()
	} else if w.current != nil {
		w.current.Abort()
	}
	err = cmp.Or(err, w.replications.Wait())
	for _, file := range w.files {
		files = append(files, *file)
	}
	if err != nil {
		w.epoch.DiscardFiles(files...)
		return nil, err
	}
	return files, nil
}

// sortedRow has the first 16 bytes of its key, so that most comparisons read no other memory.
type sortedRow struct {
	high, low uint64
	*logentry.RowChange
}

func sortRows(changes []logentry.RowChange) []sortedRow {
	rows := make([]sortedRow, len(changes))
	for index := range changes {
		var prefix [16]byte
		copy(prefix[:], changes[index].Key)
		rows[index] = sortedRow{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), &changes[index]}
	}
	slices.SortFunc(rows, func(a, b sortedRow) int {
		if order := cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low)); order != 0 {
			return order
		}
		return bytes.Compare(a.Key, b.Key)
	})
	return rows
}

// rowMerger is a storage.Writer of ascending index entries that writes rows between them.
type rowMerger struct {
	output *storage.RowWriter
	rows   []sortedRow
}

// writeRowsBefore writes all remaining rows if key is nil.
func (m *rowMerger) writeRowsBefore(key []byte) (err error) {
	for ; err == nil && len(m.rows) > 0 && (key == nil || bytes.Compare(m.rows[0].Key, key) < 0); m.rows = m.rows[1:] {
		err = m.output.Replace(m.rows[0].Key, m.rows[0].Before, m.rows[0].After)
	}
	return err
}

func (m *rowMerger) Set(key, value []byte) error {
	if err := m.writeRowsBefore(key); err != nil {
		return err
	}
	return m.output.Set(key, value)
}

func (m *rowMerger) Delete(key []byte) error {
	if err := m.writeRowsBefore(key); err != nil {
		return err
	}
	return m.output.Delete(key)
}
