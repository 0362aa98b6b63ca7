package executor

import (
	"cmp"
	"strings"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// SystemScan reads a system table. It may emit rows that its restrictions exclude.
type SystemScan struct {
	Source *plan.SystemScan
	IsUsed []bool
	// Database and Table are nil, or give the fields of plan.SystemRequest.
	Database, Table expression.Expression
	// NameConditions read no columns of Source but its DatabaseColumns and TableColumns.
	NameConditions []expression.Expression
}

// Run implements Operator.
func (s *SystemScan) Run(ctx *expression.Context, emit func() error) error {
	database, databaseErr := evaluateName(ctx, s.Database)
	table, tableErr := evaluateName(ctx, s.Table)
	if err := cmp.Or(databaseErr, tableErr); err != nil || database == nil || table == nil {
		return err
	}
	rows, err := s.Source.List(ctx, plan.SystemRequest{IsUsed: s.IsUsed, Database: *database, Table: *table,
		AcceptsName: func(database, table string) bool { return s.acceptsName(ctx, database, table) }})
	for i := 0; i < len(rows) && err == nil; i++ {
		for columnIndex, column := range s.Source.Output {
			ctx.Registers[column.ID] = expression.NewValue(rows[i][columnIndex], column.ValueType).Datum
		}
		err = cmp.Or(emit(), ctx.CheckProgress())
	}
	return err
}

// evaluateName returns nil for NULL, which equals no name, and "" if name is nil.
func evaluateName(ctx *expression.Context, name expression.Expression) (*string, error) {
	if name == nil {
		return new(string), nil
	}
	value, err := expression.EvaluateValue(ctx, name)
	if value.IsNull() || err != nil {
		return nil, err
	}
	var text string
	if !ctx.Try(func(dryRun *sqlvalue.Context) { text = strings.TrimRight(dryRun.ToUTF8(value), " ") }) {
		return new(string), nil
	}
	return &text, nil
}

// acceptsName leaves a name for which a condition warns or fails to the filter above the scan.
func (s *SystemScan) acceptsName(ctx *expression.Context, database, table string) bool {
	if s.NameConditions == nil {
		return true
	}
	for _, columnIndex := range s.Source.DatabaseColumns {
		ctx.Registers[s.Source.Output[columnIndex].ID] = database
	}
	for _, columnIndex := range s.Source.TableColumns {
		ctx.Registers[s.Source.Output[columnIndex].ID] = table
	}
	var buffer [1]sqlvalue.Datum
	for _, condition := range s.NameConditions {
		if result, isClean := expression.TryEvaluate(ctx, buffer[:0], condition); isClean && (result[0] == nil || result[0] == sqlvalue.NewBoolean(false)) {
			return false
		}
	}
	return true
}
