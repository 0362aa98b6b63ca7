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
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL stores each expression of a functional index in a hidden column. It derives that column's type from the statement as written,
// under its collation_connection and div_precision_increment, and keeps it. Only CONVERT TO CHARACTER SET changes the collation.
// SHOW CREATE TABLE omits the type. It affects results only in a unique index, whose catalog.ComputedKey has it.

// TypeResolver returns the type of tree, which reads a row of table, under the settings of session, or nil if tree does not bind.
type TypeResolver func(table *catalog.Table, tree ast.Expression, session *Session) *sqlvalue.Type

var resolveType TypeResolver = func(*catalog.Table, ast.Expression, *Session) *sqlvalue.Type { return nil }

// RegisterTypeResolver is called during the initialization of the SQL engine, which this package cannot import.
func RegisterTypeResolver(resolver TypeResolver) { resolveType = resolver }

// KeyType has the attributes of a hidden column that decide which keys are equal. The zero value has none.
type KeyType struct {
	// Collation is set for text.
	Collation catalog.Collation `json:",omitempty"`
	IsDecimal bool              `json:",omitempty"`
	Scale     int               `json:",omitempty"`
}

func newKeyType(t *catalog.Type) KeyType {
	switch {
	case t.Kind.IsText():
		return KeyType{Collation: t.Collation}
	case t.Kind == catalog.KindDecimal:
		return KeyType{IsDecimal: true, Scale: t.Scale}
	}
	return KeyType{}
}

func (t KeyType) String() string {
	if t.IsDecimal {
		return fmt.Sprintf("the scale %d", t.Scale)
	}
	return "the collation " + t.Collation.Name()
}

// canReplace reports whether t and other are both text or both DECIMAL.
func (t KeyType) canReplace(other KeyType) bool {
	return t.IsDecimal && other.IsDecimal || t.Collation != 0 && t.Collation != catalog.CollationBinary && other.Collation != 0
}

// KeyTypes has the types of hidden columns, by the names that MySQL gives those columns.
type KeyTypes map[string]KeyType

func formatHiddenColumnName(indexName string, partIndex int) string {
	suffix := fmt.Sprintf("!%d!0", partIndex)
	return fmt.Sprintf("%.*s%s", syntax.MaxNameLength-len(suffix), "!hidden!"+indexName, suffix)
}

// findType returns the zero value if types lacks the part. Early releases of MySQL 8.0 name its column by a hash.
func (types KeyTypes) findType(indexName string, partIndex int) KeyType {
	hash := md5.Sum([]byte(indexName + strconv.Itoa(partIndex)))
	return cmp.Or(types[formatHiddenColumnName(indexName, partIndex)], types[hex.EncodeToString(hash[:])])
}

// ListKeyTypes returns the types of the text and DECIMAL expressions in the unique indexes of table.
func ListKeyTypes(table *catalog.Table) KeyTypes { return KeyTypes{}.ApplyTo(table) }

// ApplyTo returns the result of ListKeyTypes with the elements that types has for those expressions.
func (types KeyTypes) ApplyTo(table *catalog.Table) KeyTypes {
	applied := KeyTypes{}
	for _, index := range table.Indexes {
		for partIndex, part := range index.Parts {
			if t := newKeyType(table.GetPartType(&part)); index.Unique && part.Expression != "" && t != (KeyType{}) {
				if given := types.findType(index.Name, partIndex); given.canReplace(t) {
					t = given
				}
				applied[formatHiddenColumnName(index.Name, partIndex)] = t
			}
		}
	}
	return applied
}

// resolveWrittenPart sets the expression of a new part, and a Key that asks resolveFunctionalParts for entries of its KeyType.
func (b *tableBuilder) resolveWrittenPart(part *catalog.IndexPart, written *syntax.Expression, isUnique bool) {
	part.Expression, part.Key = written.Text, &catalog.ComputedKey{}
	// MySQL prints an index expression after it has resolved it, and other expressions before.
	resolved := written.FormatResolved(func(call *ast.Call) int {
		if t := resolveType(b.table, call, &b.session); t != nil {
			return t.Scale
		}
		return 0
	})
	if resolved != written.Text && b.selectCurrentSemantics() {
		part.Expression = resolved
	}
	if t := resolveType(b.table, written.Tree, &b.session); t != nil && b.session.Origin != OriginDefinition {
		part.Key.Type = catalog.Type{Kind: t.Kind, Collation: t.Collation, Scale: t.Scale}
		if isUnique && t.Kind == catalog.KindDecimal && hasTokens(part.Expression, "/") && !b.session.IsFromEarlierRelease() {
			if b.result.UsesUnloggedSettings = true; b.session.OverridesDivisionScale {
				b.rejectIfReplayed("a unique functional index on a quotient with the session's div_precision_increment, which a binlog cannot carry")
			}
		}
	}
}

// findKeyType returns the type of the hidden column for a part of index that is not yet resolved, or the zero value if it is unknown.
func (b *tableBuilder) findKeyType(index *catalog.Index, partIndex int) KeyType {
	given := cmp.Or(b.session.KeyTypes.findType(index.Name, partIndex), b.session.replayContext.KeyTypes.findType(index.Name, partIndex))
	key := index.Parts[partIndex].Key
	if given != (KeyType{}) || key == nil {
		return given
	}
	if b.change.ConvertTo != nil && key.Type.Kind.IsText() {
		return KeyType{Collation: b.resolveTableCollation(*b.change.ConvertTo)}
	}
	return newKeyType(&key.Type)
}

// applyKeyTypes gives the resolved parts of a unique index the nonzero elements of types.
func (b *tableBuilder) applyKeyTypes(index *catalog.Index, types []KeyType) (hasEntries bool) {
	for partIndex, expected := range types {
		if actual := newKeyType(b.table.GetPartType(&index.Parts[partIndex])); !expected.canReplace(actual) || expected == actual || !b.selectCurrentSemantics() {
			continue
		}
		if b.result.IsBinlogSQLGenerated {
			b.rejectIfReplayed("CREATE TABLE ... SELECT with the unique functional index %s, which gets %s from the session; add COLLATE or CAST to its expression", index.Name, expected)
		}
		if index.Parts[partIndex].Key == nil && !b.resolveComputedKeys(index) {
			return false
		}
		if t := &index.Parts[partIndex].Key.Type; expected.IsDecimal {
			t.Precision, t.Scale = min(t.Precision-t.Scale+expected.Scale, sqlvalue.MaxPrecision), expected.Scale
		} else {
			t.Collation = expected.Collation
		}
	}
	return true
}

// HasRescaledKey reports whether part has another scale than its expression, in which case releases 96ea947 and a400a097 compute other keys.
func HasRescaledKey(table *catalog.Table, part *catalog.IndexPart) bool {
	if part.Key == nil || part.Key.Type.Kind != catalog.KindDecimal {
		return false
	}
	derived := rowcodec.DescribeKey(table, part.Expression, false)
	return derived != nil && derived.Type.Scale != part.Key.Type.Scale
}
