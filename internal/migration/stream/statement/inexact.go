package statement

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
)

// The cluster can execute the DDL that these functions reject, but the result, or later rows, could differ from the source's.
// A rejection has the objects copied again.

// rejectInexactText judges a statement before it is planned.
func (p Policy) rejectInexactText(statement *Classified) error {
	switch classification := statement.Classification; {
	case statement.ErrorNumber != 0:
		return sqlerror.NewUnsupported("DDL that failed on the source with error %d after a part of it had taken effect", statement.ErrorNumber)
	case p.IsReplay:
		return nil
	case len(listRespelledPrograms(classification, p.Schema)) > 0:
		return sqlerror.NewUnsupported("a routine's name with other accents than in its definition")
	case classification.Action == ddl.ActionDrop || classification.IsTemporary:
		return nil // The source adds TEMPORARY to such a DROP.
	case classification.Object == catalog.ObjectView:
		// The source's own text quotes the words that only MySQL 8 reserves.
		if _, err := parser.ParseQuery(classification.Select, parser.ParseMode(statement.Session.SQLMode, p.Schema.NameCase)); sqlerror.HasNumber(err, sqlerror.ParseError) {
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

// ValidatePlan judges the result of planning a statement.
func (p Policy) ValidatePlan(statement *Classified, plan *ddl.Result) error {
	if p.IsReplay || plan.Change == nil {
		return nil
	}
	if plan.Work != nil && plan.Work.NumbersRows && plan.Work.Old.HasRowID() {
		return sqlerror.NewUnsupported("numbering the rows of a table without a key, whose order of insertion the binlog does not show")
	}
	if profile.ForBinlog(p.ServerVersion).HasLegacyJSON && plan.Work != nil && printsJSON(plan.Work) {
		return sqlerror.NewUnsupported("converting a JSON column to another type on MySQL 5.7, which prints numbers differently")
	}
	if statement.TimeZone == "SYSTEM" && statement.CommitTime.Unix() < p.ZoneChangeTime && len(plan.Change.PutTables) > 0 {
		return sqlerror.NewUnsupported("DDL in a system time zone that the source no longer has")
	}
	for _, table := range plan.Change.PutTables {
		// The binlog has the time zone only if the statement has used it, and does not show whether the source copied the table.
		if old := p.Schema.TableByID(table.ID); statement.TimeZone != "" && old != nil && MayStoreLocalTimes(old) {
			return sqlerror.NewUnsupported("DDL that may have computed stored columns again in its time zone")
		}
		if p.Selection.IncludesTable(ddl.GetTableName(table)) && slices.ContainsFunc(table.ForeignKeys, func(key *catalog.ForeignKey) bool {
			return key.ChangesChild() && !p.Selection.IncludesTable(ddl.Name{Database: key.ReferencedDatabase, Name: key.ReferencedTable})
		}) {
			return sqlerror.NewUnsupported("a cascade from a table that is not migrated")
		}
		if statement.IsGenerated && len(ddl.ListKeyTypes(table)) > 0 {
			return sqlerror.NewUnsupported("CREATE TABLE ... SELECT with a unique functional index, whose type the source does not log")
		}
		if statement.IsGenerated && slices.ContainsFunc(table.Columns, source.MayBePrintedInexactly) {
			return sqlerror.NewUnsupported("a label or default that the source may have logged inexactly")
		}
	}
	return nil
}

// printsJSON reports whether work converts a JSON column to another type.
func printsJSON(work *ddl.Work) bool {
	return slices.ContainsFunc(work.Columns, func(column ddl.ColumnSource) bool {
		return column.Converts && column.ColumnIndex != ddl.NewColumn && work.Old.Columns[column.ColumnIndex].Type.Kind == catalog.KindJSON
	})
}

// blockMergedTables blocks the tables that DDL makes parts of a MERGE table, because the binlog has their rows under its name.
func (p Policy) blockMergedTables(statement *Classified) *Invalidation {
	if p.IsReplay {
		return nil // A cluster has no MERGE table, and ignores UNION for other engines.
	}
	invalid := &Invalidation{IsBlocked: true, Cause: "a MERGE table was defined, whose writes do not name the table that they change; drop it on the source"}
	mode := statement.Mode
	cursor := lexer.NewCursor(statement.SQL, mode)
	for isTable := cursor.Accept("CREATE", "TABLE") || cursor.Accept("ALTER", "TABLE"); isTable && !cursor.IsAtEnd(); cursor.Advance() {
		for isMore := cursor.Accept("UNION", "=", "(") || cursor.Accept("UNION", "("); isMore; isMore = cursor.Accept(",") {
			name, _ := effects.AdvanceName(&cursor, statement.Database, mode)
			invalid.Tables = append(invalid.Tables, name.FoldCase(p.Schema.NameCase))
		}
	}
	invalid.Tables = p.SelectExistingTables(invalid.Tables)
	return invalid
}

// blockDetachedChildren blocks the children of a table that one ALTER TABLE renames and may rebuild. MySQL 8 then shows their foreign keys
// with the new name, but runs no action until InnoDB has loaded them again. For MySQL 5.7, see ddl.checkMySQL57RenameWithCopy.
func (p Policy) blockDetachedChildren(statement *Classified) *Invalidation {
	classification := statement.Classification
	if p.IsReplay || !profile.ForBinlog(p.ServerVersion).SuspendsActionsAfterRename || classification.Action != ddl.ActionAlter ||
		len(classification.Targets) < 2 || classification.IsExchange || classification.Targets[0] == classification.Targets[1] {
		return nil
	}
	words := ListUnqualifiedNames(statement.SQL, statement.Mode)
	if !ContainsAny(words, rebuildingClauses) || slices.Contains(words, "instant") {
		return nil
	}
	invalid := &Invalidation{IsBlocked: true, MayCascade: true, Cause: "one ALTER TABLE has renamed and may have rebuilt a parent table, after which MySQL " +
		"skips its cascades; run ALTER TABLE ... FORCE on each child on the source"}
	for _, reference := range ListReferences(p.Schema, classification.Targets[0]) {
		if reference.ForeignKey.ChangesChild() {
			invalid.Tables = append(invalid.Tables, ddl.GetTableName(reference.Child))
		}
	}
	return invalid
}

// invalidateRepairedTables has the tables of REPAIR TABLE copied again, because it can remove rows. It leaves an InnoDB table unchanged.
func (p Policy) invalidateRepairedTables(statement *Classified) *Invalidation {
	mode := statement.Mode
	if p.IsReplay || !lexer.NewCursor(statement.SQL, mode).Token.Is("REPAIR") {
		return nil
	}
	names := slices.DeleteFunc(effects.ParseNames(statement.SQL, statement.Database, mode, p.Schema.NameCase).All, func(name ddl.Name) bool {
		table := p.Schema.Table(name.Database, name.Name)
		return table == nil || table.HasTransactionalEngine()
	})
	return &Invalidation{Tables: names, Cause: "REPAIR TABLE may have removed rows"}
}

// SelectExistingTables returns the names of tables in the catalog, and of the parents of their foreign keys.
func (p Policy) SelectExistingTables(names []ddl.Name) []ddl.Name {
	return slices.DeleteFunc(slices.Clone(names), func(name ddl.Name) bool {
		return p.Schema.Table(name.Database, name.Name) == nil && len(ListReferences(p.Schema, name)) == 0
	})
}

// MayStoreLocalTimes reports whether a stored generated column of table may depend on the time zone of its writer.
func MayStoreLocalTimes(table *catalog.Table) bool {
	zonedNames := []string{"from_unixtime", "unix_timestamp"}
	for _, column := range table.Columns {
		if column.Type.Kind == catalog.KindTimestamp {
			zonedNames = append(zonedNames, strings.ToLower(column.Name))
		}
	}
	for _, column := range table.Columns {
		if column.Generated != nil && (column.Type.Kind == catalog.KindTimestamp || ContainsAny(ListUnqualifiedNames(column.Generated.Expression, lexer.Mode{}), zonedNames)) {
			if zonedNames = append(zonedNames, strings.ToLower(column.Name)); column.Generated.Stored {
				return true
			}
		}
	}
	return false
}

// rebuildingClauses has a word of each clause for which MySQL may rebuild a table.
var rebuildingClauses = strings.Fields("add drop modify change convert copy force order engine row_format key_block_size tablespace encryption enforced charset character collate")
