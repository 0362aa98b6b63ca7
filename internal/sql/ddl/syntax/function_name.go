package syntax

import (
	"regexp"
	"slices"

	"github.com/transload/transload/internal/sql/lexer"
)

// isAtFunctionKeyword reports whether MySQL's lexer takes the current word for the name of a built-in function.
func (p *parser) isAtFunctionKeyword() bool {
	next := p.Peek()
	return next.Is("(") && (next.Offset == p.Token.EndOffset() || p.options.IgnoreSpace) && p.IsAt(lexer.CallOnlyNames...)
}

// countArguments has the indexes of the arguments from which MySQL derives the length of a function's result.
var countArguments = map[string][]int{
	"substr": {1, 2}, "left": {1}, "right": {1}, "repeat": {1}, "lpad": {1}, "rpad": {1}, "space": {0}, "round": {1}, "truncate": {1},
}

var nonIntegerStringPattern = regexp.MustCompile(`^\w*'([^']*[^'\d][^']*)?'$`)

// recordInvalidCount notes whether a count argument of a call is a string literal that is not an integer.
func (p *parser) recordInvalidCount(name string, arguments []operand) {
	p.expression.HasInvalidCount = p.expression.HasInvalidCount || slices.ContainsFunc(countArguments[name], func(index int) bool {
		return index < len(arguments) && nonIntegerStringPattern.MatchString(arguments[index].text)
	})
}
