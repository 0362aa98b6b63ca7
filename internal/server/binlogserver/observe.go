package binlogserver

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

var _ statemachine.Observer = (*Log)(nil)

// rowScratch is memory that is reused between transactions.
type rowScratch struct {
	before, after rowcodec.Row
	writeSet      writeSet
}

// Restore detaches the files if state is beyond them, as it is after a snapshot installation, and discards them
// if it has another UUID. A state without a UUID has yet to replay its first entries.
func (l *Log) Restore(state *statemachine.State) error {
	l.selectFileFormat(state)
	if err := l.markSkippedRotation(state); err != nil || state.ServerUUID == [16]byte{} {
		return err
	}
	return l.continueAt(state.ServerUUID, state.ClientTransactionCount+1, false)
}

func (l *Log) selectFileFormat(state *statemachine.State) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.compressesFiles = state.HasAppliedVersion12
}

// continueAt starts a new log at number, unless the files have that transaction or end just before it.
func (l *Log) continueAt(serverUUID [16]byte, number uint64, isOnEveryNode bool) error {
	l.lockWriter()
	if len(l.files) > 0 {
		if serverUUID == l.serverUUID && number <= l.nextNumber {
			needsSync := len(l.retiredWriters) >= maxRetiredWriterCount
			l.unlockWriter()
			if needsSync {
				return l.Sync()
			}
			return nil
		}
		// A restore changes the UUID of a log that has no transaction.
		if serverUUID == l.serverUUID || l.nextNumber > l.files[0].FirstNumber {
			l.options.Logger.Warn("the binlog does not continue at the applied state, so its transactions count as purged",
				"next_in_binlog", l.nextNumber, "next_in_state", number)
		}
	}
	_ = l.flushBuffer() // Sync returns the error.
	l.detachFiles(len(l.files))
	if l.serverUUID != serverUUID && l.serverUUID != [16]byte{} {
		l.obsoleteFiles, l.detachedFiles, l.lastExpiredNumber = append(l.obsoleteFiles, l.detachedFiles...), nil, 0
		l.markAligned()
	}
	l.retireWriter()
	l.unlockWriter()
	// The old files are removed first, because under another UUID the new one may have the same name.
	if err := l.Sync(); err != nil {
		return err
	}
	l.lockWriter()
	defer l.unlockWriter()
	l.serverUUID, l.nextNumber, l.encoder = serverUUID, number, binlog.NewEncoder(GetServerID(serverUUID))
	if number > 1 && !isOnEveryNode {
		if err := l.markUnaligned(l.nextNumber); err != nil {
			return err
		}
	}
	return l.createFile()
}

// Observe appends a transaction, unless the files have it from before a restart.
func (l *Log) Observe(t *logentry.Transaction, before, after *statemachine.State) error {
	l.selectFileFormat(after)
	id := after.LastClientGTID()
	id.Number -= t.CountGTIDs() - 1
	if !canEncode(t, before.Catalog) {
		l.options.Logger.Error("a transaction has no binlog form, so it and all earlier ones count as purged", "gtid", id)
		return l.continueAt(id.UUID, id.Number+t.CountGTIDs(), true)
	}
	if err := l.continueAt(id.UUID, id.Number, false); err != nil {
		return err
	}
	l.lockWriter()
	defer l.unlockWriter()
	if l.err != nil || id.Number < l.nextNumber {
		return l.err
	}
	commitTime, interval := t.CommitTime.UnixMicro(), l.rotationInterval.Microseconds()
	if active := l.getActiveFile(); active.FirstNumber < id.Number &&
		(active.Size >= maxFileSize || commitTime/interval > active.LastCommitTime/interval) {
		if err := l.rotate(); err != nil {
			return err
		}
	}
	writer := transactionWriter{Log: l, transaction: t, schema: after.Catalog, id: id, ordersKeyReuse: after.HasAppliedVersion11(), ordersTables: after.HasAppliedVersion12}
	writer.firstNumber, writer.position = l.getActiveFile().FirstNumber, l.getActiveFile().Size
	writer.ordersUniqueIndexes = writer.ordersKeyReuse && l.options.IsFollowedByMySQL57 != nil && l.options.IsFollowedByMySQL57(after)
	l.mutex.Unlock()
	err := writer.writeTransaction()
	l.mutex.Lock()
	if errors.Is(err, statemachine.ErrInputLost) {
		return err // Restore follows, and starts another file.
	} else if err != nil {
		return l.recordError(fmt.Errorf("transaction %s: %w", id, err))
	}
	active := l.getActiveFile()
	l.extendActiveFile(writer.position - active.Size)
	active.LastCommitTime, active.writeTime = max(active.LastCommitTime, commitTime), time.Now()
	if l.nextNumber += t.CountGTIDs(); active.Size >= maxFileSize {
		// The end of the log must fit in the 32 bits of a dump command.
		return l.rotate()
	}
	return nil
}

// canEncode reports whether a replica can repeat t from either its statement or its rows.
func canEncode(t *logentry.Transaction, before *catalog.Catalog) bool {
	if t.Binlog != nil && t.Binlog.FollowsSource {
		return true
	}
	if t.Statement == nil {
		// The Writes of a transaction with Rows are their index entries.
		return t.Catalog == nil && len(t.DeleteSpans) == 0 && (len(t.Files) == 0 || t.RowFiles != nil) && (len(t.Writes) == 0 || len(t.Rows) > 0)
	}
	return t.Binlog != nil || !slices.ContainsFunc(t.Rows, func(row logentry.RowChange) bool { return before.TableByID(row.TableID) == nil })
}
