package ddl

import (
	"math"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

// Numbering is the series of AUTO_INCREMENT values that existing rows get.
type Numbering struct {
	increment, offset uint64
	// first is the smallest value of the series.
	first uint64
}

// GetNextValue returns the first value of the series above last, or false on overflow.
func (n Numbering) GetNextValue(last uint64) (next uint64, isValid bool) {
	if last < n.first {
		return n.first, n.first != math.MaxUint64
	}
	return last - (last-n.offset)%n.increment + n.increment, last <= math.MaxUint64-n.increment
}

// NewNumbering returns the series for a table whose counter holds counterValue.
func (w *Work) NewNumbering(session *Session, counterValue uint64) Numbering {
	n := Numbering{increment: uint64(max(session.AutoIncrementIncrement, 1)), offset: uint64(max(session.AutoIncrementOffset, 1))}
	hasDefaultSettings := n.increment == 1 && n.offset == 1
	if n.first = n.offset; n.offset > n.increment {
		n.first, n.offset = n.increment, 0
	}
	if !w.numbersInPlace || hasDefaultSettings {
		return n
	}
	// In place, InnoDB begins one step after the start value. It measures the distance to the offset without its sign.
	var start uint64
	if counterValue > 0 || w.hasStartValue {
		start = counterValue + 1
	}
	distance := max(start, n.offset) - min(start, n.offset)
	if n.first = distance - distance%n.increment + n.increment + n.offset; n.first <= counterValue {
		n.first = math.MaxUint64
	}
	return n
}

// planNumbering requires work.NumbersRows.
func (b *tableBuilder) planNumbering() {
	work, session := &b.work, &b.session
	work.numbersInPlace, work.hasStartValue = !b.isCopied, b.nextAutoIncrement != nil && *b.nextAutoIncrement > 0
	b.dependsOnAlgorithm = b.dependsOnAlgorithm || session.AutoIncrementIncrement > 1 || session.AutoIncrementOffset > 1
	name := b.old.QualifiedName()
	if countIndexes(b.table, catalog.IndexFullText) > 1 {
		b.rejectIfReplayed("adding AUTO_INCREMENT to %s, which has several FULLTEXT indexes,", name)
	}
	switch {
	case b.isCopied && session.AutoIncrementIncrement > 1 && session.AutoIncrementOffset > session.AutoIncrementIncrement:
		work.NumberingError = sqlerror.NewUnsupported("numbering the rows of %s with auto_increment_offset %d above auto_increment_increment %d",
			name, session.AutoIncrementOffset, session.AutoIncrementIncrement)
	case b.change.OrderColumns != nil && !session.IsFromCluster && (b.table.HasRowID() || b.table.Engine != innoDB):
		work.NumberingError = sqlerror.NewUnsupported("numbering the rows of %s with ORDER BY", name)
	case !b.table.Columns[b.table.FindAutoIncrementColumn()].Type.Kind.IsInteger():
		work.NumberingError = sqlerror.NewUnsupported("numbering the rows of %s in a floating-point column", name)
	case !session.isClient() && !session.IsFromCluster && (b.old.Partitioning != nil || b.old.Engine != innoDB):
		// Row IDs follow the order of commits, and InnoDB's that of inserts. The comparison before the cutover detects a difference.
		work.NumberingError = sqlerror.NewUnsupported("numbering the rows of %s in the physical order of the source", name)
	case !session.isClient() && !session.IsFromCluster && b.isCopied:
		work.NumberingError = sqlerror.NewUnsupported("numbering the rows of %s from the session's insert_id, which the binlog omits", name)
	case b.old.Partitioning != nil:
		b.planNumberingByPartition()
	case b.old.Engine != innoDB && !b.old.HasRowID() && session.isClient():
		b.logKeyOrder()
	}
	if oldIndex := b.old.FindAutoIncrementColumn(); b.nextAutoIncrement == nil && oldIndex >= 0 && b.findNewColumnIndex(oldIndex) >= 0 {
		b.result.counterOffset = b.statement.ClausesStart
	}
}

// partitionOrderComment starts a logged statement that numbers rows by partition. A cluster that logged one without it used the key order.
const partitionOrderComment = "/* rows numbered by partition */ "

func (b *tableBuilder) planNumberingByPartition() {
	partitioning := b.old.Partitioning
	switch {
	case !b.session.isClient() && !strings.HasPrefix(b.result.BinlogSQL, partitionOrderComment):
	case partitioning.Method == "KEY" || partitioning.Subpartitioning != nil || b.sources[b.table.FindAutoIncrementColumn()] != NewColumn:
		b.work.NumberingError = sqlerror.NewUnsupported("numbering the rows of the partitioned table %s with KEY, subpartitions or an existing column", b.old.QualifiedName())
	default:
		b.work.PartitionIndexExpression, b.result.binlogComment = FormatPartitionIndex(b.old), partitionOrderComment
	}
}

// logKeyOrder makes a replica number the rows of a table outside InnoDB in key order, instead of in their physical order.
func (b *tableBuilder) logKeyOrder() {
	if b.table.Engine == innoDB {
		// MySQL ignores ORDER BY for an InnoDB table with a primary key.
		b.work.NumberingError = sqlerror.NewUnsupported("numbering the rows of %s in the statement that changes its engine", b.old.QualifiedName())
		return
	}
	var names []string
	for _, part := range b.old.Primary.Parts {
		names = append(names, b.old.Columns[part.Column].Name)
	}
	b.binlogEdits = append(b.binlogEdits, lexer.NewInsertion(b.statement.ClausesEnd, ", ORDER BY "+catalog.JoinIdentifiers(names, ", ")))
}
