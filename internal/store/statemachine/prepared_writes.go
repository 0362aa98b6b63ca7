package statemachine

import (
	"slices"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
)

// PrepareWrites does the part of an entry's apply that depends on no state, so it can run concurrently and before the entry is
// committed. It returns the last change of each key, in its stored form and in key order, which memtables favor. The result is nil
// if the order of the entry's changes matters, or if data is malformed. See journal/prepared-apply.md.
func (*Machine) PrepareWrites(data []byte) []logentry.Write { return listStoredWrites(data, nil) }

// listStoredWrites is PrepareWrites without the transactions at rejectedPositions.
func listStoredWrites(data []byte, rejectedPositions []int) []logentry.Write {
	if len(data) == 0 || data[0] < logentry.CompressedRowsFormatVersion {
		return nil
	}
	var t logentry.Transaction
	var decoder logentry.Decoder
	var writes []logentry.Write
	decoder.Reset(data)
	for position := 0; decoder.Next(&t); position++ {
		if t.Catalog != nil || len(t.DeleteSpans)+len(t.Files) > 0 {
			return nil
		}
		if slices.Contains(rejectedPositions, position) {
			continue
		}
		for _, row := range t.Rows {
			writes = append(writes, logentry.Write{Key: row.Key, Value: row.After, Delete: row.After == nil})
		}
		writes = append(writes, t.Writes...)
	}
	stored := logentry.WriteList{Writes: make([]logentry.Write, 0, len(writes))}
	if decoder.Err() != nil || copyWrites(&storage.RowCompressor{Output: &stored}, logentry.SortWrites(writes)) != nil {
		return nil
	}
	return stored.Writes
}

// addStoredWrites adds entry.StoredWrites to the batch, without the changes of the transactions at rejectedPositions.
func (a *applier) addStoredWrites(entry logentry.Entry, rejectedPositions []int) error {
	if len(rejectedPositions) > 0 {
		return copyWrites(a.batch, listStoredWrites(entry.Data, rejectedPositions))
	}
	return copyWrites(a.batch, entry.StoredWrites)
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
