package proxy

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/sysvar"
)

// change is what a command does to a flag of the session.
type change uint8

const (
	unchanged change = iota
	set
	cleared
)

func (c change) applyTo(flag bool) bool { return c == set || flag && c == unchanged }

// effects are what the text of a command shows of its effect on the session.
type effects struct {
	text string
	// digest is zero until a rehearsal needs it.
	digest Digest
	// isShadowValidated says that the command has only statements that can be planned, which excludes those with passwords.
	isShadowValidated bool
	// database is the argument of USE, or empty.
	database        string
	systemVariables []string
	temporaryTables map[string]change
	// tableLocks stands for LOCK TABLES, which the start of a transaction releases, otherLocks for FLUSH and HANDLER, and instanceLock for LOCK INSTANCE.
	tableLocks, otherLocks, instanceLock change
	// nextTransaction stands for SET TRANSACTION without a scope.
	nextTransaction change
	// savepoint is cleared by the end of the transaction.
	savepoint change
	// namesSavepoint stands for ROLLBACK TO and RELEASE SAVEPOINT, and writesRows for INSERT, UPDATE, DELETE and REPLACE.
	namesSavepoint, writesRows bool
	// namedLockDelta applies after releasesAllLocks.
	namedLockDelta           int
	releasesAllLocks         bool
	setsRole, setsRandomSeed bool
	preparesByName           bool
	mayRenameTable           bool
	// executesByName stands for EXECUTE, and callsProcedure for CALL. Their text does not show what they execute.
	executesByName, callsProcedure bool
	// changesParsing says that the database, sql_mode or a character set may change.
	changesParsing bool
	// readsDiagnostics says that the command only reports on the previous one.
	readsDiagnostics bool
	// readsRowCount and readsFoundRows stand for calls that report on an earlier command, and hasSelect for a statement that replaces the latter.
	readsRowCount, readsFoundRows, hasSelect bool
	// readsWarnings says that the first statement reads the warnings of an earlier command, or their count.
	readsWarnings   bool
	isKill, isAdmin bool
	// mayReadUngated requires CheckClusterRead. needsConfirmedRoute is for statements that can have effects or send results before that.
	mayReadUngated, needsConfirmedRoute bool
	control                             transactionControl
	hasSeveralStatements                bool
	// expressionLevels has a bit for each open parenthesis, the innermost lowest. It is set until a SELECT follows.
	expressionLevels uint64
}

func analyzeText(text string, mode lexer.Mode) (found effects) {
	found.text = text
	cursor := lexer.NewCursor(text, mode)
	found.isKill, found.isAdmin, found.readsDiagnostics = cursor.Token.Is("KILL"), cursor.Token.Is("TRANSLOAD"), isDiagnosticsQuery(cursor)
	found.readsWarnings = cursor.Token.Is("GET") || cursor.Token.Is("SHOW") && slices.ContainsFunc([]string{"WARNINGS", "ERRORS", "COUNT"}, cursor.Peek().Is)
	found.control, found.isShadowValidated = classifyControl(cursor), true
	for isFirst := true; cursor.Token.Kind != lexer.End; isFirst = false {
		if !isFirst {
			found.hasSeveralStatements, found.control, found.isAdmin = true, controlOpaque, false
		}
		found.analyzePlacement(cursor)
		found.isShadowValidated = found.isShadowValidated && (cursor.IsAt("SELECT", "INSERT", "UPDATE", "DELETE", "REPLACE", "WITH", "(", "TABLE", "VALUES", "CALL", "DO", "XA", "HANDLER") ||
			cursor.Token.Is("SET") && !slices.ContainsFunc([]string{"PASSWORD", "ROLE", "DEFAULT"}, cursor.Peek().Is))
		isSet := cursor.Token.Is("SET")
		found.analyzeKeywords(cursor, mode)
		for cursor.Token.Kind != lexer.End && !cursor.Accept(";") {
			found.analyzeToken(&cursor, isSet)
		}
	}
	return found
}

// IsShadowValidated reports whether a rehearsal covers the statements of text.
func IsShadowValidated(text string, mode lexer.Mode) bool {
	return analyzeText(text, mode).isShadowValidated
}

// analyzePlacement decides how the route is confirmed for a statement on the cluster. The gate covers the writes of rows.
func (e *effects) analyzePlacement(cursor lexer.Cursor) {
	switch {
	case cursor.IsAt("INSERT", "UPDATE", "DELETE", "REPLACE", "LOAD", "BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT", "RELEASE", "START", "UNLOCK", "DEALLOCATE", ";"):
	case cursor.IsAt("SELECT", "WITH", "(", "TABLE", "VALUES", "DO", "SHOW", "EXPLAIN", "DESCRIBE", "DESC", "USE"),
		cursor.Token.Is("SET") && !cursor.Peek().Is("PASSWORD") && !cursor.Peek().Is("DEFAULT"):
		e.mayReadUngated = true
	default:
		e.needsConfirmedRoute = true
	}
}

func (e *effects) analyzeKeywords(cursor lexer.Cursor, mode lexer.Mode) {
	switch {
	case cursor.Accept("ROLLBACK", "TO"), cursor.Accept("ROLLBACK", "WORK", "TO"), cursor.Accept("RELEASE", "SAVEPOINT"):
		e.namesSavepoint = true
	case cursor.IsAt("COMMIT", "ROLLBACK"):
		e.nextTransaction, e.savepoint = cleared, cleared
	case cursor.IsAt("INSERT", "UPDATE", "DELETE", "REPLACE"):
		e.nextTransaction, e.writesRows = cleared, true
	case cursor.IsAt("SELECT", "WITH", "(", "TABLE", "VALUES", "SHOW", "DESCRIBE", "DESC"):
		e.hasSelect = true
	case cursor.IsAt("SAVEPOINT"):
		e.savepoint = set
	case cursor.Accept("SET", "TRANSACTION"):
		e.nextTransaction = set
	case cursor.Accept("SET", "ROLE"):
		e.setsRole = true
	case cursor.Accept("BEGIN"), cursor.Accept("START", "TRANSACTION"):
		e.tableLocks = cleared
	case cursor.Accept("USE"):
		e.changesParsing, e.database = true, strings.Clone(cursor.Token.Unquote(mode))
	case cursor.Accept("PREPARE"):
		e.preparesByName = true
	case cursor.Accept("EXECUTE"):
		e.executesByName = true
	case cursor.Accept("CALL"):
		e.callsProcedure = true
	case cursor.Accept("LOCK", "INSTANCE"):
		e.instanceLock = set
	case cursor.Accept("UNLOCK", "INSTANCE"):
		e.instanceLock = cleared
	case cursor.Accept("LOCK"):
		e.tableLocks = set
	case cursor.Accept("UNLOCK"):
		e.tableLocks, e.otherLocks = cleared, cleared
	case cursor.IsAt("FLUSH", "HANDLER"):
		for ; cursor.Token.Kind != lexer.End && !cursor.Token.Is(";"); cursor.Advance() {
			if cursor.IsAt("LOCK", "EXPORT", "OPEN") {
				e.otherLocks = set
			}
		}
	case cursor.Accept("CREATE", "TEMPORARY", "TABLE"):
		cursor.Accept("IF", "NOT", "EXISTS")
		e.changeTemporaryTable(&cursor, mode, set)
	case cursor.Accept("DROP", "TEMPORARY", "TABLE"), cursor.Accept("DROP", "TABLE"), cursor.Accept("DROP", "TEMPORARY", "TABLES"), cursor.Accept("DROP", "TABLES"):
		cursor.Accept("IF", "EXISTS")
		for hasNext := true; hasNext; hasNext = cursor.Accept(",") {
			e.changeTemporaryTable(&cursor, mode, cleared)
		}
	}
}

func (e *effects) changeTemporaryTable(cursor *lexer.Cursor, mode lexer.Mode, applied change) {
	name := cursor.Advance()
	if cursor.Accept(".") {
		name = cursor.Advance()
	}
	if e.temporaryTables == nil {
		e.temporaryTables = map[string]change{}
	}
	e.temporaryTables[strings.Clone(name.Unquote(mode))] = applied
}

// analyzeToken consumes one token.
func (e *effects) analyzeToken(cursor *lexer.Cursor, isSet bool) {
	startsAssignment := cursor.Previous.Is("SET") || cursor.Previous.Is(",")
	token := cursor.Advance()
	switch next := cursor.Token; {
	case token.Is("("):
		e.expressionLevels = e.expressionLevels<<1 | 1
	case token.Is(")"):
		e.expressionLevels >>= 1
	case token.Is("SELECT"):
		e.expressionLevels &^= 1
	case token.Is("@") && isAtWarningVariable(*cursor):
		e.readsWarnings = e.readsWarnings || !e.hasSeveralStatements
	case token.Kind != lexer.Word:
	case next.Text == "(" && token.Is("GET_LOCK"):
		e.namedLockDelta++
	case next.Text == "(" && token.Is("RELEASE_LOCK"):
		e.namedLockDelta--
	case next.Text == "(" && token.Is("RELEASE_ALL_LOCKS"):
		e.releasesAllLocks, e.namedLockDelta = true, 0
	case next.Text == "(" && token.Is("ROW_COUNT"):
		e.readsRowCount = e.readsRowCount || !e.hasSeveralStatements
	case next.Text == "(" && token.Is("FOUND_ROWS"):
		e.readsFoundRows = e.readsFoundRows || !e.hasSeveralStatements || !e.hasSelect
	case token.Is("RENAME"):
		e.mayRenameTable = true
	case token.Is("FROM") && e.expressionLevels&1 == 0 && isAtTableName(*cursor), token.Is("JOIN") && isAtTableName(*cursor):
		e.nextTransaction = cleared
	case isSet:
		name := strings.ToLower(token.Text)
		if name == "names" || name == "sql_mode" || strings.HasPrefix(name, "char") && startsAssignment || strings.HasPrefix(name, "character_set_") || strings.HasPrefix(name, "collation_") {
			e.changesParsing = true
		}
		e.setsRandomSeed = e.setsRandomSeed || name == "rand_seed1" || name == "rand_seed2"
		if (next.Text == "=" || next.Text == ":=") && sysvar.Lookup(name) != nil {
			e.systemVariables = append(e.systemVariables, strings.Clone(name))
		}
	}
}

// isAtTableName follows FROM or JOIN.
func isAtTableName(cursor lexer.Cursor) bool {
	for cursor.Token.Is("(") {
		cursor.Advance()
	}
	return !cursor.IsAt("DUAL", "SELECT", "WITH", "VALUES")
}
