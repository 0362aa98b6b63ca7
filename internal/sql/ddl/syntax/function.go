package syntax

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

var booleanFunctions = lexer.NewWordSet(`regexp_like json_valid json_contains json_contains_path json_overlaps json_schema_valid
	is_uuid is_ipv4 is_ipv6 is_ipv4_compat is_ipv4_mapped st_contains st_within st_intersects st_equals st_disjoint st_touches
	st_overlaps st_crosses st_isvalid st_isempty st_issimple st_isclosed mbrcontains mbrwithin mbrintersects`)

// dateFunctions accept only columns in a partitioning expression.
var dateFunctions = lexer.NewWordSet(`datediff day dayofmonth dayofweek dayofyear hour microsecond minute month quarter second
	time_to_sec to_days to_seconds unix_timestamp weekday year`)

// temporalCastTypes has the functions that MySQL treats as a cast with the fractional digits of their one argument.
var temporalCastTypes = map[string]string{"time": "time", "timestamp": "datetime"}

func (p *parser) printCall(call *ast.Call) operand {
	if call.Over != nil {
		p.Fail(sqlerror.New(sqlerror.WindowInvalidWindowFunctionUse, "You cannot use the window function '%s' in this context.'", call.Name))
	}
	// A stored function gets the same error as a subquery.
	p.expression.Functions, p.expression.HasSubquery = append(p.expression.Functions, call.Name), p.expression.HasSubquery || call.Database != ""
	if len(call.Arguments) == 0 {
		return operand{text: call.Name + "()"}
	}
	arguments := p.printAll(call.Arguments)
	if typeName := temporalCastTypes[call.Name]; typeName != "" && len(arguments) == 1 && p.getTimeScale != nil {
		if scale := p.getTimeScale(call); scale > 0 {
			typeName += "(" + strconv.Itoa(scale) + ")"
		}
		return operand{text: "cast(" + arguments[0].text + " as " + typeName + ")"}
	}
	return p.formatCall(call.Name, arguments)
}

func (p *parser) formatCall(name string, arguments []operand) operand {
	if dateFunctions[name] && slices.ContainsFunc(arguments, func(argument operand) bool { return !strings.HasPrefix(argument.text, "`") }) {
		p.expression.HasDateFunctionOfNonColumn = true
	}
	first := arguments[0]
	switch name + "/" + strconv.Itoa(len(arguments)) {
	case "date/1", "time/1":
		return operand{text: "cast(" + first.text + " as " + name + ")"}
	case "timestamp/1":
		if p.options.CastsTimestampCalls && !p.isInIndexPart {
			p.statement.HasCastTimestampCall = true
			return operand{text: "cast(" + first.text + " as datetime)"}
		}
	case "isnull/1":
		return newPredicate(first.text, "is", "is not", " null")
	case "datediff/2":
		return operand{text: "(to_days(" + first.text + ") - to_days(" + arguments[1].text + "))"}
	case "instr/2":
		name, arguments = "locate", []operand{arguments[1], first}
	case "week/1":
		arguments = append(arguments, operand{text: strconv.Itoa(p.options.DefaultWeekFormat)})
	case "round/1":
		arguments = append(arguments, operand{text: "0"})
	}
	p.recordInvalidCount(name, arguments)
	call := operand{text: name + "(" + joinOperands(arguments, ",") + ")", isBoolean: booleanFunctions[name]}
	if len(arguments) == 1 {
		call.literal = first.literal
	}
	return call
}

// printSpecialFunction prints the operations that have no entry in operationFormats and no truth value.
func (p *parser) printSpecialFunction(tree *ast.Operation, operands []operand) operand {
	name, last := tree.Name, len(operands)-1
	switch name {
	case "unary -":
		return printMinus(operands[0])
	case "at time zone":
		return operand{text: operands[0].text + " at time zone '" + expressionStringEscaper.Replace(tree.Operands[1].(*ast.Literal).Value) + "'"}
	case "char using":
		return operand{text: "char(" + joinOperands(operands[:last], ",") + " using " + operands[last].text + ")"}
	case "trim", "trim leading", "trim trailing", "trim both":
		words := strings.Fields(name)[1:]
		if isWritten(tree.Operands[1]) {
			words = append(words, operands[1].text)
		}
		if len(words) > 0 {
			words = append(words, "from")
		}
		return operand{text: "trim(" + strings.Join(append(words, operands[0].text), " ") + ")"}
	case "substring":
		name = "substr"
	case "timestampdiff":
		operands = append([]operand{{text: strings.ToUpper(operands[last].text)}}, operands[:last]...)
	case "get_format":
		operands[0].text = strings.ToUpper(operands[0].text)
	}
	return p.formatCall(name, operands)
}

// isWritten is false for a literal that stands for an omitted operand.
func isWritten(tree ast.Expression) bool {
	literal, isLiteral := tree.(*ast.Literal)
	return !isLiteral || literal.Offset != 0
}

// getWords returns the digits or names of the operands that describe a type. That of an omitted one is empty.
func getWords(trees []ast.Expression) (words [2]string) {
	for i, tree := range trees {
		words[i] = tree.(*ast.Literal).Value
	}
	return words
}

// printJSONValue takes the operands that the parser documents.
func (p *parser) printJSONValue(operands []ast.Expression) string {
	text, returnedType := "json_value("+joinOperands(p.printAll(operands[:2]), ", ")+" returning ", "char(512)"
	if len(operands) == 2 {
		return text + returnedType + ")"
	}
	if cast, isTyped := operands[2].(*ast.Operation); isTyped && cast.Name == "collate" { // CHAR without a character set
		returnedType, _, _ = strings.Cut(p.printCastType(cast.Operands[0].(*ast.Operation), false), " ")
	} else if isTyped {
		returnedType = p.printCastType(cast, false)
	}
	text += returnedType
	for i, event := range []string{"empty", "error"} {
		keyword, value := operands[3+2*i].(*ast.Literal).Value, *operands[4+2*i].(*ast.Literal)
		if keyword == "default" { // The value is a signed literal, which takes no parentheses.
			keyword += " " + cutSign(&value) + p.convertLiteral(&value).format()
		}
		if keyword != "" {
			text += " " + keyword + " on " + event
		}
	}
	return text + ")"
}

func (p *parser) printCast(cast *ast.Operation) string {
	isArray := cast.Name == "cast array"
	if isArray {
		cast = cast.Operands[0].(*ast.Operation)
	}
	return "cast(" + p.printExpression(cast.Operands[0]).text + " as " + p.printCastType(cast, isArray) + ")"
}

func (p *parser) printCastType(cast *ast.Operation, isArray bool) string {
	// MySQL does not store the BINARY of CHAR BINARY.
	keyword, _, _ := strings.Cut(strings.TrimPrefix(cast.Name, "cast as "), " ")
	words := getWords(cast.Operands[1:])
	size, suffix := words[0], ""
	switch characterSet := words[1]; {
	case keyword == "decimal":
		size = cmp.Or(size, "10") + "," + cmp.Or(words[1], "0")
	case isArray && characterSet == "binary":
		keyword = characterSet
	case keyword == "char" && characterSet == "" && p.options.Collation.CharsetName() == "utf8mb4" && p.options.Version != 0 && p.options.Version < 80000:
		suffix = " charset " + catalog.MySQL57UTF8MB4
	case keyword == "char" && (!isArray || characterSet != ""):
		suffix = " charset " + cmp.Or(characterSet, p.options.Collation.CharsetName())
	}
	if size != "" {
		keyword += "(" + size + ")"
	}
	if isArray {
		suffix += " array"
	}
	return keyword + suffix
}
