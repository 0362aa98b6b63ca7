package follow

import (
	"context"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/binlog"
	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/statemachine"
)

// PreparedRecordPrefix starts the name of each record that holds a prepared XA transaction's rows.
// The source logs them at XA PREPARE, and they take effect under the GTID of XA COMMIT.
const PreparedRecordPrefix = "migration/xa/"

// maxPreparedSize bounds the rows of one prepared XA transaction, which every member keeps in memory.
const maxPreparedSize = 16 << 20

// preparedTransactions has the value of each such record, the uncommitted ones included, by name.
type preparedTransactions map[string][]byte

func loadPreparedTransactions(state *statemachine.State) preparedTransactions {
	prepared := preparedTransactions{}
	for name, value := range state.ScanRecords(PreparedRecordPrefix) {
		prepared[name] = value
	}
	return prepared
}

func (r *resolver) selectMigratedEvents(events []binlog.RowsEvent) []binlog.RowsEvent {
	return slices.DeleteFunc(slices.Clone(events), func(event binlog.RowsEvent) bool { return !r.options.includesDatabase(event.Table.Database) })
}

func (r *resolver) resolveXAPrepare(transaction *binlog.Transaction, events []binlog.RowsEvent) error {
	record := command.RecordWrite{Name: PreparedRecordPrefix + transaction.XID, Value: binlog.AppendRowsEvents(nil, r.selectMigratedEvents(events))}
	if len(record.Value) > maxPreparedSize {
		return fmt.Errorf("%w: prepared XA transaction %s has more than %d bytes of rows; %s",
			binlog.ErrUnsupported, transaction.XID, maxPreparedSize, restartRemedy)
	}
	r.prepared[record.Name] = record.Value
	r.pending.open.addTransaction(transaction, []command.RecordWrite{record})
	return nil
}

func (r *resolver) resolveXAEnd(ctx context.Context, transaction *binlog.Transaction) error {
	name := PreparedRecordPrefix + transaction.XID
	encoded, found := r.prepared[name]
	delete(r.prepared, name)
	ended := *transaction
	if transaction.Kind == binlog.KindXACommit {
		if !found {
			return fmt.Errorf("XA transaction %s was prepared before the load began, so its rows are in neither the snapshot nor the stream; %s",
				transaction.XID, restartRemedy)
		}
		// The prepared transaction held its row and metadata locks, so its images and table maps are still current.
		var err error
		if ended.RowsEvents, err = binlog.DecodeRowsEvents(encoded); err != nil {
			return err
		}
	}
	decoded := &decodedTransaction{Transaction: &ended}
	r.decodeAgain(decoded)
	return r.resolveWholeTransaction(ctx, decoded, []command.RecordWrite{{Name: name}})
}
