package reverse

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/ddl"
)

// A replayer executes the cluster's transactions on MariaDB, whose rows are the arguments of BINLOG statements.
//
//   - Each commit on the source has the GTID of a binlog.ClusterPosition, so a successor resumes exactly after it.
//   - Complete transactions that are waiting share one commit, which is what lets one session keep up.
//   - A rows event outside InnoDB commits by itself, on a second session, while every earlier transaction is committed.

const (
	// maxReplayBatchSize is the size of the events at which a batch is sent.
	maxReplayBatchSize = 1 << 20
	// positionMarker changes nothing, and is logged nevertheless.
	positionMarker = "DROP TABLE IF EXISTS mysql.transload_position"
)

type replayer struct {
	clusterUUID [16]byte
	conn        *source.Conn
	// connectDirect opens directConn at its first use.
	connectDirect func(context.Context) (*source.Conn, error)
	directConn    *source.Conn
	// fitPacket returns an error unless the sessions accept a statement of that size.
	fitPacket func(size int) error
	// onCommit follows each change of position.
	onCommit func()
	// requestComparison makes a rollback wait for a comparison of the rows of a table.
	requestComparison func(context.Context, ddl.Name) error

	formatDescription []byte
	position          binlog.ClusterPosition
	// batch has the events of the complete transactions after position, up to lastCompleteNumber.
	batch              []byte
	lastCompleteNumber uint64
	// events are the unsent ones of the current transaction. isOpen means that the source has earlier ones.
	events []byte
	isOpen bool
	// partCount counts the current transaction's events outside InnoDB.
	partCount uint64
	// isTransactional caches the engines of the source's tables until the next DDL.
	isTransactional map[ddl.Name]bool
}

func (r *replayer) processStep(ctx context.Context, step binlog.ReplayStep) (err error) {
	switch {
	case step.Table != nil:
		return r.addRows(ctx, step)
	case step.Events != nil && r.formatDescription == nil:
		r.formatDescription = step.Events
		return r.executeEvents(ctx, r.conn, step.Events)
	case step.Statement != nil:
		err = r.executeDDL(ctx, step)
	case step.IsLast && r.isOpen:
		if err = r.executeEvents(ctx, r.conn, r.events); err == nil {
			err = r.completeTransaction(ctx, step.Number, "COMMIT")
		}
	case step.IsLast:
		r.batch = append(r.batch, r.events...)
	default: // A heartbeat shows whether the source has ended the session.
		return r.conn.Execute(ctx, "DO 0")
	}
	r.lastCompleteNumber, r.events, r.isOpen, r.partCount = step.Number, nil, false, 0
	if err == nil && len(r.batch) >= maxReplayBatchSize {
		err = r.commitBatch(ctx)
	}
	return err
}

func (r *replayer) addRows(ctx context.Context, step binlog.ReplayStep) error {
	isTransactional, err := r.readIsTransactional(ctx, ddl.Name{Database: step.Table.Database, Name: step.Table.Name})
	if err != nil {
		return err
	} else if !isTransactional {
		return r.executePart(ctx, step)
	}
	if r.events = append(r.events, step.Events...); len(r.events) < maxReplayBatchSize {
		return nil
	}
	if !r.isOpen {
		if err := r.commitBatch(ctx); err != nil {
			return err
		}
		if err := r.conn.Execute(ctx, r.formatPosition(binlog.ClusterPosition{Number: step.Number}), "BEGIN"); err != nil {
			return err
		}
	}
	events := r.events
	r.events, r.isOpen = nil, true
	return r.executeEvents(ctx, r.conn, events)
}

// readIsTransactional returns true for a table that the source lacks, whose event then fails.
func (r *replayer) readIsTransactional(ctx context.Context, name ddl.Name) (bool, error) {
	isTransactional, isCached := r.isTransactional[name]
	if isCached {
		return isTransactional, nil
	}
	rows, err := r.conn.Query(ctx, fmt.Sprintf("SELECT 1 FROM information_schema.TABLES WHERE TABLE_SCHEMA = %s AND TABLE_NAME = %s AND ENGINE <> '%s'",
		catalog.QuoteString(name.Database), catalog.QuoteString(name.Name), innoDBEngine))
	r.isTransactional[name] = len(rows) == 0
	return len(rows) == 0, err
}

// executePart applies a rows event outside InnoDB, unless an earlier replayer has.
func (r *replayer) executePart(ctx context.Context, step binlog.ReplayStep) (err error) {
	if err := r.commitBatch(ctx); err != nil {
		return err
	}
	switch r.partCount++; {
	case r.partCount < r.position.PartCount:
		return nil
	case r.partCount == r.position.PartCount: // The source also logs an event that has failed after some of its rows.
		return r.requestComparison(ctx, ddl.Name{Database: step.Table.Database, Name: step.Table.Name})
	case r.partCount > binlog.MaxClusterPartCount:
		return fmt.Errorf("transaction %d has more than %d rows events outside InnoDB", step.Number, binlog.MaxClusterPartCount)
	}
	if r.directConn == nil {
		if r.directConn, err = r.connectDirect(ctx); err != nil {
			return err
		}
		// A successor that has ended conn before directConn had its lock may have applied this event.
		if err := cmp.Or(r.conn.Execute(ctx, "DO 0"), r.executeEvents(ctx, r.directConn, r.formatDescription)); err != nil {
			return err
		}
	}
	next := binlog.ClusterPosition{Number: r.position.Number, PartCount: r.partCount}
	if err := r.directConn.Execute(ctx, r.formatPosition(next)); err != nil {
		return err
	}
	if err := r.executeEvents(ctx, r.directConn, step.Events); err != nil {
		return err
	}
	r.position = next
	failpoint.Trigger("reverse-after-nontransactional-rows")
	return nil
}

// executeDDL takes a statement that ddl.IsPortableToMySQL57, or one with which a resync resets a table. MariaDB logs DDL atomically.
func (r *replayer) executeDDL(ctx context.Context, step binlog.ReplayStep) error {
	const firstUTF8MB4V9Collation = 255
	if err := r.commitBatch(ctx); err != nil {
		return err
	}
	clear(r.isTransactional)
	statement := step.Statement
	characterSet := "utf8mb4"
	if id := statement.ClientCollation; id != 0 && id < firstUTF8MB4V9Collation {
		characterSet = fmt.Sprint(id)
	}
	// The source may lack the client's default database. A name without a database must then fail.
	if err := r.conn.Execute(ctx, "USE information_schema", "USE "+catalog.QuoteIdentifier(statement.Database)); err != nil && !source.IsRejection(err) {
		return err
	}
	if err := r.conn.Execute(ctx, r.formatPosition(binlog.ClusterPosition{Number: step.Number}),
		fmt.Sprintf("SET foreign_key_checks = %t, character_set_client = %s", !statement.DisableForeignKeyChecks, characterSet), statement.SQL); err != nil {
		return err
	}
	failpoint.Trigger("reverse-after-ddl")
	return r.completeTransaction(ctx, step.Number, "SET character_set_client = utf8mb4")
}

// commitBatch makes the source have the complete transactions.
func (r *replayer) commitBatch(ctx context.Context) error {
	if r.lastCompleteNumber <= r.position.Number {
		return nil
	}
	batch := r.batch
	r.batch = r.batch[:0]
	if err := r.executeEvents(ctx, r.conn, batch, r.formatPosition(binlog.ClusterPosition{Number: r.lastCompleteNumber}), "BEGIN"); err != nil {
		return err
	}
	return r.completeTransaction(ctx, r.lastCompleteNumber, "COMMIT")
}

// completeTransaction runs lastStatement, and then ensures that the source has logged number. It logs nothing for rows that stay as they are.
func (r *replayer) completeTransaction(ctx context.Context, number uint64, lastStatement string) error {
	next := binlog.ClusterPosition{Number: number}
	rowSets, err := r.conn.QueryAll(ctx, []string{lastStatement, "SELECT @@last_gtid"})
	if err == nil && rowSets[1][0][0] != next.Encode(r.clusterUUID).String() {
		err = r.conn.Execute(ctx, r.formatPosition(next), positionMarker)
	}
	if err == nil {
		r.position = next
		r.onCommit()
	}
	return err
}

func (r *replayer) formatPosition(position binlog.ClusterPosition) string {
	return fmt.Sprint("SET gtid_seq_no = ", position.Encode(r.clusterUUID).Sequence)
}

// executeEvents sends preparation and the events in one round trip. The source runs each statement even if an earlier one fails.
func (r *replayer) executeEvents(ctx context.Context, conn *source.Conn, events []byte, preparation ...string) error {
	statements := preparation
	if len(events) > 0 {
		statement := "BINLOG '" + base64.StdEncoding.EncodeToString(events) + "'"
		if err := r.fitPacket(len(statement)); err != nil {
			return err
		}
		statements = append(statements, statement)
	}
	_, err := conn.QueryAll(ctx, statements)
	// The quoted statement would put the application's rows into the log.
	if rejection, isRejected := errors.AsType[*mysql.MyError](err); isRejected {
		return rejection
	} else if err != nil {
		return fmt.Errorf("the session that applies rows has ended: %w", source.ErrRetry)
	}
	return nil
}
