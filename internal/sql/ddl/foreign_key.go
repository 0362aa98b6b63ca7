package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/convert"
	"github.com/transload/transload/internal/sql/ddl/syntax"
)

func sortForeignKeys(foreignKeys []*catalog.ForeignKey) {
	slices.SortFunc(foreignKeys, func(a, b *catalog.ForeignKey) int { return compareNames(a.Name, b.Name) })
}

func findForeignKey(foreignKeys []*catalog.ForeignKey, name string) int {
	return slices.IndexFunc(foreignKeys, func(foreignKey *catalog.ForeignKey) bool { return catalog.EqualNames(foreignKey.Name, name) })
}

func (b *tableBuilder) buildForeignKeys() {
	foreignKeys := slices.Clone(b.old.ForeignKeys)
	for _, constraint := range b.change.DropConstraints {
		if constraint.Keyword != "foreign key" {
			continue
		}
		if i := findForeignKey(foreignKeys, constraint.Name); i >= 0 {
			foreignKeys = slices.Delete(foreignKeys, i, i+1)
		} else {
			b.failCannotDrop(constraint.Name)
		}
	}
	for i, old := range foreignKeys {
		foreignKeys[i] = b.retainForeignKey(old)
	}
	lastNumber := 0
	for _, old := range b.old.ForeignKeys {
		lastNumber = max(lastNumber, parseGeneratedNumber(old.Name, b.old.Name, foreignKeyInfix))
	}
	for _, definition := range b.change.ForeignKeys {
		foreignKey := b.resolveForeignKey(definition)
		if foreignKey.Name == "" {
			lastNumber++
			foreignKey.Name = b.checkGeneratedName(formatGeneratedName(b.old.Name, foreignKeyInfix, lastNumber))
		}
		// Other engines parse a foreign key, create its index, and discard the constraint.
		if b.table.Engine == innoDB {
			foreignKeys = append(foreignKeys, foreignKey)
			b.addForeignKeyValidation(foreignKey)
		}
	}
	sortForeignKeys(foreignKeys)
	b.table.ForeignKeys = foreignKeys
	for _, reference := range b.catalog.ReferencingForeignKeys(b.old) {
		if !b.isCreate() && (reference.Child != b.old || findForeignKey(foreignKeys, reference.ForeignKey.Name) >= 0) {
			b.checkRetainedReference(reference)
		}
	}
}

// checkReusedForeignKeyNames refuses the name of an old key, even of a dropped one, unless MySQL copies the table into another database.
func (b *tableBuilder) checkReusedForeignKeyNames() {
	if b.isCopied && b.change.RenameTo != nil && b.change.RenameTo.Database != b.old.Database || b.table.Engine != innoDB {
		return
	}
	for _, definition := range b.change.ForeignKeys {
		if findForeignKey(b.old.ForeignKeys, definition.Name) >= 0 {
			b.deferForClient(sqlerror.ForeignKeyDuplicateName, "Duplicate foreign key constraint name '%s'", definition.Name)
		}
	}
}

func (b *tableBuilder) addForeignKeyValidation(foreignKey *catalog.ForeignKey) {
	if b.session.isClient() && !b.session.DisableForeignKeyChecks {
		b.work.ForeignKeys = append(b.work.ForeignKeys, foreignKey)
	}
}

// retainForeignKey returns a copy of old over the new columns.
func (b *tableBuilder) retainForeignKey(old *catalog.ForeignKey) *catalog.ForeignKey {
	foreignKey := *old
	foreignKey.Columns = nil
	for _, oldIndex := range old.Columns {
		index := b.findNewColumnIndex(oldIndex)
		if index < 0 {
			b.fail(sqlerror.ForeignKeyColumnCannotDrop, "Cannot drop column '%s': needed in a foreign key constraint '%s'", b.old.Columns[oldIndex].Name, old.Name)
		}
		foreignKey.Columns = append(foreignKey.Columns, index)
	}
	if old.ReferencedDatabase == b.old.Database && old.ReferencedTable == b.old.Name {
		foreignKey.ReferencedColumns = b.renameColumns(old.ReferencedColumns)
	}
	return &foreignKey
}

// renameColumns returns the new names of old columns.
func (b *tableBuilder) renameColumns(oldNames []string) []string {
	names := slices.Clone(oldNames)
	for i, name := range names {
		if oldIndex := b.old.FindColumn(name); oldIndex >= 0 && b.findNewColumnIndex(oldIndex) >= 0 {
			names[i] = b.table.Columns[b.findNewColumnIndex(oldIndex)].Name
		}
	}
	return names
}

// checkRetainedReference checks a foreign key whose parent is the altered table.
func (b *tableBuilder) checkRetainedReference(reference catalog.Reference) {
	for _, name := range reference.ForeignKey.ReferencedColumns {
		if oldIndex := b.old.FindColumn(name); oldIndex >= 0 && b.findNewColumnIndex(oldIndex) < 0 {
			b.fail(sqlerror.ForeignKeyColumnCannotDropChild, "Cannot drop column '%s': needed in a foreign key constraint '%s' of table '%s'", name, reference.ForeignKey.Name, reference.Child.Name)
		}
	}
}

// renameReferencedColumns updates the other tables whose foreign keys name a renamed column.
func (b *tableBuilder) renameReferencedColumns() {
	isRenamed := false
	children := b.editReferences(b.old, func(foreignKey *catalog.ForeignKey) {
		names := b.renameColumns(foreignKey.ReferencedColumns)
		isRenamed = isRenamed || !slices.Equal(names, foreignKey.ReferencedColumns)
		foreignKey.ReferencedColumns = names
	})
	if isRenamed {
		b.putTables(slices.DeleteFunc(children, func(child *catalog.Table) bool { return child.ID == b.old.ID })...)
	}
}

func (b *tableBuilder) resolveForeignKey(definition *syntax.ForeignKey) *catalog.ForeignKey {
	foreignKey := &catalog.ForeignKey{
		Name: definition.Name, OnDelete: definition.OnDelete, OnUpdate: definition.OnUpdate,
		ReferencedDatabase: cmp.Or(definition.Parent.Database, b.old.Database), ReferencedTable: definition.Parent.Name,
		ReferencedColumns: slices.Clone(definition.ParentColumns),
	}
	// The implicit index has already proved that the columns exist.
	foreignKey.Columns, _ = b.table.FindColumns(definition.Columns)
	parent := b.catalog.Table(foreignKey.ReferencedDatabase, foreignKey.ReferencedTable)
	if foreignKey.ReferencedDatabase == b.old.Database && foreignKey.ReferencedTable == b.old.Name {
		parent = b.table
	}
	if len(definition.ParentColumns) == 0 && parent != nil && b.session.ServerVersion >= syntax.InlineReferenceVersion {
		foreignKey.ReferencedColumns = b.listPrimaryKeyColumns(parent)
	}
	if len(foreignKey.ReferencedColumns) != len(definition.Columns) {
		b.fail(sqlerror.WrongForeignKeyDefinition, "Incorrect foreign key definition for '%s': Key reference and table reference don't match",
			cmp.Or(definition.Name, "foreign key without name"))
	}
	for i, name := range foreignKey.ReferencedColumns {
		if parent != nil && parent.FindColumn(name) >= 0 {
			foreignKey.ReferencedColumns[i] = parent.Columns[parent.FindColumn(name)].Name
		}
	}
	return foreignKey
}

func (b *tableBuilder) listPrimaryKeyColumns(table *catalog.Table) (names []string) {
	indexes := b.indexes
	if table != b.table {
		indexes = table.ListUserIndexes()
	}
	if len(indexes) > 0 && isPrimaryKey(indexes[0]) {
		for _, part := range indexes[0].Parts {
			names = append(names, table.Columns[part.Column].Name)
		}
	}
	return names
}

// checkForeignKeys validates the foreign keys from and to table, which is in p.catalog. old is the
// definition before the statement, or nil.
func (p *planner) checkForeignKeys(old, table *catalog.Table) {
	if !p.session.isClient() || p.err != nil {
		return
	}
	for _, foreignKey := range table.ForeignKeys {
		isNew := old == nil || slices.ContainsFunc(p.statement.Table.ForeignKeys, func(definition *syntax.ForeignKey) bool {
			columns, _ := table.FindColumns(definition.Columns)
			return slices.Equal(columns, foreignKey.Columns) && definition.Parent.Name == foreignKey.ReferencedTable
		})
		p.checkChild(table, foreignKey)
		if parent := p.catalog.Table(foreignKey.ReferencedDatabase, foreignKey.ReferencedTable); parent != nil && parent.Engine == innoDB {
			p.checkParent(catalog.Reference{Child: table, ForeignKey: foreignKey}, parent, isNew)
			if isNew && old != nil && parent.ID == table.ID {
				p.validateSelfReference(old, foreignKey)
			}
		} else if isNew && !p.session.DisableForeignKeyChecks {
			p.fail(sqlerror.ForeignKeyCannotOpenParent, "Failed to open the referenced table '%s'", foreignKey.ReferencedTable)
		}
	}
	p.checkReferences(old, table)
}

// validateSelfReference requires that a table had the referenced index before the ALTER TABLE that adds foreignKey, because InnoDB
// looks for it in the old definition. It does not look in a table copy without foreign_key_checks.
func (p *planner) validateSelfReference(old *catalog.Table, foreignKey *catalog.ForeignKey) {
	if p.isCopied && p.session.DisableForeignKeyChecks {
		p.dependsOnAlgorithm = true
		return
	}
	columnIndexes, isFound := old.FindColumns(foreignKey.ReferencedColumns)
	if !isFound || old.FindIndexStartingWith(columnIndexes) == nil {
		if p.session.DisableForeignKeyChecks {
			p.fail(sqlerror.ForeignKeyNoIndexParent, "Failed to add the foreign key constraint. Missing index for constraint '%s' in the referenced table '%s'", foreignKey.Name, old.Name)
		}
		p.fail(sqlerror.CannotAddForeignKey, "Cannot add foreign key constraint '%s'; add the index that it references in an earlier statement", foreignKey.Name)
	}
}

// checkReferences validates the foreign keys of other tables to table.
func (p *planner) checkReferences(old, table *catalog.Table) {
	for _, reference := range p.catalog.ReferencingForeignKeys(table) {
		if p.session.isClient() && reference.Child.ID != table.ID {
			p.checkParent(reference, table, old == nil && p.statement.Action == ActionCreate)
		}
		// MySQL 8.4 rejects this, and earlier versions accept it.
		if names := reference.ForeignKey.ReferencedColumns; old != nil && hasUniqueKey(old, names) && !hasUniqueKey(table, names) {
			p.rejectIfReplayed("dropping the unique key that the foreign key %s references", reference.ForeignKey.Name)
		}
	}
}

func (p *planner) checkChild(table *catalog.Table, foreignKey *catalog.ForeignKey) {
	setsNull := foreignKey.OnDelete == catalog.ActionSetNull || foreignKey.OnUpdate == catalog.ActionSetNull
	changesColumn := setsNull || foreignKey.OnUpdate == catalog.ActionCascade
	setsDefault := foreignKey.OnDelete == catalog.ActionSetDefault || foreignKey.OnUpdate == catalog.ActionSetDefault
	for _, columnIndex := range foreignKey.Columns {
		column := &table.Columns[columnIndex]
		switch {
		case setsNull && !column.Nullable:
			p.fail(sqlerror.ForeignKeyColumnNotNull, "Column '%s' cannot be NOT NULL: needed in a foreign key constraint '%s' SET NULL", column.Name, foreignKey.Name)
		case column.IsVirtual():
			p.failVirtualColumn(foreignKey, column.Name)
		case changesColumn && column.Generated != nil:
			p.fail(sqlerror.WrongForeignKeyOptionForGeneratedColumn, "Cannot define foreign key with a referential action on a generated column.")
		}
		for _, check := range table.Checks {
			if (changesColumn || setsDefault) && containsName(p.parseStored(check.Expression).Columns, column.Name) {
				p.fail(sqlerror.CheckConstraintClauseUsingForeignKeyReferActionColumn, "Column '%s' cannot be used in a check constraint '%s': needed in a foreign key constraint '%s' referential action.",
					column.Name, check.Name, foreignKey.Name)
			}
		}
		if (changesColumn || foreignKey.OnDelete == catalog.ActionCascade) && p.isInputOfStoredColumn(table, column.Name) {
			p.fail(sqlerror.CannotAddForeignKey, "Cannot add foreign key constraint")
		}
	}
	if table.Partitioning != nil {
		p.fail(sqlerror.ForeignKeyOnPartitioned, "Foreign keys are not yet supported in conjunction with partitioning")
	}
	if table.FindIndexStartingWith(foreignKey.Columns) == nil {
		p.failIndexNeeded()
	}
}

// isInputOfStoredColumn reports whether a STORED column reads the named one, directly or through virtual columns.
func (p *planner) isInputOfStoredColumn(table *catalog.Table, columnName string) bool {
	dependents := []string{columnName}
	for _, column := range table.Columns {
		if column.Generated == nil || !slices.ContainsFunc(p.parseStored(column.Generated.Expression).Columns, func(name string) bool { return containsName(dependents, name) }) {
			continue
		}
		if column.Generated.Stored {
			return true
		}
		dependents = append(dependents, column.Name)
	}
	return false
}

func (p *planner) failVirtualColumn(foreignKey *catalog.ForeignKey, columnName string) {
	p.fail(sqlerror.ForeignKeyCannotUseVirtualColumn, "Foreign key '%s' uses virtual column '%s' which is not supported.", foreignKey.Name, columnName)
}

func (p *planner) failIndexNeeded() {
	p.fail(sqlerror.DropIndexForeignKey, "Cannot drop index '%s': needed in a foreign key constraint", strings.Join(p.statement.Table.DropIndexes, "', '"))
}

func (p *planner) checkParent(reference catalog.Reference, parent *catalog.Table, isNew bool) {
	foreignKey := reference.ForeignKey
	var columnIndexes []int
	for i, name := range foreignKey.ReferencedColumns {
		columnIndex := parent.FindColumn(name)
		if columnIndex < 0 {
			p.fail(sqlerror.ForeignKeyNoColumnParent, "Failed to add the foreign key constraint. Missing column '%s' for constraint '%s' in the referenced table '%s'",
				name, foreignKey.Name, parent.Name)
			return
		}
		if isNew && parent.Columns[columnIndex].IsVirtual() {
			p.failVirtualColumn(foreignKey, name)
		}
		child := &reference.Child.Columns[foreignKey.Columns[i]]
		if !areCompatible(&child.Type, &parent.Columns[columnIndex].Type, p.session.DisableForeignKeyChecks && !isNew) {
			if kind, other := child.Type.Kind, parent.Columns[columnIndex].Type.Kind; kind == other && kind == catalog.KindDecimal || kind.IsTemporal() && other.IsTemporal() {
				p.reject("a foreign key between columns of different precision or temporal types")
			}
			p.fail(sqlerror.ForeignKeyIncompatibleColumns, "Referencing column '%s' and referenced column '%s' in foreign key constraint '%s' are incompatible.", child.Name, name, foreignKey.Name)
		}
		columnIndexes = append(columnIndexes, columnIndex)
	}
	switch {
	case parent.Engine != innoDB && isNew:
		p.fail(sqlerror.CannotAddForeignKey, "Cannot add foreign key constraint")
	case parent.Partitioning != nil:
		p.fail(sqlerror.ForeignKeyOnPartitioned, "Foreign keys are not yet supported in conjunction with partitioning")
	case isNew && (!hasUniqueKey(parent, foreignKey.ReferencedColumns) || reference.Child.ID == parent.ID && slices.Equal(columnIndexes, foreignKey.Columns)):
		p.fail(sqlerror.ForeignKeyNoUniqueIndexParent, "Failed to add the foreign key constraint. Missing unique key for constraint '%s' in the referenced table '%s'",
			foreignKey.Name, parent.Name)
	case parent.FindIndexStartingWith(columnIndexes) == nil:
		p.failIndexNeeded()
	}
}

func hasUniqueKey(table *catalog.Table, columnNames []string) bool {
	indexes, _ := table.FindColumns(columnNames)
	return slices.ContainsFunc(table.ListStoredIndexes(), func(index *catalog.Index) bool {
		return index.Unique && len(index.Parts) == len(indexes) && index.StartsWith(indexes)
	})
}

// areCompatible reports whether a foreign key may pair the two types. Strings may differ in length.
func areCompatible(child, parent *catalog.Type, ignoresCollation bool) bool {
	switch {
	case child.Kind.IsString() && parent.Kind.IsString():
		return child.Collation == parent.Collation || (ignoresCollation && child.Kind.IsText() == parent.Kind.IsText())
	case child.Kind.HasLabels():
		return child.Kind == parent.Kind && child.FixedSize() == parent.FixedSize()
	default:
		return convert.KeepsBytes(child, parent)
	}
}

// checkForeignKeyValues forbids changing the values of a column on either side of a retained foreign
// key, which could leave rows without a parent.
func (b *tableBuilder) checkForeignKeyValues() {
	if b.session.DisableForeignKeyChecks {
		return
	}
	changes := func(columnIndex int) bool {
		source := &b.work.Columns[columnIndex]
		if source.ColumnIndex == NewColumn {
			return false
		}
		// In a copy, MySQL assumes that NOT NULL, or a type that itself needs the copy, may change the values. It ignores a new expression.
		column, old := &b.table.Columns[columnIndex], &b.old.Columns[source.ColumnIndex]
		return source.Converts || source.NullReplacement != nil || b.work.NumbersRows && column.AutoIncrement ||
			b.isCopied && (b.requiresCopyForType(columnIndex) || old.Nullable && !column.Nullable)
	}
	for _, foreignKey := range b.table.ForeignKeys {
		if i := slices.IndexFunc(foreignKey.Columns, changes); i >= 0 && !slices.Contains(b.work.ForeignKeys, foreignKey) {
			b.deferForClient(sqlerror.ForeignKeyColumnCannotChange, "Cannot change column '%s': used in a foreign key constraint '%s'", b.table.Columns[foreignKey.Columns[i]].Name, foreignKey.Name)
		}
	}
	for _, reference := range b.catalog.ReferencingForeignKeys(b.old) {
		columnIndexes, _ := b.table.FindColumns(b.renameColumns(reference.ForeignKey.ReferencedColumns))
		isRetained := reference.Child != b.old || findForeignKey(b.table.ForeignKeys, reference.ForeignKey.Name) >= 0
		if i := slices.IndexFunc(columnIndexes, changes); i >= 0 && isRetained {
			b.deferForClient(sqlerror.ForeignKeyColumnCannotChangeChild, "Cannot change column '%s': used in a foreign key constraint '%s' of table '%s.%s'",
				b.table.Columns[columnIndexes[i]].Name, reference.ForeignKey.Name, reference.Child.Database, reference.Child.Name)
		}
	}
}
