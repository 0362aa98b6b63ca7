package ddl

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
)

// columnParserErrors are those that MySQL's parser raises for a type or character set, wherever it stands.
var columnParserErrors = []uint16{
	sqlerror.WrongFieldSpec, sqlerror.BlobCannotHaveDefault, sqlerror.InvalidOnUpdate, sqlerror.TooBigScale, sqlerror.TooBigPrecision, sqlerror.ScaleExceedsPrecision,
	sqlerror.TooBigDisplayWidth, sqlerror.InvalidFieldSize, sqlerror.InvalidYearColumnLength, sqlerror.UnknownCharacterSet, sqlerror.UnknownCollation, sqlerror.CollationCharsetMismatch,
}

// statementParserErrors are the other errors of Plan that MySQL's parser raises.
var statementParserErrors = []uint16{
	sqlerror.WrongTableName, sqlerror.RoutineWrongName, sqlerror.ZeroKeyPartLength, sqlerror.UnknownStorageEngine, sqlerror.PartitionsMustBeDefined,
	sqlerror.PartitionWrongValues, sqlerror.PartitionRequiresValues, sqlerror.WrongStringLength, sqlerror.ViewSelectClause, sqlerror.ViewSelectVariable,
	sqlerror.TriggerCannotChangeRow, sqlerror.TriggerNoSuchRowInTrigger, sqlerror.DefaultValueGeneratedFunctionIsNotAllowed,
	sqlerror.DefaultValueGeneratedNamedFunctionIsNotAllowed, sqlerror.DefaultValueGeneratedVariables, sqlerror.GeneratedColumnNamedFunctionIsNotAllowed, sqlerror.GeneratedColumnFunctionIsNotAllowed,
}

// expressionParserErrors are the errors in binding an expression that MySQL's parser raises.
var expressionParserErrors = []uint16{
	sqlerror.WrongArgumentCount, sqlerror.WrongParametersToNativeFunction, sqlerror.TooBigScale, sqlerror.TooBigPrecision, sqlerror.ScaleExceedsPrecision,
	sqlerror.UnknownCharacterSet, sqlerror.WrongValue, sqlerror.GeneratedColumnNamedFunctionIsNotAllowed,
}

func hasErrorNumber(err error, numbers ...uint16) bool {
	return slices.ContainsFunc(numbers, func(number uint16) bool { return sqlerror.HasNumber(err, number) })
}

// FindParserError returns the error of sql if MySQL raises it while parsing, and so before the implicit commit. It does not
// look into a query or the body of a program. validate binds the expressions of a plan.
func FindParserError(current *catalog.Catalog, session Session, sql string, validate func(*Result) error) error {
	session.Evaluate = nil
	statement, _, err := session.parse(sql)
	if err != nil {
		return err
	}
	result, err := Plan(current, session, sql)
	if err == nil {
		if err = validate(result); hasErrorNumber(err, expressionParserErrors...) {
			return err
		}
		return nil
	}
	if hasErrorNumber(err, columnParserErrors...) || hasErrorNumber(err, statementParserErrors...) {
		return err
	}
	// Plan stops at its first error, which may be one that MySQL finds later.
	p := &planner{session: session, statement: statement, catalog: current}
	p.checkParsedNames()
	for _, column := range statement.Table.Columns {
		p.failWith(findColumnParserError(*p, *column))
	}
	for _, index := range statement.Table.Indexes {
		for _, part := range index.KeyParts {
			p.checkPartOrder(index, part)
		}
		if index.IsPrimary && index.Invisible {
			p.rejectInvisiblePrimaryKey()
		}
	}
	return p.err
}

func (p *planner) rejectInvisiblePrimaryKey() {
	p.failForClient(sqlerror.PrimaryKeyIndexCannotBeInvisible, "A primary key index cannot be invisible")
}

func (p *planner) checkPartOrder(index *syntax.Index, part syntax.IndexPart) {
	if part.HasOrder && (index.Kind != catalog.IndexOrdered || index.Method == "hash") {
		p.failForClient(sqlerror.WrongUsage, "Incorrect usage of spatial/fulltext/hash index and explicit index order")
	}
}

func (p *planner) checkParsedNames() {
	s := p.statement
	for i, name := range s.Names {
		switch {
		case s.Object == ObjectDatabase:
		case s.Object.IsStoredProgram():
			p.checkName(sqlerror.RoutineWrongName, strings.ToLower(string(s.Object)), name.Name)
		case s.Action == ActionDrop && slices.Contains(s.Names[:i], name):
			p.fail(sqlerror.NonUniqueTable, "Not unique table/alias: '%s'", name.Name)
		default:
			p.checkName(sqlerror.WrongTableName, "table", name.Name)
		}
	}
	if s.Like != nil {
		p.checkName(sqlerror.WrongTableName, "table", s.Like.Name)
	}
}

// findColumnParserError resolves definition alone. A character set of one byte keeps the table's own from deciding the result.
func findColumnParserError(p planner, definition syntax.Column) error {
	b := &tableBuilder{planner: &p, table: &catalog.Table{Collation: catalog.CollationLatin1German2}, change: &syntax.TableChange{}}
	b.resolveColumn(&definition)
	written, kind := definition.Default, definition.Type.Kind
	// MySQL converts a literal to the column's type only after the commit.
	convertsDefault := written != nil && written.Literal != nil && written.Literal.Kind != syntax.LiteralNull && !definition.AutoIncrement
	if hasErrorNumber(p.err, columnParserErrors...) || hasErrorNumber(p.err, sqlerror.WrongUsage) || hasErrorNumber(p.err, sqlerror.InvalidDefault) && !convertsDefault ||
		hasErrorNumber(p.err, sqlerror.TooBigFieldLength) && (kind == catalog.KindChar || kind == catalog.KindBinary) {
		return p.err
	}
	return nil
}
