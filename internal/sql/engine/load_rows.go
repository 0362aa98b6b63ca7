package engine

import (
	"errors"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/delimited"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// fileSource implements dml.Source for one execution of LOAD DATA LOCAL.
type fileSource struct {
	session *Session
	table   *catalog.Table
	path    string
	format  delimited.Format
	// collation identifies the file's character set.
	collation    catalog.Collation
	skippedLines int
	// assignments follow the columns of fields in a row.
	fields      []fileField
	assignments []fileAssignment
}

// fileField is the destination of a field. That of a generated column has neither member.
type fileField struct {
	column   *catalog.Column
	variable *ast.Variable
	// readCollation is 0, or the collation in which the SET clause reads variable.
	readCollation catalog.Collation
}

// fileAssignment is a value of the SET clause. DEFAULT has no member.
type fileAssignment struct {
	query *ast.Query
	// rowValue reads the row's columns. It is bound at the first row, when the user variables have their types.
	rowValue ast.Expression
	bound    *dml.RowExpression
}

func newFileAssignment(value ast.Expression) fileAssignment {
	if keyword, isDefault := value.(*ast.Default); isDefault && keyword.Column == nil {
		return fileAssignment{}
	}
	hasColumn, hasSubquery := false, false
	ast.Walk(value, func(node ast.Node) bool {
		switch node.(type) {
		case *ast.ColumnName, *ast.Default:
			hasColumn = true
		case ast.QueryExpression:
			hasSubquery = true
		}
		return true
	})
	if hasColumn && !hasSubquery {
		return fileAssignment{rowValue: value}
	}
	return fileAssignment{query: ast.NewExpressionQuery(value)}
}

func (*fileSource) GetRowCount() int { return 0 }

func (f *fileSource) VisitRows(ctx *expression.Context, visit func(row []dml.Input) error) (err error) {
	// The file can be read only once, so a change of the table must have led to a new plan before that.
	if err := f.session.transaction.OpenTableForWrite(ctx, f.table); err != nil {
		return err
	}
	f.session.statement.hasOutput = true
	file, err := f.session.options.OpenLocalFile(f.path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	reader := delimited.NewReader(file, f.format)
	for skippedCount := 0; skippedCount < f.skippedLines && err == nil; skippedCount++ {
		_, err = reader.SkipLine() // ReadLine repeats the error.
	}
	var row []dml.Input
	for lineNumber := 1; ; lineNumber++ {
		fields, isTruncated, err := reader.ReadLine(len(f.fields))
		if errors.Is(err, io.EOF) {
			return nil
		}
		if isTruncated && err == nil {
			err = warnUnlessStrict(ctx, sqlerror.New(sqlerror.WarningTooManyRecords, "Row %d was truncated; it contained more data than there were input columns", lineNumber))
		}
		if err == nil {
			row, err = f.buildRow(ctx, row[:0], fields, lineNumber)
		}
		if err == nil {
			err = visit(row)
		}
		if err != nil {
			return err
		}
	}
}

func (f *fileSource) buildRow(ctx *expression.Context, row []dml.Input, fields [][]byte, lineNumber int) (_ []dml.Input, err error) {
	textType := expression.GetTextType(f.collation, sqlvalue.CoercibilityImplicit)
	for i, field := range f.fields {
		input, column, isMissing := dml.Input{Type: textType}, field.column, i >= len(fields)
		if isMissing {
			err = warnUnlessStrict(ctx, sqlerror.New(sqlerror.WarningTooFewRecords, "Row %d doesn't contain data for all columns", lineNumber))
		} else if fields[i] != nil {
			input.Value, err = string(fields[i]), f.checkEncoding(column, fields[i], lineNumber)
		}
		switch {
		case err != nil && (column != nil || !isMissing):
		case field.variable != nil:
			err = f.session.SetUserVariable(ctx, field.variable.Name, sqlvalue.Value{Datum: input.Value, Type: textType})
		case column == nil:
		case input.Value != nil:
			row = append(row, input)
		case column.Type.Kind == catalog.KindTimestamp && !column.Nullable:
			row = append(row, dml.Input{Value: ctx.Load(&column.Type, expression.GetCurrentTimestamp(ctx, &column.Type)), Type: sqlvalue.NewColumnType(&column.Type)})
		case isMissing && (!column.Nullable || column.Default != nil && column.Default.Value != nil):
			row = append(row, dml.NewImplicitDefault(ctx, column))
		default:
			row = append(row, input)
		}
		if err != nil {
			return nil, err
		}
	}
	restoreVariables, err := f.convertVariables(ctx)
	if err != nil {
		return nil, err
	}
	for i := range f.assignments {
		input, err := f.evaluateAssignment(ctx, &f.assignments[i])
		if err != nil {
			return nil, err
		}
		row = append(row, input)
	}
	return row, restoreVariables()
}

func warnUnlessStrict(ctx *expression.Context, problem *sqlerror.Error) error {
	if ctx.IsStrict {
		return problem
	}
	expression.Warn(ctx, problem)
	return nil
}

// checkEncoding rejects, as MySQL does, a byte that begins no character of UTF-8. A binary column may have any.
func (f *fileSource) checkEncoding(column *catalog.Column, field []byte, lineNumber int) error {
	if sqlvalue.IsASCII(sqlvalue.ViewString(field)) || f.collation.MaxBytesPerCharacter() == 1 ||
		column != nil && (column.Type.Collation == catalog.CollationBinary || column.Type.Kind == catalog.KindBit || column.Type.Kind == catalog.KindGeometry) {
		return nil
	}
	for index, character := range string(field) {
		if first := field[index]; character == utf8.RuneError && (first < 0xc2 || first >= 0xf8) || first >= 0xf0 && f.collation.MaxBytesPerCharacter() == 3 {
			return sqlerror.New(sqlerror.InvalidCharacterString, "Invalid %s character string: byte 0x%X in row %d; convert the file, or name its encoding with CHARACTER SET",
				f.collation.CharsetName(), first, lineNumber)
		}
	}
	return nil
}

func (f *fileSource) namesOwnColumn(query *ast.Query) (isNamed bool) {
	ast.Walk(query.Tree, func(node ast.Node) bool {
		if keyword, isDefault := node.(*ast.Default); isDefault && keyword.Column != nil {
			node = keyword.Column
		}
		name, isName := node.(*ast.ColumnName)
		isNamed = isNamed || isName && f.table.FindColumn(name.Name) >= 0
		return !isNamed
	})
	return isNamed
}

// hasRandomSequence reports whether value has RAND(literal), whose sequence would restart for each row.
func hasRandomSequence(value ast.Expression) (isFound bool) {
	ast.Walk(value, func(node ast.Node) bool {
		if call, isCall := node.(*ast.Call); isCall && !isFound && strings.EqualFold(call.Name, "rand") && len(call.Arguments) == 1 {
			_, isFound = call.Arguments[0].(*ast.Literal)
		}
		return !isFound
	})
	return isFound
}

func (f *fileSource) evaluateAssignment(ctx *expression.Context, assignment *fileAssignment) (dml.Input, error) {
	s := f.session
	if assignment.query != nil {
		value, err := s.evaluate(ctx, &frame{reusesPlans: true, isStrict: ctx.IsStrict}, assignment.query)
		if sqlerror.HasNumber(err, sqlerror.UnknownColumn) && f.namesOwnColumn(assignment.query) {
			err = sqlerror.NewUnsupported("a value of LOAD DATA with both a subquery and a loaded column; read the field into a user variable")
		}
		return dml.Input{Value: value.Datum, Type: value.Type}, err
	}
	if assignment.rowValue != nil && assignment.bound == nil {
		bound, err := binder.BindLoadedValue(ctx, &environment{session: s, ctx: ctx, target: &queryPlan{query: &ast.Query{}}}, f.table, assignment.rowValue)
		if err == nil && !f.table.IsTemporary() {
			err = s.checkTableAccess(accounts.Select, f.table.Database, f.table.Name)
		}
		if err != nil {
			return dml.Input{}, err
		}
		assignment.bound = dml.NewRowExpression(f.table, bound)
	}
	return dml.NewComputedInput(assignment.bound), nil
}
