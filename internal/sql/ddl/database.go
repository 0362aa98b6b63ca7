package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/sql/lexer"
)

func (p *planner) planDatabase() {
	name := p.statement.Names[0].Database
	p.checkName(sqlerror.WrongDatabaseName, "database", name)
	p.checkReplayableFileName(name, 0)
	if p.result.TargetDatabase = name; p.statement.ClausesStart > 0 {
		p.binlogEdits = append(p.binlogEdits, lexer.NewInsertion(p.statement.ClausesStart, " "+catalog.QuoteIdentifier(name)))
	}
	existing := p.catalog.Database(name)
	for _, option := range p.statement.Table.Options {
		p.checkEncryption(option.Value)
	}
	switch action := p.statement.Action; {
	case action == ActionCreate && (existing != nil || catalog.IsSystemDatabase(name) || strings.EqualFold(name, "mysql")):
		p.failUnlessConditional(sqlerror.DatabaseExists, "Can't create database '%s'; database exists", name)
	case action == ActionCreate:
		p.putDatabase(name, cmp.Or(p.session.ServerCollation, catalog.CollationDefault))
	case action == ActionAlter && existing == nil:
		p.fail(sqlerror.NoSuchDatabase, "Database '%s' doesn't exist", name)
	case action == ActionAlter:
		p.putDatabase(name, existing.Collation)
	case existing == nil:
		p.failUnlessConditional(sqlerror.DatabaseToDropNotFound, "Can't drop database '%s'; database doesn't exist", name)
	default:
		p.dropTables(p.catalog.Tables(name))
		change := catalog.Change{DropDatabases: []string{name}}
		for _, object := range p.catalog.AllObjects() {
			if object.Database == name {
				change.DropObjects = append(change.DropObjects, object.Key())
			}
		}
		p.apply(change)
	}
}

func (p *planner) putDatabase(name string, defaultCollation catalog.Collation) {
	collation := p.resolveCollation(p.statement.Table.Charset, defaultCollation)
	change := catalog.Change{PutDatabases: []*catalog.Database{{Name: name, Collation: collation}}}
	for _, object := range p.catalog.AllObjects() {
		if object.Database == name && object.Kind != catalog.ObjectView && p.catalog.GetProgramCollation(object) != collation {
			kept := *object
			kept.DatabaseCollation = p.catalog.GetProgramCollation(object)
			change.PutObjects = append(change.PutObjects, &kept)
		}
	}
	p.apply(change)
}

// checkEncryption refuses to promise a client the encryption that storage does not provide.
func (p *planner) checkEncryption(value string) {
	if p.session.isClient() && strings.EqualFold(value, "y") {
		p.reject("ENCRYPTION='Y'")
	}
}

// charsetsWithoutWeights are valid in MySQL, but their default collation is not implemented.
var charsetsWithoutWeights = []string{"big5", "gbk", "gb18030", "tis620"}

// resolveCollation returns the collation that clause selects, or defaultCollation.
func (p *planner) resolveCollation(clause syntax.CharsetClause, defaultCollation catalog.Collation) catalog.Collation {
	collation := defaultCollation
	hasCharset := clause.Charset != "" && clause.Charset != "default"
	if hasCharset {
		charsetCollation, isSupported := catalog.LookupDefaultCollation(clause.Charset)
		switch {
		case charsetCollation == catalog.CollationDefault:
			collation = p.session.getUTF8MB4Collation()
		case isSupported:
			collation = charsetCollation
		case !slices.Contains(charsetsWithoutWeights, clause.Charset):
			p.fail(sqlerror.UnknownCharacterSet, "Unknown character set: '%s'", clause.Charset)
		case clause.Collation == "":
			p.reject("character set %s", clause.Charset)
		default:
			hasCharset = false
		}
	}
	if clause.Collation == "" || clause.Collation == "default" {
		return collation
	}
	named, isSupported := catalog.LookupCollation(clause.Collation)
	switch {
	case !catalog.IsKnownCollation(clause.Collation):
		p.fail(sqlerror.UnknownCollation, "Unknown collation: '%s'", clause.Collation)
	case !isSupported:
		p.reject("collation %s", clause.Collation)
	case hasCharset && named.CharsetName() != collation.CharsetName():
		p.fail(sqlerror.CollationCharsetMismatch, "COLLATION '%s' is not valid for CHARACTER SET '%s'", named.Name(), collation.CharsetName())
	default:
		return named
	}
	return collation
}

// FormatCreateDatabase returns the text of SHOW CREATE DATABASE.
func FormatCreateDatabase(database *catalog.Database) string {
	text := "CREATE DATABASE " + catalog.QuoteIdentifier(database.Name) + " /*!40100 DEFAULT CHARACTER SET " + database.Collation.CharsetName()
	if showsCollation(database.Collation) {
		text += " COLLATE " + database.Collation.Name()
	}
	return text + " */ /*!80016 DEFAULT ENCRYPTION='N' */"
}
