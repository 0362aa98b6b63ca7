package syntax

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

func (p *parser) acceptPartitioning() {
	if !p.Accept("partition", "by") {
		return
	}
	partitioning := &Partitioning{Partitioning: p.parsePartitionMethod("partitions")}
	if p.Accept("subpartition", "by") {
		partitioning.Subpartitioning = new(p.parsePartitionMethod("subpartitions"))
	}
	if p.IsAt("(") && !p.isAtQuery() {
		partitioning.Definitions = p.parsePartitionDefinitions()
		if partitioning.Count != 0 && partitioning.Count != len(partitioning.Definitions) {
			p.FailSyntax()
		}
	}
	p.statement.Table.Partitioning = partitioning
}

func (p *parser) parsePartitionMethod(countKeyword string) catalog.Partitioning {
	method := catalog.Partitioning{Linear: p.Accept("linear"), Method: p.ExpectAny("HASH", "KEY", "RANGE", "LIST")}
	switch isHashed := method.Method == "HASH" || method.Method == "KEY"; {
	case method.Linear && !isHashed:
		p.FailSyntax()
	case method.Method == "KEY":
		if p.Accept("algorithm", "=") {
			if algorithm := p.parseInteger(); algorithm != 1 && algorithm != 2 {
				p.FailSyntax()
			}
		}
		if !p.Accept("(", ")") {
			method.Columns = p.parseIdentifierList()
		}
	case !isHashed && p.AcceptAny("columns", "fields") != "":
		method.Columns = p.parseIdentifierList()
	default:
		method.Expression = p.parseParenthesizedExpression().Text
	}
	if p.Accept(countKeyword) {
		if method.Count = p.parseInteger(); method.Count == 0 {
			p.Fail(sqlerror.New(sqlerror.ZeroPartitionCount, "Number of %s = 0 is not an allowed value", countKeyword))
		}
	}
	return method
}

func (p *parser) parsePartitionDefinitions() []Partition {
	p.Expect("(")
	partitions := lexer.ParseList(&p.Cursor, p.parsePartition)
	p.Expect(")")
	return partitions
}

func (p *parser) parsePartition() Partition {
	var partition Partition
	p.Expect("partition")
	partition.Name = p.parseIdentifier()
	switch {
	case p.Accept("values", "less", "than", "maxvalue"):
		partition.Method, partition.Tuples = "RANGE", [][]*Expression{{nil}}
	case p.Accept("values", "less", "than"):
		partition.Method, partition.Tuples = "RANGE", [][]*Expression{p.parsePartitionTuple()}
	case p.Accept("values", "in", "("):
		partition.Method = "LIST"
		partition.Tuples = lexer.ParseList(&p.Cursor, func() []*Expression {
			if !p.IsAt("(") {
				return []*Expression{p.parseExpression()}
			}
			tuple := p.parsePartitionTuple()
			if len(tuple) == 1 || slices.Contains(tuple, nil) {
				p.rejectSyntax()
			}
			return tuple
		})
		p.Expect(")")
	}
	partition.Comment = p.parsePartitionOptions()
	if p.Accept("(") {
		partition.Subpartitions = lexer.ParseList(&p.Cursor, func() string {
			p.Expect("subpartition")
			name := p.parseIdentifier()
			p.parsePartitionOptions()
			return name
		})
		p.Expect(")")
	}
	return partition
}

func (p *parser) parsePartitionTuple() []*Expression {
	p.Expect("(")
	tuple := lexer.ParseList(&p.Cursor, func() *Expression {
		if p.Accept("maxvalue") {
			return nil
		}
		return p.parseExpression()
	})
	p.Expect(")")
	return tuple
}

// parsePartitionOptions returns the comment; the other options concern the files of the MySQL server.
func (p *parser) parsePartitionOptions() (comment string) {
	for {
		switch {
		case p.Accept("comment"):
			p.Accept("=")
			comment = p.parseText()
		case p.Accept("storage", "engine"), p.Accept("data", "directory"), p.Accept("index", "directory"),
			p.AcceptAny("engine", "tablespace", "nodegroup", "max_rows", "min_rows") != "":
			keyword := p.Previous.Text
			p.Accept("=")
			value := p.ExpectKind(lexer.Word, lexer.QuotedIdentifier, lexer.String, lexer.Integer)
			// Without the table's ENGINE, MySQL requires it of all partitions or none.
			hasTableEngine := p.statement.Action != ActionCreate ||
				slices.ContainsFunc(p.statement.Table.Options, func(option catalog.TableOption) bool { return option.Name == "ENGINE" })
			if !strings.EqualFold(keyword+value, "engineInnoDB") || !hasTableEngine {
				p.statement.ServerOptions = append(p.statement.ServerOptions, strings.ToUpper(keyword)+" of a partition")
			}
		default:
			return comment
		}
	}
}

func (p *parser) acceptPartitionChange() bool {
	verb := p.AcceptAny("add", "drop", "truncate", "coalesce", "reorganize", "rebuild", "optimize", "analyze", "check", "repair",
		"exchange", "discard", "import")
	if verb == "" {
		return false
	}
	p.Expect("partition")
	p.AcceptAny("no_write_to_binlog", "local")
	change := &PartitionChange{Verb: verb}
	p.statement.Table.PartitionChange = change
	switch {
	case verb == "exchange":
		change.Names = []string{p.parseIdentifier()}
		p.Expect("with", "table")
		p.statement.Names = append(p.statement.Names, p.parseName())
		change.SkipsValidation = !p.Accept("with", "validation") && p.Accept("without", "validation")
	case verb == "discard", verb == "import":
		p.parseRemainder()
		p.statement.Unsupported = "DISCARD or IMPORT PARTITION"
	case verb == "coalesce", verb == "add" && p.Accept("partitions"):
		if change.Count = p.parseInteger(); change.Count == 0 && verb == "add" {
			p.Fail(sqlerror.New(sqlerror.AddPartitionNoNewPartition, "At least one partition must be added"))
		} else if change.Count == 0 {
			p.Fail(sqlerror.New(sqlerror.CoalescePartitionNoPartition, "At least one partition must be coalesced"))
		}
	case verb == "add":
		change.Definitions = p.parsePartitionDefinitions()
	case verb != "drop" && verb != "reorganize" && p.Accept("all"):
	default:
		change.Names = lexer.ParseList(&p.Cursor, p.parseIdentifier)
		if verb == "reorganize" {
			p.Expect("into")
			change.Definitions = p.parsePartitionDefinitions()
		}
	}
	return true
}
