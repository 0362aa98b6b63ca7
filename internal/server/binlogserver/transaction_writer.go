package binlogserver

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// transactionWriter encodes one transaction of the log as one or more binlog transactions. It requires Log.writerMutex.
//
// The events go into the active file, after its last transaction, and those of RowFiles in parts. Streams and the manifest cover
// them only once all are written.
type transactionWriter struct {
	*Log
	transaction *logentry.Transaction
	schema      *catalog.Catalog
	// firstNumber is that of the active file, and position is the start of the open binlog transaction, or else of the next.
	firstNumber uint64
	position    int64
	// id is the GTID of the open binlog transaction, or else of the next.
	id             gtid.GTID
	isOpen         bool
	settingsNumber uint32
	// ordersKeyReuse is false for the entries of release 96ea947 and earlier, because all members must write the same bytes.
	ordersKeyReuse bool
	// ordersUniqueIndexes is for MySQL 5.7, whose workers can miss a deadlock with the commit order, and then never stop.
	ordersUniqueIndexes bool
	// ordersTables is false while a member may run release 89daf07a, for which each change of such a table is a barrier.
	ordersTables bool
}

func (w *transactionWriter) writeTransaction() (err error) {
	t := w.transaction
	endNumber := w.id.Number + t.CountGTIDs()
	if t.Statement != nil || t.Binlog == nil || t.Binlog.FollowsSource {
		w.beginGTID()
	}
	if t.Statement != nil {
		w.scratch.writeSet.isBarrier = true
		w.encoder.AddStatement(convertStatement(t))
	}
	switch {
	case t.Binlog == nil && t.Statement == nil:
		err = t.VisitRows(w.encodeRows)
	case t.Binlog == nil:
	case t.Binlog.FollowsSource:
		w.encoder.MarkFollowsSource()
	default:
		logged := logentry.Transaction{RowFiles: &logentry.RowFiles{VisitRows: func(visit func([]logentry.RowChange) error) error {
			return t.VisitRows(func(rows []logentry.RowChange) error { return visit(omitIntermediateVersions(w.schema, rows)) })
		}}}
		err = logged.VisitRowGroups(t.ListNontransactionalTables(w.schema), w.encodeRun)
	}
	if err == nil {
		err = w.endGTID()
	}
	if err == nil && w.id.Number != endNumber {
		err = fmt.Errorf("its events end before GTID number %d, expected %d", w.id.Number, endNumber)
	}
	return err
}

func (w *transactionWriter) beginGTID() {
	w.scratch.writeSet.reset()
	w.encoder.Begin(w.id, w.transaction.CommitTime)
	w.isOpen, w.settingsNumber = true, 0
}

// endGTID commits the open binlog transaction, if any.
func (w *transactionWriter) endGTID() error {
	if !w.isOpen {
		return nil
	}
	changed, isLarge := &w.scratch.writeSet, w.transaction.RowFiles != nil
	changed.isBarrier = changed.isBarrier || isLarge
	sequenceNumber := w.id.Number - w.firstNumber + 1
	clock := binlog.LogicalClock{SequenceNumber: sequenceNumber, LastCommitted: uint64(w.dependencies.addTransaction(uint32(sequenceNumber), changed))}
	if w.isOpen, w.id.Number = false, w.id.Number+1; !isLarge {
		byteCount, err := w.writer.WriteAt(w.encoder.Commit(clock, w.position), w.position)
		w.position += int64(byteCount)
		return err
	}
	size, err := w.encoder.CommitTo(w.writer, clock, w.position)
	w.position += size
	return err
}

// encodeRun is the visitor of logentry.Transaction.VisitRowGroups.
func (w *transactionWriter) encodeRun(rows []logentry.RowChange, startsGroup bool) error {
	if startsGroup {
		continuesCommit := w.isOpen
		if continuesCommit {
			w.encoder.MarkContinued()
		}
		if err := w.endGTID(); err != nil {
			return err
		}
		if w.beginGTID(); continuesCommit {
			w.encoder.MarkContinuesCommit()
		}
	}
	if number, all := rows[0].SettingsNumber, w.transaction.Binlog.Settings; number != 0 && number != w.settingsNumber {
		if int(number) > len(all) {
			return fmt.Errorf("a row has settings number %d of %d", number, len(all))
		}
		w.encoder.SetRowSettings(all[number-1].TimeZone, binlog.ParseSQLMode(all[number-1].SQLMode))
		w.settingsNumber = number
	}
	if table := w.schema.TableByID(rows[0].TableID); table != nil && table.HasRowID() {
		rows = groupReplacements(rows)
	}
	return w.encodeRows(rows)
}

// isReplacement reports whether rows starts with the delete and the insert of one row.
func isReplacement(rows []logentry.RowChange) bool {
	return rows[0].After == nil && len(rows) > 1 && bytes.Equal(rows[0].Key, rows[1].Key)
}

// omitIntermediateVersions keeps only the first delete and the last insert of a keyless InnoDB row that is replaced repeatedly.
// A replica would scan each deleted version at every later delete.
func omitIntermediateVersions(schema *catalog.Catalog, rows []logentry.RowChange) []logentry.RowChange {
	lastInserts, isOmitted := map[string]int{}, map[int]bool{}
	for i := 0; i < len(rows); i++ {
		if !isReplacement(rows[i:]) {
			delete(lastInserts, string(rows[i].Key))
			continue
		}
		if table := schema.TableByID(rows[i].TableID); table == nil || !table.HasRowID() || !table.HasTransactionalEngine() {
			continue
		}
		if insert, isRepeated := lastInserts[string(rows[i].Key)]; isRepeated {
			isOmitted[insert], isOmitted[i] = true, true
		}
		i++
		lastInserts[string(rows[i].Key)] = i
	}
	if len(isOmitted) == 0 {
		return rows
	}
	kept := make([]logentry.RowChange, 0, len(rows)-len(isOmitted))
	for i := range rows {
		if !isOmitted[i] {
			kept = append(kept, rows[i])
		}
	}
	return kept
}

// groupReplacements returns rows with the deletes first in each series that replaces distinct rows. They then share events, for each of
// which a replica scans the table once.
func groupReplacements(rows []logentry.RowChange) []logentry.RowChange {
	grouped, isReplaced := make([]logentry.RowChange, 0, len(rows)), map[string]bool{}
	var inserts []logentry.RowChange
	for i := 0; i < len(rows); i++ {
		startsReplacement := isReplacement(rows[i:])
		if len(inserts) > 0 && (!startsReplacement || isReplaced[string(rows[i].Key)]) {
			grouped, inserts, isReplaced = append(grouped, inserts...), inserts[:0], map[string]bool{}
		}
		if grouped = append(grouped, rows[i]); startsReplacement {
			i++
			inserts, isReplaced[string(rows[i].Key)] = append(inserts, rows[i]), true
		}
	}
	return append(grouped, inserts...)
}

func (w *transactionWriter) encodeRows(rows []logentry.RowChange) error {
	changed := &w.scratch.writeSet
	for i := 0; i < len(rows); i++ {
		change := rows[i]
		changed.addKey(change.Key)
		if change.KeyChanged && i+1 < len(rows) {
			i++
			change.After = rows[i].After
			changed.addKey(rows[i].Key)
		}
		if err := w.encodeRow(&change); err != nil {
			return err
		}
	}
	if w.transaction.RowFiles == nil {
		return nil
	}
	changed.reset()
	return w.encoder.WriteFinishedEvents(w.writer, w.position)
}

func (w *transactionWriter) encodeRow(change *logentry.RowChange) error {
	scratch, table := &w.scratch, w.schema.TableByID(change.TableID)
	if table == nil {
		return fmt.Errorf("%w: ID %d", statemachine.ErrUnknownTable, change.TableID)
	}
	before, err := decodeImage(&scratch.before, table, change.Before)
	if err != nil {
		return err
	}
	after, err := decodeImage(&scratch.after, table, change.After)
	if err != nil || before == nil && after == nil {
		return err
	}
	hasDetails := w.transaction.Binlog != nil
	if table.HasRowID() || hasUntrackedUniqueIndex(table) {
		scratch.writeSet.addTable(table, before == nil)
		scratch.writeSet.isBarrier = scratch.writeSet.isBarrier || !w.ordersTables
	}
	scratch.writeSet.addUniqueKeys(table, before, after)
	if w.ordersUniqueIndexes {
		scratch.writeSet.addUniqueIndexes(table, before, after, change.KeyChanged)
	}
	if w.ordersKeyReuse {
		scratch.writeSet.detectKeyReuse(table, before, after, change.KeyChanged)
	}
	// A replica locks a nontransactional table as a whole, and cannot retry a change of it after a deadlock.
	scratch.writeSet.isBarrier = scratch.writeSet.isBarrier || hasDetails && !table.HasTransactionalEngine()
	if hasDetails && table.HasRowID() {
		w.encoder.AddKeylessRow(table, binary.BigEndian.Uint64(change.Key[rowcodec.IndexPrefixSize:]), before, after, w.transaction.Binlog.LogsAllRowIDs)
	} else {
		w.encoder.AddRow(table, before, after)
	}
	return nil
}

func convertStatement(t *logentry.Transaction) *binlog.Statement {
	statement := &binlog.Statement{
		SQL: t.Statement.SQL, Database: t.Statement.Database, Time: t.CommitTime, TimeZone: t.Statement.TimeZone,
		SQLMode:           binlog.ParseSQLMode(t.Statement.SQLMode),
		StatementSettings: t.Statement.StatementSettings,
	}
	if details := t.Binlog; details != nil {
		statement.Time, statement.InvokerUser, statement.InvokerHost = cmp.Or(details.StatementTime, t.CommitTime), details.InvokerUser, details.InvokerHost
		statement.SuppressesUse = details.NamesDatabase
	}
	return statement
}

// decodeImage decodes a row into buffer. An absent row is nil.
func decodeImage(buffer *rowcodec.Row, table *catalog.Table, encoded []byte) (row rowcodec.Row, err error) {
	if encoded == nil {
		return nil, nil
	}
	if *buffer, err = rowcodec.DecodeRow(*buffer, table, encoded); err != nil {
		return nil, fmt.Errorf("table %s: %w", table.QualifiedName(), err)
	}
	return *buffer, nil
}
