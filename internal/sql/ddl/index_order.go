package ddl

import (
	"reflect"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl/syntax"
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

// getIndexRank orders indexes as MySQL does, so that the first one is the best primary index.
func (b *tableBuilder) getIndexRank(index *catalog.Index) int {
	if isPrimaryKey(index) {
		return 0
	}
	rank := rankNotPrimaryKey
	for _, part := range index.Parts {
		column := &b.table.Columns[part.Column]
		if part.Expression != "" || column.IsVirtual() {
			rank |= rankVirtual
		}
		if index.Unique && (column.Nullable || part.Expression != "") {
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
	return b.getIndexRank(index) <= rankNotPrimaryKey
}
