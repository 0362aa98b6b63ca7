package stream

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/types/rowcodec"
)

// InnoDB executes referential actions below the binlog, so the stream has only the parent's row.
// The functions here repeat them. The source has already checked every constraint.

// maxCascadeDepth is twice the depth at which MySQL fails the statement.
const maxCascadeDepth = 30

func hasReferentialActions(schema *catalog.Catalog, parent *catalog.Table) bool {
	return slices.ContainsFunc(schema.ReferencingForeignKeys(parent), func(reference catalog.Reference) bool {
		return reference.ForeignKey.ChangesChild()
	})
}

// columnSet reports whether an update may change the column at a position. Nil stands for a delete.
type columnSet func(index int) bool

// referentialAction is what one foreign key does to child rows for one change of a parent row.
type referentialAction struct {
	catalog.Reference
	parent        *catalog.Table
	parentColumns []int
	setsNull      bool
	// changedColumns are the child's, or nil if the child rows are deleted.
	changedColumns columnSet
	// dependentColumns are the generated columns that follow from changedColumns.
	dependentColumns []int
}

func (r *rowResolver) listActions(parent *catalog.Table, changed columnSet) []referentialAction {
	var actions []referentialAction
	for _, reference := range r.catalog.ListReferencesInExecutionOrder(parent) {
		foreignKey, declared := reference.ForeignKey, reference.ForeignKey.OnUpdate
		if changed == nil {
			declared = foreignKey.OnDelete
		}
		if !declared.ChangesChild() {
			continue
		}
		parentColumns, found := parent.FindColumns(foreignKey.ReferencedColumns)
		if !found || (changed != nil && !slices.ContainsFunc(parentColumns, changed)) {
			continue
		}
		action := referentialAction{Reference: reference, parent: parent, parentColumns: parentColumns, setsNull: declared == catalog.ActionSetNull}
		if changed != nil || action.setsNull {
			action.changedColumns = func(index int) bool { return slices.Contains(foreignKey.Columns, index) }
			action.dependentColumns = reference.Child.ListCascadeDependents(foreignKey.Columns)
		}
		actions = append(actions, action)
	}
	return actions
}

// cascadeEncoded executes the actions for a parent row that was updated, or deleted if after is nil.
func (r *rowResolver) cascadeEncoded(parent *catalog.Table, before, after []byte) error {
	beforeRow, afterRow, err := decodeChange(parent, before, after)
	if err != nil {
		return err
	}
	return r.cascade(parent, beforeRow, afterRow, 0)
}

// decodeChange returns a nil afterRow if after is empty.
func decodeChange(table *catalog.Table, before, after []byte) (beforeRow, afterRow rowcodec.Row, err error) {
	if beforeRow, err = rowcodec.DecodeRow(nil, table, before); err == nil && len(after) > 0 {
		afterRow, err = rowcodec.DecodeRow(nil, table, after)
	}
	return beforeRow, afterRow, err
}

func (r *rowResolver) cascade(parent *catalog.Table, before, after rowcodec.Row, depth int) error {
	if depth > maxCascadeDepth {
		return newDivergence(parent, fmt.Sprintf("a cascade into table %s is more than %d levels deep", parent.QualifiedName(), maxCascadeDepth))
	}
	actions := r.listDueActions(parent, before, after)
	if err := r.checkActionOrder(parent, after == nil, actions); err != nil {
		return err
	}
	for _, action := range actions {
		if err := r.executeAction(action, before, after, depth); err != nil {
			return err
		}
	}
	return nil
}

// listDueActions returns the actions for a parent row that was updated, or deleted if after is nil.
func (r *rowResolver) listDueActions(parent *catalog.Table, before, after rowcodec.Row) []referentialAction {
	var changed columnSet
	if after != nil {
		// InnoDB compares bytes, so a change of case cascades too.
		changed = func(columnIndex int) bool { return !isIdentical(before[columnIndex], after[columnIndex]) }
	}
	return slices.DeleteFunc(r.listActions(parent, changed), func(action referentialAction) bool {
		return slices.ContainsFunc(action.parentColumns, func(columnIndex int) bool { return before[columnIndex] == nil })
	})
}

// hasOtherCollation reports whether a column of the foreign key has another collation than its parent's. InnoDB then searches
// the child's index under the parent's collation, with a result that depends on its pages.
func (a referentialAction) hasOtherCollation() bool {
	for i, columnIndex := range a.ForeignKey.Columns {
		if t := &a.Child.Columns[columnIndex].Type; t.Kind.IsText() && t.Collation != a.parent.Columns[a.parentColumns[i]].Type.Collation {
			return true
		}
	}
	return false
}

func isIdentical(a, b rowcodec.Value) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }

func (r *rowResolver) executeAction(action referentialAction, before, after rowcodec.Row, depth int) error {
	if err := r.spool.addAction(action, before, after); err != nil {
		return err
	}
	child := action.Child
	coverage := r.getCoverage(child)
	if coverage == CoveragePartial && action.changedColumns != nil &&
		slices.ContainsFunc(child.Primary.Parts, func(part catalog.IndexPart) bool { return action.changedColumns(part.Column) }) {
		// Rows that are not copied may move into a copied range.
		return &partialCopyError{table: child}
	}
	if coverage != CoverageComplete {
		if err := r.checkUnknownChange(child, action.changedColumns, nil); err != nil || coverage == CoverageNone {
			return err
		}
	}
	index := child.FindIndexStartingWith(action.ForeignKey.Columns)
	if index == nil {
		return fmt.Errorf("foreign key %s of table %s has no index", catalog.QuoteIdentifier(action.ForeignKey.Name), child.QualifiedName())
	}
	if r.unconfirmed != nil && action.hasOtherCollation() {
		return newReplayFailure(child, fmt.Errorf("foreign key %s has another collation than its parent; give both the same on the source",
			catalog.QuoteIdentifier(action.ForeignKey.Name)))
	}
	r.recordAction(action, before, after)
	if action.changedColumns != nil && slices.ContainsFunc(child.Primary.Parts, func(part catalog.IndexPart) bool { return action.changedColumns(part.Column) }) {
		r.recordMovedRows(child)
	}
	search := rowcodec.NewCascadeSearch(child, index, action.parent, action.parentColumns, before)
	for _, prefix := range search.Prefixes {
		err := r.visitCandidateRows(&indexRange{table: child, index: index, prefix: prefix, start: prefix}, func(key, stored []byte) error {
			row, err := rowcodec.DecodeRow(nil, child, stored)
			if err != nil || !bytes.HasPrefix(rowcodec.AppendRowPrefix(nil, child, index, row), prefix) || !search.Matches(row) {
				return err
			}
			var updated rowcodec.Row
			var updatedImage image
			if action.changedColumns != nil {
				if updated, err = r.updateChild(action, row, before, after); err != nil {
					return err
				}
				updatedImage = encodeImage(child, updated)
			}
			r.cascadedTables[child.ID] = r.cascadedTables[child.ID] || updated != nil
			r.recordCascadedRow(action, row, updated)
			if err := r.replaceRow(child, key, stored, updatedImage); err != nil {
				return err
			}
			return r.cascade(child, row, updated, depth+1)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// resolveCascadedRow handles cause, the error of findLoggedRow. A statement that has read a child row before it changed the parent,
// as a multi-table DELETE does, logs that row as it was before the cascade.
func (r *rowResolver) resolveCascadedRow(row *decodedRow, cause error) error {
	hasUpdated, hasCascaded := r.cascadedTables[row.table.ID]
	switch _, isDivergence := errors.AsType[*statement.Invalidation](cause); {
	case !hasCascaded || !isDivergence:
		return cause
	case row.after.exists() || (hasUpdated && row.table.HasRowID()):
		return newReplayFailure(row.table, errors.New("a statement has changed a row after its own cascade did"))
	case row.table.HasRowID():
		return nil
	}
	stored, err := r.readRow(row.before.key, nil)
	if stored == nil {
		return err
	}
	if !hasUpdated {
		return cause
	}
	if err := r.changes.put(row.table, row.before.key, stored, nil); err != nil || !row.needsCascade {
		return err
	}
	return r.cascadeEncoded(row.table, stored, nil)
}

// updateChild keeps the columns that did not change in the parent, whose bytes may differ from the parent's.
func (r *rowResolver) updateChild(action referentialAction, child, before, after rowcodec.Row) (rowcodec.Row, error) {
	updated := slices.Clone(child)
	for i, columnIndex := range action.ForeignKey.Columns {
		switch parentIndex := action.parentColumns[i]; {
		case action.setsNull || after[parentIndex] == nil:
			updated[columnIndex] = nil
		case !isIdentical(before[parentIndex], after[parentIndex]):
			updated[columnIndex] = rowcodec.AppendString(nil, &action.Child.Columns[columnIndex].Type, rowcodec.PadChar(action.parent, parentIndex, after[parentIndex]))
		}
	}
	return r.computeDependentColumns(action, child, updated)
}

// checkUnknownChange is called when rows of parent change whose values are not known, because the
// load has not copied them. It invalidates each table with copied rows that the change may cascade to.
func (r *rowResolver) checkUnknownChange(parent *catalog.Table, changed columnSet, visited map[visitedAction]bool) error {
	for _, action := range r.listActions(parent, changed) {
		if r.getCoverage(action.Child) != CoverageNone {
			return &partialCopyError{table: action.Child}
		}
		if r.spool.receivesAction(action) {
			return newSpoolError(fmt.Errorf("a change cascades from %s, whose rows the cluster lacks", parent.QualifiedName()))
		}
		step := visitedAction{action.ForeignKey, action.changedColumns == nil}
		if visited[step] {
			continue
		}
		if visited == nil {
			visited = map[visitedAction]bool{}
		}
		visited[step] = true
		if err := r.checkUnknownChange(action.Child, action.changedColumns, visited); err != nil {
			return err
		}
	}
	return nil
}

type visitedAction struct {
	foreignKey *catalog.ForeignKey
	deletes    bool
}
