package commit

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
)

const (
	// maxLargeSubmissionCount bounds the large transactions that are sorted at once, each in largeSortMemory bytes.
	maxLargeSubmissionCount = 2
	largeSortMemory         = 16 << 20
	// rowFilePrefix starts the keys of a row file. It sorts after every data key, so row files overlap no other file.
	rowFilePrefix = "\xffrows"
)

// SubmitFunc is Epoch.Submit, or a function that first adds a schema change to the transaction.
type SubmitFunc func(context.Context, *logentry.Transaction) (*Future, error)

// LargeTransaction is the argument of SubmitLarge.
type LargeTransaction struct {
	VisitRows logentry.RowSource
	Records   []logentry.RecordWrite
	Binlog    *logentry.BinlogDetails
	// CreatedTable is nil, or a table of the rows that Submit adds to the catalog.
	CreatedTable *catalog.Table
	Submit       SubmitFunc
}

// SubmitLarge is Submit for a client transaction of any size. Its rows travel as sstables: one set with the final keys and
// values, and one with the rows in execution order for the binlog. The caller holds locks that fix the definitions of its
// tables, and VisitRows must stay usable until the call returns.
func (e *Epoch) SubmitLarge(ctx context.Context, large LargeTransaction) (submitted *Future, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(e.ctx, func() { cancel(errEpochEnded) })()
	schema, err := e.State().Catalog.AddPendingTable(large.CreatedTable)
	if err != nil {
		return nil, err
	}
	files := largeFiles{schema: schema, tables: map[uint32]*catalog.Table{}}
	t, err := e.replicateLargeTransaction(ctx, &files, large.VisitRows)
	if err != nil {
		return nil, e.convertFileError(err)
	}
	defer e.DiscardFiles(t.Files...)
	if t.Records, t.Binlog = large.Records, large.Binlog; large.CreatedTable != nil {
		delete(files.tables, large.CreatedTable.ID)
	}
	// The ingestion needs flushed memtables. Here the flush delays no other transaction.
	if err := e.pipeline.machine.Flush(); err != nil {
		return nil, err
	}
	if err := e.reserveSpace(ctx, files.isGrowth, files.byteCount); err != nil {
		return nil, err
	}
	defer func() { go e.releaseSpaceAfter(submitted, files.byteCount) }()
	changes := changeLogFiles{changeWriter: changeWriter{epoch: e}, large: &files, visitRows: large.VisitRows, files: map[loggedIndex][]logentry.FileReference{}}
	defer changes.discard()
	for ownFiles := t.Files; ; {
		state := e.State()
		schema := state.Catalog
		for id, table := range files.tables {
			if current := schema.TableByID(id); current == nil || current.Version != table.Version {
				return nil, fmt.Errorf("%w: table %s changed during the commit", statemachine.ErrConditionFailed, table.QualifiedName())
			}
		}
		changeFiles, err := changes.replicateFiles(ctx, state)
		if err != nil {
			return nil, e.convertFileError(err)
		}
		t.Files, t.Conditions.CatalogVersion = slices.Concat(changeFiles, ownFiles), &schema.Version
		if future, err := large.Submit(ctx, t); !errors.Is(err, catalog.ErrVersionMismatch) {
			return future, err
		}
	}
}

func (e *Epoch) convertFileError(err error) error {
	if e.ctx.Err() != nil || errors.Is(err, ErrNotLeader) {
		return errEpochEnded
	}
	return err
}

// changeLogFiles holds the change log entries of one large transaction.
type changeLogFiles struct {
	changeWriter
	large     *largeFiles
	visitRows logentry.RowSource
	files     map[loggedIndex][]logentry.FileReference
}

// replicateFiles returns the files for the change logs of state. It reuses those of earlier calls.
func (c *changeLogFiles) replicateFiles(ctx context.Context, state *statemachine.State) (files []logentry.FileReference, err error) {
	admit := func(context.Context) error { return c.epoch.CheckSpace(c.large.isGrowth, c.large.byteCount) }
	tables := slices.Collect(maps.Values(c.large.tables))
	for _, index := range listLoggedIndexes(state) {
		if c.files[index] == nil && slices.ContainsFunc(tables, func(table *catalog.Table) bool { return table.Primary.ID == index.indexID }) {
			c.files[index], err = c.epoch.writeFiles(ctx, admit, func(output storage.Writer) error {
				return c.visitRows(func(rows []logentry.RowChange) error {
					return errors.Join(context.Cause(ctx), c.writeRows(output, index, rows))
				})
			})
			if err != nil {
				return nil, err
			}
		}
		files = append(files, c.files[index]...)
	}
	return files, c.waitForDelay(ctx)
}

func (c *changeLogFiles) discard() {
	c.close()
	for _, files := range c.files {
		c.epoch.DiscardFiles(files...)
	}
}

func (e *Epoch) replicateLargeTransaction(ctx context.Context, files *largeFiles, visitRows logentry.RowSource) (*logentry.Transaction, error) {
	if err := e.largeSubmissions.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer e.largeSubmissions.Release(1)
	files.sorter = e.NewSorter(largeSortMemory)
	defer files.sorter.Close()
	admit := func(context.Context) error { return e.CheckSpace(files.isGrowth, files.byteCount) }
	rowFiles, err := e.writeFiles(ctx, admit, func(output storage.Writer) error {
		files.rows = output
		return visitRows(func(rows []logentry.RowChange) error {
			return errors.Join(context.Cause(ctx), files.addRows(rows), admit(ctx))
		})
	})
	if err != nil {
		return nil, err
	}
	dataFiles, err := e.writeFiles(ctx, admit, func(output storage.Writer) error { return storage.MergeSorters(ctx, output, files.sorter) })
	if err != nil {
		e.DiscardFiles(rowFiles...)
		return nil, err
	}
	return &logentry.Transaction{
		Origin: logentry.OriginClient, Files: slices.Concat(dataFiles, rowFiles), Counters: files.resolver.Counters(),
		RowFiles: &logentry.RowFiles{FileCount: len(rowFiles), TableIDs: slices.Sorted(maps.Keys(files.tables)), VisitRows: visitRows},
	}, nil
}

// largeFiles builds the sstables of one large transaction.
type largeFiles struct {
	schema *catalog.Catalog
	// tables are those that the rows belong to.
	tables     map[uint32]*catalog.Table
	resolver   RowResolver
	sorter     *storage.Sorter
	rows       storage.Writer
	chunkCount uint64
	chunk      []byte
	// byteCount is the size of all chunks. isGrowth is false while they only delete rows.
	byteCount int64
	isGrowth  bool
}

func (f *largeFiles) addRows(rows []logentry.RowChange) (err error) {
	for i := range rows {
		row := &rows[i]
		table := f.schema.TableByID(row.TableID)
		if table == nil {
			return fmt.Errorf("%w: ID %d", statemachine.ErrUnknownTable, row.TableID)
		}
		if f.tables[table.ID] = table; row.After == nil {
			err = f.sorter.Delete(row.Key)
		} else {
			err = f.sorter.Set(row.Key, row.After)
		}
		if err := errors.Join(err, f.resolver.WriteIndexChanges(f.sorter, table, row)); err != nil {
			return err
		}
	}
	f.chunkCount++
	f.chunk = logentry.AppendBody(f.chunk[:0], rows, nil)
	f.byteCount += int64(len(f.chunk))
	f.isGrowth = f.isGrowth || slices.ContainsFunc(rows, hasAfterImage)
	return f.rows.Set(binary.BigEndian.AppendUint64([]byte(rowFilePrefix), f.chunkCount), f.chunk)
}
