package statemachine

import (
	"fmt"
	"slices"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine/synthetic"
	"github.com/transload/transload/internal/store/storage"
)

// PrepareWrites does the part of an entry's apply that depends only on the format of rows, so it can run concurrently and before the entry is
// committed. It returns the last change of each key, in its stored form and in key order, which memtables favor. The result is nil
// if the order of the entry's changes matters, or if data is malformed. See journal/prepared-apply.md.
func (m *Machine) PrepareWrites(data []byte) (prepared *logentry.StoredWrites) {
	_ = m.useDatabase(func(db *storage.DB) error { // Apply reports that the Machine has stopped.
		prepared = listStoredWrites(db, data, nil)
		return nil
	})
	return prepared
}

// listStoredWrites is PrepareWrites without the transactions at rejectedPositions.
func listStoredWrites(db *storage.DB, data []byte, rejectedPositions []int) *logentry.StoredWrites {
	if len(data) == 0 || data[0] < logentry.CompressedRowsFormatVersion {
		return nil
	}
	var t logentry.Transaction
	var decoder logentry.Decoder
	var stored logentry.WriteList
	version := db.GetRowFormatVersion()
	output := db.NewRowWriter(&stored)
	output.Compresses = true
	decoder.Reset(data)
	for position := 0; decoder.Next(&t); position++ {
		if t.Catalog != nil || len(t.DeleteSpans)+len(t.Files) > 0 || !slices.Contains(rejectedPositions, position) && writeRows(output, &t) != nil {
			return nil
		}
	}
	if decoder.Err() != nil {
		return nil
	}
	return &logentry.StoredWrites{Writes: logentry.SortWrites(stored.Writes), RowFormatVersion: version}
}

// addStoredWrites adds entry.StoredWrites to the batch, without the changes of the transactions at rejectedPositions.
func (a *applier) addStoredWrites(entry logentry.Entry, rejectedPositions []int) error {
	if len(rejectedPositions) > 0 {
		if entry.StoredWrites = listStoredWrites(a.machine.generation.db, entry.Data, rejectedPositions); entry.StoredWrites == nil {
			return fmt.Errorf("the rows of entry %d cannot be encoded", entry.Index)
		}
	}
	return copyWrites(a.batch, entry.StoredWrites.Writes)
}

// writeRows passes the Rows and Writes of t to output.
func writeRows(output *storage.RowWriter, t *logentry.Transaction) (err error) {
	// The large cells of a computed row are not stored, so an update must write them.
	isExact := t.HasExactBeforeImages && !synthetic.IsEnabled()
	writeRow := func(key, before, after []byte) error {
		if isExact {
			return output.Replace(key, before, after)
		}
		return writeKey(output, key, after)
	}
	for i := 0; i < len(t.Rows) && err == nil; i++ {
		err = writeRow(t.Rows[i].Key, t.Rows[i].Before, t.Rows[i].After)
	}
	for i := 0; i < len(t.Writes) && err == nil; i++ {
		err = writeRow(t.Writes[i].Key, nil, t.Writes[i].Value) // The decoder gives only a deletion a nil Value.
	}
	return err
}

func copyWrites(output storage.Writer, writes []logentry.Write) (err error) {
	for i := 0; i < len(writes) && err == nil; i++ {
		if write := &writes[i]; write.Delete {
			err = output.Delete(write.Key)
		} else {
			err = output.Set(write.Key, write.Value)
		}
	}
	return err
}
