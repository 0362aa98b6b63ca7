package server

import (
	"context"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/lexer"
)

const adminKeyword = "TRANSLOAD"

// parseLocalStatement returns a nil statement if the text is not one that the server executes itself.
func (s *session) parseLocalStatement(cursor lexer.Cursor) (parsed localStatement, remainder string, err error) {
	switch {
	case cursor.Accept(adminKeyword, "SESSION", "STATE"):
		parsed = s.showSessionState
	case cursor.Accept(adminKeyword, "PROXIED", "SESSIONS"):
		parsed = s.showProxiedSessions
	case cursor.Accept(adminKeyword, "NAMED", "LOCKS"):
		parsed = s.showNamedLocks
	case cursor.Accept(adminKeyword, "COMMIT", "ID"):
		parsed = s.showCommitID
	case cursor.Accept(adminKeyword, "COMMIT", "STATUS"):
		parsed, err = s.parseCommitStatus(&cursor)
	case cursor.Accept(adminKeyword):
		parsed, err = s.parseAdmin(&cursor)
	case cursor.Accept("KILL"):
		parsed, err = s.parseKill(&cursor)
	case cursor.Accept("SHOW", "BINARY", "LOG", "STATUS"), cursor.Accept("SHOW", "MASTER", "STATUS"):
		parsed = s.showBinlogStatus
	case cursor.Accept("SHOW", "BINARY", "LOGS"), cursor.Accept("SHOW", "MASTER", "LOGS"):
		parsed = s.showBinlogFiles
	case cursor.Accept("SHOW", "REPLICA", "STATUS"), cursor.Accept("SHOW", "SLAVE", "STATUS"):
		if parsed = s.showReplicaStatus; cursor.Accept("FOR", "CHANNEL") {
			if token := cursor.Advance(); token.Kind != lexer.String {
				err = newSyntaxError("the name of a channel")
			} else if name := token.Unquote(lexer.Mode{}); name != "" {
				err = sqlerror.New(sqlerror.ReplicaChannelDoesNotExist, "Replica channel '%.64s' does not exist.", name)
			}
		}
	case cursor.Accept("SHOW", "PROCESSLIST"):
		parsed = s.newProcessListQuery(shortProcessTextSize)
	case cursor.Accept("SHOW", "FULL", "PROCESSLIST"):
		parsed = s.newProcessListQuery(defaultMaxPacketSize)
	default:
		return nil, "", nil
	}
	remainder, ok := cursor.GetRemainder()
	if err == nil && !ok {
		err = newSyntaxError("the end of the statement")
	}
	return parsed, remainder, err
}

func newSyntaxError(expected string) error {
	return sqlerror.New(sqlerror.ParseError, "You have an error in your SQL syntax; expected %s", expected)
}

// parseAdmin splits at white space, because neither an operation such as "migrate-start" nor a hexadecimal
// request such as "7e1" is one SQL token.
func (s *session) parseAdmin(cursor *lexer.Cursor) (localStatement, error) {
	isAdmin := cursor.Accept("ADMIN")
	operation, encodedRequest := readAdjacentTokens(cursor), readAdjacentTokens(cursor)
	request, err := hex.DecodeString(encodedRequest)
	if !isAdmin || operation == "" || err != nil {
		return nil, newSyntaxError("TRANSLOAD ADMIN <operation> <request in hexadecimal>")
	}
	return func(ctx context.Context, writer engine.ResultWriter) error {
		err := s.authorizeAdmin(ctx, operation)
		if s.auditCommand(operation, err); err != nil {
			return err
		}
		if s.server.config.Admin == nil {
			return sqlerror.NewUnsupported("TRANSLOAD ADMIN on this server")
		}
		response, err := s.server.config.Admin(ctx, operation, request)
		if err != nil {
			return err
		}
		return writeTable(writer, []column{{name: "response", valueType: wire.TypeBlob}}, []string{string(response)})
	}, nil
}

func (s *session) authorizeAdmin(ctx context.Context, operation string) error {
	if !slices.Contains(s.server.config.AdminOperationsWithoutQuorum, operation) {
		if err := s.requireConfirmedLogin(ctx); err != nil {
			return err
		}
		if operation == s.server.config.ReplicaOperation {
			return s.checkCurrentPrivilege(ctx, accounts.Super|accounts.ReplicationSlave)
		}
		return s.checkCurrentPrivilege(ctx, accounts.Super)
	}
	// The status for root must not wait for a quorum.
	if operation != "status" || !s.isRoot() {
		s.server.refreshAccounts(ctx)
	}
	if err := s.checkGlobalPrivilege(accounts.Super); err != nil || operation != s.server.config.WaiverOperation {
		return err
	}
	return s.checkLoggedAccounts(accounts.Super)
}

func readAdjacentTokens(cursor *lexer.Cursor) string {
	var text strings.Builder
	for token := cursor.Token; token.Kind != lexer.End && !token.Is(";"); token = cursor.Token {
		if text.Len() > 0 && token.Offset != cursor.Previous.EndOffset() {
			break
		}
		text.WriteString(cursor.Advance().Text)
	}
	return text.String()
}
