package stream

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/store/logentry"
)

// largeTransaction is resolved on disk and committed as sstables, atomically and in bounded memory.
type largeTransaction struct {
	rows *spilledRows
	// change creates the table of CREATE TABLE ... SELECT.
	change *catalog.Change
	// xaEvents are kept, up to just beyond maxPreparedSize, because only the last part says whether the
	// transaction is prepared or committed.
	xaEvents []binlog.RowsEvent
	xaSize   int
}

// resolveLargePart resolves the next part of a large transaction, and commits it after the last one.
func (r *resolver) resolveLargePart(ctx context.Context, part *decodedTransaction, records []logentry.RecordWrite) error {
	if r.large == nil {
		if err := r.startLargeTransaction(ctx, part); err != nil {
			return err
		}
		r.decodeAgain(part)
	} else if r.large.change != nil {
		r.decodeAgain(part)
	}
	if part.err != nil {
		return part.err
	}
	if err := r.rows.resolveRows(part.rows); err != nil {
		return err
	}
	if part.XID != "" && r.large.xaSize <= maxPreparedSize {
		for _, event := range r.selectMigratedEvents(part.RowsEvents) {
			r.large.xaEvents, r.large.xaSize = append(r.large.xaEvents, event), r.large.xaSize+event.Size()
		}
	}
	if part.HasMore {
		return nil
	}
	defer r.discardLargeTransaction()
	if part.Kind != binlog.KindXAPrepare {
		return r.commitLargeTransaction(ctx, part.Transaction, records)
	}
	if err := r.resetPending(ctx); err != nil {
		return err
	}
	return r.resolveXAPrepare(part.Transaction, r.large.xaEvents)
}

func (r *resolver) startLargeTransaction(ctx context.Context, first *decodedTransaction) error {
	if err := r.resetPending(ctx); err != nil {
		return err
	}
	if err := r.rows.beginTransaction(); err != nil {
		return err
	}
	var change *catalog.Change
	if first.Statement != nil {
		var err error
		if change, err = r.planCreateTable(ctx, first.GTID, first.classified); err != nil {
			return err
		}
	}
	if change != nil {
		created, err := r.rows.catalog.Apply(change)
		if err != nil {
			return err
		}
		r.rows.catalog = created
	}
	rows, err := openSpilledRows(r.epoch, r.options.getSpillMemoryBudget())
	if err != nil {
		return err
	}
	r.large, r.rows.changes = &largeTransaction{rows: rows, change: change}, rows
	return nil
}

func (r *resolver) commitLargeTransaction(ctx context.Context, last *binlog.Transaction, records []logentry.RecordWrite) error {
	files, err := r.epoch.WriteFiles(ctx, r.large.rows.writeTo)
	if err != nil {
		return err
	}
	defer r.epoch.DiscardFiles(files...)
	release, err := r.lockTables(ctx, last.CommitTime, r.large.rows.tableIDs, r.large.change)
	if err != nil {
		return err
	}
	defer release()
	r.rows.spool.commitTransaction(last.GTID)
	r.rows.unconfirmed.CommitTransaction()
	return r.commitAlone(ctx, last, append(records, r.rows.cascadeRecords...), func(transaction *logentry.Transaction) error {
		transaction.Catalog, transaction.Files = r.large.change, files
		transaction.Counters = append(transaction.Counters, r.large.rows.indexes.Counters()...)
		return r.epoch.Commit(ctx, transaction)
	})
}

func (r *resolver) discardLargeTransaction() {
	if r.large != nil {
		r.large.rows.close()
		r.large = nil
	}
}
