package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/dump"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	maximumDumpBatchCount = 8
	// dumpBatchBytes allows for the text of a batch, its sort buffer, and a share of a file being read.
	dumpBatchBytes = 80 << 20
)

// loadDump loads the whole dump and makes its set the load position. An interrupted attempt is
// discarded, since a dump has no key ranges to resume from.
func (l *loader) loadDump(ctx context.Context, conn *source.Conn) error {
	content, err := dump.Open(ctx, l.options.DumpPath)
	if err != nil {
		return err
	}
	if err := l.startDump(ctx, conn); err != nil {
		return err
	}
	l.options.ReportRetry(nil)
	queue := l.newChunkQueue(ctx, nil)
	defer queue.discard()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return queue.commitAll(groupContext) })
	group.Go(func() error {
		batches, batchContext := errgroup.WithContext(groupContext)
		batchCount := min(maximumDumpBatchCount, scan.CountAffordableBuffers(dumpBatchBytes))
		batches.SetLimit(batchCount)
		readError := content.Read(batchContext, (batchCount+1)/2, &dumpHandler{loader: l, queue: queue, batches: batches, batchContext: batchContext})
		if err := cmp.Or(batches.Wait(), readError); err != nil {
			return err
		}
		queue.end()
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}

	state := l.epoch.State()
	transaction := &logentry.Transaction{ResetGTIDs: &content.GTIDSet, Records: []logentry.RecordWrite{encodeStage(stageReconcile)}}
	for _, table := range listTables(state) {
		record, err := readTableRecord(state, table)
		if err != nil {
			return err
		}
		// A table without rows may have been dumped with --no-data. Copying it costs nothing if it is empty.
		if record.CopiedRows > 0 && !lacksCascadeAncestor(state.Catalog, table) {
			record.Copied, record.NeedsRowCount = []scan.Range{{}}, content.MayLackRows()
			transaction.Records = append(transaction.Records, record.encode(table))
		}
	}
	return l.epoch.Commit(ctx, transaction)
}

// lacksCascadeAncestor reports whether a change may cascade to table through one that schema lacks, which the stream would not notice.
func lacksCascadeAncestor(schema *catalog.Catalog, table *catalog.Table) bool {
	return slices.ContainsFunc(appendCascadeAncestors([]*catalog.Table{table}, schema, table), func(child *catalog.Table) bool {
		return slices.ContainsFunc(child.ForeignKeys, func(key *catalog.ForeignKey) bool {
			return key.ChangesChild() && schema.Table(key.ReferencedDatabase, key.ReferencedTable) == nil
		})
	})
}

// startDump leaves the migrated databases empty. They get the source's definitions, which the dump
// of a single database lacks.
func (l *loader) startDump(ctx context.Context, conn *source.Conn) error {
	schema, err := conn.ReadSchema(ctx, l.options.Selection)
	if err != nil {
		return err
	}
	schema.Definitions = slices.DeleteFunc(schema.Definitions, func(definition source.Definition) bool { return definition.Kind != source.KindDatabase })
	state := l.epoch.State()
	// No table is complete before the end of the dump.
	emptied, err := keepCompleteTables(state)
	if err != nil {
		return err
	}
	plan := l.planStoredSchema(emptied, schema)
	if len(plan.Failures) > 0 {
		return fmt.Errorf("create %s: %w", plan.Failures[0].Definition.Describe(), plan.Failures[0].Err)
	}
	records := slices.DeleteFunc(DeleteRecords(state), func(write logentry.RecordWrite) bool { return write.Name == stageRecordName })
	return l.commitSchema(ctx, &logentry.Transaction{
		Catalog: catalog.Diff(state.Catalog, plan.Catalog),
		Records: append(records, encodeStage(stageDump)),
	})
}

// dumpHandler implements dump.Handler.
type dumpHandler struct {
	loader       *loader
	queue        *chunkQueue
	batches      *errgroup.Group
	batchContext context.Context
	// skippedTables has a ddl.Name for each table whose dumped definition is invalid. It is copied from the source.
	skippedTables sync.Map
}

func (h *dumpHandler) ExecuteDDL(ctx context.Context, statement dump.Statement) error {
	l := h.loader
	if statement.Database == "" && len(l.options.Databases) == 1 {
		statement.Database = l.options.Databases[0]
	}
	// Views and stored programs only let the stream's DDL find them; the source's definitions replace them.
	session := ddl.Session{Database: statement.Database, SQLMode: statement.SQLMode, StatementSettings: catalog.StatementSettings{DisableForeignKeyChecks: true}, Origin: ddl.OriginDefinition}
	session.FullText = schemachange.GetStoredFullTextSettings(l.epoch)
	session.NameCase = l.epoch.State().Catalog.NameCase
	session.Database = session.NameCase.FoldName(session.Database)
	classification, err := ddl.Classify(session, statement.SQL)
	if err != nil {
		return err
	}
	// Accounts come from the source, and so do the databases that it still has.
	if classification.Action == ddl.ActionNone || len(classification.Targets) == 0 {
		return nil
	}
	state, target := l.epoch.State(), classification.Targets[0]
	if !l.options.IncludesStatement(classification) || (classification.Object == ddl.ObjectDatabase && state.Catalog.Database(target.Database) != nil) {
		return nil
	}
	if h.isSkipped(target) || classification.Object == catalog.ObjectTrigger && slices.ContainsFunc(classification.References, h.isSkipped) {
		return nil
	}
	for {
		result, err := ddl.Plan(l.epoch.State().Catalog, session, statement.SQL)
		// MySQL may print the default of an ENUM exactly, and its label with a question mark.
		if sqlerror.HasNumber(err, mysql.ER_INVALID_DEFAULT) && classification.Action == ddl.ActionCreate {
			h.skippedTables.Store(target, true)
			return nil
		} else if err != nil {
			return err
		}
		if result.Work != nil {
			return fmt.Errorf("the statement rebuilds table %s; dump without options that add keys after the rows", catalog.QuoteIdentifier(target.Name))
		}
		// The only condition is the catalog's version, which clients advance in other databases.
		_, err = l.epoch.Submit(ctx, &logentry.Transaction{Catalog: result.Change, Counters: appendCounters(nil, result)})
		if !errors.Is(err, statemachine.ErrConditionFailed) {
			return err
		}
	}
}

func (h *dumpHandler) isSkipped(name ddl.Name) bool {
	_, isSkipped := h.skippedTables.Load(name)
	return isSkipped
}

func (h *dumpHandler) LoadBatch(_ context.Context, batch *dump.Batch) error {
	l := h.loader
	if batch.Database == "" && len(l.options.Databases) == 1 {
		batch.Database = l.options.Databases[0]
	}
	// A dump has the names as they were written on its command line.
	nameCase := l.epoch.State().Catalog.NameCase
	batch.Database, batch.Table = nameCase.FoldName(batch.Database), nameCase.FoldName(batch.Table)
	if name := (ddl.Name{Database: batch.Database, Name: batch.Table}); batch.Database != "" && !l.options.IncludesTable(name) || h.isSkipped(name) {
		return nil
	}
	table := l.epoch.State().Catalog.Table(batch.Database, batch.Table)
	if table == nil {
		return fmt.Errorf("the dump has rows but no definition of table %s.%s", catalog.QuoteIdentifier(batch.Database), catalog.QuoteIdentifier(batch.Table))
	}
	// mydumper 0.10 takes a column whose default is an expression for a generated one.
	if IsExactInDump(table) && (batch.Columns == nil || len(batch.Columns) >= len(table.Columns)) {
		h.batches.Go(func() error { return l.loadBatch(h.batchContext, h.queue, table, batch) })
	}
	return nil
}
