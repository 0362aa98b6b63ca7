package stream

import (
	"context"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
)

const (
	// maxLookaheadStatementCount and maxLookaheadStatementLength bound the memory of a ddlLookahead.
	maxLookaheadStatementCount  = 2048
	maxLookaheadStatementLength = 2048
	// lookaheadIdleTimeout is how long the connection reads on after a search, for the benefit of the next one.
	lookaheadIdleTimeout = time.Second
)

// laterStatement is DDL that the source has logged and the stream has not reached.
type laterStatement struct {
	id      gtid.GTID
	session ddl.Session
	// names are the objects that it changes or references, or nil if it does not parse.
	names []ddl.Name
	// redefinedTables are the tables among names whose definitions it may change.
	redefinedTables []ddl.Name
	// isLike is set for CREATE TABLE ... LIKE.
	isLike bool
	// sql is empty if it is too long, or does not determine the statement's effect.
	sql string
}

// newLaterStatement returns the statement of transaction, unless that has none or names no object.
func newLaterStatement(transaction *binlog.Transaction, nameCase catalog.NameCase) (later laterStatement, isDDL bool) {
	statement := transaction.Statement
	if statement == nil {
		return later, false
	}
	later = laterStatement{id: transaction.GTID, session: source.NewDDLSession(statement, transaction.ServerVersion, nameCase)}
	classification, parseError := ddl.Classify(later.session, statement.SQL)
	later.names, later.isLike = slices.Concat(classification.Targets, classification.References), classification.IsLike
	if len(statement.SQL) <= maxLookaheadStatementLength && statement.ErrorNumber == 0 && !statement.IsSessionSpecific && statement.TimeZone == "" {
		later.sql = statement.SQL
	}
	if classification.NamesTables() && classification.Action != ddl.ActionTruncate {
		later.redefinedTables = classification.Targets
	}
	return later, parseError != nil || len(later.names) > 0
}

// ddlLookahead reads the DDL of the backlog on a second connection, which discards rows.
type ddlLookahead struct {
	// statements are in commit order. received has their successors, and is closed when the connection has ended.
	statements []laterStatement
	received   chan laterStatement
	idleTimer  *time.Timer
}

// startLookahead reads what follows r.submitted, for no longer than the resolver's own connection.
func (r *resolver) startLookahead() *ddlLookahead {
	ctx, cancel := context.WithCancel(r.connectionContext)
	lookahead := &ddlLookahead{received: make(chan laterStatement, maxLookaheadStatementCount), idleTimer: time.AfterFunc(lookaheadIdleTimeout, cancel)}
	config, gtidSet, nameCase := r.options.Source, r.submitted, r.getNameCase()
	go func() {
		defer close(lookahead.received)
		// After any error, the stream builds the index.
		stream, err := source.OpenBinlogStream(ctx, config, gtidSet)
		if err != nil {
			return
		}
		defer stream.Close()
		for transaction, err := stream.Next(); err == nil; transaction, err = stream.Next() {
			later, isDDL := newLaterStatement(transaction, nameCase)
			if !isDDL {
				continue
			}
			select {
			case lookahead.received <- later:
			case <-ctx.Done():
				return
			}
		}
	}()
	return lookahead
}

// waitForStatement returns the first statement outside resolved that may name table. isFound is false if ctx or the connection
// ends first, or the statement is too far ahead.
func (l *ddlLookahead) waitForStatement(ctx context.Context, resolved gtid.Set, table ddl.Name) (next laterStatement, isFound bool) {
	l.idleTimer.Stop()
	defer l.idleTimer.Reset(lookaheadIdleTimeout)
	l.statements = slices.DeleteFunc(l.statements, func(statement laterStatement) bool { return resolved.Contains(statement.id) })
	for index := range maxLookaheadStatementCount {
		for index == len(l.statements) {
			select {
			case received, isOpen := <-l.received:
				if !isOpen {
					return next, false
				}
				if !resolved.Contains(received.id) {
					l.statements = append(l.statements, received)
				}
			case <-ctx.Done():
				return next, false
			}
		}
		if next = l.statements[index]; len(next.names) == 0 || slices.Contains(next.names, table) {
			return next, true
		}
	}
	return next, false
}
