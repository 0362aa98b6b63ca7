package parser

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

var (
	simpleUnits   = strings.Fields("microsecond second minute hour day week month quarter year")
	compoundUnits = strings.Fields(`second_microsecond minute_microsecond minute_second hour_microsecond hour_second hour_minute
		day_microsecond day_second day_minute day_hour year_month`)
)

func (c *cursor) parseSimpleUnit() *ast.Literal {
	unit := strings.TrimPrefix(strings.ToLower(c.Token.Text), "sql_tsi_")
	if !slices.Contains(simpleUnits, unit) {
		c.FailSyntax()
	}
	c.Advance()
	return newName(unit)
}

func (c *cursor) parseUnit() *ast.Literal {
	if unit := c.AcceptAny(compoundUnits...); unit != "" {
		return newName(unit)
	}
	return c.parseSimpleUnit()
}

// parseInterval parses the amount and unit after INTERVAL. If unit is nil, amount is a call of the function INTERVAL instead.
func (c *cursor) parseInterval() (amount ast.Expression, unit *ast.Literal) {
	if !c.Token.Is("(") {
		return c.parseExpression(), c.parseUnit()
	}
	amount = c.parseParenthesized()
	if arguments, isList := amount.(*ast.Row); isList {
		return newOperation("interval", arguments.Elements...), nil
	}
	return c.continueOperators(c.parseCollations(amount), precedenceOr, precedenceConcatenation), c.parseUnit()
}

// parseIntervalAddition parses the rest of left + INTERVAL or left - INTERVAL.
func (c *cursor) parseIntervalAddition(left ast.Expression, operator string) ast.Expression {
	amount, unit := c.parseInterval()
	if unit == nil {
		return newOperation(operator, left, c.continueOperators(amount, precedenceProduct, precedenceConcatenation))
	}
	return newOperation(operator+" interval", left, amount, unit)
}

// parseLeadingInterval parses the rest of INTERVAL amount unit + date. In MySQL's grammar, date extends over comparisons.
func (c *cursor) parseLeadingInterval() ast.Expression {
	amount, unit := c.parseInterval()
	if unit == nil {
		return amount
	}
	c.Expect("+")
	return newOperation("+ interval", c.parseOperators(precedenceNot), amount, unit)
}

// parseDateAddition parses the arguments of DATE_ADD, DATE_SUB, ADDDATE or SUBDATE.
func (c *cursor) parseDateAddition(functionName string) ast.Expression {
	name := "+ interval"
	if strings.Contains(functionName, "sub") {
		name = "- interval"
	}
	date := c.parseExpression()
	if c.Expect(","); !c.Token.Is("interval") && !strings.HasPrefix(functionName, "date_") {
		return newOperation(name, date, c.parseExpression(), newName("day"))
	}
	c.Expect("interval")
	return newOperation(name, date, c.parseExpression(), c.parseUnit())
}

// parseTimestampArithmetic parses the arguments of TIMESTAMPADD or TIMESTAMPDIFF.
func (c *cursor) parseTimestampArithmetic(functionName string) ast.Expression {
	unit := c.parseSimpleUnit()
	c.Expect(",")
	first := c.parseExpression()
	if c.Expect(","); functionName == "timestampadd" {
		return newOperation("+ interval", c.parseExpression(), first, unit)
	}
	return newOperation(functionName, first, c.parseExpression(), unit)
}

// FindUnitAsName returns the first unquoted name in text that is a unit such as year_month, or "". MySQL reserves those, but
// isAtIdentifier accepts them. It reads only tokens, so text may be any statement.
func FindUnitAsName(text string, mode lexer.Mode) string {
	openIntervalCount, followsOperand := 0, false
	for c := lexer.NewCursor(text, mode); c.Token.Kind != lexer.End && c.Err() == nil; c.Advance() {
		startsInterval := c.IsAt("interval", "every")
		switch next := c.Peek(); {
		case c.Previous.Is(".") || c.Previous.Is("@") || next.Is("."):
		case c.Previous.Is("(") && next.Is("from"): // EXTRACT
		case startsInterval:
			openIntervalCount++
		case c.IsAt(compoundUnits...) && openIntervalCount == 0:
			return c.Token.Text
		case c.IsAt(compoundUnits...), c.IsAt(simpleUnits...) && followsOperand && openIntervalCount > 0:
			openIntervalCount--
		}
		followsOperand = c.Token.Is(")") || c.Token.Kind != lexer.Symbol && !c.Token.IsReserved() && !startsInterval
	}
	return ""
}
