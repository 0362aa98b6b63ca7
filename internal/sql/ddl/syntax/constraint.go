package syntax

import (
	"cmp"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

func (p *parser) acceptConstraintName() string {
	if p.Accept("constraint") && !p.IsAt("primary", "unique", "foreign", "check") {
		name := p.parseLateCheckedIdentifier()
		if err := checkNameLength(name); err != nil && p.IsAt("foreign") {
			p.Fail(err)
		}
		if name == "" && p.IsAt("foreign") && !p.options.IsTrusted {
			p.statement.Unsupported = "a foreign key with an empty name"
		}
		return name
	}
	return ""
}

func (p *parser) acceptConstraintOrIndex() bool {
	if p.IsAt("constraint", "primary", "unique", "foreign", "check") {
		p.parseConstraint(p.acceptConstraintName())
		return true
	}
	index := &Index{}
	if !p.acceptIndexKind(index) && !p.IsAt("index", "key") {
		return false
	}
	p.AcceptAny("index", "key")
	p.parseIndex(index)
	return true
}

func (p *parser) acceptIndexKind(index *Index) bool {
	if p.Accept("fulltext") {
		index.Kind = catalog.IndexFullText
	} else if p.Accept("spatial") {
		index.Kind = catalog.IndexSpatial
	}
	return index.Kind != catalog.IndexOrdered
}

func (p *parser) parseConstraint(name string) {
	switch {
	case p.Accept("primary", "key"):
		p.parseIndex(&Index{Index: catalog.Index{Unique: true}, IsPrimary: true})
	case p.Accept("unique"):
		p.AcceptAny("index", "key")
		p.parseIndex(&Index{Index: catalog.Index{Name: name, Unique: true}})
	case p.Accept("foreign", "key"):
		var indexName string
		if !p.IsAt("(") {
			indexName = p.parseIdentifier()
		}
		foreignKey := &ForeignKey{Name: name}
		p.Expect("(")
		foreignKey.Columns = lexer.ParseList(&p.Cursor, func() string {
			part := p.parseIndexPart()
			if part.PrefixLength != NoLength || part.HasOrder {
				p.statement.ServerOptions = append(p.statement.ServerOptions, "a length or order in FOREIGN KEY")
			}
			return part.Column
		})
		p.Expect(")")
		p.parseReferences(foreignKey)
		p.addForeignKey(foreignKey, cmp.Or(name, indexName))
	default:
		p.parseCheck(name)
	}
}

func (p *parser) parseCheck(name string) *Check {
	p.Expect("check")
	check := &Check{Name: name, Expression: p.parseParenthesizedExpression()}
	if check.Enforced = !p.Accept("not", "enforced"); check.Enforced {
		p.Accept("enforced")
	}
	p.statement.Table.Checks = append(p.statement.Table.Checks, check)
	return check
}

func (p *parser) addForeignKey(foreignKey *ForeignKey, indexName string) {
	index := &Index{Index: catalog.Index{Name: indexName, Implicit: true}}
	for _, column := range foreignKey.Columns {
		index.KeyParts = append(index.KeyParts, IndexPart{Column: column, PrefixLength: NoLength})
	}
	table := &p.statement.Table
	table.ForeignKeys, table.Indexes = append(table.ForeignKeys, foreignKey), append(table.Indexes, index)
}

func (p *parser) parseReferences(foreignKey *ForeignKey) {
	p.Expect("references")
	foreignKey.Parent = p.parseOptionalName().FoldCase(p.options.NameCase)
	if p.IsAt("(") {
		foreignKey.ParentColumns = p.parseIdentifierList()
	}
	if p.Accept("match") {
		p.ExpectAny("full", "partial", "simple")
	}
	for actions := map[string]*catalog.ReferentialAction{"delete": &foreignKey.OnDelete, "update": &foreignKey.OnUpdate}; p.Accept("on"); {
		event := p.ExpectAny("delete", "update")
		action := actions[event]
		if delete(actions, event); action == nil {
			p.FailSyntax()
			return
		}
		switch {
		case p.Accept("restrict"):
			*action = catalog.ActionRestrict
		case p.Accept("cascade"):
			*action = catalog.ActionCascade
		case p.Accept("set", "null"):
			*action = catalog.ActionSetNull
		case p.Accept("set", "default"):
			*action = catalog.ActionSetDefault
		default:
			p.Expect("no", "action")
		}
	}
}

func (p *parser) parseCreateIndex() {
	index := &Index{Index: catalog.Index{Unique: p.Accept("unique")}}
	if !index.Unique {
		p.acceptIndexKind(index)
	}
	p.Expect("index")
	index.Name = p.parseIndexName()
	p.acceptIndexType(index)
	p.Expect("on")
	p.statement.Object, p.statement.Names = ObjectIndex, []Name{p.parseName()}
	p.parseIndexBody(index)
	for p.acceptAlgorithmOrLock() {
	}
}

func (p *parser) parseIndexName() string {
	name := p.parseLateCheckedIdentifier()
	if name == "" {
		p.Fail(sqlerror.New(sqlerror.WrongNameForIndex, "Incorrect index name ''"))
	}
	return name
}

func (p *parser) parseIndex(index *Index) {
	if !p.IsAt("(", "using") {
		index.Name = p.parseIndexName()
	}
	p.acceptIndexType(index)
	p.parseIndexBody(index)
}

func (p *parser) acceptIndexType(index *Index) bool {
	if p.AcceptAny("using", "type") == "" {
		return false
	}
	if index.Kind != catalog.IndexOrdered {
		p.rejectSyntax()
	}
	index.Method = p.ExpectAny("btree", "hash", "rtree")
	index.UsingBTree = index.Method == "btree"
	return true
}

func (p *parser) parseIndexBody(index *Index) {
	p.statement.Table.Indexes = append(p.statement.Table.Indexes, index)
	p.Expect("(")
	index.KeyParts = lexer.ParseList(&p.Cursor, p.parseIndexPart)
	p.Expect(")")
	for {
		switch {
		case p.acceptIndexType(index), p.acceptEngineAttribute():
		case p.Accept("key_block_size"):
			p.Accept("=")
			index.KeyBlockSize = p.parseInteger()
		case p.Accept("comment"):
			index.Comment = p.parseText()
		case p.Accept("with", "parser"):
			if index.Kind != catalog.IndexFullText {
				p.rejectSyntax()
			}
			index.Parser = p.parseIdentifier()
		case p.IsAt("visible", "invisible"):
			index.Invisible = p.Advance().Is("invisible")
		default:
			return
		}
	}
}

func (p *parser) parseIndexPart() IndexPart {
	part := IndexPart{PrefixLength: NoLength}
	if p.IsAt("(") {
		p.isInIndexPart = true
		part.Expression = p.parseParenthesizedExpression()
		p.isInIndexPart = false
	} else if part.Column = p.parseIdentifier(); p.Accept("(") {
		part.PrefixLength = p.parseInteger()
		p.Expect(")")
	}
	order := p.AcceptAny("asc", "desc")
	part.HasOrder, part.Descending = order != "", order == "desc"
	return part
}
