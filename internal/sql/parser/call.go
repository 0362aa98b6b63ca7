package parser

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

// callForm is the syntax of a function's calls.
type callForm uint8

const (
	// formGeneric is for the functions that are not in MySQL's grammar. The binder checks their argument count.
	formGeneric callForm = iota
	formPlain
	formOptionalParentheses
	formAggregate
	formDistinctAggregate
	formWindow
	// formSpecial has keywords among its arguments.
	formSpecial
)

type arity struct{ minimum, maximum int }

var anyArity = arity{0, math.MaxInt}

type functionSyntax struct {
	form callForm
	arity
}

// keywordFunctions has the functions of MySQL's grammar. For these, a wrong number of arguments is a syntax error.
var keywordFunctions = func() map[string]functionSyntax {
	functions := map[string]functionSyntax{}
	define := func(form callForm, minimum, maximum int, names string) {
		for name := range strings.FieldsSeq(names) {
			functions[name] = functionSyntax{form, arity{minimum, maximum}}
		}
	}
	define(formPlain, 0, 0, "database schema user row_count")
	define(formPlain, 1, 1, "ascii charset collation date day hour microsecond minute month quarter reverse second time year")
	define(formPlain, 1, 2, "timestamp week")
	define(formPlain, 2, 2, "left right mod repeat truncate")
	define(formPlain, 2, 3, "format")
	define(formPlain, 3, 3, "if replace")
	define(formPlain, 4, 4, "insert")
	define(formPlain, 1, math.MaxInt, "coalesce grouping")
	define(formOptionalParentheses, 0, 0, "current_date current_user utc_date")
	define(formOptionalParentheses, 0, 1, "current_time current_timestamp localtime localtimestamp utc_time utc_timestamp")
	define(formAggregate, 1, 1, "bit_and bit_or bit_xor json_arrayagg std stddev stddev_pop stddev_samp var_pop var_samp variance")
	define(formAggregate, 2, 2, "json_objectagg")
	define(formDistinctAggregate, 1, 1, "avg count max min st_collect sum")
	define(formDistinctAggregate, 1, math.MaxInt, "group_concat")
	define(formWindow, 0, 0, "cume_dist dense_rank percent_rank rank row_number")
	define(formWindow, 1, 1, "first_value last_value ntile")
	define(formWindow, 2, 2, "nth_value")
	define(formWindow, 1, 3, "lag lead")
	define(formSpecial, 0, 0, `adddate cast char character convert date_add date_sub extract get_format json_value mid position subdate
		substr substring timestampadd timestampdiff trim weight_string`)
	return functions
}()

// functionSynonyms gives the name that MySQL prints for a function with several names. Trees have only that name.
var functionSynonyms = map[string]string{
	"current_timestamp": "now", "localtime": "now", "localtimestamp": "now", "current_date": "curdate", "current_time": "curtime",
	"lcase": "lower", "ucase": "upper", "ceil": "ceiling", "power": "pow", "day": "dayofmonth", "character_length": "char_length",
	"octet_length": "length", "sha1": "sha", "schema": "database",
}

// parseCallOf parses the rest of a call of the unqualified function nameToken.
func (c *cursor) parseCallOf(nameToken lexer.Token) ast.Expression {
	name := strings.ToLower(nameToken.Unquote(c.mode.Mode))
	call, function := &ast.Call{Name: cmp.Or(functionSynonyms[name], name)}, keywordFunctions[name]
	switch {
	case c.Token.Offset > nameToken.EndOffset() && c.mode.RejectsSpacedCalls && c.definition == nil && slices.ContainsFunc(lexer.CallOnlyNames, nameToken.Is):
		c.parseArguments(anyArity)
		c.Fail(sqlerror.New(sqlerror.FunctionInexistentNameCollision, "FUNCTION %s does not exist. Remove the space before its parenthesis, or add IGNORE_SPACE to sql_mode", name))
	case function.form == formAggregate, function.form == formDistinctAggregate:
		c.parseAggregate(call, function)
	case function.form == formGeneric, nameToken.Kind == lexer.QuotedIdentifier:
		call.Arguments = c.parseArguments(anyArity)
	case function.form == formSpecial:
		return parseInParentheses(c, func() ast.Expression { return c.parseSpecialArguments(name) })
	case function.form == formWindow:
		call.Arguments = c.parseArguments(function.arity)
		c.parseWindowOptions(name)
		call.Over = c.parseOver()
	case function.form == formPlain, c.Token.Is("("):
		call.Arguments = c.parseArguments(function.arity)
	}
	switch name {
	case "get_lock", "release_lock", "release_all_locks", "is_used_lock", "is_free_lock":
		c.query.Locks = true
	case "mod":
		return newOperation("%", call.Arguments...)
	case "last_insert_id":
		c.query.SetsInsertID = c.query.SetsInsertID || len(call.Arguments) > 0
	}
	return call
}

func (c *cursor) parseArguments(expected arity) []ast.Expression {
	return parseInParentheses(c, func() []ast.Expression { return c.parseArgumentList(expected) })
}

func (c *cursor) parseArgumentList(expected arity) []ast.Expression {
	if expected.maximum == 0 || expected.minimum == 0 && c.Token.Is(")") {
		return nil
	}
	arguments := []ast.Expression{c.parseExpression()}
	for len(arguments) < expected.maximum && c.Accept(",") {
		arguments = append(arguments, c.parseExpression())
	}
	if len(arguments) < expected.minimum {
		c.FailSyntax()
	}
	return arguments
}

var defaultSeparator = &ast.Literal{Kind: ast.LiteralString, Value: ","}

func (c *cursor) parseAggregate(call *ast.Call, function functionSyntax) {
	c.Expect("(")
	call.Distinct = function.form == formDistinctAggregate && c.AcceptAny("distinct", "distinctrow") != ""
	if c.Accept("all"); call.Name == "count" && call.Distinct {
		call.Arguments = c.parseExpressions()
	} else if call.Name != "count" || !c.Accept("*") {
		call.Arguments = c.parseArgumentList(function.arity)
	}
	if call.Name == "group_concat" {
		if call.OrderBy, call.Separator = c.parseOrderBy(), defaultSeparator; c.Accept("separator") {
			call.Separator = &ast.Literal{Kind: ast.LiteralString, Value: c.parseBytes()}
		}
	}
	if c.Expect(")"); c.Token.Is("over") {
		call.Over = c.parseOver()
	}
	switch {
	case call.Over != nil && call.Name == "group_concat":
		c.Fail(sqlerror.NewUnsupported("group_concat as window function"))
	case call.Over != nil && call.Distinct && call.Name != "min" && call.Name != "max":
		c.Fail(sqlerror.NewUnsupported("DISTINCT in a window function"))
	case call.Over != nil:
		call.Distinct = false
	}
}

// parseSpecialArguments parses what is between the parentheses of a function of formSpecial.
func (c *cursor) parseSpecialArguments(name string) ast.Expression {
	switch name {
	case "cast", "convert":
		return c.parseConversion(name)
	case "adddate", "subdate", "date_add", "date_sub":
		return c.parseDateAddition(name)
	case "timestampadd", "timestampdiff":
		return c.parseTimestampArithmetic(name)
	case "substring", "substr", "mid":
		return c.parseSubstring()
	case "trim":
		return c.parseTrim()
	case "char", "character":
		return c.parseCharacters()
	case "extract":
		unit := c.parseUnit()
		c.Expect("from")
		return newOperation(name, c.parseExpression(), unit)
	case "get_format":
		typeName := newName(c.ExpectAny("date", "time", "datetime", "timestamp"))
		c.Expect(",")
		return newOperation(name, typeName, c.parseExpression())
	case "position":
		substring := c.parseOperators(precedenceBitOr)
		c.Expect("in")
		return newOperation("locate", substring, c.parseExpression())
	case "json_value":
		return c.parseJSONValue()
	default:
		arguments := c.parseExpressions()
		if c.Token.Is("as") {
			c.Fail(sqlerror.NewUnsupported("WEIGHT_STRING with AS"))
		}
		return newOperation(name, arguments...)
	}
}

func (c *cursor) parseCharacters() ast.Expression {
	codes := c.parseExpressions()
	if !c.Accept("using") {
		return newOperation("char", codes...)
	}
	characterSet := c.parseCharacterSetName()
	if c.definition != nil {
		return newOperation("char using", append(codes, characterSet)...)
	}
	return newOperation("char as text", newOperation("char", codes...), characterSet)
}

func (c *cursor) parseSubstring() ast.Expression {
	operands, lengthSeparator := []ast.Expression{c.parseExpression()}, ","
	if c.ExpectAny(",", "from") == "from" {
		lengthSeparator = "for"
	}
	if operands = append(operands, c.parseExpression()); c.Accept(lengthSeparator) {
		operands = append(operands, c.parseExpression())
	}
	return newOperation("substring", operands...)
}

var spaceLiteral ast.Expression = &ast.Literal{Kind: ast.LiteralString, Value: " "}

func (c *cursor) parseTrim() ast.Expression {
	name, side := "trim", c.AcceptAny("leading", "trailing", "both")
	if side == "leading" || side == "trailing" || side == "both" && c.definition != nil {
		name += " " + side
	}
	if side != "" && c.Accept("from") {
		return newOperation(name, c.parseExpression(), spaceLiteral)
	}
	first := c.parseExpression()
	if side == "" && !c.Token.Is("from") {
		return newOperation(name, first, spaceLiteral)
	}
	c.Expect("from")
	return newOperation(name, c.parseExpression(), first)
}
