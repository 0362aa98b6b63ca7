package ddl

import (
	"reflect"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/convert"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Removal is work that deletes the rows with Work.DeleteCondition from the existing indexes, and changes no other row.
type Removal struct {
	// Spans are disjoint key ranges of Index, an index of Work.Old, that hold all those rows.
	Index *catalog.Index
	Spans []logentry.Span
	// Exchanged, unless nil, is the table that receives the rows, before the change. Its own rows move to Work.New.
	Exchanged *catalog.Table
	// MismatchError is the result of a row of Exchanged without Work.DeleteCondition.
	MismatchError error
}

// removePartitionRows makes the statement remove the rows of the selected partitions of the old table.
func (b *tableBuilder) removePartitionRows(isSelected func(catalog.Partition) bool) {
	b.work.DeleteCondition, b.isRemovedPartition = formatPartitionCondition(b.old, isSelected), isSelected
}

// planRemoval sets Work.Removal, unless the table needs a new index, which a rewrite builds in the same scan.
func (b *tableBuilder) planRemoval() {
	if b.work.DeleteCondition == "" || !slices.EqualFunc(b.old.ListStoredIndexes(), b.table.ListStoredIndexes(), b.hasSameEntries) {
		return
	}
	removal := &Removal{Index: findPartitionIndex(b.old)}
	ranges := listColumnRanges(b.old, b.isRemovedPartition, 0)
	// Exchanged rows without a key keep their order, by which a later AUTO_INCREMENT column numbers them.
	if removal.Index == nil || ranges == nil || b.old.HasRowID() && b.change.PartitionChange.Verb == "exchange" {
		start, end := rowcodec.IndexBounds(b.old.Primary.ID)
		removal.Index, removal.Spans, ranges = b.old.Primary, []logentry.Span{{Start: start, End: end}}, nil
	}
	for _, r := range ranges {
		removal.Spans = append(removal.Spans, r.encodeSpan(b.old, removal.Index))
	}
	removal.Spans, b.work.Removal = logentry.MergeSpans(removal.Spans), removal
}

// planExchange completes EXCHANGE PARTITION after the partitioned table is planned.
func (p *planner) planExchange(partitioned *catalog.Table) {
	if p.getView(p.statement.Names[1]) != nil {
		p.fail(sqlerror.CheckNoSuchTable, "Can't open table")
	}
	other, work := p.findTable(p.statement.Names[1]), p.result.Work
	switch {
	case other == nil:
	case other.ID == partitioned.ID:
		p.fail(sqlerror.NonUniqueTable, "Not unique table/alias: '%s'", other.Name)
	case other.Partitioning != nil:
		p.fail(sqlerror.ExchangeTableIsPartitioned, "Table to exchange with partition is partitioned: '%s'", other.Name)
	case partitioned.Partitioning.Subpartitioning != nil:
		p.fail(sqlerror.PartitionInsteadOfSubpartition, "Subpartitioned table, use subpartition instead of partition")
	case other.Engine != partitioned.Engine:
		p.fail(sqlerror.MixHandler, "The mix of handlers in the partitions is not allowed in this version of MySQL")
	case len(other.ForeignKeys)+len(p.catalog.ReferencingForeignKeys(other)) > 0:
		p.fail(sqlerror.PartitionExchangeForeignKey, "Table to exchange with partition has foreign key references: '%s'", other.Name)
	case !haveSameStructure(partitioned, other):
		p.fail(sqlerror.TablesDifferentMetadata, "Tables have different definitions")
	case work == nil || work.Removal == nil:
		p.reject("EXCHANGE PARTITION of table %s", partitioned.QualifiedName())
	default:
		work.Removal.Exchanged, work.Removal.MismatchError = other, sqlerror.New(sqlerror.RowDoesNotMatchPartition, "Found a row that does not match the partition")
		if p.statement.Table.PartitionChange.SkipsValidation {
			work.Removal.MismatchError = sqlerror.NewUnsupported("EXCHANGE PARTITION with a row that does not match the partition")
		}
		p.putTables(copyTable(other))
	}
}

// haveSameStructure compares columns and indexes, without defaults and comments.
func haveSameStructure(a, b *catalog.Table) bool {
	isSameColumn := func(x, y catalog.Column) bool {
		return strings.EqualFold(x.Name, y.Name) && x.Nullable == y.Nullable && x.AutoIncrement == y.AutoIncrement &&
			reflect.DeepEqual(x.Generated, y.Generated) && x.Type.Kind == y.Type.Kind && convert.KeepsBytes(&x.Type, &y.Type) &&
			convert.KeepsBytes(&y.Type, &x.Type) && x.Type.Collation == y.Type.Collation
	}
	isSamePart := func(x, y catalog.IndexPart) bool {
		return x.Expression == y.Expression && (x.Expression != "" || x.Column == y.Column) && x.PrefixLength == y.PrefixLength && x.Descending == y.Descending
	}
	indexes, others := a.ListUserIndexes(), b.ListUserIndexes()
	return slices.EqualFunc(a.Columns, b.Columns, isSameColumn) && len(indexes) == len(others) && !slices.ContainsFunc(indexes, func(index *catalog.Index) bool {
		i := findIndex(others, index.Name)
		return i < 0 || index.Kind != others[i].Kind || index.Unique != others[i].Unique || !slices.EqualFunc(index.Parts, others[i].Parts, isSamePart)
	})
}
