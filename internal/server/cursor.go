package server

import (
	"errors"
	"slices"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/lexer"
)

// A server-side cursor is the recorded response of an execution without one. It belongs to the client's connection, not to a
// session, so it does not matter whether this node, the leader or a migration's source produced it. See journal/server-side-cursors.md.

const (
	// maxCursorsPerNode bounds their memory. A further request gets the complete result, as the protocol allows.
	maxCursorsPerNode = 4096
	// readOnlyCursorFlag is CURSOR_TYPE_READ_ONLY.
	readOnlyCursorFlag = 1
)

// cursorKeywords begin the statements that can have a cursor. None returns several results or requests a file.
var cursorKeywords = []string{"SELECT", "WITH", "(", "TABLE", "VALUES", "SHOW"}

// errCursorWrite is not an SQL error, which the writers of a result would take for the end of the statement.
var errCursorWrite = errors.New("cannot store the rows of a cursor")

type serverCursor struct {
	*wire.Cursor
	response *executor.SpillBuffer
	// writeErr is the cause of errCursorWrite.
	writeErr error
}

func (s *serverCursor) Write(data []byte) (writtenSize int, err error) {
	if writtenSize, s.writeErr = s.response.Write(data); s.writeErr != nil {
		err = errCursorWrite
	}
	return writtenSize, err
}

// runWithCursor calls execute, which writes a statement's response to c.writer, and opens a cursor on that if flags request one.
func (c *connection) runWithCursor(statementID uint32, flags byte, text string, execute func() error) error {
	if flags&readOnlyCursorFlag == 0 || !slices.ContainsFunc(cursorKeywords, lexer.NewCursor(text, lexer.Mode{}).Token.Is) {
		return execute()
	}
	if c.server.cursorCount.Add(1) > maxCursorsPerNode {
		c.server.cursorCount.Add(-1)
		return execute()
	}
	if c.cursors == nil {
		c.cursors = map[uint32]*serverCursor{}
	}
	cursor := &serverCursor{response: c.server.config.Engine.NewSpillBuffer()}
	c.cursors[statementID] = cursor
	err := c.recordResponse(cursor, execute)
	if err == nil {
		if cursor.Cursor, err = wire.OpenCursor(c.writer, c.login.Capabilities, cursor.response.NewReader); err != nil {
			err = fatalError{err}
		}
	}
	if cursor.Cursor == nil {
		c.closeCursor(statementID)
	}
	return err
}

func (c *connection) recordResponse(cursor *serverCursor, execute func() error) error {
	client := c.writer
	defer func() { c.writer = client }()
	c.writer = wire.NewWriter(cursor)
	err := execute()
	if err == nil {
		err = c.writer.Flush()
	}
	if cursor.writeErr != nil {
		return fatalError{cursor.writeErr} // A failed write ends the session on the leader or the source.
	}
	return err
}

func (c *connection) fetchRows(arguments []byte, status uint16) error {
	decoder := wire.NewDecoder(arguments)
	statementID, rowCount := uint32(decoder.ReadUint(4)), uint32(decoder.ReadUint(4))
	cursor := c.cursors[statementID]
	switch {
	case decoder.Err() != nil:
		return sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to mysqld_stmt_fetch")
	case cursor == nil:
		return sqlerror.New(sqlerror.StatementHasNoOpenCursor, "The statement (%d) has no open cursor.", statementID)
	}
	isExhausted, err := cursor.Fetch(c.writer, rowCount, status)
	if isExhausted || err != nil {
		c.closeCursor(statementID)
	}
	return err
}

// closeReplacedCursors precedes each command of the client.
func (c *connection) closeReplacedCursors(payload []byte) {
	if len(c.cursors) == 0 {
		return
	}
	switch decoder := wire.NewDecoder(payload); byte(decoder.ReadUint(1)) {
	case mysql.COM_STMT_EXECUTE, mysql.COM_STMT_RESET, mysql.COM_STMT_CLOSE:
		c.closeCursor(uint32(decoder.ReadUint(4)))
	case mysql.COM_RESET_CONNECTION, mysql.COM_CHANGE_USER:
		c.closeAllCursors()
	}
}

func (c *connection) closeAllCursors() {
	for statementID := range c.cursors {
		c.closeCursor(statementID)
	}
}

func (c *connection) closeCursor(statementID uint32) {
	if cursor := c.cursors[statementID]; cursor != nil {
		delete(c.cursors, statementID)
		cursor.response.Close()
		c.server.cursorCount.Add(-1)
	}
}
