package lexer

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
)

// Edit replaces the bytes [Start, End) of a statement with Text.
type Edit struct {
	Start, End int
	Text       string
}

// NewInsertion returns the Edit that inserts text at offset.
func NewInsertion(offset int, text string) Edit { return Edit{offset, offset, text} }

// ApplyEdits returns text after edits, which must not overlap. Insertions at one offset keep their order.
func ApplyEdits(text string, edits []Edit) string {
	var result strings.Builder
	offset := 0
	for _, edit := range slices.SortedStableFunc(slices.Values(edits), func(a, b Edit) int { return cmp.Or(a.Start-b.Start, a.End-b.End) }) {
		result.WriteString(text[offset:edit.Start] + edit.Text)
		offset = edit.End
	}
	return result.String() + text[offset:]
}

// FindWeekModeOffsets returns the offset of the closing parenthesis of each WEEK(date) that starts before end, in an expression or query.
func FindWeekModeOffsets(c Cursor, end int) (offsets []int) {
	for ; c.Token.Kind != End && c.Token.Offset < end; c.Advance() {
		if !c.IsAt("week") {
			continue
		}
		if offset, hasComma, isCall := InspectCall(c); isCall && !hasComma {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

// InspectCall reports whether the name at c starts an unqualified call, and not the column list of a derived or common table.
// It also returns the offset of the closing parenthesis, and whether the call has several arguments.
func InspectCall(c Cursor) (endOffset int, hasComma, isCall bool) {
	if !c.Peek().Is("(") || slices.ContainsFunc([]string{".", ")", "as"}, c.Previous.Is) {
		return 0, false, false
	}
	depth := c.ParenthesisDepth
	c.Advance()
	for c.Advance(); c.ParenthesisDepth > depth && c.Token.Kind != End; c.Advance() {
		hasComma = hasComma || c.ParenthesisDepth == depth+1 && c.IsAt(",")
	}
	return c.Previous.Offset, hasComma, !c.IsAt("as") || !c.Peek().Is("(")
}

// BlankComments returns text with spaces in place of its comments and of the marks around version comments. Every token keeps its offset.
func BlankComments(text string, mode Mode) string {
	result := bytes.Repeat([]byte{' '}, len(text))
	for c := NewCursor(text, mode); c.Token.Kind != End; c.Advance() {
		copy(result[c.Token.Offset:], c.Token.Text)
	}
	return string(result)
}
