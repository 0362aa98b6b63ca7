package parser

import (
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

// Statement is the first statement of a text.
type Statement struct {
	Command ast.Command
	Text    string
	// TokenCount omits commas and parentheses.
	ParameterCount, TokenCount int
}

// Parse parses the first statement of text. It returns the text after the statement's semicolon, or "" if that has no tokens.
// It calls reserveTokens, unless nil, while the tree grows, and fails with its error.
func Parse(text string, mode Mode, reserveTokens func(tokenCount int) error) (Statement, string, error) {
	c := newCursor(text, mode)
	c.reserveTokens = reserveTokens
	return c.parseFirstStatement()
}

func (c *cursor) parseFirstStatement() (Statement, string, error) {
	text := c.text
	if c.Err() == nil && strings.Trim(text, " \t\r\n;") == "" {
		return Statement{}, "", sqlerror.New(sqlerror.EmptyQuery, "Query was empty")
	}
	parsed := c.parseCommand()
	if !c.IsAtEnd() || len(c.spans) > 0 {
		c.FailSyntax()
	}
	if c.Err() != nil {
		return Statement{}, "", c.Err()
	}
	statement := Statement{Command: parsed, Text: strings.TrimSpace(text[:c.Token.Offset]), ParameterCount: c.parameterCount, TokenCount: c.TokenCount}
	remainder := text[c.Token.EndOffset():]
	for c.Token.Is(";") {
		c.Advance()
	}
	if c.Token.Kind == lexer.End && c.Err() == nil {
		remainder = ""
	}
	return statement, remainder, nil
}

func (c *cursor) parseCommand() ast.Command {
	switch {
	case c.IsAtEnd():
		return &ast.Empty{}
	case c.Accept("begin"):
		c.Accept("work")
		return &ast.Begin{}
	case c.Accept("start", "transaction"):
		return c.parseTransactionOptions()
	case c.Accept("savepoint"):
		return &ast.Savepoint{Operation: ast.SavepointCreate, Name: c.parseLowercaseIdentifier()}
	case c.Accept("release", "savepoint"):
		return &ast.Savepoint{Operation: ast.SavepointRelease, Name: c.parseLowercaseIdentifier()}
	case c.Accept("rollback", "to"), c.Accept("rollback", "work", "to"):
		c.Accept("savepoint")
		return &ast.Savepoint{Operation: ast.SavepointRollback, Name: c.parseLowercaseIdentifier()}
	case c.IsAt("commit", "rollback"):
		return c.parseEndTransaction()
	case c.Accept("use"):
		return &ast.Use{Database: c.parseDatabaseName()}
	case c.Accept("call"):
		return c.parseCall()
	case c.Accept("prepare"):
		prepare := &ast.Prepare{Name: c.parseLowercaseIdentifier()}
		c.Expect("from")
		prepare.Text = c.buildExpressionQuery(c.parsePreparedText)
		return prepare
	case c.Accept("execute"):
		execute := &ast.Execute{Name: c.parseLowercaseIdentifier()}
		if c.Accept("using") {
			execute.Arguments = parseList(c, func() ast.Variable { return c.parseVariable(ast.ScopeBare) })
		}
		return execute
	case c.Accept("deallocate", "prepare"), c.Accept("drop", "prepare"):
		return &ast.Deallocate{Name: c.parseLowercaseIdentifier()}
	case c.Accept("set"):
		return c.parseSet()
	case c.IsAt("create", "alter", "drop", "rename", "truncate"):
		return c.parseDDL()
	case c.Accept("lock", "tables"), c.Accept("lock", "table"):
		return &ast.LockTables{Locks: parseList(c, c.parseTableLock)}
	case c.Accept("unlock", "tables"), c.Accept("unlock", "table"):
		return &ast.UnlockTables{}
	case c.Accept("flush"):
		return c.parseFlush()
	case c.Accept("get"):
		return c.parseGetDiagnostics()
	case c.IsAt("signal", "resignal"):
		return c.parseSignal()
	case c.IsAt("show", "describe", "desc", "explain"):
		return c.parseShow()
	case c.IsAt("analyze", "optimize", "check", "repair"):
		return c.parseMaintenance()
	case c.IsAt("xa", "handler", "checksum", "install", "uninstall", "change", "start", "stop", "reset", "purge", "binlog",
		"cache", "clone", "import", "help", "lock", "unlock", "restart", "shutdown", "grant", "revoke"), c.Token.Is("load") && !c.Peek().Is("data"):
		c.Fail(sqlerror.NewUnsupported("%s", strings.ToUpper(strings.TrimSpace(c.Token.Text+" "+c.Peek().Text))))
		return nil
	}
	return c.parseQuery()
}

func (c *cursor) parseCall() ast.Command {
	call := &ast.ProcedureCall{Procedure: c.parseProgramName()}
	if c.Accept("(", ")") || !c.Accept("(") {
		return call
	}
	call.Arguments = parseList(c, func() ast.Argument {
		var argument ast.Argument
		if ahead := *c; ahead.Token.Kind != lexer.String {
			if variable := ahead.parseVariable(ast.ScopeBare); ahead.IsAt(",", ")") {
				argument.Variable = &variable
			}
		}
		argument.Value = c.parseExpressionQuery()
		_, argument.IsPlaceholder = getValue(argument.Value).(*ast.Parameter)
		return argument
	})
	c.Expect(")")
	return call
}

func (c *cursor) parseTransactionOptions() ast.Command {
	begin := &ast.Begin{}
	for hasOption := !c.IsAtEnd(); hasOption; hasOption = c.Accept(",") {
		switch {
		case !begin.ReadWrite && c.Accept("read", "only"):
			begin.ReadOnly = true
		case !begin.ReadOnly && c.Accept("read", "write"):
			begin.ReadWrite = true
		default:
			c.Expect("with", "consistent", "snapshot")
			begin.ConsistentSnapshot = true
		}
	}
	return begin
}

func (c *cursor) parseEndTransaction() ast.Command {
	end := &ast.EndTransaction{Commit: c.Advance().Is("commit")}
	c.Accept("work")
	end.Chain = c.Accept("and", "chain")
	c.Accept("and", "no", "chain")
	c.Accept("no", "release")
	if c.Token.Is("release") {
		c.Fail(sqlerror.NewUnsupported("COMMIT or ROLLBACK with RELEASE"))
	}
	return end
}

// parseDDL finds the end of a schema change. Only the body of a stored program can contain a semicolon.
func (c *cursor) parseDDL() ast.Command {
	maintenance := c.peekPartitionMaintenance()
	start := c.Cursor
	var program *ast.Program
	if c.isAtProgramDefinition() {
		program = c.parseProgramDefinition()
	} else if c.skipWithParameters(); c.parameterCount > 0 {
		c.Fail(sqlerror.NewUnsupported("placeholders in a schema change"))
	}
	isTemporary := start.IsAt("create", "drop") && start.Peek().Is("temporary")
	return &ast.DDL{Text: c.GetTextSince(start), Program: program, IsTemporary: isTemporary, PartitionMaintenance: maintenance}
}

// peekPartitionMaintenance returns nil unless c is at ALTER TABLE with ANALYZE, CHECK, OPTIMIZE or REPAIR PARTITION.
func (c *cursor) peekPartitionMaintenance() *ast.Maintenance {
	ahead := *c
	if !ahead.Accept("alter", "table") {
		return nil
	}
	name := ahead.parseName()
	if operation := ahead.AcceptAny("analyze", "check", "optimize", "repair"); operation != "" && ahead.IsAt("partition") {
		return &ast.Maintenance{Operation: operation, Tables: []ast.Name{name}, IsForPartitions: true}
	}
	return nil
}

func (c *cursor) parseTableLock() ast.TableLock {
	lock := ast.TableLock{Table: c.parseFoldedName()}
	if c.Accept("as") || !c.IsAt("read", "write", "low_priority") {
		c.parseIdentifier()
	}
	if c.Accept("read") {
		c.Accept("local")
		return lock
	}
	c.Accept("low_priority")
	c.Expect("write")
	lock.Write = true
	return lock
}

func (c *cursor) parseFlush() ast.Command {
	_ = c.Accept("local") || c.Accept("no_write_to_binlog")
	if c.Accept("logs") || c.Accept("binary", "logs") {
		return &ast.Flush{RotatesBinlog: true}
	}
	if !c.Accept("tables") && !c.Accept("table") {
		if !c.IsAt("privileges", "status", "hosts", "user_resources", "optimizer_costs") {
			c.Fail(sqlerror.NewUnsupported("FLUSH %s", strings.ToUpper(c.skipUntil())))
		}
		c.Advance()
		return &ast.Flush{}
	}
	var locks []ast.TableLock
	if !c.IsAtEnd() && !c.Token.Is("with") {
		locks = parseList(c, func() ast.TableLock { return ast.TableLock{Table: c.parseFoldedName()} })
	}
	readLock := c.Accept("with", "read", "lock")
	if readLock && locks != nil {
		return &ast.LockTables{Locks: locks, IsFlush: true}
	}
	return &ast.Flush{ReadLock: readLock}
}

func (c *cursor) parseMaintenance() ast.Command {
	maintenance := &ast.Maintenance{Operation: strings.ToLower(c.Advance().Text)}
	_ = c.Accept("local") || c.Accept("no_write_to_binlog")
	if !c.Accept("tables") {
		c.Expect("table")
	}
	maintenance.Tables = parseList(c, c.parseFoldedName)
	for maintenance.Operation != "analyze" && c.AcceptAny("quick", "fast", "medium", "extended", "changed", "for", "upgrade") != "" {
	}
	if !c.IsAtEnd() {
		c.Fail(sqlerror.NewUnsupported("%s TABLE with options", strings.ToUpper(maintenance.Operation)))
	}
	return maintenance
}
