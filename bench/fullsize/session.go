package main

import (
	"context"
	"database/sql"
	sqldriver "database/sql/driver"
	"fmt"

	"github.com/transload/transload/internal/testenv/workload"
)

// session is one client's connection. Like most JDBC applications, it prepares its statements and turns autocommit off.
// Its requests have no timeout, because the driver's goroutine for that would double the client's processor time.
type session struct {
	// connection is nil until the first transaction, and after a failed one.
	connection *sql.Conn
	tables     [tableCount]struct{ update, insert, delete *sql.Stmt }
	content    []byte
}

func (s *session) connect(ctx context.Context, pool *sql.DB) (err error) {
	if s.connection, err = pool.Conn(ctx); err != nil {
		return err
	}
	_, err = s.connection.ExecContext(ctx, "SET autocommit = 0")
	for table := range int64(tableCount) {
		prepare := func(format string) (statement *sql.Stmt) {
			if err == nil {
				statement, err = s.connection.PrepareContext(ctx, fmt.Sprintf(format, formatTableName(table)))
			}
			return statement
		}
		statements := &s.tables[table]
		statements.update, statements.insert = prepare("UPDATE %s SET version = version + 1 WHERE id = ?"), prepare("INSERT INTO %s VALUES (?, 0, ?, ?, ?)")
		statements.delete = prepare("DELETE FROM %s WHERE id = ?")
	}
	return err
}

// close ends the connection, and so rolls its transaction back.
func (s *session) close() {
	if s.connection != nil {
		_ = s.connection.Raw(func(any) error { return sqldriver.ErrBadConn })
		s.connection = nil
	}
}

func (s *session) runTransaction(pool *sql.DB, t transaction, deletesRow bool) (outcome workload.Outcome, err error) {
	ctx, statements := context.Background(), &s.tables[t.table]
	if s.connection == nil {
		err = s.connect(ctx, pool)
	}
	if err == nil {
		_, err = statements.update.ExecContext(ctx, t.updatedID)
	}
	if s.content = appendContent(s.content[:0], t.insertedID); err == nil {
		_, err = statements.insert.ExecContext(ctx, t.insertedID, t.customerID, t.insertedID, s.content)
	}
	if err == nil && deletesRow {
		_, err = statements.delete.ExecContext(ctx, t.insertedID-rowLifetime)
	}
	if outcome = workload.Rejected; err == nil {
		_, err = s.connection.ExecContext(ctx, "COMMIT")
		outcome = workload.ClassifyCommit(err)
	}
	if err != nil {
		s.close()
	}
	return outcome, err
}
