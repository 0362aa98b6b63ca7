package plancache

import (
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/transload/transload/internal/sqltoken"
)

const (
	maxParameterCount = 256
	// maxNumberLength keeps an integer within int64. Longer numbers stay in the text.
	maxNumberLength = 18
	// maxDepth is the number of bits in normalizer.listLevels.
	maxDepth = 64
)

// normalizer replaces literals with parameter markers where the literal is only a value.
//
// A literal can also be a column name (in the select list), a column position (ORDER BY 1), part of a type
// (DECIMAL(10, 2)) or part of another literal (DATE '2020-01-01', _binary 'x'). So only these positions qualify: in
// WHERE, SET and VALUES, before any subquery, an operand of a comparison, BETWEEN, + or -, or an element of an IN list
// or a VALUES row.
type normalizer struct {
	template   []byte
	parameters []sqltypes.Value
	values     []byte

	inValueClause, inRows, sawSubquery bool
	depth                              int
	// listLevels has the bit for each open parenthesis that starts an IN list or a VALUES row.
	listLevels uint64
}

// normalize fills template and parameters from the first statement of text. It fails for a statement that is too
// large or is malformed; the parser then handles the original text.
func (n *normalizer) normalize(text string, mode sqltoken.Mode) (remainder string, ok bool) {
	*n = normalizer{template: n.template[:0]}
	scanner := sqltoken.NewScanner(text, mode)
	var previous sqltoken.Token
	copied, signOffset := 0, -1
	for token := scanner.Next(); ; {
		if token.Kind == sqltoken.End || token.IsSymbol(';') {
			if scanner.Peek().Kind != sqltoken.End {
				remainder = text[token.EndOffset():]
			}
			n.template = append(n.template, text[copied:token.Offset]...)
			return remainder, len(n.template) <= maxTemplateSize
		}
		next := scanner.Next()
		switch {
		case token.Kind == sqltoken.Invalid, token.IsSymbol('?'), n.depth >= maxDepth, len(n.parameters) > maxParameterCount,
			len(n.template)+token.Offset-copied > maxTemplateSize:
			return "", false
		case token.IsSymbol('>') && previous.IsSymbol('-'):
			// The path after the JSON operators -> and ->> must be a literal.
			if next.IsSymbol('>') {
				next = scanner.Next()
			}
			token = sqltoken.Token{}
		case token.IsSymbol('-') && next.Offset == token.EndOffset() && isNumber(next) && n.expectsValue(previous):
			signOffset = token.Offset
		case (isNumber(token) || token.Kind == sqltoken.String) && n.expectsValue(previous) && !continuesLiteral(token, next):
			start := token.Offset
			if signOffset >= 0 && signOffset == start-1 {
				start = signOffset
			}
			n.template = append(append(n.template, text[copied:start]...), '?')
			copied = token.EndOffset()
			token.Text = text[start:copied]
			n.addParameter(token, mode, len(text)-start)
		default:
			n.trackPosition(previous, token)
		}
		previous, token = token, next
	}
}

func isNumber(token sqltoken.Token) bool {
	return (token.Kind == sqltoken.Integer || token.Kind == sqltoken.Decimal) && len(token.Text) <= maxNumberLength
}

func continuesLiteral(token, next sqltoken.Token) bool {
	return next.Kind == sqltoken.String || next.IsWord("COLLATE") || next.Kind == sqltoken.Word && next.Offset == token.EndOffset()
}

func (n *normalizer) expectsValue(previous sqltoken.Token) bool {
	if !n.inValueClause || n.sawSubquery {
		return false
	}
	if previous.Kind != sqltoken.Symbol {
		return previous.IsWord("BETWEEN") || previous.IsWord("AND")
	}
	switch previous.Text[0] {
	case '=', '<', '>', '+', '-':
		return true
	case '(', ',':
		return n.depth > 0 && n.listLevels&(1<<(n.depth-1)) != 0
	}
	return false
}

func (n *normalizer) addParameter(token sqltoken.Token, mode sqltoken.Mode, remainingSize int) {
	if n.values == nil {
		// The values get new memory for each statement, because the engine may keep them until the commit.
		n.values, n.parameters = make([]byte, 0, min(remainingSize, maxTemplateSize)), make([]sqltypes.Value, 0, 4)
	}
	valueType := querypb.Type_VARCHAR
	switch token.Kind {
	case sqltoken.Integer:
		valueType = sqltypes.Int64
	case sqltoken.Decimal:
		valueType = sqltypes.Decimal
	}
	start := len(n.values)
	n.values = mode.AppendValue(n.values, token)
	n.parameters = append(n.parameters, sqltypes.MakeTrusted(valueType, n.values[start:len(n.values):len(n.values)]))
}

func (n *normalizer) trackPosition(previous, token sqltoken.Token) {
	switch {
	case token.IsSymbol('('):
		n.listLevels &^= 1 << n.depth
		if previous.IsWord("IN") || n.inRows && n.depth == 0 {
			n.listLevels |= 1 << n.depth
		}
		n.depth++
	case token.IsSymbol(')'):
		n.depth = max(0, n.depth-1)
	case token.Kind != sqltoken.Word:
	case token.IsWord("SELECT"):
		n.sawSubquery = n.sawSubquery || n.inValueClause
	case n.depth > 0, previous.IsSymbol('.'), previous.IsSymbol('@'):
	case token.IsWord("WHERE"), token.IsWord("SET") && !previous.IsWord("CHARACTER"):
		n.inValueClause, n.inRows = true, false
	case token.IsWord("VALUES") && !n.inValueClause:
		n.inValueClause, n.inRows = true, true
	case token.IsWord("ON"), token.IsWord("AS"):
		n.inRows = false
	case token.IsWord("GROUP"), token.IsWord("HAVING"), token.IsWord("WINDOW"), token.IsWord("ORDER"), token.IsWord("LIMIT"), token.IsWord("INTO"):
		n.inValueClause = false
	}
}
