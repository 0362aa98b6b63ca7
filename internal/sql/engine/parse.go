package engine

import (
	"cmp"
	"context"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/plancache"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// NewMultipleStatementsError returns the error for a second statement where only one is allowed.
func NewMultipleStatementsError() error {
	return sqlerror.New(sqlerror.ParseError, "You have an error in your SQL syntax; only one statement is allowed here")
}

// GetLexerMode returns the session's quoting mode.
func (s *Session) GetLexerMode() lexer.Mode { return s.settings.SyntaxMode.Mode }

func (s *Session) getSyntaxMode() parser.Mode {
	mode := s.settings.SyntaxMode
	mode.NameCase, mode.RejectsSpacedCalls = s.GetNameCase(), !strings.Contains(s.settings.SQLMode, "IGNORE_SPACE")
	return mode
}

// Parse parses the first statement of text, for one execution. The remaining text is empty after the last statement.
func (s *Session) Parse(text string) (statement *Statement, remainder string, err error) {
	if instance, isShared := plancache.FindInstance(s.engine.statements, text, s.getSyntaxMode(), s.convertLiteral); isShared {
		return &Statement{
			text: text, command: instance.Command, Effects: effects.FromTree(instance.Command),
			literals: instance.Parameters, columnNames: instance.ColumnNames, digestText: instance.DigestText,
		}, instance.Remainder, nil
	}
	if statement, remainder, err = s.parse(text); err == nil && statement.ParameterCount > 0 {
		err = sqlerror.New(sqlerror.ParseError, "You have an error in your SQL syntax; '?' is valid only in a prepared statement")
	}
	if err != nil {
		return nil, "", s.reportParseError(err)
	}
	return statement, remainder, nil
}

// Prepare returns the handle of text, which is one statement and may have placeholders.
func (s *Session) Prepare(text string) (*Statement, error) {
	if shared := s.engine.statements.FindPrepared(text, s.getSyntaxMode()); shared != nil {
		return s.newHandle(newStatement(shared, s.settings.SQLMode)), nil
	}
	statement, remainder, err := s.parse(text)
	if remainder != "" {
		err = NewMultipleStatementsError()
	}
	if err != nil {
		return nil, s.reportParseError(err)
	}
	return s.newHandle(statement), nil
}

func (s *Session) reportParseError(err error) error {
	s.ClearWarnings()
	return s.reportError(context.Background(), err)
}

func newStatement(parsed *parser.Statement, sqlMode string) *Statement {
	return &Statement{
		text: parsed.Text, tokenCount: parsed.TokenCount, ParameterCount: parsed.ParameterCount, sqlMode: sqlMode,
		command: parsed.Command, Effects: effects.FromTree(parsed.Command),
	}
}

// parse does not use the cache.
func (s *Session) parse(text string) (statement *Statement, remainder string, err error) {
	return s.parseInMode(text, s.settings.SQLMode, s.getSyntaxMode())
}

// parseInMode requires mode to be the parsed form of sqlMode.
func (s *Session) parseInMode(text, sqlMode string, mode parser.Mode) (statement *Statement, remainder string, err error) {
	memory := expression.MemoryAccount{Pool: &s.engine.memory}
	defer memory.Reset()
	err = s.runRecovering(func() error {
		parsed, rest, err := parser.Parse(text, mode, func(tokenCount int) error { return memory.Reserve(tokenCount * parser.TreeBytesPerToken) })
		if command, isDDL := parsed.Command.(*ast.DDL); isDDL && command.Program == nil { // Its tree is built later.
			err = cmp.Or(err, memory.Reserve(parsed.TokenCount*parser.TreeBytesPerToken))
		}
		statement, remainder = newStatement(&parsed, sqlMode), rest
		return err
	})
	return statement, remainder, err
}

var (
	literalTypes = [...]wire.Type{
		ast.LiteralInteger: wire.TypeInt64, ast.LiteralDecimal: wire.TypeDecimal, ast.LiteralFloat: wire.TypeFloat64,
		ast.LiteralString: wire.TypeVarChar, ast.LiteralBinary: wire.TypeVarBinary,
	}
	hexadecimalParameterType = expression.GetTextType(catalog.CollationBinary, sqlvalue.CoercibilityLiteral).With(binder.MarkBitLiteral)
)

// convertLiteral returns the parameter that stands for a literal, which plancache has found to be in range.
func (s *Session) convertLiteral(literal ast.Literal) (value sqlvalue.Value) {
	parameter := wire.NewValue(literalTypes[literal.Kind], sqlvalue.ViewBytes(literal.Value))
	if literal.Collation == catalog.CollationBinary {
		parameter.Type = wire.TypeVarBinary
	}
	value.Datum, value.Type, _ = expression.ConvertParameter(&expression.Context{State: &s.values}, parameter)
	if literal.Kind == ast.LiteralBinary {
		value.Type = hexadecimalParameterType
	}
	return value
}
