package reverse

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/statemachine"
)

// newTableKey identifies a table or a view, which share their names.
func newTableKey(name ddl.Name) catalog.ObjectKey {
	return catalog.ObjectKey{Kind: ddl.ObjectTable, Database: name.Database, Name: name.Name}
}

func describeObjects(keys []catalog.ObjectKey) string {
	names := make([]string, len(keys))
	for index, key := range keys {
		names[index] = catalog.QuoteQualifiedName(key.Database, key.Name)
	}
	return strings.Join(names, ", ")
}

// loggedChange is what a statement in the cluster's binlog changes. It has no targets for one on a database or an account.
type loggedChange struct {
	targets []catalog.ObjectKey
	// inputNames include the names, in lower case, of the tables from which the statement derives a definition or a privilege.
	inputNames []string
	// mayChangeChildren is true if the statement renames a table or a column, which foreign keys follow.
	mayChangeChildren bool
	// grant is the statement if it is a GRANT or a REVOKE.
	grant *binlog.Statement
	// changesAccounts is true for any account statement with USER or ROLE as its second word. altersAccounts is true if the first is ALTER.
	changesAccounts, altersAccounts bool
	// renamesAccounts is true for RENAME USER.
	renamesAccounts bool
}

func (c loggedChange) hasInput(key catalog.ObjectKey) bool {
	return key.Kind == ddl.ObjectTable && slices.Contains(c.inputNames, strings.ToLower(key.Name))
}

// isComparableAccountChange reports whether compareAccounts would find the absence of the statement's effect. It ignores most options of ALTER USER,
// so no account that such a statement names may exist, under any name that laterChanges have given it.
func (c loggedChange) isComparableAccountChange(applied *statemachine.State, laterChanges []loggedChange) bool {
	if !c.altersAccounts {
		return c.grant != nil || c.changesAccounts
	}
	names := slices.Clip(c.inputNames)
	for _, later := range laterChanges {
		if later.renamesAccounts && slices.ContainsFunc(later.inputNames, func(name string) bool { return slices.Contains(names, name) }) {
			names = append(names, later.inputNames...)
		}
	}
	set, err := accounts.Load(applied.Records)
	return err == nil && !slices.ContainsFunc(set.List(), func(account *accounts.Account) bool {
		return slices.Contains(names, strings.ToLower(account.User))
	})
}

func newLoggedChange(statement *binlog.Statement, nameCase catalog.NameCase) (change loggedChange) {
	session := source.NewDDLSession(statement, 0, nameCase)
	classification, _ := ddl.Classify(session, statement.SQL) // An invalid statement has no targets, and so is never skipped.
	for _, name := range classification.Targets {
		if classification.NamesTables() {
			change.targets = append(change.targets, newTableKey(name))
		} else if classification.Object.IsStoredProgram() {
			change.targets = append(change.targets, catalog.NewObjectKey(classification.Object, name.Database, name.Name))
		}
	}
	change.mayChangeChildren = classification.RenamesColumns || classification.Action == ddl.ActionRename ||
		classification.Action == ddl.ActionAlter && len(classification.Targets) > 1
	mode := lexer.ParseMode(session.SQLMode)
	cursor := lexer.NewCursor(statement.SQL, mode)
	if cursor.IsAt("GRANT", "REVOKE") {
		change.grant = statement
	}
	verb := cursor.Advance()
	change.changesAccounts = cursor.IsAt("USER", "ROLE")
	change.altersAccounts, change.renamesAccounts = change.changesAccounts && verb.Is("ALTER"), change.changesAccounts && verb.Is("RENAME")
	if change.renamesAccounts {
		// Only user names, which follow these tokens, may tie two statements.
		for cursor.Token.Kind != lexer.End {
			if previous := cursor.Advance(); previous.Is("USER") || previous.Is("TO") || previous.Is(",") {
				change.inputNames = append(change.inputNames, strings.ToLower(cursor.Token.Unquote(mode)))
			}
		}
	}
	if classification.IsLike || classification.Object == catalog.ObjectView || change.grant != nil || change.altersAccounts {
		for ; cursor.Token.Kind != lexer.End; cursor.Advance() {
			change.inputNames = append(change.inputNames, strings.ToLower(cursor.Token.Unquote(mode)))
		}
	}
	return change
}

// listAffectedObjects returns the objects, other than stale, that changes may have made stale too. The filter skips a whole
// statement that names one stale table, and a statement that reads a stale definition may succeed with another result.
func listAffectedObjects(schema *catalog.Catalog, changes []loggedChange, stale []catalog.ObjectKey) []catalog.ObjectKey {
	all := slices.Clone(stale)
	for index := 0; index < len(all); index++ {
		key := all[index]
		for _, change := range changes {
			if !slices.Contains(change.targets, key) && !change.hasInput(key) {
				continue
			}
			targets := slices.Clip(change.targets)
			if change.mayChangeChildren && schema.Table(key.Database, key.Name) != nil {
				for _, reference := range schema.ReferencingForeignKeys(schema.Table(key.Database, key.Name)) {
					targets = append(targets, newTableKey(ddl.GetTableName(reference.Child)))
				}
			}
			for _, target := range targets {
				if !slices.Contains(all, target) {
					all = append(all, target)
				}
			}
		}
	}
	return all[len(stale):]
}

// listKeysTiedByRenames returns key, and each name that its table may have had before or after changes.
func listKeysTiedByRenames(changes []loggedChange, key catalog.ObjectKey) []catalog.ObjectKey {
	renames := slices.DeleteFunc(slices.Clone(changes), func(change loggedChange) bool { return !change.mayChangeChildren })
	for index := range renames {
		renames[index].mayChangeChildren = false // Only the names matter here.
	}
	return append(listAffectedObjects(nil, renames, []catalog.ObjectKey{key}), key)
}

// changeLog has the statements of the cluster's transactions from firstNumber to before nextNumber.
type changeLog struct {
	firstNumber, nextNumber uint64
	changes                 []loggedChange
}

// extendChangeLog reads the transactions from firstNumber to lastNumber that log lacks. It keeps its progress after an error.
func (s *Stream) extendChangeLog(ctx context.Context, current state.Record, log *changeLog, firstNumber, lastNumber uint64) error {
	if log.firstNumber != firstNumber {
		*log = changeLog{firstNumber: firstNumber, nextNumber: firstNumber}
	}
	nameCase := s.store.Machine.State().Catalog.NameCase
	return s.visitOwnBinlog(ctx, current, log.nextNumber, lastNumber, func(part *binlog.Transaction) {
		if part.Statement != nil {
			log.changes = append(log.changes, newLoggedChange(part.Statement, nameCase))
		}
		if !part.HasMore {
			log.nextNumber = part.GTID.Number + 1
		}
	})
}

// visitOwnBinlog reads the cluster's transactions with the GTID numbers from firstNumber to lastNumber, as the old source does.
func (s *Stream) visitOwnBinlog(ctx context.Context, current state.Record, firstNumber, lastNumber uint64, visit func(*binlog.Transaction)) error {
	if firstNumber > lastNumber {
		return nil
	}
	events, err := s.openOwnBinlog(ctx, current, firstNumber, lastNumber)
	if err == nil {
		defer events.Close()
	}
	for err == nil {
		var part *binlog.Transaction
		if part, err = events.Next(); err == nil {
			if visit(part); part.GTID.Number >= lastNumber && !part.HasMore {
				return nil
			}
		}
	}
	return fmt.Errorf("read the cluster's binlog from GTID number %d: %w", firstNumber, err)
}

// openOwnBinlog requests the cluster's transactions from the GTID number firstNumber on. lastNumber is known to be committed.
func (s *Stream) openOwnBinlog(ctx context.Context, current state.Record, firstNumber, lastNumber uint64) (*source.BinlogStream, error) {
	applied := s.store.Machine.State()
	var unread gtid.Set
	last := applied.LastClientGTID()
	unread.AddInterval(last.Source, gtid.Interval{First: firstNumber, Last: max(last.Number, lastNumber)})
	config := source.Config{Address: s.config.SQLAddress, User: binlogserver.ReverseUser, Password: current.Reverse.Password, TLSMode: source.TLSRequired}
	if unread.Intersects(s.config.PurgedGTIDSet()) {
		if others := s.config.ListPeerSQLAddresses(); len(others) > 0 {
			config.Address = others[s.reverseSource.nextIndex%len(others)]
			s.reverseSource.nextIndex++
		}
	}
	return source.OpenBinlogStream(ctx, config, applied.ExecutedGTIDSet().Subtract(unread))
}
