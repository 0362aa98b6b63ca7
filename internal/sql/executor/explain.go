package executor

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// description is what EXPLAIN shows of one operator.
type description struct {
	title       string
	expressions []expression.Expression
	inputs      []*Operator
}

var joinKindNames = [...]string{plan.InnerJoin: "", plan.LeftJoin: "Left", plan.SemiJoin: "Semi", plan.AntiJoin: "Anti"}

func describe(operator Operator) description {
	switch o := operator.(type) {
	case *Scan:
		passes := make([]string, len(o.Passes))
		for i := range passes {
			passes[i] = o.Passes[i].String()
		}
		return description{"Table " + o.Source.Name + " index [" + strings.Join(passes, ",") + "]", slices.Concat(o.Guards, o.Conditions), nil}
	case *SystemScan:
		return description{title: "SystemTable " + o.Source.Name}
	case *WorkingScan:
		return description{title: "WorkingTable"}
	case *JSONTable:
		return description{"JSONTable", []expression.Expression{o.Document}, nil}
	case *Filter:
		return description{"Filter", o.Conditions, []*Operator{&o.Input}}
	case *Project:
		return description{"Project", plan.ListValues(o.Items), []*Operator{&o.Input}}
	case *Convert:
		return describe(o.Input)
	case *Store:
		return describe(o.Input)
	case *Limit:
		return description{"Limit", nil, []*Operator{&o.Input}}
	case *Sort:
		if o.Counts != nil {
			return description{"TopN", expression.ListSortValues(o.Keys), []*Operator{&o.Input}}
		}
		return description{"Sort", expression.ListSortValues(o.Keys), []*Operator{&o.Input}}
	case *Distinct:
		return description{"Distinct", expression.ListSortValues(o.Keys), []*Operator{&o.Input}}
	case *Group:
		return description{"Group", expression.ListSortValues(o.Keys), []*Operator{&o.Input}}
	case *Rollup:
		return description{"Rollup", expression.ListSortValues(o.Keys), []*Operator{&o.Input}}
	case *Window:
		return description{"Window", nil, []*Operator{&o.Input}}
	case *Join:
		return description{joinKindNames[o.Kind] + o.Method + "Join", slices.Concat(o.Guards, o.Conditions), []*Operator{&o.Left, &o.Right}}
	case *HashLookup:
		return description{"HashTable", nil, []*Operator{&o.Input}}
	case *RepeatedScan:
		return description{"HashTable if repeated", nil, []*Operator{&o.Scan}}
	case *Concatenation:
		return description{"UnionAll", nil, []*Operator{&o.Left, &o.Right}}
	case *Intersection:
		if o.IsExcept {
			return description{"Except", nil, []*Operator{&o.Left, &o.Right}}
		}
		return description{"Intersect", nil, []*Operator{&o.Left, &o.Right}}
	case *Recursion:
		return description{"Recursion", nil, []*Operator{&o.Seed, &o.Step}}
	case *OrderedKeyScan:
		return describe(o.Input)
	case *Speculation:
		return description{"Speculation up to cost " + strconv.Itoa(o.Budget), nil, []*Operator{&o.Optimistic, &o.Fallback}}
	default:
		return description{title: "Values"}
	}
}

// visitChildren calls visit for each input and subquery.
func (d description) visitChildren(visit func(child *Operator, label string)) {
	for _, input := range d.inputs {
		visit(input, "")
	}
	for _, e := range d.expressions {
		expression.Visit(e, func(e expression.Expression) {
			if subquery, isSubquery := e.(*expression.Subquery); isSubquery {
				visit(&subquery.Operator, "Subquery: ")
			}
		})
	}
}

// Explain returns the text of EXPLAIN: a line for each operator, with its inputs and subqueries indented below it.
func Explain(rowEstimates map[Operator]float64, roots ...Operator) string {
	var text strings.Builder
	var write func(operator Operator, indent, label string)
	write = func(operator Operator, indent, label string) {
		var statistics string
		if measured, isMeasured := operator.(*measuredOperator); isMeasured {
			operator, statistics = measured.operator, measured.formatAverages()
		}
		if rowCount, isEstimated := rowEstimates[operator]; isEstimated {
			statistics = fmt.Sprintf(" (rows=%.0f)", rowCount) + statistics
		}
		described := describe(operator)
		fmt.Fprintln(&text, strings.TrimRight(indent+"-> "+label+described.title+" "+expression.FormatList(described.expressions), " ")+statistics)
		described.visitChildren(func(child *Operator, label string) { write(*child, indent+"  ", label) })
	}
	for _, root := range roots {
		write(root, "", "")
	}
	return text.String()
}

// ScansWholeTarget reports whether the plan of an UPDATE or DELETE reads a table that it changes without an index range or a LIMIT.
func ScansWholeTarget(ctx *expression.Context, operator Operator) bool {
	switch operator := operator.(type) {
	case *Limit:
		return false
	case *Scan:
		return operator.Source.StoredRow != nil && !operator.hasKeyRange() && !hasFalseConstant(ctx, operator.Guards)
	}
	return slices.ContainsFunc(describe(operator).inputs, func(input *Operator) bool { return ScansWholeTarget(ctx, *input) })
}

// hasKeyRange reports whether the first pass has a condition other than IS NOT NULL of a NOT NULL column.
func (s *Scan) hasKeyRange() bool {
	pass := s.Passes[0]
	if pass.Search != nil {
		return true
	}
	pass.Condition.Terms = slices.DeleteFunc(slices.Clone(pass.Condition.Terms), func(term keyrange.Term) bool {
		return term.Comparison == keyrange.IsNotNull && !cmp.Or(pass.SearchedTable, s.Source.Table).Columns[term.ColumnIndex].Nullable
	})
	if len(pass.Condition.Terms) == len(s.Passes[0].Condition.Terms) {
		return !pass.Condition.IsEmpty()
	}
	return slices.ContainsFunc(s.Source.Table.ListStoredIndexes(), func(index *catalog.Index) bool {
		return len(index.Parts) > 0 && pass.Condition.Restricts(index.Parts[0].Column)
	})
}

func hasFalseConstant(ctx *expression.Context, conditions []expression.Expression) bool {
	constants := slices.DeleteFunc(slices.Clone(conditions), func(e expression.Expression) bool { return !expression.IsConstant(e) || !expression.IsMovable(e) })
	isTrue, err := expression.TestConditions(ctx, constants)
	return !isTrue && err == nil
}

// ListTargetIndexes returns the indexes through which the plan of an UPDATE or DELETE reads the tables that it changes.
func ListTargetIndexes(operator Operator) (indexes []*catalog.Index) {
	for _, scan := range ListScans(operator) {
		for i := 0; i < len(scan.Passes) && scan.Source.StoredRow != nil; i++ {
			indexes = append(indexes, scan.Passes[i].Index)
		}
	}
	return indexes
}

// ListScans returns the scans of operator outside its subqueries, from the outermost loop to the innermost.
func ListScans(operator Operator) (scans []*Scan) {
	if scan, isScan := operator.(*Scan); isScan {
		scans = append(scans, scan)
	}
	for _, input := range describe(operator).inputs {
		scans = append(scans, ListScans(*input)...)
	}
	return scans
}
