package planner

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/jsonpath"
)

// The functions that reduce a large value, their first argument, to a part or a property of it. For valid constants as their other
// arguments they neither fail nor warn.
var (
	jsonReductions = []string{"json_extract", "json_length", "json_type", "json_keys", "json_depth", "isnull"}
	textReductions = []string{"left", "right", "substring", "length", "char_length", "isnull"}
)

// matchReduction returns the JSON, TEXT or BLOB column that e reduces, or nil.
func matchReduction(e plan.Expression) *plan.Column {
	call, isCall := e.(*expression.Call)
	if !isCall || len(call.Operands()) == 0 {
		return nil
	}
	column, isColumn := call.Operands()[0].(*plan.Column)
	if !isColumn {
		return nil
	}
	kind := column.ValueType.Kind
	isJSON := kind == catalog.KindJSON && slices.Contains(jsonReductions, call.Name)
	isText := (kind == catalog.KindText || kind == catalog.KindBlob) && slices.Contains(textReductions, call.Name)
	if !isJSON && !isText || !isTrueForAll(call.Operands()[1:], func(argument plan.Expression) bool {
		return expression.IsConstant(argument) && expression.IsMovable(argument) && (isText && argument.Type().Kind.IsInteger() || isJSON && isValidPath(call.Name, argument))
	}) {
		return nil
	}
	return column
}

// isValidPath reports whether argument is a literal that the named function accepts as a path. The query may never evaluate a call
// with another argument, so the sort must not either.
func isValidPath(functionName string, argument plan.Expression) bool {
	literal, isLiteral := argument.(*expression.Constant)
	if !isLiteral {
		return false
	}
	text, isString := literal.Value.Datum.(string)
	if !isString || !strings.HasPrefix(literal.Type().Collation.CharsetName(), "utf8") {
		return false
	}
	path, err := jsonpath.Parse([]byte(text))
	return err == nil && (functionName != "json_keys" || path.IsSingular())
}

// reduceBeforeSort changes project, and its input if that is a sort, so that the sort saves the parts of large values that project reads
// instead of the values. required has the columns that the nodes above project read.
func (b *Builder) reduceBeforeSort(project *executor.Project, required expression.ColumnSet) {
	sort, isSort := project.Input.(*executor.Sort)
	if !isSort {
		return
	}
	var reduced []*plan.Column
	for _, item := range project.Items {
		required = required.Union(expression.ListColumns(expression.Replace(item.Value, func(e plan.Expression) plan.Expression {
			if column := matchReduction(e); column != nil {
				reduced = append(reduced, column)
				return expression.Null
			}
			return nil
		})))
	}
	omitted := expression.NewColumnSet(reduced...).Intersection(sort.Saved).Difference(required)
	if len(omitted) == 0 {
		return
	}
	early, saved := &executor.Project{Input: sort.Input}, sort.Saved.Difference(omitted)
	for i, item := range project.Items {
		project.Items[i].Value = expression.Replace(item.Value, func(e plan.Expression) plan.Expression {
			if column := matchReduction(e); column == nil || !omitted.Contains(column.ID) {
				return nil
			}
			part := b.NewColumn(e.Type())
			early.Items, saved = append(early.Items, plan.Definition{Column: part, Value: e}), saved.Union(expression.NewColumnSet(part))
			return part
		})
	}
	sort.Input, sort.Saved = early, saved
}
