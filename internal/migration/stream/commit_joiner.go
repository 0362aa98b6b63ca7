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
}

// addPart returns the part to pass on, or nil. It does not modify part, which other readers share.
func (j *commitJoiner) addPart(part *binlog.Transaction) *binlog.Transaction {
	if j.joinedCount == 0 && (!part.IsContinued || part.Statement != nil && !createsTable(part.Statement)) {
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

func createsTable(statement *binlog.Statement) bool {
	cursor := lexer.NewCursor(statement.SQL, lexer.Mode{})
	return cursor.Accept("CREATE", "TABLE")
}
