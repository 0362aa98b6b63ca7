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
	for i := range t.Rows {
		// The large cells of a computed row are not stored, so an update must write them.
		if row := &t.Rows[i]; t.HasExactBeforeImages && !synthetic.IsEnabled() {
			err = output.Replace(row.Key, row.Before, row.After)
		} else {
			err = writeKey(output, row.Key, row.After)
		}
		if err != nil {
			return err
		}
	}
	return copyWrites(output, t.Writes)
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
