package effects

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/sysvar"
)

// Change is what a command does to a flag of the session.
type Change uint8

// The changes of a flag.
const (
	Unchanged Change = iota
	Acquired
	Released
)

// ApplyTo returns the value of flag after the change.
func (c Change) ApplyTo(flag bool) bool { return c == Acquired || flag && c == Unchanged }

// Command is what the tokens of one or more statements show of their effects on the session. Each Change is that of the last
// statement that has one.
type Command struct {
	// First is the result of FromTokens for the first statement.
	First                Set
	HasSeveralStatements bool
	// Database is the argument of USE, or empty.
	Database        string
	SystemVariables []string
	TemporaryTables map[string]Change
	// TableLocks are those of KindLockTables.
	TableLocks, GlobalReadLock, InstanceLock Change
	// NextTransaction stands for characteristics that apply only to the next transaction.
	NextTransaction Change
	// Savepoint is released by the end of the transaction.
	Savepoint Change
	// NamedLockDelta applies after ReleasesAllLocks. HandlerDelta counts HANDLER OPEN minus HANDLER CLOSE.
	NamedLockDelta, HandlerDelta int
	ReleasesAllLocks             bool
	SetsRandomSeed               bool
	MayRenameTable               bool
	// IsSetTransaction stands for SET TRANSACTION without a scope, and MaySetCharacteristics for any SET that names a characteristic.
	IsSetTransaction, MaySetCharacteristics bool
	// ChangesParsing is true if the database, sql_mode or a character set may change.
	ChangesParsing bool
	// ReadsOnlyDiagnostics is true if the command only reports on the previous one.
	ReadsOnlyDiagnostics bool
	// ReadsRowCount and ReadsFoundRows stand for calls that report on an earlier command.
	ReadsRowCount, ReadsFoundRows bool
	// ReplacesFoundRows is true only if every supported server replaces FOUND_ROWS().
	ReplacesFoundRows bool
	// ReadsWarnings is true if the first statement reads the warnings of an earlier command, or their count.
	ReadsWarnings bool

	// kinds has the bit 1<<Kind of each statement.
	kinds uint64
	// expressionLevels has a bit for each open parenthesis, the innermost lowest. It is set until a SELECT follows.
	expressionLevels uint64
}

// AnalyzeCommand scans the statements of text once, without parsing them.
func AnalyzeCommand(text string, mode lexer.Mode) (c Command) {
	cursor := lexer.NewCursor(text, mode)
	c.ReadsOnlyDiagnostics = isDiagnosticsQuery(cursor)
	c.ReadsWarnings = cursor.Token.Is("GET") || cursor.Token.Is("SHOW") && slices.ContainsFunc([]string{"WARNINGS", "ERRORS", "COUNT"}, cursor.Peek().Is)
	for cursor.Token.Kind != lexer.End {
		statement := FromTokens(cursor)
		if c.HasSeveralStatements = c.kinds != 0; !c.HasSeveralStatements {
			c.First = statement
		}
		c.kinds |= 1 << statement.Kind
		c.addStatement(&statement, cursor, mode)
		for cursor.Token.Kind != lexer.End && !cursor.Accept(";") {
			c.addToken(&cursor, statement.Kind)
		}
	}
	return c
}

func buildMask(kinds []Kind) (mask uint64) {
	for _, kind := range kinds {
		mask |= 1 << kind
	}
	return mask
}

// HasKind reports whether a statement of the command has one of kinds.
func (c *Command) HasKind(kinds ...Kind) bool { return c.kinds&buildMask(kinds) != 0 }

// HasOtherKind reports whether a statement of the command has none of kinds.
func (c *Command) HasOtherKind(kinds ...Kind) bool { return c.kinds&^buildMask(kinds) != 0 }

// addStatement takes a cursor at the first token of statement.
func (c *Command) addStatement(statement *Set, cursor lexer.Cursor, mode lexer.Mode) {
	switch statement.Kind {
	case KindSelect:
		c.ReplacesFoundRows = true
	case KindShow:
		c.ReplacesFoundRows = c.ReplacesFoundRows || !keepsFoundRows(&cursor)
	case KindWrite, KindAccount:
		c.NextTransaction = Released
	case KindCommit, KindRollback:
		if c.NextTransaction, c.Savepoint = Released, Released; statement.Chains {
			c.TableLocks = Released
		}
	case KindBegin:
		c.TableLocks = Released
	case KindSavepoint:
		c.Savepoint = Acquired
	case KindSet:
		if cursor.Accept("SET", "TRANSACTION") {
			c.NextTransaction, c.IsSetTransaction = Acquired, true
		}
	case KindUse:
		c.ChangesParsing, c.Database = true, strings.Clone(cursor.Peek().Unquote(mode))
	case KindLockTables:
		c.TableLocks = Acquired
	case KindGlobalReadLock:
		c.GlobalReadLock = Acquired
	case KindUnlockTables:
		c.TableLocks, c.GlobalReadLock = Released, Released
	case KindLockInstance:
		c.InstanceLock = Acquired
	case KindUnlockInstance:
		c.InstanceLock = Released
	case KindHandler:
		cursor.Advance()
		if advanceTableName(&cursor, mode); cursor.IsAt("OPEN") {
			c.HandlerDelta++
		} else if cursor.IsAt("CLOSE") {
			c.HandlerDelta--
		}
	case KindDDL:
		c.NextTransaction = Released
		c.addTemporaryTables(&cursor, mode)
	case KindTemporaryDDL:
		c.addTemporaryTables(&cursor, mode)
	default:
	}
}

// keepsFoundRows reports whether cursor is at a SHOW statement that MySQL does not execute as a query.
func keepsFoundRows(cursor *lexer.Cursor) bool {
	if !cursor.Accept("SHOW") {
		return false
	}
	cursor.Accept("FULL")
	return cursor.IsAt("WARNINGS", "ERRORS", "CREATE", "GRANTS", "PROCESSLIST", "ENGINE", "PRIVILEGES", "PROFILES",
		"BINARY", "BINLOG", "RELAYLOG", "MASTER", "SLAVE", "REPLICA", "REPLICAS")
}

func (c *Command) addTemporaryTables(cursor *lexer.Cursor, mode lexer.Mode) {
	addTable := func(change Change) {
		if c.TemporaryTables == nil {
			c.TemporaryTables = map[string]Change{}
		}
		c.TemporaryTables[strings.Clone(advanceTableName(cursor, mode))] = change
	}
	switch {
	case cursor.Accept("CREATE", "TEMPORARY", "TABLE"):
		cursor.Accept("IF", "NOT", "EXISTS")
		addTable(Acquired)
	case cursor.Accept("DROP", "TEMPORARY", "TABLE"), cursor.Accept("DROP", "TABLE"), cursor.Accept("DROP", "TEMPORARY", "TABLES"), cursor.Accept("DROP", "TABLES"):
		cursor.Accept("IF", "EXISTS")
		for hasNext := true; hasNext; hasNext = cursor.Accept(",") {
			addTable(Released)
		}
	}
}

// advanceTableName consumes a table's name, and returns it without its database.
func advanceTableName(cursor *lexer.Cursor, mode lexer.Mode) string {
	name := cursor.Advance()
	if cursor.Accept(".") {
		name = cursor.Advance()
	}
	return name.Unquote(mode)
}

// addToken consumes one token of a statement of the given kind.
func (c *Command) addToken(cursor *lexer.Cursor, kind Kind) {
	startsAssignment := kind == KindSet && (cursor.Previous.Is("SET") || cursor.Previous.Is(",") && cursor.ParenthesisDepth == 0)
	switch token := cursor.Advance(); {
	case token.Is("("):
		c.expressionLevels = c.expressionLevels<<1 | 1
	case token.Is(")"):
		c.expressionLevels >>= 1
	case token.Is("SELECT"):
		c.expressionLevels &^= 1
	case token.Is("@") && isAtWarningVariable(*cursor):
		c.ReadsWarnings = c.ReadsWarnings || !c.HasSeveralStatements
	case token.Is("@") && startsAssignment && cursor.IsAt("@") && slices.ContainsFunc(characteristicVariables, unquoteName(cursor.Peek()).Is):
		c.NextTransaction = Acquired
	case !token.IsName():
	case cursor.Token.Text == "(" && c.addCall(unquoteName(token)):
	case token.Is("RENAME"):
		c.MayRenameTable = true
	case token.Is("FROM") && kind != KindPrepare && c.expressionLevels&1 == 0 && isAtTableName(*cursor),
		token.Is("JOIN") && isAtTableName(*cursor), token.Is("TABLE") && kind == KindSelect:
		c.NextTransaction = Released
	case kind == KindSet:
		c.addSetWord(strings.ToLower(unquoteName(token).Text), startsAssignment, cursor.IsAt("=", ":="))
	}
}

// characteristicVariables apply only to the next transaction if SET names them with "@@" and without a scope.
var characteristicVariables = []string{"transaction_isolation", "transaction_read_only", "tx_isolation", "tx_read_only"}

// addCall reports whether a call of the function name has an effect on the session.
func (c *Command) addCall(name lexer.Token) bool {
	switch {
	case name.Is("GET_LOCK"):
		c.NamedLockDelta++
	case name.Is("RELEASE_LOCK"):
		c.NamedLockDelta--
	case name.Is("RELEASE_ALL_LOCKS"):
		c.ReleasesAllLocks, c.NamedLockDelta = true, 0
	case name.Is("ROW_COUNT"):
		c.ReadsRowCount = c.ReadsRowCount || !c.HasSeveralStatements
	case name.Is("FOUND_ROWS"):
		c.ReadsFoundRows = c.ReadsFoundRows || !c.HasSeveralStatements || !c.ReplacesFoundRows
	default:
		return false
	}
	return true
}

// addSetWord takes each word of a SET statement, in lowercase.
func (c *Command) addSetWord(name string, startsAssignment, isAssigned bool) {
	if name == "names" || name == "sql_mode" || strings.HasPrefix(name, "char") && startsAssignment || strings.HasPrefix(name, "character_set_") || strings.HasPrefix(name, "collation_") {
		c.ChangesParsing = true
	}
	c.MaySetCharacteristics = c.MaySetCharacteristics || strings.HasPrefix(name, "transaction") || strings.HasPrefix(name, "tx_")
	c.SetsRandomSeed = c.SetsRandomSeed || name == "rand_seed1" || name == "rand_seed2"
	if isAssigned && sysvar.Lookup(name) != nil {
		c.SystemVariables = append(c.SystemVariables, strings.Clone(name))
	}
}

// unquoteName returns a quoted identifier as a word. MySQL accepts quotes around the names of variables and of most functions.
func unquoteName(token lexer.Token) lexer.Token {
	if token.Kind == lexer.QuotedIdentifier {
		token.Kind, token.Text = lexer.Word, token.Text[1:len(token.Text)-1]
	}
	return token
}

// isAtTableName follows FROM or JOIN.
func isAtTableName(cursor lexer.Cursor) bool {
	for cursor.Token.Is("(") {
		cursor.Advance()
	}
	return !cursor.IsAt("DUAL", "SELECT", "WITH", "VALUES")
}
