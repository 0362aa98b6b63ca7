package effects

import (
	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/sql/lexer"
)

// keywordKinds has the kind of a statement by its first token. FromTokens corrects it where later tokens matter.
var keywordKinds = map[string]Kind{
	"select": KindSelect, "with": KindSelect, "(": KindSelect, "table": KindSelect, "values": KindSelect, "do": KindDo,
	"insert": KindWrite, "update": KindWrite, "delete": KindWrite, "replace": KindWrite, "load": KindWrite, "set": KindSet,
	"begin": KindBegin, "commit": KindCommit, "rollback": KindRollback, "savepoint": KindSavepoint, "release": KindReleaseSavepoint, "xa": KindXA,
	"call": KindCall, "prepare": KindPrepare, "execute": KindExecute, "deallocate": KindDeallocate, "use": KindUse,
	"show": KindShow, "explain": KindExplain, "describe": KindExplain, "desc": KindExplain,
	"get": KindGetDiagnostics, "signal": KindSignal, "resignal": KindSignal,
	"create": KindDDL, "alter": KindDDL, "drop": KindDDL, "rename": KindDDL, "truncate": KindDDL, "grant": KindAccount, "revoke": KindAccount,
	"lock": KindLockTables, "unlock": KindUnlockTables, "handler": KindHandler, "kill": KindKill, "transload": KindNodeLocal, ";": KindEmpty,
}

// FromTokens classifies the statement at cursor, which may be one that only MySQL accepts. It derives Kind, Chains and the options
// of KindBegin, and agrees with FromTree on those.
func FromTokens(cursor lexer.Cursor) Set {
	set := Set{Kind: lexer.LookupToken(keywordKinds, cursor.Token)}
	if (set.Kind == KindSelect || set.Kind == KindWrite) && !cursor.IsAt("WITH", "LOAD") {
		return set
	}
	switch keyword := cursor.Advance(); {
	case keyword.Is("WITH"):
		set.Kind = classifyWith(&cursor)
	case keyword.Is("FLUSH"):
		set.Kind = classifyFlush(&cursor)
	case keyword.Is("LOAD") && cursor.IsAt("INDEX"):
		set.Kind = KindOther
	case set.Kind == KindBegin, keyword.Is("START") && cursor.IsAt("TRANSACTION"):
		for set.Kind = KindBegin; !cursor.IsAtEnd(); cursor.Advance() {
			set.ReadOnly, set.ReadWrite = set.ReadOnly || cursor.IsAt("ONLY"), set.ReadWrite || cursor.IsAt("WRITE")
			set.ConsistentSnapshot = set.ConsistentSnapshot || cursor.IsAt("SNAPSHOT")
		}
	case set.IsTransactionEnd():
		cursor.Accept("WORK")
		if set.Chains = cursor.Accept("AND", "CHAIN"); cursor.IsAt("TO") {
			set.Kind = KindRollbackToSavepoint
		}
	case set.Kind == KindSet && cursor.IsAt("ROLE"):
		set.Kind = KindSetRole
	case set.Kind == KindSet && cursor.IsAt("PASSWORD", "DEFAULT"), set.Kind == KindDDL && !keyword.Is("TRUNCATE") && cursor.IsAt("USER", "ROLE"):
		set.Kind = KindAccount
	case keyword.Is("DROP") && cursor.IsAt("PREPARE"):
		set.Kind = KindDeallocate
	case (keyword.Is("CREATE") || keyword.Is("DROP")) && cursor.IsAt("TEMPORARY"):
		set.Kind = KindTemporaryDDL
	case set.Kind == KindShow && cursor.IsAt("COUNT"): // SHOW COUNT(*) WARNINGS is SELECT @@warning_count.
		set.Kind = KindSelect
	case set.Kind == KindExplain && !isAtExplainedStatement(&cursor):
		set.Kind = KindShow
	case set.Kind == KindLockTables && cursor.IsAt("INSTANCE"):
		set.Kind = KindLockInstance
	case set.Kind == KindUnlockTables && cursor.IsAt("INSTANCE"):
		set.Kind = KindUnlockInstance
	}
	return set
}

// classifyWith finds the keyword that follows the last common table expression.
func classifyWith(cursor *lexer.Cursor) Kind {
	for depth := cursor.ParenthesisDepth; !cursor.IsAtEnd(); cursor.Advance() {
		if cursor.ParenthesisDepth == depth && cursor.Previous.Is(")") && !cursor.IsAt("AS", ",") {
			break
		}
	}
	return generic.IfElse(cursor.IsAt("UPDATE", "DELETE"), KindWrite, KindSelect)
}

func classifyFlush(cursor *lexer.Cursor) Kind {
	cursor.AcceptAny("LOCAL", "NO_WRITE_TO_BINLOG")
	if cursor.IsAt("LOGS", "BINARY") {
		return KindFlushLogs
	} else if cursor.AcceptAny("TABLES", "TABLE") == "" {
		return KindOther
	} else if cursor.IsAt("WITH") {
		return KindGlobalReadLock
	}
	for !cursor.IsAtEnd() && !cursor.IsAt("WITH", "FOR") {
		cursor.Advance()
	}
	return generic.IfElse(cursor.IsAtEnd(), KindOther, KindLockTables)
}

// isAtExplainedStatement is false at the table name of DESCRIBE or EXPLAIN.
func isAtExplainedStatement(cursor *lexer.Cursor) bool {
	next := cursor.Peek()
	return cursor.Token.IsReserved() || cursor.IsAt("(") || next.Is("=") || cursor.IsAt("EXTENDED", "PARTITIONS") && next.IsReserved()
}
