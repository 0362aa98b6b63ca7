package ddl

import (
	"reflect"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/types/rowcodec"
)

// The properties that move an index back in MySQL's order, from the least to the most significant.
const (
	rankNotPrimaryKey = 1 << iota
	rankVirtual
	rankPrefix
	rankNullable
	rankNotUnique
	rankFullText
)

// getIndexRank orders indexes as MySQL does, so that the first one is the best primary index. It omits hasNullableExpression.
func getIndexRank(table *catalog.Table, index *catalog.Index) int {
	if isPrimaryKey(index) {
		return 0
	}
	rank := rankNotPrimaryKey
	for _, part := range index.Parts {
		column := &table.Columns[part.Column]
		if part.Expression != "" || column.IsVirtual() {
			rank |= rankVirtual
		}
		if index.Unique && part.Expression == "" && column.Nullable {
			rank |= rankNullable
		}
		if index.Unique && part.PrefixLength > 0 {
			rank |= rankPrefix
		}
	}
	if index.Kind == catalog.IndexFullText {
		return rankFullText
	} else if !index.Unique {
		return rank | rankNotUnique
	}
	return rank
}

// hasNullableExpression reports whether the hidden column of a part of index is nullable in MySQL. That is settled when the index is
// created, and depends on sql_mode. For an index with isRetained, the old order shows it if the table has a nullable unique index.
func (b *tableBuilder) hasNullableExpression(index *catalog.Index, isRetained bool) bool {
	table, isStrict := b.table, b.session.isStrict() || b.session.replayContext.IsStrict
	if isRetained {
		table, isStrict = b.old, true
		for _, other := range table.ListUserIndexes() {
			if getIndexRank(table, other) == rankNotPrimaryKey|rankNullable {
				return other.Ordinal < index.Ordinal
			}
		}
	}
	isNullable := func(isStrict bool) bool {
		return slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
			return part.Expression != "" && !rowcodec.IsKeyNotNull(table, part.Expression, isStrict)
		})
	}
	if !isNullable(isStrict) {
		return !b.selectCurrentSemantics()
	}
	if !isRetained && !isNullable(false) {
		b.result.replayContext.IsStrict = true
	}
	return true
}

// restoreOrderOfUnchangedIndexes handles a statement that only drops indexes and adds them again as they were. MySQL then keeps its
// definition, whose order decides which of two duplicates an upsert updates.
func (b *tableBuilder) restoreOrderOfUnchangedIndexes(indexes []*catalog.Index) {
	change := b.change
	if b.isCreate() || change.Algorithm == "COPY" || !reflect.DeepEqual(change,
		&syntax.TableChange{Indexes: change.Indexes, DropIndexes: change.DropIndexes, Algorithm: change.Algorithm, ForbidsLock: change.ForbidsLock}) {
		return
	}
	describeIndex := func(index *catalog.Index) catalog.Index {
		description := *index
		description.ID, description.Ordinal = 0, 0
		return description
	}
	var ordered []*catalog.Index
	for _, old := range b.old.ListUserIndexes() {
		i := findIndex(indexes, old.Name)
		if i < 0 || !reflect.DeepEqual(describeIndex(indexes[i]), describeIndex(old)) {
			return
		}
		ordered = append(ordered, indexes[i])
	}
	if len(ordered) == len(indexes) && !slices.Equal(ordered, indexes) && b.selectCurrentSemantics() {
		copy(indexes, ordered)
	}
}

func (b *tableBuilder) canBePrimary(index *catalog.Index) bool {
	return getIndexRank(b.table, index) <= rankNotPrimaryKey
}
