package rowcodec

import (
	"bytes"
	"slices"

	"github.com/transload/transload/internal/catalog"
)

// InnoDB compares and copies the values of a foreign key as it stores them, so a CHAR has its padding.

// PadChar returns the value of the column at position as InnoDB stores it.
func PadChar(table *catalog.Table, columnIndex int, value Value) Value {
	t := &table.Columns[columnIndex].Type
	if t.Kind != catalog.KindChar || value == nil {
		return value
	}
	space, _ := Transcode(nil, t.Collation, catalog.CollationDefault, []byte(" "))
	size := t.Length
	if len(space) > 1 || slices.Contains(table.Options, catalog.TableOption{Name: "ROW_FORMAT", Value: "REDUNDANT"}) {
		size *= t.Collation.MaxBytesPerCharacter()
	}
	return append(slices.Clip(value), bytes.Repeat(space, max(0, size-len(value))/len(space))...)
}

// KeySearch finds the rows on one side of a foreign key that InnoDB relates to a row on the other side.
type KeySearch struct {
	// Prefixes start the index entries of a superset of those rows.
	Prefixes [][]byte

	table *catalog.Table
	// paddedSortKeys has, by position, the sort key that a CHAR must have with its padding.
	paddedSortKeys map[int][]byte
	// sortKeys has, by position, the sort key that a value must have. It is without trailing spaces for those of trimmedColumns.
	sortKeys       map[int][]byte
	trimmedColumns []int
	// unpadded and padded are the values of Prefixes, if there are trimmedColumns.
	unpadded, padded []Value
}

// NewKeySearch returns the search in index of table for the values that row has in originColumns of origin. None of them may be NULL.
//
// Under a NO PAD collation, InnoDB ignores trailing spaces only if the origin's column is a CHAR. The search then
// covers the values without such spaces and those with the CHAR's padding; an INSERT with foreign key checks allows only the latter.
func NewKeySearch(table *catalog.Table, index *catalog.Index, origin *catalog.Table, originColumns []int, row Row) KeySearch {
	search := KeySearch{table: table}
	values := make([]Value, len(originColumns))
	var paddedParts []int
	for i, originIndex := range originColumns {
		columnIndex := index.Parts[i].Column
		t := &table.Columns[columnIndex].Type
		switch values[i] = row[originIndex]; {
		case t.Kind == origin.Columns[originIndex].Type.Kind || !t.Kind.IsText() || t.Collation.PadsSpace():
		case t.Kind == catalog.KindChar:
			if search.paddedSortKeys == nil {
				search.paddedSortKeys = map[int][]byte{}
			}
			search.paddedSortKeys[columnIndex], values[i] = GetTextSortKey(t.Collation, values[i]), TrimTrailingSpaces(t.Collation, values[i])
		default:
			paddedParts = append(paddedParts, i)
		}
	}
	search.Prefixes = [][]byte{AppendIndexPrefix(nil, table, index, values...)}
	if len(paddedParts) > 0 {
		search.unpadded, search.padded = slices.Clone(values), values
		for _, i := range paddedParts {
			search.trimmedColumns = append(search.trimmedColumns, index.Parts[i].Column)
			values[i] = PadChar(origin, originColumns[i], values[i])
		}
		search.Prefixes = slices.CompactFunc(append(search.Prefixes, AppendIndexPrefix(nil, table, index, values...)), bytes.Equal)
	}
	return search
}

// IsExact reports whether Matches is true for every row.
func (s KeySearch) IsExact() bool { return s.paddedSortKeys == nil && s.sortKeys == nil }

// NewCascadeSearch is NewKeySearch that also covers every other number of trailing spaces, which a row can have after a write
// without foreign key checks. Its prefix may then select all values that start with the origin's.
func NewCascadeSearch(table *catalog.Table, index *catalog.Index, origin *catalog.Table, originColumns []int, row Row) KeySearch {
	search := NewKeySearch(table, index, origin, originColumns, row)
	if len(search.trimmedColumns) == 0 {
		return search
	}
	search.sortKeys = map[int][]byte{}
	shortest, longer := make([]Value, len(originColumns)), make([]Value, len(originColumns))
	for i, originIndex := range originColumns {
		columnIndex := index.Parts[i].Column
		t := &table.Columns[columnIndex].Type
		if shortest[i] = row[originIndex]; search.paddedSortKeys[columnIndex] != nil {
			shortest[i] = TrimTrailingSpaces(t.Collation, shortest[i])
		}
		if longer[i] = shortest[i]; slices.Contains(search.trimmedColumns, columnIndex) {
			space, _ := Transcode(nil, t.Collation, catalog.CollationDefault, []byte(" "))
			longer[i] = slices.Concat(shortest[i], space)
		}
		search.sortKeys[columnIndex] = AppendSortKey(nil, t, shortest[i])
	}
	prefix, other := AppendIndexPrefix(nil, table, index, shortest...), AppendIndexPrefix(nil, table, index, longer...)
	for !bytes.HasPrefix(other, prefix) {
		prefix = prefix[:len(prefix)-1]
	}
	search.Prefixes = [][]byte{prefix}
	return search
}

// KeyRange has the index entries from Lower up to, but not including, Upper.
type KeyRange struct{ Lower, Upper []byte }

// ListPartlyPaddedRanges returns the entries of index in which a value has another number of trailing spaces than those of Prefixes.
// s must be a result of NewKeySearch for index.
func (s KeySearch) ListPartlyPaddedRanges(index *catalog.Index) (ranges []KeyRange) {
	for partIndex, value := range s.unpadded {
		if !slices.Contains(s.trimmedColumns, index.Parts[partIndex].Column) {
			continue
		}
		t, padded := &s.table.Columns[index.Parts[partIndex].Column].Type, s.padded[partIndex]
		space, _ := Transcode(nil, t.Collation, catalog.CollationDefault, []byte(" "))
		earlierValues := [][]Value{s.unpadded[:partIndex]}
		if index.Parts[partIndex].Column != s.trimmedColumns[0] {
			earlierValues = append(earlierValues, s.padded[:partIndex])
		}
		for _, earlier := range earlierValues {
			encode := func(value Value) []byte {
				return AppendIndexPrefix(nil, s.table, index, append(slices.Clip(earlier), value)...)
			}
			if len(padded) > len(value) {
				ranges = append(ranges, newRangeBetween(encode(value), encode(padded)))
			}
			if len(TruncateCharacters(t.Collation, slices.Concat(padded, space), t.Length)) > len(padded) {
				ranges = append(ranges, newRangeBetween(encode(padded), encode(slices.Concat(padded, bytes.Repeat(space, t.Length)))))
			}
		}
	}
	return ranges
}

// newRangeBetween returns the entries that are between two prefixes, in either order, and start with neither.
func newRangeBetween(a, b []byte) KeyRange {
	if bytes.Compare(a, b) > 0 {
		a, b = b, a
	}
	return KeyRange{AppendPrefixEnd(nil, a), b}
}

// Matches reports whether a row with one of the Prefixes is related.
func (s KeySearch) Matches(row Row) bool {
	for columnIndex, expected := range s.sortKeys {
		t, value := &s.table.Columns[columnIndex].Type, row[columnIndex]
		if value != nil && slices.Contains(s.trimmedColumns, columnIndex) {
			value = TrimTrailingSpaces(t.Collation, value)
		}
		if !bytes.Equal(expected, AppendSortKey(nil, t, value)) {
			return false
		}
	}
	for columnIndex, expected := range s.paddedSortKeys {
		if !bytes.Equal(expected, GetTextSortKey(s.table.Columns[columnIndex].Type.Collation, PadChar(s.table, columnIndex, row[columnIndex]))) {
			return false
		}
	}
	return true
}

// GetTextSortKey returns bytes that are equal exactly for the texts that are equal under collation.
func GetTextSortKey(collation catalog.Collation, text []byte) []byte {
	return AppendSortKey(nil, &catalog.Type{Kind: catalog.KindVarChar, Collation: collation}, text)
}
