package parser

import (
	"strconv"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

const maxBlockDepth = 128

// ParseProgram parses CREATE PROCEDURE, FUNCTION, TRIGGER or EVENT.
func ParseProgram(text string, mode Mode) (*ast.Program, error) {
	c := newCursor(text, mode)
	program := c.parseProgramDefinition()
	return program, c.Err()
}

func (c *cursor) skipVerbAndDefiner() {
	c.ExpectAny("create", "alter")
	if c.Accept("definer", "=") {
		c.skipUntil("procedure", "function", "trigger", "event", "view", "sql")
	}
}

func (c *cursor) isAtProgramDefinition() bool {
	if !c.IsAt("create", "alter") {
		return false
	}
	ahead := *c
	ahead.skipVerbAndDefiner()
	if c.Token.Is("alter") { // Only ALTER EVENT can have a body.
		if !ahead.Accept("event") {
			return false
		}
		ahead.parseName()
		ahead.skipUntil("do")
		return ahead.Token.Is("do")
	}
	return ahead.IsAt("procedure", "function", "trigger", "event")
}

func (c *cursor) parseProgramDefinition() *ast.Program {
	c.skipVerbAndDefiner()
	program := &ast.Program{DataAccess: "CONTAINS SQL"}
	kind := c.Advance()
	program.AllowsResults = !kind.Is("function") && !kind.Is("trigger")
	program.IsEvent = kind.Is("event")
	c.Accept("if", "not", "exists")
	c.parseName()
	switch {
	case kind.Is("event"):
		c.skipUntil("do")
		c.Expect("do")
	case kind.Is("trigger"):
		c.skipUntil("for")
		c.Expect("for", "each", "row")
		if c.Accept("follows") || c.Accept("precedes") {
			c.parseIdentifierOrString()
		}
	case kind.Is("function") && c.IsAt("returns"):
		c.Fail(sqlerror.NewUnsupported("loadable functions"))
	default:
		c.Expect("(")
		if !c.Token.Is(")") {
			program.Parameters = parseList(c, func() ast.ProgramParameter {
				if kind.Is("function") && c.IsAt("in", "out", "inout") {
					c.FailSyntax()
				}
				return c.parseParameter()
			})
		}
		c.Expect(")")
		if kind.Is("function") {
			c.Expect("returns")
			program.ReturnType = c.parseType()
		}
		c.parseCharacteristics(program)
	}
	start := c.Cursor
	program.Body = c.parseProgramStatement()
	program.BodyText, program.ReservedNameError = c.GetTextSince(start), c.reservedNameError
	return program
}

func (c *cursor) parseLowercaseIdentifier() string { return strings.ToLower(c.parseIdentifier()) }

// parseDeclaredName accepts a reserved word, which a stored definition may have, and records it in reservedNameError.
func (c *cursor) parseDeclaredName() string {
	if c.Token.IsReserved() && c.reservedNameError == nil {
		failed := c.Cursor
		failed.FailSyntax()
		c.reservedNameError = failed.Err()
	}
	return c.parseLowercaseIdentifier()
}

func (c *cursor) parseParameter() ast.ProgramParameter {
	parameter := ast.ProgramParameter{In: !c.Token.Is("out"), Out: c.IsAt("out", "inout")}
	if c.IsAt("in", "out", "inout") {
		c.Advance()
	}
	parameter.Name, parameter.Type = c.parseDeclaredName(), c.parseType()
	return parameter
}

// parseType returns the text of a data type.
func (c *cursor) parseType() string {
	start := c.Cursor
	for c.parseIdentifier(); ; {
		switch {
		case c.Accept("("):
			c.skipUntil(")")
			c.Expect(")")
		case c.acceptCharacterSetKeyword(), c.Accept("collate"):
			c.parseIdentifierOrString()
		case c.IsAt("unsigned", "signed", "zerofill", "binary", "precision", "varying", "char", "varchar", "ascii", "unicode", "varbinary", "byte"):
			c.Advance()
		default:
			return c.GetTextSince(start)
		}
	}
}

func (c *cursor) parseCharacteristics(program *ast.Program) {
	for {
		start := c.Cursor
		switch {
		case c.Accept("comment"):
			program.Comment = c.parseIdentifierOrString()
		case c.Accept("deterministic"):
			program.IsDeterministic = true
		case c.Accept("contains", "sql"), c.Accept("no", "sql"), c.Accept("reads", "sql", "data"), c.Accept("modifies", "sql", "data"):
			program.DataAccess = strings.ToUpper(strings.Join(strings.Fields(c.GetTextSince(start)), " "))
		case c.Accept("language", "sql"), c.Accept("not", "deterministic"),
			c.Accept("sql", "security", "definer"), c.Accept("sql", "security", "invoker"):
		default:
			return
		}
	}
}

func (c *cursor) parseProgramStatement() ast.Command {
	if c.blockDepth++; c.blockDepth > maxBlockDepth {
		c.Fail(sqlerror.New(sqlerror.StackOverrunNeedMore, "Thread stack overrun: the program exceeds %d nested statements", maxBlockDepth))
	}
	defer func() { c.blockDepth-- }()
	label := ""
	if c.Peek().Is(":") {
		label = c.parseDeclaredName()
		if c.Expect(":"); !c.IsAt("begin", "loop", "while", "repeat") {
			c.FailSyntax()
		}
	}
	switch {
	case c.Accept("begin"):
		block := &ast.Block{Label: label}
		for c.Accept("declare") {
			block.Statements = append(block.Statements, c.parseDeclaration())
			c.Expect(";")
		}
		if !c.IsAt("end") {
			block.Statements = append(block.Statements, c.parseStatementList()...)
		}
		c.parseEnd(label)
		return block
	case c.IsAt("loop", "while", "repeat"):
		return c.parseLoop(label)
	case c.IsAt("if", "case"):
		return c.parseConditional()
	case c.IsAt("leave", "iterate"):
		return &ast.Jump{Iterates: c.Advance().Is("iterate"), Label: c.parseLowercaseIdentifier()}
	case c.Accept("return"):
		return &ast.Return{Value: c.parseExpressionQuery()}
	case c.IsAt("open", "close", "fetch"):
		return c.parseCursorOperation()
	case c.IsAt("kill", "grant", "revoke"):
		c.Fail(sqlerror.NewUnsupported("%s in a stored program", strings.ToUpper(c.Token.Text)))
	case c.IsAtEnd():
		c.FailSyntax()
	}
	return c.parseCommand()
}

func (c *cursor) parseStatementList() []ast.Command {
	var statements []ast.Command
	for c.Err() == nil && (statements == nil || !c.IsAt("end", "else", "elseif", "when", "until")) {
		statements = append(statements, c.parseProgramStatement())
		c.Expect(";")
	}
	return statements
}

func (c *cursor) parseEnd(label string, keywords ...string) {
	c.Expect(append([]string{"end"}, keywords...)...)
	if label != "" && !c.IsAtEnd() {
		if endLabel := c.parseLowercaseIdentifier(); endLabel != label {
			c.Fail(sqlerror.New(sqlerror.EndLabelMismatch, "End-label %s without match", endLabel))
		}
	}
}

func (c *cursor) parseLoop(label string) ast.Command {
	loop := &ast.Loop{Label: label}
	keyword := c.Advance()
	if keyword.Is("while") {
		loop.While = c.parseExpressionQuery()
		c.Expect("do")
	}
	loop.Statements = c.parseStatementList()
	if keyword.Is("repeat") {
		c.Expect("until")
		loop.Until = c.parseExpressionQuery()
	}
	c.parseEnd(label, keyword.Text)
	return loop
}

func (c *cursor) parseConditional() ast.Command {
	keyword := c.Advance()
	conditional := &ast.Conditional{IsCase: keyword.Is("case")}
	separator := "elseif"
	if conditional.IsCase {
		if separator = "when"; !c.Token.Is("when") {
			conditional.Operand = c.parseExpressionQuery()
		}
		c.Expect("when")
	}
	for hasBranch := true; hasBranch; hasBranch = c.Accept(separator) {
		condition := c.parseBranchCondition(conditional.Operand != nil)
		c.Expect("then")
		conditional.Branches = append(conditional.Branches, ast.Branch{Condition: condition, Statements: c.parseStatementList()})
	}
	if c.Accept("else") {
		conditional.Branches = append(conditional.Branches, ast.Branch{Statements: c.parseStatementList()})
	}
	c.Expect("end", keyword.Text)
	return conditional
}

// parseBranchCondition parses a condition, or the value to compare with the operand of CASE if hasOperand.
func (c *cursor) parseBranchCondition(hasOperand bool) *ast.Query {
	if !hasOperand {
		return c.parseExpressionQuery()
	}
	condition := c.buildExpressionQuery(func() ast.Expression {
		return newOperation(ast.OperatorEqual, &ast.Parameter{}, c.parseExpression())
	})
	condition.FirstParameter, condition.ParameterCount = 0, 1
	return condition
}

func (c *cursor) parseDeclaration() ast.Command {
	if c.Peek().Is("handler") {
		handler := &ast.DeclareHandler{Exits: c.Accept("exit")}
		if !handler.Exits {
			c.Expect("continue")
		}
		c.Expect("handler", "for")
		handler.Conditions, handler.Body = parseList(c, c.parseCondition), c.parseProgramStatement()
		return handler
	}
	names := parseList(c, c.parseDeclaredName)
	switch {
	case c.Accept("condition", "for"):
		return &ast.DeclareCondition{Name: names[0], Condition: c.parseCondition()}
	case c.Accept("cursor", "for"):
		query := c.parseQuery()
		query.IsExpression, query.IsCursor = true, true
		return &ast.DeclareCursor{Name: names[0], Query: query}
	}
	declaration := &ast.DeclareVariables{Names: names, Type: c.parseType()}
	if c.Accept("default") {
		declaration.Default = c.parseExpressionQuery()
	}
	return declaration
}

func (c *cursor) parseCondition() ast.Condition {
	switch {
	case c.Accept("sqlstate"):
		c.Accept("value")
		state := c.parseIdentifierOrString()
		if len(state) != len("HY000") || strings.HasPrefix(state, "00") || strings.Trim(state, "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ") != "" {
			c.Fail(sqlerror.New(sqlerror.RoutineBadSQLState, "Bad SQLSTATE: '%s'", state))
		}
		return ast.Condition{SQLState: state}
	case c.Accept("not", "found"):
		return ast.Condition{Class: "not found"}
	case c.IsAt("sqlexception", "sqlwarning"):
		return ast.Condition{Class: c.parseLowercaseIdentifier()}
	case c.Token.Kind == lexer.Integer:
		number, err := strconv.ParseUint(c.Advance().Text, 10, 16)
		if err != nil || number == 0 {
			c.Fail(sqlerror.New(sqlerror.WrongValue, "Incorrect CONDITION value: '%s'", c.Previous.Text))
		}
		return ast.Condition{Number: uint16(number)}
	}
	return ast.Condition{Name: c.parseLowercaseIdentifier()}
}

func (c *cursor) parseCursorOperation() ast.Command {
	operation := &ast.CursorOperation{Operation: c.parseLowercaseIdentifier()}
	_ = c.Accept("next", "from") || c.Accept("from")
	operation.Name = c.parseLowercaseIdentifier()
	if operation.Operation == "fetch" {
		c.Expect("into")
		operation.Into = parseList(c, func() ast.Variable { return c.parseVariable(ast.ScopeBare) })
	}
	return operation
}

func (c *cursor) parseSignal() ast.Command {
	signal := &ast.Signal{IsResignal: c.Advance().Is("resignal")}
	if !signal.IsResignal || !c.IsAtEnd() && !c.Token.Is("set") {
		signal.Condition = c.parseCondition()
	}
	if c.Accept("set") {
		isAssigned := map[ast.Variable]bool{}
		signal.Items = parseList(c, func() ast.Assignment {
			item := c.parseAssignment(ast.ScopeBare)
			if isAssigned[item.Variable] {
				c.Fail(&sqlerror.Error{Number: sqlerror.DuplicateSignalSet, SQLState: "42000", Message: "Duplicate condition information item '" + item.Name + "'"})
			}
			isAssigned[item.Variable] = true
			return item
		})
	}
	return signal
}
