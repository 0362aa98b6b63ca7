package stream

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
)

// The cluster can execute the DDL that these functions refuse, but the result, or later rows, could differ from the source's.
// A refusal has the objects copied again.

// rejectInexactText judges a statement before it is planned.
func (r *resolver) rejectInexactText(statement *classifiedStatement) error {
	switch classification := statement.classification; {
	case statement.ErrorNumber != 0:
		return sqlerror.NewUnsupported("DDL that failed on the source with error %d after a part of it had taken effect", statement.ErrorNumber)
	case r.options.replay != nil:
		return nil
	case len(listRespelledPrograms(classification, r.rows.catalog)) > 0:
		return sqlerror.NewUnsupported("a routine's name with other accents than in its definition")
	case classification.Action == ddl.ActionDrop || classification.IsTemporary:
		return nil // The source adds TEMPORARY to such a DROP.
	case classification.Object == catalog.ObjectView:
		// The source's own text quotes the words that only MySQL 8 reserves.
		if _, err := parser.ParseQuery(classification.Select, parser.ParseMode(statement.session.SQLMode, r.getNameCase())); sqlerror.HasNumber(err, sqlerror.ParseError) {
			return sqlerror.NewUnsupported("the syntax of this view")
		}
		return nil
	case statement.IsGenerated && statement.HasANSIMode():
		return sqlerror.NewUnsupported("CREATE TABLE ... SELECT in the mode ANSI, whose table options the source does not log")
	case statement.IsSessionSpecific && classification.NamesTables():
		return sqlerror.NewUnsupported("DDL that may name a temporary table")
	default:
		return nil
	}
}

// rejectInexactPlan judges the result of planning a statement.
func (r *resolver) rejectInexactPlan(statement *classifiedStatement, plan *ddl.Result) error {
	if r.options.replay != nil || plan.Change == nil {
		return nil
	}
	if plan.Work != nil && plan.Work.NumbersRows && plan.Work.Old.HasRowID() {
		return sqlerror.NewUnsupported("numbering the rows of a table without a key, whose order of insertion the binlog does not show")
	}
	if statement.TimeZone == "SYSTEM" && statement.commitTime.Unix() < r.server.zoneChangeTime && len(plan.Change.PutTables) > 0 {
		return sqlerror.NewUnsupported("DDL in a system time zone that the source no longer has")
	}
	for _, table := range plan.Change.PutTables {
		// The binlog has the time zone only if the statement has used it, and does not show whether the source copied the table.
		if old := r.rows.catalog.TableByID(table.ID); statement.TimeZone != "" && old != nil && mayStoreLocalTimes(old) {
			return sqlerror.NewUnsupported("DDL that may have computed stored columns again in its time zone")
		}
		if r.options.IncludesTable(ddl.GetTableName(table)) && slices.ContainsFunc(table.ForeignKeys, func(key *catalog.ForeignKey) bool {
			return key.ChangesChild() && !r.options.IncludesTable(ddl.Name{Database: key.ReferencedDatabase, Name: key.ReferencedTable})
		}) {
			return sqlerror.NewUnsupported("a cascade from a table that is not migrated")
		}
		if statement.IsGenerated && slices.ContainsFunc(table.Columns, source.MayBePrintedInexactly) {
			return sqlerror.NewUnsupported("a label or default that the source may have logged inexactly")
		}
	}
	return nil
}

// mayStoreLocalTimes reports whether a stored generated column of table may depend on the time zone of its writer.
func mayStoreLocalTimes(table *catalog.Table) bool {
	zonedNames := []string{"from_unixtime", "unix_timestamp"}
	for _, column := range table.Columns {
		if column.Type.Kind == catalog.KindTimestamp {
			zonedNames = append(zonedNames, strings.ToLower(column.Name))
		}
	}
	for _, column := range table.Columns {
		if column.Generated != nil && (column.Type.Kind == catalog.KindTimestamp || containsAny(listUnqualifiedNames(column.Generated.Expression, lexer.Mode{}), zonedNames)) {
			if zonedNames = append(zonedNames, strings.ToLower(column.Name)); column.Generated.Stored {
				return true
			}
		}
	}
	return false
}

// rejectUnloggedOptions asks the source for the options that its variables and tablespaces may have given the table of statement.
func (r *resolver) rejectUnloggedOptions(ctx context.Context, statement *classifiedStatement, plan *ddl.Result) error {
	classification := statement.classification
	if r.options.replay != nil || classification.Object != ddl.ObjectTable || plan.Change == nil || len(plan.Change.PutTables) == 0 {
		return nil
	}
	words := listUnqualifiedNames(statement.SQL, r.getLexerMode(statement.Statement))
	maySubstitute := !plan.Change.PutTables[0].HasTransactionalEngine() && !strings.Contains(statement.session.SQLMode, "NO_ENGINE_SUBSTITUTION")
	if classification.Action != ddl.ActionCreate && !maySubstitute && !containsAny(words, []string{"encryption", "tablespace"}) {
		return nil
	}
	if r.options.Progress.skipsSourceChecks() {
		return r.rejectEncryption(source.DeclaresEncryption(statement.SQL))
	}
	conn, err := r.connectToSource(ctx)
	if err != nil || !conn.Capabilities().HasStorageEngines {
		return err
	}
	engine, isEncrypted, err := conn.ReadStorageOptions(ctx, classification.Targets[len(classification.Targets)-1])
	if rejection := r.rejectEncryption(isEncrypted || source.DeclaresEncryption(statement.SQL)); rejection != nil {
		return rejection
	}
	switch {
	case strings.EqualFold(engine, "InnoDB") && !plan.Change.PutTables[0].HasTransactionalEngine():
		return sqlerror.NewUnsupported("a table for whose engine the source has substituted InnoDB")
	case engine != "" && !strings.EqualFold(engine, "InnoDB") && !classification.IsLike && !slices.Contains(words, "engine") &&
		len(classification.References)+len(listReferences(r.rows.catalog, classification.Targets[0])) > 0:
		return sqlerror.NewUnsupported("a foreign key that the source's default_storage_engine may have ignored")
	default:
		return err
	}
}

// invalidateSubstitutedParents has each parent copied again, with its children, that only the catalog has outside InnoDB, so that its
// cascades would not run. rejectUnloggedOptions does not find a table that the source has renamed, and earlier releases did not ask.
// id is the last transaction, or zero.
func (r *resolver) invalidateSubstitutedParents(ctx context.Context, id gtid.GTID) error {
	schema := r.rows.catalog
	for _, table := range schema.AllTables() {
		if r.options.replay != nil || table.HasTransactionalEngine() || table.Recopy != nil || len(schema.ReferencingForeignKeys(table)) == 0 ||
			!r.options.IncludesTable(ddl.GetTableName(table)) || r.options.Progress.skipsSourceChecks() {
			continue
		}
		conn, err := r.connectToSource(ctx)
		if err != nil || !conn.Capabilities().HasStorageEngines {
			return err
		}
		engine, _, err := conn.ReadStorageOptions(ctx, ddl.GetTableName(table))
		if strings.EqualFold(engine, "InnoDB") {
			err = r.commitInvalidation(ctx, id, *newReplayFailure(table, errors.New("the source has substituted InnoDB for its engine")))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// blockMergedTables blocks the tables that DDL makes parts of a MERGE table, because the binlog has their rows under its name.
func (r *resolver) blockMergedTables(statement *classifiedStatement) error {
	if r.options.replay != nil {
		return nil // A cluster has no MERGE table, and ignores UNION for other engines.
	}
	invalid := &Invalidation{IsBlocked: true, Cause: "a MERGE table was defined, whose writes do not name the table that they change; drop it on the source"}
	mode := r.getLexerMode(statement.Statement)
	cursor := lexer.NewCursor(statement.SQL, mode)
	for isTable := cursor.Accept("CREATE", "TABLE") || cursor.Accept("ALTER", "TABLE"); isTable && !cursor.IsAtEnd(); cursor.Advance() {
		for isMore := cursor.Accept("UNION", "=", "(") || cursor.Accept("UNION", "("); isMore; isMore = cursor.Accept(",") {
			name, _ := advanceName(&cursor, statement.Database, mode)
			invalid.Tables = append(invalid.Tables, name.FoldCase(r.getNameCase()))
		}
	}
	invalid.Tables = r.selectExistingTables(invalid.Tables)
	return r.requireInvalidation(invalid)
}

// rebuildingClauses has a word of each clause for which MySQL may rebuild a table.
var rebuildingClauses = strings.Fields("add drop modify change convert copy force order engine row_format key_block_size tablespace encryption enforced charset character collate")

// blockDetachedChildren blocks the children of a table that one ALTER TABLE renames and may rebuild. MySQL 8 then shows their foreign keys
// with the new name, but runs no action until InnoDB has loaded them again. For MySQL 5.7, see ddl.checkMySQL57RenameWithCopy.
func (r *resolver) blockDetachedChildren(statement *classifiedStatement) error {
	classification := statement.classification
	if r.options.replay != nil || ddl.IsMySQL57(r.serverVersion) || classification.Action != ddl.ActionAlter ||
		len(classification.Targets) < 2 || classification.IsExchange || classification.Targets[0] == classification.Targets[1] {
		return nil
	}
	words := listUnqualifiedNames(statement.SQL, r.getLexerMode(statement.Statement))
	if !containsAny(words, rebuildingClauses) || slices.Contains(words, "instant") {
		return nil
	}
	invalid := &Invalidation{IsBlocked: true, MayCascade: true, Cause: "one ALTER TABLE has renamed and may have rebuilt a parent table, after which MySQL " +
		"skips its cascades; run ALTER TABLE ... FORCE on each child on the source"}
	for _, reference := range listReferences(r.rows.catalog, classification.Targets[0]) {
		if reference.ForeignKey.ChangesChild() {
			invalid.Tables = append(invalid.Tables, ddl.GetTableName(reference.Child))
		}
	}
	return r.requireInvalidation(invalid)
}

// invalidateRepairedTables has the tables of REPAIR TABLE copied again, because it can remove rows. It leaves an InnoDB table unchanged.
func (r *resolver) invalidateRepairedTables(statement *classifiedStatement) error {
	mode := r.getLexerMode(statement.Statement)
	if r.options.replay != nil || !lexer.NewCursor(statement.SQL, mode).Token.Is("REPAIR") {
		return nil
	}
	names := slices.DeleteFunc(parseStatementNames(statement.SQL, statement.Database, mode, r.getNameCase()).all, func(name ddl.Name) bool {
		table := r.rows.catalog.Table(name.Database, name.Name)
		return table == nil || table.HasTransactionalEngine()
	})
	return r.requireInvalidation(&Invalidation{Tables: names, Cause: "REPAIR TABLE may have removed rows"})
}
