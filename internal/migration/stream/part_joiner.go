package stream

import "github.com/transload/transload/internal/mysql/binlog"

// partJoiner joins the parts of each transaction of up to maxSize bytes. A whole transaction shares a batch with others,
// whereas one in parts empties the pipeline and commits alone.
type partJoiner struct {
	maxSize int
	// parts are the withheld start of a transaction, and size is their sum.
	parts []*binlog.Transaction
	size  int
}

// addPart returns what can be passed on, in order. The result is valid until the next call.
func (j *partJoiner) addPart(part *binlog.Transaction) []*binlog.Transaction {
	j.parts, j.size = append(j.parts, part), j.size+part.Size
	// The rows of a prepared XA transaction become a record, and a log entry cannot hold several of that size.
	canJoin := j.size <= j.maxSize && !j.parts[0].IsContinuation && part.XID == ""
	if canJoin && part.HasMore {
		return nil
	}
	released := j.parts
	j.parts, j.size = j.parts[:0], 0
	if len(released) == 1 {
		return released
	}
	j.parts = nil
	if !canJoin {
		return released
	}
	joined := *released[0]
	joined.GTIDEvent, joined.Digest, joined.JoinedCount = part.GTIDEvent, part.Digest, part.JoinedCount
	joined.Kind, joined.HasMore, joined.RowsEvents, joined.StatementWrites, joined.Size = part.Kind, false, nil, nil, 0
	for _, part := range released {
		joined.RowsEvents = append(joined.RowsEvents, part.RowsEvents...)
		joined.StatementWrites = append(joined.StatementWrites, part.StatementWrites...)
		joined.Size += part.Size
	}
	return []*binlog.Transaction{&joined}
}

// splitFirstPart reverses a partJoiner, because the rows of a part are decoded at once. first ends with the event that reaches partSize.
// rest is nil if no event follows that one.
func splitFirstPart(transaction *binlog.Transaction, partSize int) (first, rest *binlog.Transaction) {
	eventCount, size := 0, 0
	for ; eventCount < len(transaction.RowsEvents) && size < partSize; eventCount++ {
		size += transaction.RowsEvents[eventCount].Size()
	}
	if eventCount == len(transaction.RowsEvents) || transaction.XID != "" {
		return transaction, nil
	}
	first, rest = new(*transaction), new(*transaction)
	first.RowsEvents, first.Size, first.HasMore, first.JoinedCount = transaction.RowsEvents[:eventCount:eventCount], size, true, 0
	rest.RowsEvents, rest.Size, rest.IsContinuation = transaction.RowsEvents[eventCount:], transaction.Size-size, true
	rest.Statement, rest.StatementWrites, rest.FileName, rest.ServerVersion = nil, nil, "", 0
	return first, rest
}
