package stream

import (
	"errors"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
)

// InnoDB runs actions index by index. It appends a new index to its list, whereas the definition has unique indexes first,
// and MySQL 8 changes to the definition's order whenever it loads the table again. The binlog shows neither order.

type parentChange struct {
	parent   *catalog.Table
	isDelete bool
}

// checkActionOrder invalidates the children of parent if the result of actions depends on an order that is not known.
func (r *rowResolver) checkActionOrder(parent *catalog.Table, isDelete bool, actions []referentialAction) error {
	if len(actions) < 2 || r.tracksAutoIncrement {
		return nil
	}
	pairs, isCached := r.unorderedForeignKeys[parentChange{parent, isDelete}]
	if !isCached {
		if pairs = r.listConflictingForeignKeys(parent, isDelete); len(pairs) > 0 {
			if isKnown, err := r.hasDefinedIndexOrder(parent); err != nil {
				return err
			} else if isKnown {
				pairs = nil
			}
		}
		r.unorderedForeignKeys[parentChange{parent, isDelete}] = pairs
	}
	for _, pair := range pairs {
		due := slices.DeleteFunc(slices.Clone(actions), func(action referentialAction) bool { return !slices.Contains(pair[:], action.ForeignKey) })
		for _, action := range due {
			if len(due) == len(pair) && r.getCoverage(action.Child) != CoverageNone {
				return newReplayFailure(action.Child, errors.New("the result of two cascades depends on the order of the source's indexes; "+
					"ALTER TABLE "+parent.QualifiedName()+" FORCE on the source settles it"))
			}
		}
	}
	return nil
}

// listConflictingForeignKeys returns the pairs of foreign keys to different secondary keys of parent whose order may affect the result.
func (r *rowResolver) listConflictingForeignKeys(parent *catalog.Table, isDelete bool) (pairs [][2]*catalog.ForeignKey) {
	var changed columnSet
	if !isDelete {
		changed = func(int) bool { return true }
	}
	actions := slices.DeleteFunc(r.listActions(parent, changed), func(action referentialAction) bool { return parent.Primary.StartsWith(action.parentColumns) })
	for i, first := range actions {
		for _, second := range actions[:i] {
			if !slices.Equal(first.parentColumns, second.parentColumns) && hasConflict(r.listReachableActions(first), r.listReachableActions(second)) {
				pairs = append(pairs, [2]*catalog.ForeignKey{first.ForeignKey, second.ForeignKey})
			}
		}
	}
	return pairs
}

// listReachableActions returns first and the actions that it may cause.
func (r *rowResolver) listReachableActions(first referentialAction) []referentialAction {
	actions, isVisited := []referentialAction{first}, map[visitedAction]bool{}
	for i := 0; i < len(actions); i++ {
		for _, next := range r.listActions(actions[i].Child, actions[i].changedColumns) {
			if step := (visitedAction{next.ForeignKey, next.changedColumns == nil}); !isVisited[step] {
				actions, isVisited[step] = append(actions, next), true
			}
		}
	}
	return actions
}

func hasConflict(first, second []referentialAction) bool {
	return slices.ContainsFunc(first, func(a referentialAction) bool {
		return slices.ContainsFunc(second, func(b referentialAction) bool {
			isSameAction := a.ForeignKey == b.ForeignKey && a.setsNull && b.setsNull
			return !isSameAction && (a.updatesKeyOf(b) || b.updatesKeyOf(a))
		})
	})
}

// updatesKeyOf reports whether a changes a column by which other finds its rows.
func (a referentialAction) updatesKeyOf(other referentialAction) bool {
	return a.changedColumns != nil && ((a.Child.ID == other.Child.ID && slices.ContainsFunc(other.ForeignKey.Columns, a.changedColumns)) ||
		(a.Child.ID == other.parent.ID && slices.ContainsFunc(other.parentColumns, a.changedColumns)))
}

// hasDefinedIndexOrder reports whether the source has created the referenced indexes of parent in the order of its definition.
func (r *rowResolver) hasDefinedIndexOrder(parent *catalog.Table) (bool, error) {
	conn, err := source.Connect(r.ctx, r.options.Source)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	names, err := conn.ListIndexesInCreationOrder(r.ctx, ddl.GetTableName(parent))
	if err != nil {
		return false, err
	}
	for _, index := range parent.Indexes {
		if !slices.ContainsFunc(r.catalog.ReferencingForeignKeys(parent), func(reference catalog.Reference) bool {
			columns, found := parent.FindColumns(reference.ForeignKey.ReferencedColumns)
			return found && !index.IsHidden() && index.StartsWith(columns)
		}) {
			continue
		}
		ordinal := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, index.Name) })
		if ordinal < 0 {
			return false, nil
		}
		names = names[ordinal+1:]
	}
	return true, nil
}
