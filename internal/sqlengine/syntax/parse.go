package syntax

import (
	"strings"

	"github.com/transload/transload/internal/sqlerror"
)

// Statement is the first statement of a text.
type Statement struct {
	Command        Command
	Text           string
	ParameterCount int
}

// Parse parses the first statement of text. It returns the text after the statement's semicolon, or "" if that has no tokens.
func Parse(text string, mode Mode) (Statement, string, error) {
	c := newCursor(text, mode)
	if c.err == nil && strings.Trim(text, " \t\r\n;") == "" {
		return Statement{}, "", sqlerror.New(1065, "Query was empty")
	}
	parsed := c.parseCommand()
	if !c.isAtStatementEnd() {
		c.failSyntax()
	}
	if c.err != nil {
		return Statement{}, "", c.err
	}
	statement := Statement{Command: parsed, Text: strings.TrimSpace(text[:c.token.Offset]), ParameterCount: c.parameterCount}
	remainder := text[c.token.End():]
	for c.token.Is(";") {
		c.token = c.lexer.Next()
	}
	if c.token.Kind == TokenEnd {
		remainder = ""
	}
	return statement, remainder, nil
}

func (c *cursor) parseCommand() Command {
	switch {
	case c.isAtStatementEnd():
		return &Empty{}
	case c.accept("begin"):
		c.accept("work")
		return &Begin{}
	case c.accept("start", "transaction"):
		return c.parseTransactionOptions()
	case c.accept("savepoint"):
		return &Savepoint{Operation: SavepointCreate, Name: c.parseLowercaseIdentifier()}
	case c.accept("release", "savepoint"):
		return &Savepoint{Operation: SavepointRelease, Name: c.parseLowercaseIdentifier()}
	case c.accept("rollback", "to"), c.accept("rollback", "work", "to"):
		c.accept("savepoint")
		return &Savepoint{Operation: SavepointRollback, Name: c.parseLowercaseIdentifier()}
	case c.isAtAny("commit", "rollback"):
		return c.parseEndTransaction()
	case c.accept("use"):
		return &Use{Database: c.parseIdentifier()}
	case c.accept("call"):
		return c.parseCall()
	case c.accept("prepare"):
		prepare := &Prepare{Name: c.parseLowercaseIdentifier()}
		c.expect("from")
		prepare.Text = c.parseExpressionUntil()
		return prepare
	case c.accept("execute"):
		execute := &Execute{Name: c.parseLowercaseIdentifier()}
		if c.accept("using") {
			execute.Arguments = parseList(c, func() Variable { return c.parseVariable(ScopeBare) })
		}
		return execute
	case c.accept("deallocate", "prepare"), c.accept("drop", "prepare"):
		return &Deallocate{Name: c.parseLowercaseIdentifier()}
	case c.accept("set"):
		return c.parseSet()
	case c.isAtAny("create", "alter", "drop", "rename", "truncate"):
		return c.parseDDL()
	case c.accept("lock", "tables"), c.accept("lock", "table"):
		return &LockTables{Locks: parseList(c, c.parseTableLock)}
	case c.accept("unlock", "tables"), c.accept("unlock", "table"):
		return &UnlockTables{}
	case c.accept("flush"):
		return c.parseFlush()
	case c.isAtAny("signal", "resignal"):
		return c.parseSignal()
	case c.isAtAny("show", "describe", "desc", "explain"):
		return c.parseShow()
	case c.isAtAny("analyze", "optimize", "check"):
		return c.parseMaintenance()
	case c.isAtAny("xa", "handler", "checksum", "repair", "install", "uninstall", "change", "start", "stop", "reset", "purge", "binlog",
		"cache", "clone", "import", "help", "get", "lock", "unlock", "restart", "shutdown"):
		c.fail(sqlerror.NewUnsupported("%s", strings.ToUpper(strings.TrimSpace(c.token.Text+" "+c.peek().Text))))
		return nil
	}
	return c.parseQuery()
}

func (c *cursor) parseCall() Command {
	call := &Call{Procedure: c.parseName()}
	if c.accept("(", ")") || !c.accept("(") {
		return call
	}
	call.Arguments = parseList(c, func() Argument {
		var argument Argument
		if ahead := *c; ahead.token.Kind != TokenString {
			if variable := ahead.parseVariable(ScopeBare); ahead.isAtAny(",", ")") {
				argument.Variable = &variable
			}
		}
		argument.Value = c.parseExpressionUntil(",", ")")
		return argument
	})
	c.expect(")")
	return call
}

func (c *cursor) parseTransactionOptions() Command {
	begin := &Begin{}
	for hasOption := !c.isAtStatementEnd(); hasOption; hasOption = c.accept(",") {
		switch {
		case !begin.ReadWrite && c.accept("read", "only"):
			begin.ReadOnly = true
		case !begin.ReadOnly && c.accept("read", "write"):
			begin.ReadWrite = true
		default:
			c.expect("with", "consistent", "snapshot")
			begin.ConsistentSnapshot = true
		}
	}
	return begin
}

func (c *cursor) parseEndTransaction() Command {
	end := &EndTransaction{Commit: c.advance().Is("commit")}
	c.accept("work")
	end.Chain = c.accept("and", "chain")
	c.accept("and", "no", "chain")
	c.accept("no", "release")
	if c.token.Is("release") {
		c.fail(sqlerror.NewUnsupported("COMMIT or ROLLBACK with RELEASE"))
	}
	return end
}

// parseDDL finds the end of a schema change. Only the body of a stored program can contain a semicolon.
func (c *cursor) parseDDL() Command {
	first := c.token
	if c.isAtProgramDefinition() {
		c.parseProgramDefinition()
	} else {
		c.skipUntil()
	}
	text := c.getTextSince(first)
	if err := checkNesting(text, c.lexer.mode); err != nil {
		c.fail(err)
	}
	return &DDL{Text: text}
}

func (c *cursor) parseTableLock() TableLock {
	lock := TableLock{Table: c.parseName()}
	if c.accept("as") || !c.isAtAny("read", "write", "low_priority") {
		c.parseIdentifier()
	}
	if c.accept("read") {
		c.accept("local")
		return lock
	}
	c.accept("low_priority")
	c.expect("write")
	lock.Write = true
	return lock
}

func (c *cursor) parseFlush() Command {
	_ = c.accept("local") || c.accept("no_write_to_binlog")
	if !c.accept("tables") && !c.accept("table") {
		if !c.isAtAny("privileges", "status", "hosts", "user_resources", "optimizer_costs") {
			c.fail(sqlerror.NewUnsupported("FLUSH %s", strings.ToUpper(c.skipUntil())))
		}
		c.advance()
		return &Flush{}
	}
	var locks []TableLock
	if !c.isAtStatementEnd() && !c.token.Is("with") {
		locks = parseList(c, func() TableLock { return TableLock{Table: c.parseName()} })
	}
	readLock := c.accept("with", "read", "lock")
	if readLock && locks != nil {
		return &LockTables{Locks: locks}
	}
	return &Flush{ReadLock: readLock}
}

func (c *cursor) parseMaintenance() Command {
	maintenance := &Maintenance{Operation: strings.ToLower(c.advance().Text)}
	_ = c.accept("local") || c.accept("no_write_to_binlog")
	if !c.accept("tables") {
		c.expect("table")
	}
	maintenance.Tables = parseList(c, c.parseName)
	if !c.isAtStatementEnd() {
		c.fail(sqlerror.NewUnsupported("%s TABLE with options", strings.ToUpper(maintenance.Operation)))
	}
	return maintenance
}
