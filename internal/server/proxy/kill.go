package proxy

import (
	"context"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/lexer"
)

// runKill executes a command that starts with KILL, unless the ID may be the source's. A client knows the node's connection ID
// from the handshake, and the source's from CONNECTION_ID(). Any further statements run on the session's side.
func (s *Session) runKill(ctx context.Context, payload []byte, text string) (isDone bool, err error) {
	cursor := lexer.NewCursor(text, s.getMode())
	for !cursor.IsAtEnd() {
		cursor.Advance()
	}
	remainder, _ := cursor.GetRemainder()
	if !s.allowsMultipleStatements() {
		remainder = "" // The cluster refuses the whole text.
	}
	err = s.getBackend(Cluster).exchange(ctx, payload[:len(payload)-len(remainder)], discardPacket)
	if err != nil {
		return s.side == Cluster || !sqlerror.HasNumber(err, sqlerror.NoSuchThread), err
	}
	completion := wire.Completion{Status: s.getStatusFlags() &^ (statusStateChanged | mysql.SERVER_MORE_RESULTS_EXISTS)}
	if remainder != "" {
		completion.Status |= mysql.SERVER_MORE_RESULTS_EXISTS
	}
	if err := wire.WriteOK(s.connection.GetWriter(), completion); err != nil || remainder == "" {
		return true, err
	}
	return true, s.dispatchCommand(ctx, encodeCommand(mysql.COM_QUERY, remainder))
}

func (s *Session) allowsMultipleStatements() bool {
	if s.option != nil {
		return s.option[1] == mysql.MYSQL_OPTION_MULTI_STATEMENTS_ON
	}
	return s.login.Capabilities.Has(mysql.CLIENT_MULTI_STATEMENTS)
}
