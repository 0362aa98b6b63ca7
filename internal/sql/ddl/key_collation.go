package ddl

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL stores each expression of a functional index in a hidden column. It derives that column's collation from the statement as
// written, under its collation_connection, and keeps it until CONVERT TO CHARACTER SET. SHOW CREATE TABLE omits it.
// It affects results only in a unique index, where it is the collation of catalog.ComputedKey.

// TypeResolver returns the type of tree, which reads a row of table, under the collation_connection connection, or nil if tree does not bind.
type TypeResolver func(table *catalog.Table, tree ast.Expression, connection catalog.Collation) *sqlvalue.Type

var resolveType TypeResolver = func(*catalog.Table, ast.Expression, catalog.Collation) *sqlvalue.Type { return nil }

// RegisterTypeResolver is called during the initialization of the SQL engine, which this package cannot import.
func RegisterTypeResolver(resolver TypeResolver) { resolveType = resolver }

// KeyCollations has the collations of hidden columns, by the names that MySQL gives those columns.
type KeyCollations map[string]catalog.Collation

func formatHiddenColumnName(indexName string, partIndex int) string {
	suffix := fmt.Sprintf("!%d!0", partIndex)
	return fmt.Sprintf("%.*s%s", syntax.MaxNameLength-len(suffix), "!hidden!"+indexName, suffix)
}

// findCollation returns 0 if c lacks the part. Early releases of MySQL 8.0 name its column by a hash.
func (c KeyCollations) findCollation(indexName string, partIndex int) catalog.Collation {
	hash := md5.Sum([]byte(indexName + strconv.Itoa(partIndex)))
	return cmp.Or(c[formatHiddenColumnName(indexName, partIndex)], c[hex.EncodeToString(hash[:])])
}

// ListKeyCollations returns the collations of the text expressions in the unique indexes of table.
func ListKeyCollations(table *catalog.Table) KeyCollations { return KeyCollations{}.ApplyTo(table) }

// ApplyTo returns the result of ListKeyCollations with the collations that c has for those expressions.
func (c KeyCollations) ApplyTo(table *catalog.Table) KeyCollations {
	collations := KeyCollations{}
	for _, index := range table.Indexes {
		for partIndex, part := range index.Parts {
			if t := table.GetPartType(&part); index.Unique && part.Expression != "" && t.Kind.IsText() {
				collations[formatHiddenColumnName(index.Name, partIndex)] = cmp.Or(c.findCollation(index.Name, partIndex), t.Collation)
			}
		}
	}
	return collations
}

// resolveWrittenPart sets the expression of a new part, and a Key that asks resolveFunctionalParts for entries in its collation, if it has one.
func (b *tableBuilder) resolveWrittenPart(part *catalog.IndexPart, written *syntax.Expression) {
	part.Expression, part.Key = written.Text, &catalog.ComputedKey{}
	// MySQL prints an index expression after it has resolved it, and other expressions before.
	resolved := written.FormatResolved(func(call *ast.Call) int {
		if t := resolveType(b.table, call, b.session.Collation); t != nil {
			return t.Scale
		}
		return 0
	})
	if resolved != written.Text && b.selectCurrentSemantics() {
		part.Expression = resolved
	}
	if t := resolveType(b.table, written.Tree, b.session.Collation); t != nil && t.Kind.IsText() && b.session.Origin != OriginDefinition {
		part.Key.Type.Collation = t.Collation
	}
}

// findKeyCollation returns the collation of the hidden column for a part of index that is not yet resolved, or 0 if it is unknown.
func (b *tableBuilder) findKeyCollation(index *catalog.Index, partIndex int) catalog.Collation {
	given := cmp.Or(b.session.KeyCollations.findCollation(index.Name, partIndex), b.session.replayContext.KeyCollations.findCollation(index.Name, partIndex))
	key := index.Parts[partIndex].Key
	switch {
	case given != 0:
		return given
	case key == nil:
		return 0
	case b.change.ConvertTo != nil && key.Type.Collation != 0 && key.Type.Collation != catalog.CollationBinary:
		return b.resolveTableCollation(*b.change.ConvertTo)
	}
	return key.Type.Collation
}

// applyKeyCollations gives the resolved parts of a unique index the nonzero elements of collations.
func (b *tableBuilder) applyKeyCollations(index *catalog.Index, collations []catalog.Collation) (hasEntries bool) {
	for partIndex, collation := range collations {
		t := b.table.GetPartType(&index.Parts[partIndex])
		if collation == 0 || collation == catalog.CollationBinary || !t.Kind.IsText() || t.Collation == collation || !b.selectCurrentSemantics() {
			continue
		}
		if b.result.IsBinlogSQLGenerated {
			b.rejectIfReplayed("CREATE TABLE ... SELECT with the unique functional index %s in the connection's collation; add COLLATE to its expression", index.Name)
		}
		if index.Parts[partIndex].Key == nil && !b.resolveComputedKeys(index) {
			return false
		}
		index.Parts[partIndex].Key.Type.Collation = collation
	}
	return true
}
