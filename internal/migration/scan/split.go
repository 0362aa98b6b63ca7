package scan

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"unicode"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

// findSplitBounds returns at most count ascending bounds strictly inside p.Range, so that more connections
// can read it. It returns none if that has no more than p.rowLimit rows.
//
// An integer key is interpolated between the keys that exist, which costs two index lookups. Skew
// corrects itself, because a range that is still long when others end is split again. For any other key
// the source skips rowLimit rows, at half the cost of sending them, and the rest is halved so that this is rare.
func (p *RangeQuery) findSplitBounds(ctx context.Context, conn *source.Conn, count int) ([]Bound, error) {
	table, rowLimit := p.Table, p.rowLimit
	if leading := table.Primary.Parts[0]; table.Columns[leading.Column].Type.Kind.IsInteger() {
		first, err := p.readBound(ctx, conn, p.Range, false, 0)
		if err != nil || first == nil {
			return nil, err
		}
		last, err := p.readBound(ctx, conn, p.Range, true, 0)
		if err != nil || last == nil {
			return nil, err
		}
		bounds := interpolate(&table.Columns[leading.Column].Type, first[0], last[0], leading.Descending, count, rowLimit)
		if len(bounds) > 0 || len(table.Primary.Parts) == 1 {
			return bounds, nil
		}
	}
	bound, err := p.readBound(ctx, conn, p.Range, false, rowLimit)
	if err != nil || bound == nil {
		return nil, err
	}
	bound, err = p.findMiddleKey(ctx, conn, bound)
	return []Bound{bound}, err
}

// findMiddleKey returns an existing key about halfway from first to the end of p.Range, or first if it cannot estimate one.
func (p *RangeQuery) findMiddleKey(ctx context.Context, conn *source.Conn, first Bound) (Bound, error) {
	last, err := p.readBound(ctx, conn, p.Range, true, 0)
	estimate := estimateMiddle(p.Table, first, last)
	if err != nil || estimate == nil {
		return first, err
	}
	middle, err := p.readBound(ctx, conn, Range{Lower: estimate, Upper: p.Range.Upper}, false, 0)
	// A collation need not order the estimate between the two keys.
	if lower, upper := (Range{first, middle}).EncodeKeys(p.Table); middle == nil || bytes.Compare(lower, upper) > 0 {
		return first, err
	}
	return middle, err
}

// estimateMiddle interpolates the first part in which two keys differ. It returns nil for a type that it cannot interpolate.
func estimateMiddle(table *catalog.Table, first, last Bound) Bound {
	for i := range last {
		if bytes.Equal(first[i], last[i]) {
			continue
		}
		part := table.Primary.Parts[i]
		switch t := &table.Columns[part.Column].Type; {
		case t.Kind.IsInteger():
			if bounds := interpolate(t, first[i], last[i], part.Descending, 1, 1); len(bounds) > 0 {
				return slices.Concat(first[:i], bounds[0])
			}
		case t.Kind.IsBinary():
			return append(first[:i:i], rowcodec.AppendString(nil, t, interpolateBytes(first[i], last[i])))
		case t.Kind.IsText() && slices.Contains([]string{"utf8mb4", "utf8mb3", "latin1", "ascii"}, t.Collation.CharsetName()):
			if text := interpolateText(first[i], last[i]); text != nil {
				return append(first[:i:i], text)
			}
		}
		break
	}
	return nil
}

// interpolateBytes returns the common prefix of a and b, and then the mean of their next bytes.
func interpolateBytes(a, b []byte) []byte {
	var middle []byte
	for i := range min(len(a), len(b)) {
		if middle = append(middle, byte((int(a[i])+int(b[i])+1)/2)); a[i] != b[i] {
			break
		}
	}
	return middle
}

// interpolateText is interpolateBytes for ASCII, and otherwise returns nil. The result does not end with punctuation, which many collations sort first.
func interpolateText(a, b []byte) []byte {
	text := interpolateBytes(a, b)
	if len(text) == 0 || slices.Max(text) > unicode.MaxASCII {
		return nil
	}
	end := len(text) - 1
	lower, upper := rune(min(a[end], b[end])), rune(max(a[end], b[end]))
	if unicode.IsDigit(lower) != unicode.IsDigit(upper) || unicode.IsLower(lower) != unicode.IsLower(upper) {
		if text[end] = 'A'; unicode.IsLower(upper) {
			text[end] = 'a'
		}
	}
	return text
}

// interpolate returns at most count evenly spaced values after first and up to last, at least
// minimumStep apart. The arithmetic wraps, so it serves signed and unsigned types alike.
func interpolate(t *catalog.Type, first, last rowcodec.Value, isDescending bool, count, minimumStep int) []Bound {
	start := uint64(rowcodec.DecodeInt(t, first))
	width := uint64(rowcodec.DecodeInt(t, last)) - start
	if isDescending {
		width = -width
	}
	partCount := min(uint64(count+1), width/uint64(minimumStep))
	var bounds []Bound
	for i := uint64(1); i < partCount; i++ {
		offset := width / partCount * i
		if isDescending {
			offset = -offset
		}
		bounds = append(bounds, Bound{rowcodec.AppendUint(nil, t, start+offset)})
	}
	return bounds
}

// readBound returns the key of the row at offset from the start or the end of r, or nil.
func (p *RangeQuery) readBound(ctx context.Context, conn *source.Conn, r Range, isFromEnd bool, offset int) (Bound, error) {
	table := p.Table
	var columns []int
	for _, part := range table.Primary.Parts {
		columns = append(columns, part.Column)
	}
	decoder := newDecoder(table, columns, conn.Dialect(), nil, formatAllJSONTypes)
	clauses, err := formatClauses(table, r, isFromEnd)
	if err != nil {
		return nil, err
	}
	var bound Bound
	query := p.newQuery(fmt.Sprintf("%s%s LIMIT 1 OFFSET %d", decoder.selectList, clauses, offset))
	// One index lookup is not worth the wait for a permit.
	query.IsThrottled = query.IsThrottled && offset > 0
	err = p.visitRows(ctx, conn, query, func(cells [][]byte) error {
		row, err := decoder.decode(cells)
		if err == nil {
			bound = NewBound(table, row)
		}
		return err
	})
	return bound, err
}
