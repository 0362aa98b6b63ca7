package keyrange

import (
	"bytes"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Builder turns a conjunction and the values of its operands into sorted, disjoint spans of one index.
type Builder struct {
	Context  *expression.Context
	Table    *catalog.Table
	Index    *catalog.Index
	Operands expression.Row
	Buffers  Buffers
	// IsExact is true if the last Build has made each term an equality in a span, or an exact bound of an integer part.
	IsExact bool
	// hasAlternatives is true if the condition has a list or disjunction.
	hasAlternatives bool
	count           int
}

// Build appends to dst the spans of condition among the keys whose leading parts equal prefix.
func (b *Builder) Build(dst []Span, condition *Conjunction, prefix ...rowcodec.Value) []Span {
	b.hasAlternatives = len(condition.Lists)+len(condition.Disjunctions) > 0
	values := b.addEqualities(prefix, condition.Terms)
	if b.IsExact = len(values)-len(prefix) == len(condition.Terms); b.IsExact {
		var points []Span
		if points, b.IsExact = b.appendPoints(dst, condition, values); b.IsExact {
			return points
		}
	}
	if b.hasAlternatives { // They may restrict the same parts as the terms.
		values = prefix
	} else {
		boundCount := b.countExactBounds(condition.Terms, len(values))
		b.IsExact = boundCount > 0 && boundCount+len(values)-len(prefix) == len(condition.Terms)
	}
	return append(dst, b.buildPart(condition, b.newPointSpan(values))...)
}

// countExactBounds counts the inequalities of integers among terms whose spans on the part at partIndex have exactly their rows.
func (b *Builder) countExactBounds(terms []Term, partIndex int) (count int) {
	if partIndex == len(b.Index.Parts) {
		return 0
	}
	column := b.Index.Parts[partIndex].Column
	for i := range terms {
		term := &terms[i]
		if term.ColumnIndex != column || term.Comparison.Swap() == term.Comparison || !b.Table.Columns[column].Type.Kind.IsInteger() {
			continue
		}
		switch operand := b.Operands[term.Operand]; operand.(type) {
		case int64, uint64:
			if _, isFound := term.Comparator.FindBound(b.Context, nil, &b.Table.Columns[column].Type, operand); isFound {
				count++
			}
		}
	}
	return count
}

// intersectTerms keeps the parts of spans that satisfy at least one of terms.
func (b *Builder) intersectTerms(spans []Span, parent Span, terms []Term) []Span {
	alternatives := make([]Span, 0, len(terms))
	for i := range terms {
		switch term := &terms[i]; term.Comparison {
		case IsNotNull, expression.NotEqual:
			alternatives = append(alternatives, b.buildExclusion(term, parent)...)
		case In:
			alternatives = b.appendMemberSpans(alternatives, *term, parent)
		default:
			alternatives = append(alternatives, b.buildTerm(term, b.Operands[term.Operand], parent))
		}
	}
	return intersectSpans(spans, mergeSpans(slices.DeleteFunc(alternatives, Span.IsEmpty)))
}

func (b *Builder) appendMemberSpans(dst []Span, t Term, parent Span) []Span {
	members, isKnown := b.Operands[t.Operand].(expression.Row)
	if !isKnown || len(members) > maxRefinedSpans {
		return append(dst, parent)
	}
	t.Comparison = expression.Equal
	for _, member := range members {
		dst = append(dst, b.buildTerm(&t, member, parent))
	}
	return dst
}

// buildExclusion returns parent without NULL and, for <>, without the operand.
func (b *Builder) buildExclusion(t *Term, parent Span) []Span {
	exclude := func(cell rowcodec.Value) []Span {
		point := b.newPointSpan(append(b.Buffers.copyValues(parent.Values, 1), cell))
		return slices.DeleteFunc([]Span{{Lower: parent.Lower, Upper: point.Lower}, {Lower: point.Upper, Upper: parent.Upper}}, Span.IsEmpty)
	}
	spans := exclude(nil)
	if t.Comparison == IsNotNull || b.Operands[t.Operand] == nil || b.Index.Parts[len(parent.Values)].PrefixLength != 0 {
		return spans
	}
	if bound, ok := t.Comparator.FindBound(b.Context, nil, &b.Table.Columns[t.ColumnIndex].Type, b.Operands[t.Operand]); ok && bound.Order == 0 {
		return intersectSpans(spans, exclude(bound.Cell))
	}
	return spans
}

// maxRefinedSpans bounds the cross product of the lists on several index parts. Beyond it, later parts are left to the filter.
const maxRefinedSpans = 50_000

func (b *Builder) newPointSpan(values []rowcodec.Value) Span {
	b.count++
	lower := b.Buffers.keys.Retain(rowcodec.AppendIndexPrefix(b.Buffers.keys.GetFreeSpace(), b.Table, b.Index, values...))
	return Span{Lower: lower, Upper: b.Buffers.keys.Retain(rowcodec.AppendPrefixEnd(b.Buffers.keys.GetFreeSpace(), lower)), Values: values}
}

// isMalformedPoint reports whether terms start with a BETWEEN of two equal strings that their column cannot store. Like an
// equality, it matches nothing, although its bounds have the key of their valid prefix.
func (b *Builder) isMalformedPoint(terms []Term) bool {
	if len(terms) < 2 || !terms[0].StartsBetween || terms[1].Comparison != expression.LessOrEqual || terms[0].ColumnIndex != terms[1].ColumnIndex {
		return false
	}
	lower, isText := b.Operands[terms[0].Operand].(string)
	if upper, _ := b.Operands[terms[1].Operand].(string); !isText || lower != upper {
		return false
	}
	bound, isFound := terms[0].Comparator.FindBound(b.Context, nil, &b.Table.Columns[terms[0].ColumnIndex].Type, lower)
	return isFound && bound.Order == 0 && !bound.IsEqual()
}

// buildPart narrows parent by the conditions on the part after parent.Values, and each resulting point by the next part.
func (b *Builder) buildPart(condition *Conjunction, parent Span) (spans []Span) {
	spans = []Span{parent}
	if len(parent.Values) == len(b.Index.Parts) || b.count > maxRefinedSpans {
		return spans
	}
	column := b.Index.Parts[len(parent.Values)].Column
	for i := range condition.Terms {
		if condition.Terms[i].ColumnIndex == column {
			if b.isMalformedPoint(condition.Terms[i:]) {
				return nil
			}
			spans = b.intersectTerms(spans, parent, condition.Terms[i:i+1])
		}
	}
	for _, list := range condition.Lists {
		if list[0].ColumnIndex == column {
			spans = b.intersectTerms(spans, parent, list)
		}
	}
	for _, branches := range condition.Disjunctions {
		var alternatives []Span
		for i := range branches {
			branchSpans := b.buildPart(&branches[i], parent)
			alternatives = append(alternatives, branchSpans...)
		}
		spans = intersectSpans(spans, mergeSpans(alternatives))
	}
	if len(parent.Values)+1 == len(b.Index.Parts) {
		return spans
	}
	var refined []Span
	for _, current := range spans {
		parts := []Span{current}
		if len(current.Values) > len(parent.Values) {
			parts = b.buildPart(condition, current)
		}
		refined = append(refined, parts...)
	}
	return refined
}

func (b *Builder) buildTerm(t *Term, value sqlvalue.Datum, parent Span) Span {
	part := b.Index.Parts[len(parent.Values)]
	newPoint := func(cell rowcodec.Value) Span {
		return b.newPointSpan(append(b.Buffers.copyValues(parent.Values, 1), cell))
	}
	if value == nil {
		if t.Comparison == expression.NullSafeEqual && b.Table.Columns[t.ColumnIndex].Nullable {
			return newPoint(nil)
		}
		return Span{}
	}
	columnType := &b.Table.Columns[t.ColumnIndex].Type
	if t.Comparison == EqualBytes {
		if text, _ := value.(string); text != "" && sqlvalue.GetValidLength(text, columnType.Collation) == len(text) && !b.Context.Mode.PadCharToFullLength {
			return newPoint(sqlvalue.ViewBytes(text))
		}
		return parent
	}
	bound, ok := t.Comparator.FindBound(b.Context, nil, columnType, value)
	switch {
	case !ok, part.PrefixLength != 0 && columnType.Collation == catalog.CollationLatin1German2: // 'Müller' equals 'Mueller', but their prefixes differ.
		return parent
	case t.Comparison == LikeWithEscape:
		escape, _ := b.Operands[t.Operand+1].(string)
		if !sqlvalue.IsASCII(escape) {
			return parent
		}
		if end := bytes.IndexAny(bound.Cell, escape); end >= 0 {
			bound.Cell = bound.Cell[:end]
		}
		fallthrough
	case t.Comparison == Like:
		return b.buildLikeSpan(columnType.Collation, bound.Cell, parent, newPoint)
	case t.Comparison.IsEquality() && !bound.IsEqual():
		return Span{}
	case t.Comparison.IsEquality():
		return newPoint(bound.Cell)
	case part.PrefixLength != 0 && columnType.Collation != catalog.CollationBinary:
		// Cutting two strings to a prefix can reverse their order, because a character may weigh as much as two.
		return parent
	}
	point, null := newPoint(bound.Cell), newPoint(nil)
	includesPoint := t.Comparison.Accepts(bound.Order) || part.PrefixLength != 0
	isAbove := t.Comparison.Accepts(1)
	// NULL is the first value of an ascending part and the last one of a descending part.
	result := Span{Lower: null.Upper, Upper: parent.Upper}
	if part.Descending {
		result = Span{Lower: parent.Lower, Upper: null.Lower}
	}
	switch startsAtPoint := isAbove != part.Descending; {
	case startsAtPoint && includesPoint:
		result.Lower = point.Lower
	case startsAtPoint:
		result.Lower = point.Upper
	case includesPoint:
		result.Upper = point.Upper
	default:
		result.Upper = point.Lower
	}
	return result
}

// buildLikeSpan returns the keys that share the weights of the pattern's literal prefix. It finds those weights as the common
// prefix of the keys of several continuations, which is valid only for collations without contractions.
func (b *Builder) buildLikeSpan(collation catalog.Collation, pattern []byte, parent Span, newPoint func(rowcodec.Value) Span) Span {
	charset, variant, _ := strings.Cut(collation.Name(), "_")
	if !slices.Contains([]string{"binary", "utf8mb4", "utf8mb3", "latin1", "ascii"}, charset) ||
		!slices.Contains([]string{"", "bin", "0900_bin", "general_ci", "swedish_ci", "0900_ai_ci", "0900_as_ci", "0900_as_cs"}, variant) ||
		variant == "swedish_ci" && charset != "latin1" {
		return parent
	}
	if end := bytes.IndexAny(pattern, `%_\`); end >= 0 {
		pattern = pattern[:end]
	}
	common := newPoint(pattern).Lower
	for _, continuation := range []string{"\x01", " a", "0", "z", "\u00ff", "\u4e00"} {
		key := newPoint(append(slices.Clip(pattern), continuation...)).Lower
		for !bytes.HasPrefix(key, common) {
			common = common[:len(common)-1]
		}
	}
	return Span{Lower: common, Upper: rowcodec.AppendPrefixEnd(nil, common)}
}
