package commit

import (
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
)

// maxRewrittenDefinitionCount is the size up to which rewriting the whole catalog at each change is cheap.
const maxRewrittenDefinitionCount = 100

// ErrOldMember refuses a transaction after which a member that runs an earlier release would give wrong results.
var ErrOldMember = fmt.Errorf("%w: a member runs an earlier release; upgrade every node first", ErrNotCommitted)

// AreMembersUpgraded is false while a member reports a release without logentry.IncrementalCatalogFormatVersion.
func (e *Epoch) AreMembersUpgraded() bool {
	return e.pipeline.log.SupportsEntryFormat(logentry.IncrementalCatalogFormatVersion)
}

// SupportsEntryFormat is false while a member reports a release that cannot read version.
func (e *Epoch) SupportsEntryFormat(version byte) bool {
	return e.pipeline.log.SupportsEntryFormat(version)
}

// SupportsEntryFormat is Epoch.SupportsEntryFormat on any node.
func (p *Pipeline) SupportsEntryFormat(version byte) bool { return p.log.SupportsEntryFormat(version) }

// needsExtendedCatalog reports whether change, which may be nil, needs logentry.ExtendedCatalogFormatVersion.
func needsExtendedCatalog(change *catalog.Change) bool {
	isEvent := func(object *catalog.Object) bool { return object.Kind == catalog.ObjectEvent }
	hasExtendedIndex := func(table *catalog.Table) bool {
		return slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool { return index.HasComputedKey() || index.IsForPartitions })
	}
	return change != nil && (slices.ContainsFunc(change.PutObjects, isEvent) || slices.ContainsFunc(change.PutTables, hasExtendedIndex))
}

func hasHiddenWidth(table *catalog.Table) bool {
	return slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.HasHiddenWidth })
}

func (e *Epoch) requireEntryFormat(version byte) (byte, error) {
	if !e.SupportsEntryFormat(version) {
		return 0, ErrOldMember
	}
	return version, nil
}

// selectEntryFormat returns the oldest format whose readers interpret t correctly.
func (e *Epoch) selectEntryFormat(t *logentry.Transaction, schema *catalog.Catalog) (byte, error) {
	// Earlier releases read the cell of a virtual column. Client statements still fill it, but DDL and the migration do not.
	omitsCells := t.Catalog != nil && slices.ContainsFunc(t.Catalog.PutTables, (*catalog.Table).HasUnstoredColumn)
	copiesRows := t.Origin != logentry.OriginClient && len(t.Rows)+len(t.Files) > 0
	// They would also serve the rows of an invalid table, and derive wrong entries for a functional index.
	marksTable := t.Catalog != nil && slices.ContainsFunc(t.Catalog.PutTables, func(table *catalog.Table) bool {
		return table.Recopy != nil || slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool { return index.Kind == catalog.IndexFunctional })
	})
	switch {
	case t.Binlog != nil, t.Catalog != nil && slices.ContainsFunc(t.Catalog.PutObjects, func(object *catalog.Object) bool { return object.DatabaseCollation != 0 }):
		return e.requireEntryFormat(logentry.BinlogFormatVersion)
	case t.Catalog != nil && slices.ContainsFunc(t.Catalog.PutTables, hasHiddenWidth):
		return e.requireEntryFormat(logentry.BinlogFormatVersion)
	case t.Catalog != nil && t.Catalog.NameCase != nil:
		return e.requireEntryFormat(logentry.NameCaseFormatVersion)
	case needsExtendedCatalog(t.Catalog):
		return e.requireEntryFormat(logentry.ExtendedCatalogFormatVersion)
	case marksTable && !e.AreMembersUpgraded():
		return 0, ErrOldMember
	case (omitsCells || copiesRows) && !e.AreMembersUpgraded() && (omitsCells || schema.HasUnstoredColumn()):
		return 0, ErrOldMember
	case t.Identity == nil && !e.Machine().State().CompressesRows && e.pipeline.log.SupportsEntryFormat(logentry.CompressedRowsFormatVersion):
		// The identity is the first commit of a cluster, when a member may not have reported its release yet.
		return logentry.CompressedRowsFormatVersion, nil
	case t.Catalog != nil && schema.CountDefinitions() > maxRewrittenDefinitionCount && e.AreMembersUpgraded():
		return logentry.IncrementalCatalogFormatVersion, nil
	case omitsCells || marksTable:
		return logentry.VirtualColumnsFormatVersion, nil
	case t.RowFiles != nil:
		return logentry.RowFilesFormatVersion, nil
	default:
		return logentry.FormatVersion, nil
	}
}

// CompressRows returns a writer that passes rows to output in the form in which the members store them.
func (e *Epoch) CompressRows(output storage.Writer) storage.Writer {
	if e.Machine().State().CompressesRows {
		return &storage.RowCompressor{Output: output}
	}
	return output
}
