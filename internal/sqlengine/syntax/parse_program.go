package syntax

import (
	"strconv"
	"strings"

	"github.com/transload/transload/internal/sqlerror"
)

const maxBlockDepth = 128

// ParseProgram parses CREATE PROCEDURE, CREATE FUNCTION or CREATE TRIGGER.
func ParseProgram(text string, mode Mode) (*Program, error) {
	c := newCursor(text, mode)
	program := c.parseProgramDefinition()
	return program, c.err
}

func (c *cursor) skipCreateAndDefiner() {
	c.expect("create")
	if c.accept("definer", "=") {
		c.skipUntil("procedure", "function", "trigger", "event", "view", "sql")
	}
}

func (c *cursor) isAtProgramDefinition() bool {
	if !c.token.Is("create") {
		return false
	}
	ahead := *c
	ahead.skipCreateAndDefiner()
	return ahead.isAtAny("procedure", "function", "trigger", "event")
}

func (c *cursor) parseProgramDefinition() *Program {
	c.skipCreateAndDefiner()
	program := &Program{DataAccess: "CONTAINS SQL"}
	kind := c.advance()
	c.accept("if", "not", "exists")
	c.parseName()
	switch {
	case kind.Is("event"):
		c.skipUntil("do")
		c.expect("do")
	case kind.Is("trigger"):
		c.skipUntil("for")
		c.expect("for", "each", "row")
		if c.accept("follows") || c.accept("precedes") {
			c.parseIdentifierOrString()
		}
	default:
		c.expect("(")
		if !c.token.Is(")") {
			program.Parameters = parseList(c, c.parseParameter)
		}
		c.expect(")")
		if kind.Is("function") {
			c.expect("returns")
			program.ReturnType = c.parseType()
		}
		c.parseCharacteristics(program)
	}
	first := c.token
	program.Body = c.parseProgramStatement()
	program.BodyText = c.getTextSince(first)
	return program
}

func (c *cursor) parseLowercaseIdentifier() string { return strings.ToLower(c.parseIdentifier()) }

func (c *cursor) parseParameter() Parameter {
	parameter := Parameter{In: !c.token.Is("out"), Out: c.isAtAny("out", "inout")}
	if c.isAtAny("in", "out", "inout") {
		c.advance()
	}
	parameter.Name, parameter.Type = c.parseLowercaseIdentifier(), c.parseType()
	return parameter
}

// parseType returns the text of a data type.
func (c *cursor) parseType() string {
	first := c.token
	for c.parseIdentifier(); ; {
		switch {
		case c.accept("("):
			c.skipUntil(")")
			c.expect(")")
		case c.accept("character", "set"), c.accept("charset"), c.accept("collate"):
			c.parseIdentifierOrString()
		case c.isAtAny("unsigned", "signed", "zerofill", "binary", "precision", "varying", "char", "varchar", "ascii", "unicode"):
			c.advance()
		default:
			return c.getTextSince(first)
		}
	}
}

func (c *cursor) parseCharacteristics(program *Program) {
	for {
		first := c.token
		switch {
		case c.accept("comment"):
			program.Comment = c.parseIdentifierOrString()
		case c.accept("deterministic"):
			program.IsDeterministic = true
		case c.accept("contains", "sql"), c.accept("no", "sql"), c.accept("reads", "sql", "data"), c.accept("modifies", "sql", "data"):
			program.DataAccess = strings.ToUpper(strings.Join(strings.Fields(c.getTextSince(first)), " "))
		case c.accept("language", "sql"), c.accept("not", "deterministic"),
			c.accept("sql", "security", "definer"), c.accept("sql", "security", "invoker"):
		default:
			return
		}
	}
}

func (c *cursor) parseProgramStatement() Command {
	if c.blockDepth++; c.blockDepth > maxBlockDepth {
		c.fail(sqlerror.New(1436, "Thread stack overrun: the program exceeds %d nested statements", maxBlockDepth))
	}
	defer func() { c.blockDepth-- }()
	label := ""
	if c.peek().Is(":") {
		label = c.parseLowercaseIdentifier()
		c.expect(":")
	}
	switch {
	case c.accept("begin"):
		block := &Block{Label: label, Statements: c.parseStatementList()}
		c.parseEnd(label)
		return block
	case c.isAtAny("loop", "while", "repeat"):
		return c.parseLoop(label)
	case c.isAtAny("if", "case"):
		return c.parseConditional()
	case c.accept("declare"):
		return c.parseDeclaration()
	case c.isAtAny("leave", "iterate"):
		return &Jump{Iterates: c.advance().Is("iterate"), Label: c.parseLowercaseIdentifier()}
	case c.accept("return"):
		return &Return{Value: c.parseExpressionUntil()}
	case c.isAtAny("open", "close", "fetch"):
		return c.parseCursorOperation()
	case c.isAtStatementEnd():
		c.failSyntax()
	}
	return c.parseCommand()
}

func (c *cursor) parseExpressionUntil(words ...string) *Query {
	return c.parseExpressionText(c.skipUntil(words...))
}

func (c *cursor) parseStatementList() []Command {
	var statements []Command
	for c.err == nil && !c.isAtAny("end", "else", "elseif", "when", "until") {
		statements = append(statements, c.parseProgramStatement())
		c.expect(";")
	}
	return statements
}

func (c *cursor) parseEnd(label string, keywords ...string) {
	c.expect(append([]string{"end"}, keywords...)...)
	if label != "" && !c.isAtStatementEnd() {
		if endLabel := c.parseLowercaseIdentifier(); endLabel != label {
			c.fail(sqlerror.New(1310, "End-label %s without match", endLabel))
		}
	}
}

func (c *cursor) parseLoop(label string) Command {
	loop := &Loop{Label: label}
	keyword := c.advance()
	if keyword.Is("while") {
		loop.While = c.parseExpressionUntil("do")
		c.expect("do")
	}
	loop.Statements = c.parseStatementList()
	if keyword.Is("repeat") {
		c.expect("until")
		loop.Until = c.parseExpressionUntil("end")
	}
	c.parseEnd(label, keyword.Text)
	return loop
}

func (c *cursor) parseConditional() Command {
	keyword := c.advance()
	conditional := &Conditional{IsCase: keyword.Is("case")}
	separator := "elseif"
	operand := ""
	if conditional.IsCase {
		if separator = "when"; !c.token.Is("when") {
			operand = c.skipUntil("when")
		}
		c.expect("when")
	}
	for hasBranch := true; hasBranch; hasBranch = c.accept(separator) {
		text := c.skipUntil("then")
		if operand != "" {
			text = "(" + operand + ") = (" + text + ")"
		}
		condition := c.parseExpressionText(text)
		c.expect("then")
		conditional.Branches = append(conditional.Branches, Branch{Condition: condition, Statements: c.parseStatementList()})
	}
	if c.accept("else") {
		conditional.Branches = append(conditional.Branches, Branch{Statements: c.parseStatementList()})
	}
	c.expect("end", keyword.Text)
	return conditional
}

func (c *cursor) parseDeclaration() Command {
	if c.peek().Is("handler") {
		handler := &DeclareHandler{Exits: c.accept("exit")}
		if !handler.Exits {
			c.expect("continue")
		}
		c.expect("handler", "for")
		handler.Conditions, handler.Body = parseList(c, c.parseCondition), c.parseProgramStatement()
		return handler
	}
	names := parseList(c, c.parseLowercaseIdentifier)
	switch {
	case c.accept("condition", "for"):
		return &DeclareCondition{Name: names[0], Condition: c.parseCondition()}
	case c.accept("cursor", "for"):
		query := c.parseQuery()
		if query != nil {
			query.IsExpression = true
		}
		return &DeclareCursor{Name: names[0], Query: query}
	}
	declaration := &DeclareVariables{Names: names, Type: c.parseType()}
	if c.accept("default") {
		declaration.Default = c.parseExpressionUntil()
	}
	return declaration
}

func (c *cursor) parseCondition() Condition {
	switch {
	case c.accept("sqlstate"):
		c.accept("value")
		state := c.parseIdentifierOrString()
		if len(state) != len("HY000") || strings.HasPrefix(state, "00") {
			c.fail(sqlerror.New(1407, "Bad SQLSTATE: '%s'", state))
		}
		return Condition{SQLState: state}
	case c.accept("not", "found"):
		return Condition{Class: "not found"}
	case c.isAtAny("sqlexception", "sqlwarning"):
		return Condition{Class: c.parseLowercaseIdentifier()}
	case c.token.Kind == TokenNumber:
		number, err := strconv.ParseUint(c.advance().Text, 10, 16)
		if err != nil || number == 0 {
			c.fail(sqlerror.New(1525, "Incorrect CONDITION value: '%s'", c.previous.Text))
		}
		return Condition{Number: uint16(number)}
	}
	return Condition{Name: c.parseLowercaseIdentifier()}
}

func (c *cursor) parseCursorOperation() Command {
	operation := &CursorOperation{Operation: c.parseLowercaseIdentifier()}
	_ = c.accept("next", "from") || c.accept("from")
	operation.Name = c.parseLowercaseIdentifier()
	if operation.Operation == "fetch" {
		c.expect("into")
		operation.Into = parseList(c, func() Variable { return c.parseVariable(ScopeBare) })
	}
	return operation
}

func (c *cursor) parseSignal() Command {
	signal := &Signal{IsResignal: c.advance().Is("resignal")}
	if !signal.IsResignal || !c.isAtStatementEnd() && !c.token.Is("set") {
		signal.Condition = c.parseCondition()
	}
	if c.accept("set") {
		signal.Items = parseList(c, func() Assignment { return c.parseAssignment(ScopeBare) })
	}
	return signal
}
