package keyrange

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Most conditions are equalities on leading parts, perhaps followed by one IN list of values or rows. Their spans are points,
// which need no intersections.

// Buffers is the memory of spans, which one Builder may pass on to the next. The zero value is ready for use.
type Buffers struct {
	keys   rowcodec.Arena
	values []rowcodec.Value
}

// Reset invalidates the Values of all spans. Their keys stay valid.
func (b *Buffers) Reset() {
	clear(b.values)
	b.values = b.values[:0]
}

// copyValues returns a copy of values with a capacity for spareCount more.
func (b *Buffers) copyValues(values []rowcodec.Value, spareCount int) []rowcodec.Value {
	const maxChunkLength = 64
	count := len(values) + spareCount
	if len(b.values)+count > cap(b.values) {
		b.values = make([]rowcodec.Value, 0, max(count, min(2*cap(b.values), maxChunkLength)))
	}
	start := len(b.values)
	b.values = b.values[:start+count]
	return append(b.values[start:start:start+count], values...)
}

// addEqualities returns prefix and the value of each following part, up to the first one for which findOnlyCell has none.
func (b *Builder) addEqualities(prefix []rowcodec.Value, terms []Term) []rowcodec.Value {
	values := b.Buffers.copyValues(prefix, min(len(terms), len(b.Index.Parts)-len(prefix)))
	for len(values) < cap(values) {
		column := b.Index.Parts[len(values)].Column
		cell := b.findOnlyCell(terms, column)
		// A column can be in both an index and the primary key that follows it. Its term must not count twice.
		if cell == nil || slices.ContainsFunc(b.Index.Parts[:len(values)], func(part catalog.IndexPart) bool { return part.Column == column }) {
			break
		}
		values = append(values, cell)
	}
	return slices.Clip(values)
}

// findOnlyCell returns the value of a column if its only term is an equality with a storable value, or else nil.
func (b *Builder) findOnlyCell(terms []Term, columnIndex int) rowcodec.Value {
	var only *Term
	for i := range terms {
		if term := &terms[i]; term.ColumnIndex == columnIndex {
			if only != nil || !term.Comparison.IsEquality() || b.Operands[term.Operand] == nil {
				return nil
			}
			only = term
		}
	}
	if only != nil {
		// FindBound may warn about such text, and buildPart would repeat that.
		if _, isText := b.Operands[only.Operand].(string); isText && b.hasAlternatives && b.Table.Columns[columnIndex].Type.Kind.IsInteger() {
			return nil
		}
		bound, ok := only.Comparator.FindBound(b.Context, b.Buffers.keys.GetFreeSpace(), &b.Table.Columns[columnIndex].Type, b.Operands[only.Operand])
		if ok && bound.IsEqual() {
			return b.Buffers.keys.Retain(bound.Cell)
		}
	}
	return nil
}

// appendPoints appends the spans of condition, whose Terms have given values. It reports false unless equalities define them all.
func (b *Builder) appendPoints(dst []Span, condition *Conjunction, values []rowcodec.Value) (_ []Span, ok bool) {
	var alternativeCount int
	var getTerms func(int) []Term
	switch {
	case !b.hasAlternatives:
		return append(dst, b.newPointSpan(values)), true
	case len(condition.Lists)+len(condition.Disjunctions) > 1,
		slices.ContainsFunc(b.Index.Parts, func(part catalog.IndexPart) bool { return part.PrefixLength != 0 }):
		return nil, false
	case len(condition.Lists) == 1:
		alternativeCount, getTerms = len(condition.Lists[0]), func(i int) []Term { return condition.Lists[0][i : i+1] }
	case slices.ContainsFunc(condition.Disjunctions[0], func(branch Conjunction) bool { return len(branch.Lists)+len(branch.Disjunctions) > 0 }):
		return nil, false
	default:
		alternativeCount, getTerms = len(condition.Disjunctions[0]), func(i int) []Term { return condition.Disjunctions[0][i].Terms }
	}
	start, count := len(dst), b.count
	for i := range alternativeCount {
		terms := getTerms(i)
		point := b.addEqualities(values, terms)
		if len(point)-len(values) < len(terms) {
			b.count = count
			return nil, false
		}
		dst = append(slices.Grow(dst, alternativeCount-i), b.newPointSpan(point))
	}
	return dst[:start+len(mergeSpans(dst[start:]))], true
}
