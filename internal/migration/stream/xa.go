package stream

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// preparedRecordPrefix starts the name of each record that holds a prepared XA transaction's rows.
// The source logs them at XA PREPARE, and they take effect under the GTID of XA COMMIT.
const preparedRecordPrefix = "migration/xa/"

// maxPreparedSize bounds the rows in such a record, which every member keeps in memory. The record of
// a larger transaction is referencePrefix and the GTID of its XA PREPARE, which is read again at XA COMMIT.
const maxPreparedSize = 16 << 20

// referencePrefix differs from the version byte that starts stored rows events.
const referencePrefix = "gtid:"

// preparedTransactions has the value of each such record, the uncommitted ones included, by name.
type preparedTransactions map[string][]byte

func loadPreparedTransactions(state *statemachine.State) preparedTransactions {
	prepared := preparedTransactions{}
	for name, value := range state.ScanRecords(preparedRecordPrefix) {
		prepared[name] = value
	}
	return prepared
}

// ListPreparedXIDs returns the XA transactions that are prepared at the position of state.
func ListPreparedXIDs(state *statemachine.State) (xids []string) {
	for name := range state.ScanRecords(preparedRecordPrefix) {
		xids = append(xids, strings.TrimPrefix(name, preparedRecordPrefix))
	}
	return xids
}

func (r *resolver) selectMigratedEvents(events []binlog.RowsEvent) []binlog.RowsEvent {
	return slices.DeleteFunc(slices.Clone(events), func(event binlog.RowsEvent) bool {
		name := getEventTableName(&event)
		return !r.options.IncludesTable(name) && len(statement.ListReferences(r.rows.catalog, name)) == 0
	})
}

func (r *resolver) resolveXAPrepare(transaction *binlog.Transaction, events []binlog.RowsEvent) error {
	record := logentry.RecordWrite{Name: preparedRecordPrefix + transaction.XID, Value: binlog.AppendRowsEvents(nil, r.selectMigratedEvents(events))}
	// A write in statement format invalidates its tables again at XA COMMIT, because a snapshot before that lacks it.
	if len(record.Value) > maxPreparedSize || r.hasStatementWrite || slices.ContainsFunc(events, r.needsStatementTables) {
		record.Value = []byte(referencePrefix + transaction.GTID.String())
	}
	r.prepared[record.Name] = record.Value
	r.pending.open.addTransaction(transaction, []logentry.RecordWrite{record})
	return nil
}

// needsStatementTables reports whether assessRow depends on event.StatementTables, which a record does not store.
func (r *resolver) needsStatementTables(event binlog.RowsEvent) bool {
	programs, err := r.rows.getProgramEffects()
	return err != nil || r.options.UnmigratedPrograms.findHiddenTriggerTable(&event) != nil ||
		slices.ContainsFunc(event.StatementTables, func(table *binlog.TableMap) bool {
			return programs.temporaryTableUse.tables[ddl.Name{Database: table.Database, Name: table.Name}]
		})
}

func (r *resolver) resolveXAEnd(ctx context.Context, transaction *binlog.Transaction) (err error) {
	name := preparedRecordPrefix + transaction.XID
	encoded, found := r.prepared[name]
	defer func() {
		if err == nil {
			delete(r.prepared, name)
		}
	}()
	ended, deletions := *transaction, []logentry.RecordWrite{{Name: name}}
	if ddlName := preparedDDLRecordPrefix + transaction.XID; r.epoch.State().Record(ddlName) != nil {
		deletions = append(deletions, logentry.RecordWrite{Name: ddlName})
	}
	if transaction.Kind == binlog.KindXACommit {
		if !found {
			return fmt.Errorf("XA transaction %s was prepared before the load began, so its rows are in neither the snapshot nor the stream; %s",
				transaction.XID, statement.RestartHint)
		}
		if err := r.invalidateChangedBesidePrepared(transaction.XID); err != nil {
			return err
		}
		// The prepared transaction held its row locks, so its images are still current.
		if reference, isReference := bytes.CutPrefix(encoded, []byte(referencePrefix)); isReference {
			return r.resolveReferencedXACommit(ctx, transaction, string(reference), deletions)
		}
		if ended.RowsEvents, err = binlog.DecodeRowsEvents(encoded); err != nil {
			return err
		}
	}
	decoded := &decodedTransaction{Transaction: &ended}
	r.decodeAgain(decoded)
	return r.resolveWholeTransaction(ctx, decoded, deletions)
}

// resolveReferencedXACommit reads the prepared transaction on a second stream, and commits it under the GTID of commit.
func (r *resolver) resolveReferencedXACommit(ctx context.Context, commit *binlog.Transaction, reference string, records []logentry.RecordWrite) error {
	prepare, err := gtid.Parse(reference)
	if err != nil {
		return err
	}
	gtidSet := r.submitted.Union(r.pending.open.gtids).Subtract(prepare)
	if err := CheckGTIDSet(ctx, r.options.Source, gtidSet); err != nil {
		return fmt.Errorf("read prepared XA transaction %s again: %w", commit.XID, err)
	}
	stream, err := source.OpenBinlogStream(ctx, r.options.Source, gtidSet)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		prepared, err := stream.Next()
		switch {
		case err != nil:
			return err
		case prepared.Kind == binlog.KindHeartbeat:
			continue
		case !prepare.Contains(prepared.GTID):
			return fmt.Errorf("%w: the source sent %s, expected prepared XA transaction %s", binlog.ErrCorrupt, prepared.GTID, prepare)
		}
		part := &decodedTransaction{Transaction: &binlog.Transaction{
			GTIDEvent: commit.GTIDEvent, Digest: commit.Digest, RowsEvents: prepared.RowsEvents, StatementWrites: prepared.StatementWrites,
			IsContinuation: prepared.IsContinuation, HasMore: prepared.HasMore,
		}}
		statementRecords, err := r.skipStatementWrites(ctx, part.Transaction)
		if err != nil {
			return err
		}
		r.decodeAgain(part)
		if err := r.resolveLargePart(ctx, part, slices.Concat(records, statementRecords)); err != nil || !part.HasMore {
			return err
		}
	}
}
