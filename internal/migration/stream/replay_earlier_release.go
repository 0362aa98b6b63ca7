package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// The binlogs of earlier releases lack some information. A replay fails where its result would depend on that.

// flaggedCommitsFunctionsVersion is the first functions version all of whose releases set binlog.GTIDEvent.IsContinued.
const flaggedCommitsFunctionsVersion = 3

// rejectPossibleCommitPart fails if the last transaction of files may start a commit whose rest they lack. Releases up to 26026d2 do not
// flag such a transaction. schema is the result of the replay.
func rejectPossibleCommitPart(ctx context.Context, files *binlogfile.Sequence, schema *catalog.Catalog) error {
	// No commit spans two files, or the head of an archive.
	if !files.EndTime.IsZero() || len(files.Files) == 0 || files.Files[len(files.Files)-1].FirstNumber > files.LastNumber {
		return nil
	}
	reader := files.ReadTransactions(ctx, files.LastNumber, files.LastNumber, source.StreamPartSize)
	defer reader.Close()
	last, err := reader.Next()
	if err != nil || !slices.ContainsFunc(schema.AllTables(), func(table *catalog.Table) bool { return mayContinueAfter(last, table) }) {
		return err
	}
	return fmt.Errorf("the binlog files may end inside a commit, which an earlier release does not show; "+
		"copy them again after a later transaction, or pass --stop-before-gtid %s", last.GTID)
}

// mayContinueAfter reports whether transaction changes table like a part of a commit that is not its last. InnoDB's rows are always last.
func mayContinueAfter(transaction *binlog.Transaction, table *catalog.Table) bool {
	if statement := transaction.Statement; statement != nil {
		return strings.Contains(statement.SQL, "CREATE TABLE "+table.QualifiedName()+" (\n") ||
			!table.HasTransactionalEngine() && statement.SQL == "TRUNCATE TABLE "+table.QualifiedName()
	}
	return !table.HasTransactionalEngine() && slices.ContainsFunc(transaction.RowsEvents, func(event binlog.RowsEvent) bool {
		return event.Table.Database == table.Database && event.Table.Name == table.Name
	})
}

var errSecondRowFound = errors.New("another row is equal")

// recordAmbiguousRow adds the table of row to Options.ambiguousOrderTableIDs if several rows equal its before image.
func (r *rowResolver) recordAmbiguousRow(row *decodedRow) error {
	if r.options.ambiguousOrderTableIDs[row.table.ID] {
		return nil
	}
	prefix, err := getRowHashPrefix(row)
	if err != nil {
		return err
	}
	var firstKey []byte
	err = r.visitCandidateRows(&indexRange{table: row.table, index: row.table.RowHashIndex(), prefix: prefix, start: prefix}, func(key, candidate []byte) error {
		if column, err := findDifference(row.table, row.before, candidate); column != nil || err != nil {
			return err
		} else if firstKey != nil && !slices.Equal(firstKey, key) {
			return errSecondRowFound
		}
		firstKey = slices.Clone(key)
		return nil
	})
	if errors.Is(err, errSecondRowFound) {
		r.options.ambiguousOrderTableIDs[row.table.ID], err = true, nil
	}
	return err
}

// rejectAmbiguousNumbering fails if plan numbers rows whose order the replay has guessed.
func (r *resolver) rejectAmbiguousNumbering(plan *ddl.Result) error {
	if work := plan.Work; work != nil && work.NumbersRows && work.Old.HasRowID() && r.options.ambiguousOrderTableIDs[work.Old.ID] {
		return sqlerror.NewUnsupported("numbering the rows of %s after a change of one of several equal rows, which an earlier release does not identify; "+
			"restore with the binary of that release, or from a later backup", work.Old.QualifiedName())
	}
	return nil
}

// rejectChangedSettings fails if plan stores values under a global setting that has changed since the backup, at an unknown time.
// session has the current settings. Release 637b8e9 refuses such DDL under other settings than the global ones.
func (r *resolver) rejectChangedSettings(session ddl.Session, plan *ddl.Result) error {
	if r.options.replay == nil || r.options.GetGlobalVariable == nil || plan.Work == nil || !plan.Work.StoresSettingDependentValues() {
		return nil
	}
	var backup ddl.Session
	err := r.setBackupSettings(&backup)
	if err == nil && (*backup.DivisionScaleIncrement != *session.DivisionScaleIncrement || backup.DefaultWeekFormat != session.DefaultWeekFormat ||
		backup.BlockEncryptionMode != session.BlockEncryptionMode) {
		return sqlerror.NewUnsupported("DDL of an earlier release that stores values under div_precision_increment, default_week_format or block_encryption_mode, " +
			"one of which has changed since the backup; restore with the binary of that release, or from a later backup")
	}
	return err
}
