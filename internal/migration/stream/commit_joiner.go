package stream

import (
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/lexer"
)

// commitJoiner presents the binlog transactions of one commit of a cluster as the parts of one transaction. A cluster
// logs CREATE TABLE ... SELECT, and the rows of tables outside InnoDB, under several GTIDs.
type commitJoiner struct {
	// joinedCount is the number of complete binlog transactions of the open commit.
	joinedCount uint64
	// creation waits for its first rows, since a part with only a statement would be executed by itself.
	creation *binlog.Transaction
	// isResend is true within a commit of TRUNCATE and rows, with which a cluster logs a table again for its old source.
	isResend bool
}

// addPart returns the part to pass on, or nil. It does not modify part, which other readers share.
func (j *commitJoiner) addPart(part *binlog.Transaction) *binlog.Transaction {
	j.isResend = j.isResend || j.joinedCount == 0 && part.IsContinued && part.Statement != nil && startsWith(part.Statement, "TRUNCATE", "TABLE")
	if j.isResend {
		return j.skipResendPart(part)
	}
	if j.joinedCount == 0 && (!part.IsContinued || part.Statement != nil && !startsWith(part.Statement, "CREATE", "TABLE")) {
		return part
	}
	joined := new(*part)
	if j.creation != nil {
		joined.Statement, joined.FileName, joined.ServerVersion = j.creation.Statement, j.creation.FileName, j.creation.ServerVersion
		j.creation = nil
	} else if j.joinedCount > 0 {
		joined.IsContinuation = true
	}
	switch {
	case part.HasMore:
	case !part.IsContinued:
		joined.JoinedCount, j.joinedCount = j.joinedCount, 0
	case part.Statement != nil:
		j.joinedCount, j.creation = 1, part
		return nil
	default:
		j.joinedCount++
		joined.HasMore = true
	}
	return joined
}

// skipResendPart returns an empty transaction with all GTIDs of the commit for its last part, and else nil. The commit has changed no row.
func (j *commitJoiner) skipResendPart(part *binlog.Transaction) *binlog.Transaction {
	if part.HasMore {
		return nil
	} else if part.IsContinued {
		j.joinedCount++
		return nil
	}
	empty := new(*part)
	empty.RowsEvents, empty.Size, empty.IsContinuation, empty.JoinedCount = nil, 0, false, j.joinedCount
	*j = commitJoiner{}
	return empty
}

func startsWith(statement *binlog.Statement, words ...string) bool {
	cursor := lexer.NewCursor(statement.SQL, lexer.Mode{})
	return cursor.Accept(words...)
}
