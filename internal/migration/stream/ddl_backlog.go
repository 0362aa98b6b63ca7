package stream

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// maxBacklogStatementCount bounds the memory of a ddlBacklog.
const maxBacklogStatementCount = 50_000

// ddlBacklog has all DDL between the stream's position and a later one, in commit order.
type ddlBacklog struct {
	readSet    gtid.Set
	statements []laterStatement
}

// listLaterStatements returns the DDL of executed that follows id, the current transaction. Successive calls read each transaction once.
func (r *resolver) listLaterStatements(ctx context.Context, id gtid.GTID, executed gtid.Set) ([]laterStatement, error) {
	backlog, resolved := &r.backlog, r.submitted.Clone()
	resolved.Add(id)
	backlog.statements = slices.DeleteFunc(backlog.statements, func(statement laterStatement) bool { return resolved.Contains(statement.id) })
	backlog.readSet = backlog.readSet.Union(resolved)
	remainingCount := executed.Subtract(backlog.readSet).Count()
	if remainingCount == 0 {
		return backlog.statements, nil
	}
	stream, err := source.OpenBinlogStream(ctx, r.options.Source, backlog.readSet)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for remainingCount > 0 {
		transaction, err := stream.Next()
		if err != nil {
			return nil, err
		}
		if transaction.Kind == binlog.KindHeartbeat || transaction.IsContinuation {
			continue
		}
		if later, isDDL := newLaterStatement(transaction, r.getNameCase()); isDDL {
			if len(backlog.statements) == maxBacklogStatementCount {
				return nil, sqlerror.NewUnsupported("DDL whose effect depends on more than %d later statements", maxBacklogStatementCount)
			}
			backlog.statements = append(backlog.statements, later)
		}
		if backlog.readSet.Add(transaction.GTID); executed.Contains(transaction.GTID) {
			remainingCount--
		}
	}
	return backlog.statements, nil
}
