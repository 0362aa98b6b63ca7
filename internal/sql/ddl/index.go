package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
)

// InnoDB's limits on indexes.
const (
	maxIndexCount     = 64
	maxIndexPartCount = 16
	maxKeySize        = 3072
)

func isPrimaryKey(index *catalog.Index) bool { return index.Name == catalog.PrimaryKeyName }

func findIndex(indexes []*catalog.Index, name string) int {
	return slices.IndexFunc(indexes, func(index *catalog.Index) bool { return catalog.EqualNames(index.Name, name) })
}

// buildIndexes sets b.indexes, without IDs, and makes the columns of the primary key NOT NULL.
func (b *tableBuilder) buildIndexes() {
	var indexes []*catalog.Index
	oldIndexes := b.retainIndexes()
	for _, index := range oldIndexes {
		indexes = b.addIndex(indexes, nil, index)
	}
	for _, definition := range b.change.Indexes {
		index := b.resolveIndex(definition)
		if b.err != nil {
			return
		}
		indexes = b.addIndex(indexes, oldIndexes, index)
		if len(indexes) > maxIndexCount {
			b.fail(sqlerror.TooManyKeys, "Too many keys specified; max %d keys allowed", maxIndexCount)
		}
	}
	// MySQL ranks an expression before any primary key makes its columns NOT NULL, and a column before a later one does.
	ranks := map[*catalog.Index]int{}
	for _, index := range indexes {
		if b.session.Origin != OriginDefinition && index.Unique && index.Kind == catalog.IndexFunctional &&
			b.hasNullableExpression(index, slices.Contains(oldIndexes, index)) {
			ranks[index] = rankNullable
		}
	}
	for i, index := range indexes {
		if b.session.Origin != OriginDefinition {
			ranks[index] |= getIndexRank(b.table, index)
		}
		if index.Name == "" {
			index.Name = b.generateIndexName(index, indexes[:i])
		}
		if findIndex(indexes, index.Name) < i {
			if isPrimaryKey(index) {
				b.fail(sqlerror.MultiplePrimaryKey, "Multiple primary key defined")
			}
			b.fail(sqlerror.DuplicateKeyName, "Duplicate key name '%s'", index.Name)
		}
		if isPrimaryKey(index) {
			b.makeColumnsNotNull(index)
		}
	}
	for _, index := range indexes {
		b.checkIndex(index, slices.Contains(oldIndexes, index))
	}
	slices.SortStableFunc(indexes, func(x, y *catalog.Index) int { return ranks[x] - ranks[y] })
	b.restoreOrderOfUnchangedIndexes(indexes)
	for ordinal, index := range indexes {
		index.Ordinal = ordinal
	}
	if b.indexes = indexes; len(indexes) > 0 && indexes[0].Invisible && b.canBePrimary(indexes[0]) {
		b.rejectInvisiblePrimaryKey()
	}
}

// retainIndexes returns copies of the old indexes that are not dropped, over the new column positions.
// The source may name an index that is already gone here, because the stream took it for an implicit one.
func (b *tableBuilder) retainIndexes() []*catalog.Index {
	var remaining []*catalog.Index
	if !b.isCreate() {
		remaining = b.old.ListUserIndexes()
	}
	for _, name := range b.change.DropIndexes {
		if i := findIndex(remaining, name); i >= 0 {
			remaining = slices.Delete(remaining, i, i+1)
		} else if b.session.isClient() {
			b.failCannotDrop(name)
		}
	}
	indexes := make([]*catalog.Index, len(remaining))
	for i, old := range remaining {
		indexes[i] = new(*old)
		indexes[i].ID, indexes[i].Parts = 0, b.retainParts(old)
	}
	for _, rename := range b.change.IndexRenames {
		if catalog.EqualNames(rename.From, catalog.PrimaryKeyName) || catalog.EqualNames(rename.To, catalog.PrimaryKeyName) {
			b.fail(sqlerror.WrongNameForIndex, "Incorrect index name 'PRIMARY'")
		} else if i := b.findExistingIndex(remaining, rename.From); i >= 0 {
			b.requireParts(indexes[i])
			indexes[i].Name, indexes[i].Implicit = rename.To, false
			remaining[i] = &catalog.Index{}
		}
	}
	for _, visibility := range b.change.IndexVisibilities {
		if i := b.findExistingIndex(remaining, visibility.Name); i >= 0 {
			if b.requireParts(indexes[i]); remaining[i].Name == b.old.Primary.Name {
				b.rejectInvisiblePrimaryKey()
			}
			indexes[i].Invisible = visibility.Invisible
		}
	}
	return slices.DeleteFunc(indexes, func(index *catalog.Index) bool { return len(index.Parts) == 0 })
}

// requireParts rejects a clause that names an index whose columns are all dropped.
func (b *tableBuilder) requireParts(index *catalog.Index) {
	if len(index.Parts) == 0 {
		b.failForClient(sqlerror.UnknownKey, "Key '%s' doesn't exist in table '%s'", index.Name, b.old.Name)
	}
}

func (b *tableBuilder) findExistingIndex(indexes []*catalog.Index, name string) int {
	i := findIndex(indexes, name)
	if i < 0 {
		b.failForClient(sqlerror.UnknownKey, "Key '%s' doesn't exist in table '%s'", name, b.old.Name)
	}
	return i
}

// findIndexedColumn returns the column that takes over an index part, or -1. MySQL matches parts by
// name, so a column that is dropped and added again stays indexed.
func (b *tableBuilder) findIndexedColumn(oldIndex int) int {
	for columnIndex, source := range b.sources {
		if source == oldIndex || (source == NewColumn && catalog.EqualNames(b.table.Columns[columnIndex].Name, b.old.Columns[oldIndex].Name)) {
			return columnIndex
		}
	}
	return -1
}

func (b *tableBuilder) retainParts(old *catalog.Index) []catalog.IndexPart {
	var parts []catalog.IndexPart
	for _, part := range old.Parts {
		if part.Expression == "" {
			oldType := &b.old.Columns[part.Column].Type
			if part.Column = b.findIndexedColumn(part.Column); part.Column < 0 {
				continue
			}
			if column := &b.table.Columns[part.Column]; b.sources[part.Column] == NewColumn && old.Kind == catalog.IndexOrdered &&
				(b.session.isClient() || column.Type.Kind.IsString()) && !column.Type.Equal(oldType) {
				// The length of the old part becomes a prefix length of the new column.
				part.PrefixLength = b.resolvePrefixLength(column, cmp.Or(part.PrefixLength, oldType.FixedSize(), oldType.Length))
			}
			if t := &b.table.Columns[part.Column].Type; !t.Kind.IsString() || (!t.Kind.IsLargeObject() && part.PrefixLength >= t.Length) {
				part.PrefixLength = 0
			}
		} else {
			if part.Function != "" { // findKeyType reads it.
				part.Key = &catalog.ComputedKey{Type: b.old.Columns[part.Column].Type}
			}
			part.Column = 0 // resolveFunctionalParts finds it again.
		}
		parts = append(parts, part)
	}
	return parts
}

func (b *tableBuilder) resolveIndex(definition *syntax.Index) *catalog.Index {
	index := definition.Index
	switch {
	case definition.IsPrimary:
		index.Name = catalog.PrimaryKeyName
	case catalog.EqualNames(index.Name, catalog.PrimaryKeyName) || strings.HasSuffix(index.Name, " "):
		b.fail(sqlerror.WrongNameForIndex, "Incorrect index name '%s'", index.Name)
	}
	index.Comment = b.limitComment(index.Comment, 1024, sqlerror.TooLongIndexComment, "index", index.Name)
	if len(definition.KeyParts) > maxIndexPartCount {
		b.fail(sqlerror.TooManyKeyParts, "Too many key parts specified; max %d parts allowed", maxIndexPartCount)
		return &index
	}
	for _, written := range definition.KeyParts {
		part := catalog.IndexPart{Descending: written.Descending}
		b.checkPartOrder(definition, written)
		if written.PrefixLength != syntax.NoLength && definition.Kind == catalog.IndexSpatial {
			b.failForClient(sqlerror.WrongSubKey, "Incorrect prefix key; a part of SPATIAL index '%s' cannot have a length", index.Name)
		}
		if written.Expression != nil {
			b.checkFunctionalPart(definition, written.Expression)
			index.Kind = catalog.IndexFunctional
			b.resolveWrittenPart(&part, written.Expression, index.Unique)
		} else if part.Column = b.table.FindColumn(written.Column); part.Column < 0 {
			b.fail(sqlerror.KeyColumnDoesNotExist, "Key column '%s' doesn't exist in table", written.Column)
		} else if slices.ContainsFunc(index.Parts, func(other catalog.IndexPart) bool { return other.Expression == "" && other.Column == part.Column }) {
			b.fail(sqlerror.DuplicateFieldName, "Duplicate column name '%s'", written.Column)
		} else if definition.Kind == catalog.IndexOrdered {
			part.PrefixLength = b.resolvePrefixLength(&b.table.Columns[part.Column], written.PrefixLength)
		}
		if index.Parts = append(index.Parts, part); len(definition.KeyParts) == 1 && part.Expression == "" && b.err == nil &&
			index.Kind == catalog.IndexOrdered && !index.Unique && b.table.Columns[part.Column].Type.Kind == catalog.KindGeometry {
			index.Kind = catalog.IndexSpatial
		}
	}
	if definition.Method == "rtree" && index.Kind != catalog.IndexSpatial {
		b.failForClient(sqlerror.SpatialMustHaveGeometryColumn, "A SPATIAL index may only contain a geometrical type column")
	}
	if index.Parser != "" && !catalog.EqualNames(index.Parser, "ngram") {
		b.rejectIfReplayed("the full-text parser %s", index.Parser)
	}
	return &index
}

func (b *tableBuilder) checkFunctionalPart(definition *syntax.Index, expression *syntax.Expression) {
	switch {
	case definition.IsPrimary:
		b.fail(sqlerror.FunctionalIndexPrimaryKey, "The primary key cannot be a functional index")
	case definition.Kind != catalog.IndexOrdered:
		b.fail(sqlerror.FulltextFunctionalIndex, "Fulltext and spatial functional indexes are not supported.")
	case expression.IsColumn:
		b.fail(sqlerror.FunctionalIndexOnField, "Functional index on a column is not allowed. Consider using a regular index instead.")
	}
	b.checkExpression(indexContext, definition.Name, expression, false)
}

func (b *tableBuilder) resolvePrefixLength(column *catalog.Column, length int) int {
	t, characterSize := &column.Type, 1
	if t.Collation != 0 {
		characterSize = t.Collation.MaxBytesPerCharacter()
	}
	switch {
	case length == syntax.NoLength:
		return 0
	case length == 0:
		b.fail(sqlerror.ZeroKeyPartLength, "Key part '%s' length cannot be 0", column.Name)
	case t.Kind == catalog.KindText || t.Kind == catalog.KindBlob || (t.Kind.IsString() && length < t.Length):
		return length
	case t.Kind.IsString() && length > t.Length, !t.Kind.IsString() && length*characterSize != t.FixedSize():
		b.fail(sqlerror.WrongSubKey, "Incorrect prefix key; the used key part isn't a string, the used length is longer than the key part, "+
			"or the storage engine doesn't support unique prefix keys")
	}
	return 0
}

// addIndex appends index. Of it and the first earlier index that is redundant with it, MySQL drops
// the one that exists only for a foreign key.
func (b *tableBuilder) addIndex(indexes, oldIndexes []*catalog.Index, index *catalog.Index) []*catalog.Index {
	for i := 0; i < len(indexes); i++ {
		other := indexes[i]
		// SHOW CREATE TABLE does not tell that an index is implicit, so the source may have dropped one
		// that is still here, and may now use its name again.
		isStale := !b.session.isClient() && !other.Unique && slices.Contains(oldIndexes, other) && catalog.EqualNames(other.Name, index.Name)
		if other.Implicit && index.Kind == catalog.IndexFullText && covers(&catalog.Index{Parts: index.Parts}, other) {
			b.rejectIfReplayed("a FULLTEXT index on the columns of the foreign key's index %s", other.Name)
		}
		if slices.Contains(oldIndexes, other) && covers(index, other) && b.mayBeImplicitOnSource(other) {
			if other.MayBeAbsentOnSource = true; index.Name == "" && !index.Implicit {
				b.rejectIfReplayed("an unnamed index that covers the foreign key's index %s", other.Name)
			}
		}
		switch {
		case other.Implicit && covers(index, other):
		case index.Implicit && covers(other, index):
			return indexes
		case !isStale:
			continue
		}
		indexes = slices.Delete(indexes, i, i+1)
		i--
	}
	return append(indexes, index)
}

// mayBeImplicit reports whether index is not known to be implicit, but has the columns and the generated
// name of an implicit one. The name of a later index then depends on whether it is.
func (b *tableBuilder) mayBeImplicit(index *catalog.Index) bool {
	return !index.Unique && !index.Implicit && strings.HasPrefix(index.Name, b.table.Columns[index.Parts[0].Column].Name) &&
		slices.ContainsFunc(b.old.ForeignKeys, func(foreignKey *catalog.ForeignKey) bool {
			return parseGeneratedNumber(foreignKey.Name, b.old.Name, foreignKeyInfix) > 0 &&
				slices.EqualFunc(foreignKey.Columns, index.Parts, func(column int, part catalog.IndexPart) bool { return column == b.sources[part.Column] })
		})
}

// mayBeImplicitOnSource reports whether index has the name and the columns that MySQL gives to the index of a foreign key.
func (b *tableBuilder) mayBeImplicitOnSource(index *catalog.Index) bool {
	return b.mayBeImplicit(index) || !index.Unique && !index.Implicit && findForeignKey(b.old.ForeignKeys, index.Name) >= 0
}

// covers reports whether index starts with the columns of the implicit index.
func covers(index, implicit *catalog.Index) bool {
	count := len(implicit.Parts)
	return index.Kind == catalog.IndexOrdered && len(index.Parts) >= count && slices.Equal(index.Parts[:count], implicit.Parts)
}

func (b *tableBuilder) generateIndexName(index *catalog.Index, earlier []*catalog.Index) string {
	base := "functional_index"
	if index.Kind != catalog.IndexFunctional {
		base = b.table.Columns[index.Parts[0].Column].Name
	}
	name := base
	for suffix := 2; findIndex(earlier, name) >= 0 || catalog.EqualNames(name, catalog.PrimaryKeyName); suffix++ {
		name = base[:min(len(base), syntax.MaxNameLength-3)] + "_" + strconv.Itoa(suffix)
	}
	return strings.ToValidUTF8(name, "")
}

func (b *tableBuilder) makeColumnsNotNull(primary *catalog.Index) {
	for _, part := range primary.Parts {
		column, definition := &b.table.Columns[part.Column], b.definitions[part.Column]
		switch {
		case column.IsVirtual():
			b.fail(sqlerror.UnsupportedActionOnGeneratedColumn, "'Defining a virtual generated column as primary key' is not supported for generated columns.")
		case definition != nil && (definition.IsNull || b.session.isClient() && definition.Default != nil &&
			definition.Default.Literal != nil && definition.Default.Literal.Kind == syntax.LiteralNull):
			b.fail(sqlerror.PrimaryCannotHaveNull, "All parts of a PRIMARY KEY must be NOT NULL; if you need NULL in a key, use UNIQUE instead")
		}
		if column.Nullable = false; column.Default != nil && column.Default.IsNull() {
			column.Default = nil
		}
	}
}
