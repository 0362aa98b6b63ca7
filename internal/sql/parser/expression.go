package parser

import (
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

// precedence orders the operators. A higher one binds more tightly, and zero means that a token is no operator.
type precedence uint8

const (
	precedenceOr precedence = iota + 1
	precedenceXor
	precedenceAnd
	precedenceNot
	precedenceComparison
	precedencePredicate
	precedenceBitOr
	precedenceBitAnd
	precedenceShift
	precedenceSum
	precedenceProduct
	precedenceBitXor
	precedenceConcatenation
)

type infixOperator struct {
	name       string
	precedence precedence
}

var infixOperators = map[string]infixOperator{
	"or": {"or", precedenceOr}, "||": {"or", precedenceOr}, "xor": {"xor", precedenceXor}, "and": {"and", precedenceAnd}, "&&": {"and", precedenceAnd},
	"=": {"=", precedenceComparison}, "<=>": {"<=>", precedenceComparison}, "<>": {"<>", precedenceComparison}, "!=": {"<>", precedenceComparison},
	"<": {"<", precedenceComparison}, "<=": {"<=", precedenceComparison}, ">": {">", precedenceComparison}, ">=": {">=", precedenceComparison},
	"is": {"is", precedenceComparison}, "not": {"not", precedencePredicate}, "in": {"in", precedencePredicate},
	"between": {"between", precedencePredicate}, "like": {"like", precedencePredicate}, "regexp": {"regexp", precedencePredicate},
	"rlike": {"regexp", precedencePredicate}, "sounds": {"sounds", precedencePredicate}, "member": {"member", precedencePredicate},
	"|": {"|", precedenceBitOr}, "&": {"&", precedenceBitAnd}, "<<": {"<<", precedenceShift}, ">>": {">>", precedenceShift},
	"+": {"+", precedenceSum}, "-": {"-", precedenceSum}, "*": {"*", precedenceProduct}, "/": {"/", precedenceProduct},
	"%": {"%", precedenceProduct}, "mod": {"%", precedenceProduct}, "div": {"div", precedenceProduct}, "^": {"^", precedenceBitXor},
}

func newOperation(name string, operands ...ast.Expression) ast.Expression {
	return &ast.Operation{Name: name, Operands: operands}
}

func negateIf(isNegated bool, e ast.Expression) ast.Expression {
	if isNegated {
		return newOperation(ast.OperatorNot, e)
	}
	return e
}

func (c *cursor) parseExpression() ast.Expression { return c.parseOperators(precedenceOr) }

func (c *cursor) parseExpressions() []ast.Expression { return parseList(c, c.parseExpression) }

// parseOperators parses an expression whose operators have at least the precedence lowest.
func (c *cursor) parseOperators(lowest precedence) ast.Expression {
	defer c.leaveSubtree(c.enterSubtree())
	if lowest <= precedenceNot && !c.mode.HighNotPrecedence && c.Accept("not") {
		return c.continueOperators(newOperation(ast.OperatorNot, c.parseOperators(precedenceNot)), lowest, precedenceNot)
	}
	start := c.Token.Offset
	first := c.parseUnary()
	if c.rewriter != nil && c.rewriter.convertsPipes {
		first = c.rewriteConcatenation(first, start)
	}
	return c.continueOperators(first, lowest, precedenceConcatenation)
}

func (c *cursor) getInfixOperator() infixOperator {
	if c.Token.Text == "," || c.Token.Text == ")" {
		return infixOperator{}
	}
	if c.mode.PipesAsConcat && c.Token.Is("||") {
		return infixOperator{"concat", precedenceConcatenation}
	}
	operator := lexer.LookupToken(infixOperators, c.Token)
	// These words are not reserved, so they may be an alias.
	if operator.name == "sounds" && !c.Peek().Is("like") || operator.name == "member" && !c.Peek().Is("of") && !c.Peek().Is("(") {
		return infixOperator{}
	}
	return operator
}

// continueOperators parses the operators after left whose precedence is between lowest and highest.
func (c *cursor) continueOperators(left ast.Expression, lowest, highest precedence) ast.Expression {
	for ; ; c.addTreeLevel() {
		operator := c.getInfixOperator()
		if operator.precedence < lowest || operator.precedence > highest {
			return left
		}
		if operator.precedence == precedencePredicate {
			left, highest = c.parsePredicate(left), precedenceComparison
			continue
		}
		if text := c.Advance().Text; text == "&&" || text == "||" && operator.name == ast.OperatorOr {
			c.query.DeprecatedOperators = append(c.query.DeprecatedOperators, text)
		}
		switch highest = operator.precedence; {
		case operator.name == "is":
			if left = c.parseTruthTest(left); !c.Previous.Is("null") && !c.Token.Is("is") {
				highest = precedenceNot
			}
		case highest == precedenceComparison && operator.name != ast.OperatorNullSafeEqual && c.IsAt("any", "some", "all") && c.Peek().Is("("):
			left = c.parseQuantified(left, operator.name)
		case highest == precedenceSum && c.Accept("interval"):
			left = c.parseIntervalAddition(left, operator.name)
		default:
			left = newOperation(operator.name, left, c.parseOperators(highest+1))
		}
	}
}

func (c *cursor) parseTruthTest(operand ast.Expression) ast.Expression {
	isNegated, name := c.Accept("not"), ast.OperatorIsNull
	if value := c.ExpectAny("null", "unknown", "true", "false"); value == "true" || value == "false" {
		name = "is " + value
	}
	return negateIf(isNegated, newOperation(name, operand))
}

func (c *cursor) parseQuantified(left ast.Expression, operator string) ast.Expression {
	isAll := c.Advance().Is("all")
	query := c.parseSubquery()
	if isAll && operator == ast.OperatorNotEqual {
		return newOperation(ast.OperatorNot, &ast.Quantified{Operator: ast.OperatorEqual, Left: left, Query: query})
	}
	return &ast.Quantified{Operator: operator, All: isAll, Left: left, Query: query}
}

func (c *cursor) parsePredicate(left ast.Expression) ast.Expression {
	if c.Accept("sounds", "like") {
		return newOperation(ast.OperatorEqual, newOperation("soundex", left), newOperation("soundex", c.parseOperators(precedenceBitOr)))
	}
	if c.Accept("member") {
		c.Accept("of")
		return newOperation("member of", left, parseInParentheses(c, c.parseExpression))
	}
	isNegated := c.Accept("not")
	switch c.ExpectAny("in", "between", "like", "regexp", "rlike") {
	case "in":
		return negateIf(isNegated, c.parseIn(left))
	case "between":
		lower := c.parseOperators(precedenceBitOr)
		c.Expect("and")
		return negateIf(isNegated, newOperation(ast.OperatorBetween, left, lower, c.parseOperators(precedencePredicate)))
	case "like":
		operands := []ast.Expression{left, c.parseOperators(precedenceBitOr)}
		if c.Accept("escape") {
			operands = append(operands, c.parseOperators(precedenceBitOr))
		}
		return negateIf(isNegated, newOperation(ast.OperatorLike, operands...))
	default:
		return negateIf(isNegated, newOperation("regexp_like", left, c.parseOperators(precedenceBitOr)))
	}
}

func (c *cursor) parseIn(left ast.Expression) ast.Expression {
	operands := c.appendParenthesized([]ast.Expression{left})
	if subquery, isSubquery := operands[1].(*ast.Subquery); isSubquery && len(operands) == 2 {
		return &ast.Quantified{Operator: ast.OperatorEqual, Left: left, Query: subquery.Query}
	}
	return newOperation(ast.OperatorIn, operands...)
}

// appendParenthesized parses a list of expressions, or one subquery, in parentheses.
func (c *cursor) appendParenthesized(list []ast.Expression) []ast.Expression {
	c.Expect("(")
	defer c.Expect(")")
	if c.isAtSpan() && c.spans[0].Count > 1 {
		return c.appendSpan(list)
	}
	if c.isAtQuery() {
		return append(list, &ast.Subquery{Query: c.parseNestedQuery(nil)})
	}
	first := c.parseExpression()
	// Only the token after it shows that ((SELECT 1) UNION ...) is a query, and ((SELECT 1) + 1) an expression.
	if subquery, isSubquery := first.(*ast.Subquery); isSubquery && c.isAtQueryContinuation() {
		return append(list, &ast.Subquery{Query: c.parseNestedQuery(subquery.Query)})
	}
	for list = append(list, first); c.Accept(","); {
		list = append(list, c.parseExpression())
	}
	return list
}

func (c *cursor) parseParenthesized() ast.Expression {
	list := c.appendParenthesized(nil)
	if len(list) == 1 {
		return list[0]
	}
	return &ast.Row{Elements: list}
}

var prefixOperators = map[string]string{"-": "unary -", "+": "+", "~": "~", "!": ast.OperatorNot, "not": ast.OperatorNot, "binary": "unary binary"}

func (c *cursor) parseUnary() ast.Expression {
	if c.isAtSpan() && c.spans[0].Count == 1 {
		return c.appendSpan(nil)[0]
	}
	name := lexer.LookupToken(prefixOperators, c.Token)
	if name == "" || c.Token.Is("not") && !c.mode.HighNotPrecedence {
		return c.parseCollations(c.parsePrimary())
	}
	operator := c.Advance()
	if operator.Text == "-" && (c.Token.Kind == lexer.Integer || c.Token.Kind == lexer.Decimal && strings.Trim(c.Token.Text, "0.") != "") {
		return c.parseCollations(c.parseNegativeNumber(operator))
	}
	if operator.Text == "!" && c.Token.Is("!") && c.isAdjacent() {
		// MySQL reads this as one negation.
		c.Fail(sqlerror.NewUnsupported("the operator !!; write NOT NOT"))
	}
	if operator.Text == "!" {
		c.query.DeprecatedOperators = append(c.query.DeprecatedOperators, operator.Text)
	}
	defer c.leaveSubtree(c.enterSubtree())
	if name == "+" {
		return c.parseUnary()
	}
	return newOperation(name, c.parseUnary())
}

func (c *cursor) parseCollations(operand ast.Expression) ast.Expression {
	for ; c.Accept("collate"); c.addTreeLevel() {
		operand = newOperation("collate", operand, newName(c.parseIdentifierOrString()))
	}
	return operand
}

func (c *cursor) parsePrimary() ast.Expression {
	if literal := c.acceptLiteral(); literal != nil {
		return literal
	}
	switch {
	case c.Token.Kind == lexer.Word || c.Token.Kind == lexer.QuotedIdentifier:
		return c.parseNamedPrimary()
	case c.Token.Is("?"):
		return c.parsePlaceholder()
	case c.Token.Is("@"):
		return c.parseVariableAccess()
	case c.Accept("{"):
		return c.parseODBCEscape()
	case c.Token.Is("("):
		return c.parseParenthesized()
	}
	c.FailSyntax()
	return nullLiteral
}

func (c *cursor) parsePlaceholder() ast.Expression {
	if next := c.Peek(); next.Kind == lexer.Word && next.Offset == c.Token.EndOffset() { // MySQL requires a separator.
		c.FailSyntax()
	}
	c.Expect("?")
	return c.newParameter()
}

func (c *cursor) newParameter() ast.Expression {
	c.query.ParameterCount++
	return &ast.Parameter{Index: c.query.ParameterCount - 1}
}

// parseNamedPrimary parses a column, a call, or a construct that starts with a keyword.
func (c *cursor) parseNamedPrimary() ast.Expression {
	if !c.isAtIdentifier() && !c.isAtReservedName() {
		return c.parseKeywordPrimary()
	}
	first := c.Advance()
	if c.Token.Is("(") {
		return c.parseCallOf(first)
	}
	column := c.continueColumnName(c.decodeIdentifier(first))
	if c.Token.Is("(") && column.Table.Database == "" {
		return &ast.Call{Database: column.Table.Name, Name: strings.ToLower(column.Name), Arguments: c.parseArguments(anyArity)}
	}
	switch c.AcceptAny("->", "->>") {
	case "->":
		return newOperation("json_extract", column, c.parseStringLiteral())
	case "->>":
		return newOperation("json_unquote", newOperation("json_extract", column, c.parseStringLiteral()))
	}
	return column
}

// parseKeywordPrimary parses an expression that starts with a reserved word.
func (c *cursor) parseKeywordPrimary() ast.Expression {
	switch {
	case c.Accept("case"):
		return c.parseCase()
	case c.Accept("exists"):
		return &ast.Exists{Query: c.parseSubquery()}
	case c.Accept("interval"):
		return c.parseLeadingInterval()
	case c.Accept("row"):
		return &ast.Row{Elements: c.parseArguments(arity{2, anyArity.maximum})}
	case c.Accept("default"):
		return &ast.Default{Column: parseInParentheses(c, c.parseColumnName)}
	case c.Accept("values"):
		return &ast.InsertedValue{Column: parseInParentheses(c, c.parseColumnName)}
	case c.Accept("match"):
		return c.parseMatch()
	case lexer.LookupToken(keywordFunctions, c.Token).form == formGeneric:
		c.FailSyntax()
		return nullLiteral
	}
	return c.parseCallOf(c.Advance())
}

func (c *cursor) parseColumnName() *ast.ColumnName {
	return c.continueColumnName(c.parseUnreservedIdentifier())
}

func (c *cursor) continueColumnName(first string) *ast.ColumnName {
	column := &ast.ColumnName{Name: first, Offset: c.Previous.Offset}
	for dotCount := 0; dotCount < 2 && c.Accept("."); dotCount++ {
		column.Table = ast.Name{Database: column.Table.Name, Name: c.foldName(column.Name)}
		column.Name = c.parseIdentifier()
	}
	return column
}

func (c *cursor) parseVariableAccess() ast.Expression {
	variable := c.parseVariable(ast.ScopeBare)
	if variable.Scope == ast.ScopeUser && c.Accept(":=") {
		return &ast.VariableAssignment{Name: variable.Name, OriginalName: variable.OriginalName, Value: c.parseExpression()}
	}
	if variable.Scope != ast.ScopeUser && (variable.Name == "warning_count" || variable.Name == "error_count") {
		c.query.ReadsDiagnostics = true
	}
	return &variable
}

var omittedElse = &ast.Literal{Kind: ast.LiteralOmittedElse}

func (c *cursor) parseCase() ast.Expression {
	name := "case"
	var operands []ast.Expression
	if !c.Token.Is("when") {
		name, operands = "case of", append(operands, c.parseExpression())
	}
	c.Expect("when")
	for hasBranch := true; hasBranch; hasBranch = c.Accept("when") {
		operands = append(operands, c.parseExpression())
		c.Expect("then")
		operands = append(operands, c.parseExpression())
	}
	if operands = append(operands, omittedElse); c.Accept("else") {
		operands[len(operands)-1] = c.parseExpression()
	}
	c.Expect("end")
	return newOperation(name, operands...)
}

func (c *cursor) parseMatch() ast.Expression {
	hasParentheses := c.Accept("(")
	columns := parseList(c, func() ast.Expression { return c.parseColumnName() })
	if hasParentheses {
		c.Expect(")")
	}
	c.Expect("against", "(")
	operands := append([]ast.Expression{c.parseOperators(precedenceBitOr)}, columns...)
	match := newOperation(ast.OperatorNaturalMatch, operands...)
	if c.Accept("in", "boolean", "mode") {
		match = newOperation(ast.OperatorBooleanMatch, operands...)
	} else if c.Accept("in", "natural", "language", "mode"); c.Accept("with", "query", "expansion") {
		match = &ast.Unsupported{Feature: "MATCH ... AGAINST with query expansion"}
	}
	c.Expect(")")
	return match
}
