package catalog

import "slices"

// ListReferencesInExecutionOrder is ReferencingForeignKeys in the order in which InnoDB checks them and runs their actions:
// index by index of parent, and then by database and constraint name. The caller must not modify the slice.
func (c *Catalog) ListReferencesInExecutionOrder(parent *Table) []Reference {
	if !parent.HasTransactionalEngine() || parent.Partitioning != nil {
		return nil // InnoDB does not find such a parent.
	}
	getIndexOrdinal := func(reference Reference) int {
		columns, _ := parent.FindColumns(reference.ForeignKey.ReferencedColumns)
		return slices.Index(parent.Indexes, parent.FindIndexStartingWith(columns)) // The primary index has -1.
	}
	compare := func(a, b Reference) int { return getIndexOrdinal(a) - getIndexOrdinal(b) }
	references := c.ReferencingForeignKeys(parent)
	if slices.IsSortedFunc(references, compare) {
		return references
	}
	return slices.SortedStableFunc(slices.Values(references), compare)
}
