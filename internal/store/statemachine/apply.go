package statemachine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// targetBatchSize is the size at which Apply commits a batch, at the next entry boundary.
const targetBatchSize = 1 << 20

// Apply applies consecutive committed entries, and ignores those that are already applied. It skips
// a transaction that State.Advance refuses, as every member does. An error stops the Machine.
func (m *Machine) Apply(entries []logentry.Entry) error {
	failpoint.Trigger("before-apply")
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	if err := m.Err(); err != nil {
		return err
	}
	for len(entries) > 0 && entries[0].Index <= m.State().AppliedIndex {
		entries = entries[1:]
	}
	for len(entries) > 0 {
		appliedCount, err := m.applier.applyPrefix(entries)
		if err != nil {
			return m.reportFailure(fmt.Errorf("apply from entry %d: %w", entries[0].Index, err))
		}
		entries = entries[appliedCount:]
	}
	return nil
}

// applier holds the changes of the entries that will be written together.
type applier struct {
	machine *Machine
	state   *State
	// transaction is the buffer that each transaction is decoded into.
	transaction logentry.Transaction
	decoder     logentry.Decoder
	metadata    metadataChanges
	// batch receives rows and deleted spans, except for an entry with files, whose deleted spans
	// are collected in ingestedSpans.
	batch         storage.Batch
	ingestedSpans []logentry.Span
	rows          *storage.RowWriter
	receiptBuffer []byte
	// isObserved is true if a transaction concerns the Observer. observedFileBytes is the size of the files of those transactions.
	isObserved        bool
	observedFileBytes int64
}

// applyPrefix applies the first entries as one batch, or the first entry as one ingestion, and
// returns their count.
func (a *applier) applyPrefix(entries []logentry.Entry) (entryCount int, err error) {
	m := a.machine
	before := m.State()
	a.state, a.isObserved, a.observedFileBytes = before, false, 0
	if entries, err = a.enableSeparation(entries); err != nil {
		return 0, err
	}
	if len(entries[0].FilePaths) > 0 {
		entryCount, err = 1, a.ingestEntry(entries[0])
	} else {
		entryCount, err = a.commitEntries(entries)
	}
	if err != nil {
		return 0, err
	}
	m.publish(a.state)
	if a.state.AccessPolicy.Mode != before.AccessPolicy.Mode {
		m.generation.db.EndBulkLoad()
	}
	if a.state.HashRequestCount != before.HashRequestCount {
		m.startHash(before.HashRequestCount + 1)
	}
	if m.feed != nil {
		err = m.feed.addEntries(entries[:entryCount], a.observedFileBytes, a.isObserved, a.state)
	}
	return entryCount, err
}

// enableSeparation returns the entries that may share a batch. Every member separates rows from the same entry on, and for the same
// indexes, because the leader's files omit the large cells that it knows to be stored.
func (a *applier) enableSeparation(entries []logentry.Entry) ([]logentry.Entry, error) {
	db := a.machine.generation.db
	if db.IsSeparating() {
		return entries, nil
	}
	switch index := slices.IndexFunc(entries, func(entry logentry.Entry) bool {
		return len(entry.Data) > 0 && entry.Data[0] >= byte(logentry.FeatureLargeCellKeys)
	}); {
	case index == 0 || a.state.HasAppliedVersion12:
		return entries, db.EnableSeparation(a.state.Catalog.LastID)
	case index > 0:
		return entries[:index], nil
	}
	return entries, nil
}

func (a *applier) commitEntries(entries []logentry.Entry) (entryCount int, err error) {
	size := 0
	for ; entryCount < len(entries) && len(entries[entryCount].FilePaths) == 0 && size < targetBatchSize; entryCount++ {
		size += len(entries[entryCount].Data)
	}
	db := a.machine.generation.db
	a.batch = db.NewBatch(size + size/16 + 1024)
	a.rows = db.NewRowWriter(a.batch)
	hashRequestCount := a.state.HashRequestCount
	for i, entry := range entries[:entryCount] {
		if _, err := a.addEntry(entry); err != nil {
			return 0, err
		}
		// A hash covers the state at exactly the entry that requested it.
		if a.state.HashRequestCount != hashRequestCount {
			entryCount = i + 1
			break
		}
	}
	if err := a.metadata.drain(a.batch, a.state); err != nil {
		return 0, err
	}
	return entryCount, db.Commit(a.batch)
}

// beginEntry returns the state before the first transaction of entry.
func (s *State) beginEntry(entry logentry.Entry) *State {
	next := *s
	next.AppliedIndex, next.AppliedTerm = entry.Index, entry.Term
	if len(entry.Data) > 0 && entry.Data[0] >= logentry.CompressedRowsFormatVersion {
		next.CompressesRows = true
		next.hasFunctionsVersion3 = next.hasFunctionsVersion3 || entry.Data[0] >= functionsVersion3EntryFormatVersion
		next.HasAppliedVersion12 = next.HasAppliedVersion12 || entry.Data[0] >= byte(logentry.FeatureCompressedLogs)
	}
	if entry.Configuration != nil {
		next.Configuration = bytes.Clone(entry.Configuration)
	}
	return &next
}

// addEntry advances a.state past entry, and returns the number of transactions that it accepted.
func (a *applier) addEntry(entry logentry.Entry) (acceptedCount int, err error) {
	if entry.Index != a.state.AppliedIndex+1 && a.state.AppliedIndex != 0 {
		return 0, fmt.Errorf("entry %d does not follow applied index %d", entry.Index, a.state.AppliedIndex)
	}
	if a.state = a.state.beginEntry(entry); entry.Configuration != nil {
		a.metadata[configurationKey] = a.state.Configuration
	}

	if entry.StoredWrites != nil && entry.StoredWrites.RowFormatVersion != a.machine.generation.db.GetRowFormatVersion() {
		entry.StoredWrites = nil
	}
	t, decoder := &a.transaction, &a.decoder
	var rejectedPositions []int
	decoder.Reset(entry.Data)
	for decoder.Next(t) {
		if len(t.Files) != len(entry.FilePaths) || len(t.Files) > 0 && len(t.Rows)+len(t.Writes) > 0 {
			return 0, fmt.Errorf("entry %d has %d files, but its transaction has %d files, %d rows and %d writes",
				entry.Index, len(entry.FilePaths), len(t.Files), len(t.Rows), len(t.Writes))
		}
		if t.RowFiles != nil {
			if t.RowFiles.FileCount > len(t.Files) {
				return 0, fmt.Errorf("entry %d has %d files, but %d row files", entry.Index, len(t.Files), t.RowFiles.FileCount)
			}
			t.RowFiles.VisitRows = a.machine.newRowSource(t, entry)
		}
		after, rejection := a.state.Advance(t)
		if rejection != nil {
			rejectedPositions = append(rejectedPositions, acceptedCount+len(rejectedPositions))
			a.machine.rejectedCount.Add(1)
			a.machine.options.Logger.Warn("skipped a refused transaction", "index", entry.Index, "reason", rejection)
			continue
		}
		if err := a.addTransaction(t, after, &entry); err != nil {
			return 0, err
		}
		a.state = after
		acceptedCount++
	}
	if decoder.Err() != nil || entry.StoredWrites == nil {
		return acceptedCount, decoder.Err()
	}
	return acceptedCount, a.addStoredWrites(entry, rejectedPositions)
}

// newRowSource returns the rows in the row files of t, which is the transaction of entry.
func (m *Machine) newRowSource(t *logentry.Transaction, entry logentry.Entry) logentry.RowSource {
	paths := entry.FilePaths[len(t.Files)-t.RowFiles.FileCount:]
	return func(visit func([]logentry.RowChange) error) error {
		return storage.VisitTables(m.options.FS, paths, nil, nil, func(_, chunk []byte) error {
			rows, err := logentry.DecodeRows(chunk)
			if err != nil {
				return err
			}
			return visit(rows)
		})
	}
}

func (a *applier) addTransaction(t *logentry.Transaction, after *State, entry *logentry.Entry) error {
	entryFormat := entry.Data[0]
	if selectObserverCall(t, a.state, after) != nil {
		a.isObserved = true
		for _, file := range t.Files {
			a.observedFileBytes += file.Size
		}
	}
	if watcher := a.machine.watcher; watcher != nil && t.CountGTIDs() > 0 {
		(*watcher)(t, after)
	}
	var retiredIDs []uint32
	if t.Catalog != nil {
		retiredIDs = a.state.Catalog.ListRetiredIDs(t.Catalog)
		if err := a.metadata.addCatalogChange(t.Catalog, after, entryFormat >= logentry.IncrementalCatalogFormatVersion); err != nil {
			return err
		}
	}
	a.metadata.addSourceGTIDs(t, after, entryFormat >= byte(logentry.FeatureGTIDSetDigests))
	if err := a.metadata.addTransaction(t, after, retiredIDs); err != nil {
		return err
	}
	if err := a.addReceipt(t, after); err != nil {
		return err
	}
	if entry.StoredWrites != nil {
		return nil
	}
	spans := storage.AppendLargeCellSpans(ListDeletedSpans(t, retiredIDs))
	if len(t.Files) > 0 {
		a.ingestedSpans = spans
		return nil
	}
	for _, span := range spans {
		if err := a.batch.DeleteRange(span.Start, span.End); err != nil {
			return err
		}
	}
	a.rows.Compresses = a.state.CompressesRows
	return writeRows(a.rows, t)
}

// ListDeletedSpans returns the union of t.DeleteSpans and the key ranges of retiredIDs, as sorted
// and disjoint spans.
func ListDeletedSpans(t *logentry.Transaction, retiredIDs []uint32) []logentry.Span {
	if len(t.DeleteSpans)+len(retiredIDs) == 0 {
		return nil
	}
	spans := slices.Clone(t.DeleteSpans)
	for _, id := range retiredIDs {
		start, end := rowcodec.IndexBounds(id)
		spans = append(spans, logentry.Span{Start: start, End: end})
	}
	return logentry.MergeSpans(spans)
}

// ingestEntry ingests links to the files of entry together with sstables of its metadata and its
// deleted spans. The originals stay, because other members may still fetch them.
func (a *applier) ingestEntry(entry logentry.Entry) error {
	m := a.machine
	a.ingestedSpans = nil
	acceptedCount, err := a.addEntry(entry)
	if err != nil {
		return err
	}
	var paths []string
	addPath := func() string {
		path := m.options.FS.PathJoin(m.directory, stagingName, fmt.Sprintf("%d-%d.sst", entry.Index, len(paths)))
		paths = append(paths, path)
		return path
	}
	writeTable := func(fill func(*storage.TableWriter) error) error {
		writer, err := storage.NewTableWriterOn(m.options.FS, addPath())
		if err != nil {
			return err
		}
		defer writer.Abort()
		if err := fill(writer); err != nil {
			return err
		}
		return writer.Close()
	}
	if err := writeTable(func(w *storage.TableWriter) error { return a.metadata.drain(w, a.state) }); err != nil {
		return err
	}
	// One file for each span, because a data file may lie between two of them.
	for _, span := range a.ingestedSpans {
		if err := writeTable(func(w *storage.TableWriter) error { return w.DeleteRange(span.Start, span.End) }); err != nil {
			return err
		}
	}
	if acceptedCount > 0 {
		dataPaths := entry.FilePaths
		if rowFiles := a.transaction.RowFiles; rowFiles != nil {
			dataPaths = dataPaths[:len(dataPaths)-rowFiles.FileCount]
		}
		for _, path := range dataPaths {
			if err := vfs.LinkOrCopy(m.options.FS, path, addPath()); err != nil {
				return err
			}
		}
	}
	if a.state.AccessPolicy.Mode == logentry.AccessLoading {
		m.generation.db.ContinueBulkLoad()
	}
	return m.generation.db.Ingest(paths)
}
