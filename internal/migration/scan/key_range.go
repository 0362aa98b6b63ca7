// Package scan reads the rows of a source snapshot exactly, in parallel and in bounded range queries.
// The load and verification share it.
package scan

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Bound is a position in a primary index: the values of its leading parts. It lies just before the
// first key that starts with them. A nil Bound is the start or the end of the index.
type Bound []rowcodec.Value

// Range is the keys from Lower up to, and without, Upper. The zero Range is the whole table.
type Range struct {
	Lower Bound `json:"lower,omitempty"`
	Upper Bound `json:"upper,omitempty"`
}

// NewBound returns the position of row, in memory of its own.
func NewBound(table *catalog.Table, row rowcodec.Row) Bound {
	bound := make(Bound, len(table.Primary.Parts))
	for i, part := range table.Primary.Parts {
		bound[i] = bytes.Clone(row[part.Column])
	}
	return bound
}

// EncodeKeys returns the storage keys that bound r.
func (r Range) EncodeKeys(table *catalog.Table) (lower, upper []byte) {
	lower, upper = rowcodec.IndexBounds(table.Primary.ID)
	if r.Lower != nil {
		lower = rowcodec.AppendIndexPrefix(nil, table, table.Primary, r.Lower...)
	}
	if r.Upper != nil {
		upper = rowcodec.AppendIndexPrefix(nil, table, table.Primary, r.Upper...)
	}
	return lower, upper
}

// splitAt returns the parts of r between ascending inner bounds.
func (r Range) splitAt(bounds []Bound) (parts []Range) {
	for _, bound := range bounds {
		parts, r.Lower = append(parts, Range{Lower: r.Lower, Upper: bound}), bound
	}
	return append(parts, r)
}

// hasInnerBound reports whether bound divides r into two ranges with different bounds.
func (r Range) hasInnerBound(table *catalog.Table, bound Bound) bool {
	lower, upper := r.EncodeKeys(table)
	key := rowcodec.AppendIndexPrefix(nil, table, table.Primary, bound...)
	return bytes.Compare(lower, key) < 0 && bytes.Compare(key, upper) < 0
}

// IsOrdered reports whether the source can return a Range of table in key order with an index range
// scan. Any other table is read whole, in no particular order.
func IsOrdered(table *catalog.Table) bool {
	if table.HasRowID() {
		return false
	}
	for i, part := range table.Primary.Parts {
		kind := table.Columns[part.Column].Type.Kind
		isComparable := kind.IsInteger() || kind.IsTemporal() || kind.IsString() || kind == catalog.KindDecimal ||
			// The stored progress of a table that starts with one of these has no key ranges.
			(i > 0 && (kind == catalog.KindEnum || kind == catalog.KindYear))
		if !isComparable || part.PrefixLength > 0 {
			return false
		}
	}
	return true
}

func formatFrom(table *catalog.Table) string {
	if !IsOrdered(table) {
		return " FROM " + table.QualifiedName() + " AS t"
	}
	return formatFromIndex(table, table.Primary)
}

func formatFromIndex(table *catalog.Table, index *catalog.Index) string {
	return " FROM " + table.QualifiedName() + " AS t FORCE INDEX (" + catalog.QuoteIdentifier(index.Name) + ")"
}

// formatFromEstimatedIndex selects the primary index without FORCE INDEX, with which MySQL 8 does not estimate ranges.
func formatFromEstimatedIndex(table *catalog.Table) string {
	return " FROM " + table.QualifiedName() + " AS t USE INDEX (" + catalog.QuoteIdentifier(table.Primary.Name) + ")"
}

// formatLookup returns the text after the select list that reads the rows with the given keys.
func formatLookup(table *catalog.Table, keys []Bound) (_ string, err error) {
	alternatives := make([]string, len(keys))
	for i, key := range keys {
		if alternatives[i], err = formatKeyEqualities(table, key); err != nil {
			return "", err
		}
	}
	return formatFrom(table) + " WHERE " + strings.Join(alternatives, " OR "), nil
}

// formatKeyEqualities returns the condition for the row with key.
func formatKeyEqualities(table *catalog.Table, key Bound) (_ string, err error) {
	equalities := make([]string, len(key))
	for part, value := range key {
		if equalities[part], err = formatCondition(&table.Columns[table.Primary.Parts[part].Column], "=", value); err != nil {
			return "", err
		}
	}
	return strings.Join(equalities, " AND "), nil
}

// formatRange returns the text after the select list that reads r.
func formatRange(table *catalog.Table, r Range) (string, error) {
	condition, err := formatRangeCondition(table, r)
	if condition == "" {
		return formatFrom(table), err
	}
	return formatFrom(table) + " WHERE " + condition, nil
}

// formatRangeCondition returns "" for the whole table.
func formatRangeCondition(table *catalog.Table, r Range) (string, error) {
	var conditions []string
	for i, bound := range []Bound{r.Lower, r.Upper} {
		if bound == nil {
			continue
		}
		condition, err := formatComparison(table, bound, i == 0)
		if err != nil {
			return "", err
		}
		conditions = append(conditions, condition)
	}
	return strings.Join(conditions, " AND "), nil
}

// formatInclusiveRange returns the condition for the keys from that of first up to, and with, that of last.
func formatInclusiveRange(table *catalog.Table, first, last rowcodec.Row) (string, error) {
	precedingKeys, rangeError := formatRangeCondition(table, Range{Lower: NewBound(table, first), Upper: NewBound(table, last)})
	lastKey, keyError := FormatEqualities(table, listIndexColumns(table.Primary), last)
	return "(" + precedingKeys + " OR " + lastKey + ")", cmp.Or(rangeError, keyError)
}

// formatClauses is formatRange in key order, or in reverse.
func formatClauses(table *catalog.Table, r Range, isReverse bool) (string, error) {
	text, err := formatRange(table, r)
	if err != nil || !IsOrdered(table) {
		return text, err
	}
	return text + formatOrder(table, table.Primary, isReverse), nil
}

func formatOrder(table *catalog.Table, index *catalog.Index, isReverse bool) string {
	var order []string
	for _, part := range index.Parts {
		name := formatColumn(&table.Columns[part.Column])
		if part.Descending != isReverse {
			name += " DESC"
		}
		order = append(order, name)
	}
	return " ORDER BY " + strings.Join(order, ", ")
}
