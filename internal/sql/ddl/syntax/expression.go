package syntax

import (
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

// maxExpressionDepth bounds the nesting of an expression, each operator in a chain included.
const maxExpressionDepth = 1000

// Expression is an expression in a table definition.
type Expression struct {
	// Text is the expression as MySQL prints it: fully parenthesized and independent of sql_mode.
	Text string
	// Columns and Functions are the names that the expression refers to; functions are in lower case.
	Columns, Functions       []string
	HasSubquery, HasVariable bool
	// HasRow is true if the expression contains a row constructor.
	HasRow    bool
	IsBoolean bool
	// IsColumn is true if the expression is only a column name.
	IsColumn bool
	// Literal is set if the expression is a literal, or if it is one function of one literal.
	Literal *Literal
	// HasInvalidCount tells that a length or position argument is a string literal that is not an integer.
	HasInvalidCount bool
	// HasDateFunctionOfNonColumn is true if an argument of one of dateFunctions is not a column name.
	HasDateFunctionOfNonColumn bool
	// Tree is the expression as it was written, under options.
	Tree    ast.Expression
	options Options
}

// FormatResolved returns Text with the fractional digits that getTimeScale gives each call of TIME or TIMESTAMP.
func (e *Expression) FormatResolved(getTimeScale func(*ast.Call) int) string {
	if !slices.ContainsFunc(e.Functions, func(name string) bool { return temporalCastTypes[name] != "" }) {
		return e.Text
	}
	p := newParser("", e.options)
	p.expression, p.getTimeScale = &Expression{}, getTimeScale
	return p.printExpression(e.Tree).text
}

// operand is a printed subexpression.
type operand struct {
	text      string
	isBoolean bool
	// negated is the text of NOT text, if MySQL rewrites that.
	negated string
	// junction is "and" or "or" for a chain of that operator.
	junction string
	literal  *Literal
}

// ParseExpression parses the Text of an Expression again.
func ParseExpression(text string) (*Expression, error) {
	p := newParser(text, Options{ClientCollation: catalog.CollationDefault, Collation: catalog.CollationDefault})
	expression := p.parseExpression()
	if p.Token.Kind != lexer.End {
		p.FailSyntax()
	}
	return expression, p.Err()
}

func (p *parser) parseParenthesizedExpression() *Expression {
	p.Expect("(")
	expression := p.parseExpression()
	p.Expect(")")
	return expression
}

func (p *parser) parseExpression() *Expression {
	start := p.Cursor
	tree, e := p.definition.ParseExpression(&p.Cursor), &Expression{}
	if p.expression = e; p.Err() == nil {
		root := p.printExpression(tree)
		e.Text, e.IsBoolean, e.Literal = root.text, root.isBoolean, root.literal
		e.Tree, e.options = tree, p.options
		_, e.IsColumn = tree.(*ast.ColumnName)
	}
	if slices.Contains(e.Functions, "week") {
		p.statement.WeekModeOffsets = append(p.statement.WeekModeOffsets, lexer.FindWeekModeOffsets(start, p.Token.Offset)...)
	}
	return e
}

// printExpression also adds the references of tree to p.expression.
func (p *parser) printExpression(tree ast.Expression) operand {
	defer func() { p.depth-- }()
	if p.depth++; p.depth > maxExpressionDepth {
		p.Fail(sqlerror.NewUnsupported("expressions nested deeper than %d levels", maxExpressionDepth))
		return operand{}
	}
	switch tree := tree.(type) {
	case *ast.Literal:
		return p.printLiteral(tree)
	case *ast.ColumnName:
		if tree.Table.Name != "" {
			p.statement.ServerOptions = append(p.statement.ServerOptions, "of a qualified column name in an expression")
		}
		p.expression.Columns = append(p.expression.Columns, tree.Name)
		return operand{text: catalog.QuoteIdentifier(tree.Name)}
	case *ast.Operation:
		return p.printOperation(tree)
	case *ast.Call:
		return p.printCall(tree)
	case *ast.Default:
		return p.printCall(&ast.Call{Name: "default", Arguments: []ast.Expression{tree.Column}})
	case *ast.InsertedValue:
		return p.printCall(&ast.Call{Name: "values", Arguments: []ast.Expression{tree.Column}})
	case *ast.Row:
		p.expression.HasRow = true
		return operand{text: "(" + joinOperands(p.printAll(tree.Elements), ",") + ")"}
	case *ast.Variable, *ast.VariableAssignment:
		p.expression.HasVariable = true
	case *ast.Unsupported:
		p.Fail(sqlerror.NewUnsupported("%s", tree.Feature))
	case *ast.Parameter:
		p.FailSyntax()
	default:
		p.expression.HasSubquery = true
		return operand{isBoolean: true}
	}
	return operand{}
}

func (p *parser) printAll(trees []ast.Expression) []operand {
	operands := make([]operand, len(trees))
	for i, tree := range trees {
		operands[i] = p.printExpression(tree)
	}
	return operands
}

func joinOperands(list []operand, separator string) string {
	texts := make([]string, len(list))
	for i := range list {
		texts[i] = list[i].text
	}
	return strings.Join(texts, separator)
}

// operationFormats has the operations whose text consists of that of their operands.
var operationFormats = map[string]string{
	"|": "(%s | %s)", "&": "(%s & %s)", "<<": "(%s << %s)", ">>": "(%s >> %s)", "^": "(%s ^ %s)", "~": "~(%s)",
	"+": "(%s + %s)", "-": "(%s - %s)", "*": "(%s * %s)", "/": "(%s / %s)", "%": "(%s %% %s)", "div": "(%s DIV %s)",
	"+ interval": "(%s + interval %s %s)", "- interval": "(%s - interval %s %s)", "extract": "extract(%[2]s from %[1]s)",
	"unary binary": "cast(%s as char charset binary)", "convert using": "convert(%s using %s)", "collate": "(%s collate %s)",
}

func (p *parser) printOperation(tree *ast.Operation) operand {
	switch {
	case tree.Name == ast.OperatorAnd || tree.Name == ast.OperatorOr:
		return p.printJunction(tree)
	case strings.HasPrefix(tree.Name, "cast "):
		return operand{text: p.printCast(tree)}
	case tree.Name == "case" || tree.Name == "case of":
		return p.printCase(tree)
	case tree.Name == "json_value":
		return operand{text: p.printJSONValue(tree.Operands)}
	}
	operands := p.printAll(tree.Operands)
	if tree.Name == "collate" && !catalog.IsKnownCollation(operands[1].text) {
		p.Fail(sqlerror.New(sqlerror.UnknownCollation, "Unknown collation: '%s'", operands[1].text))
	}
	if format, hasFormat := operationFormats[tree.Name]; hasFormat {
		texts := make([]any, len(operands))
		for i := range operands {
			texts[i] = operands[i].text
		}
		return operand{text: fmt.Sprintf(format, texts...)}
	}
	if predicate, isPredicate := printPredicate(tree.Name, operands); isPredicate {
		return predicate
	}
	return p.printSpecialFunction(tree, operands)
}

// printMinus keeps the literal of a number.
func printMinus(argument operand) operand {
	result := operand{text: "-(" + argument.text + ")"}
	if literal := argument.literal; literal != nil && literal.isNumber() && argument.text == literal.Text {
		result.literal = &Literal{Kind: literal.Kind, Text: "-" + literal.Text}
	}
	return result
}
