package scan

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// MySQL derives no index range from a comparison of tuples, or from an inequality on an ENUM. Each query would scan all rows
// with the preceding key parts. So tuples are expanded, and the values that satisfy such an inequality are listed.

const (
	// maximumListedLabelCount keeps the ranges of one query within the default range_optimizer_max_mem_size.
	maximumListedLabelCount = 4096
	// maximumLabelQueryCount bounds the queries for one range query if each may read only one index range.
	maximumLabelQueryCount = 256
)

// alternative is the keys that equal a bound in its first parts, and whose comparison with it the next part decides.
type alternative struct {
	condition string
	// labels is nil unless that part is an ENUM.
	labels *labelInterval
}

// labelInterval is the values of an ENUM column from first to last, by number. It is empty if first exceeds last.
type labelInterval struct {
	column       *catalog.Column
	first, last  int
	isDescending bool
}

// formatComparison returns the condition for the keys from bound on if isLower, and otherwise for those before it.
func formatComparison(table *catalog.Table, bound Bound, isLower bool) (string, error) {
	alternatives, err := listAlternatives(table, bound, isLower, formatEquality)
	conditions := make([]string, len(alternatives))
	for i, keys := range alternatives {
		conditions[i] = "(" + keys.formatCondition() + ")"
	}
	return "(" + strings.Join(conditions, " OR ") + ")", err
}

// listAlternatives returns one alternative for each part of bound.
func listAlternatives(table *catalog.Table, bound Bound, isLower bool, formatEquality func(*catalog.Column, rowcodec.Value) (string, error)) (alternatives []alternative, _ error) {
	var equalities string
	for i, value := range bound {
		part := table.Primary.Parts[i]
		column := &table.Columns[part.Column]
		operator := "<"
		if isLower != part.Descending {
			operator = ">"
		}
		if isLower && i == len(bound)-1 {
			operator += "="
		}
		inequality, err := formatCondition(column, operator, value)
		if err != nil {
			return nil, err
		}
		equality, err := formatEquality(column, value)
		if err != nil {
			return nil, err
		}
		keys := alternative{condition: equalities + inequality}
		if column.Type.Kind == catalog.KindEnum {
			number := int(rowcodec.DecodeUint(&column.Type, value))
			keys.labels, equality = newLabelInterval(column, operator, number, part.Descending), formatLabelList(column, number, number)
		}
		alternatives, equalities = append(alternatives, keys), equalities+equality+" AND "
	}
	return alternatives, nil
}

func formatEquality(column *catalog.Column, value rowcodec.Value) (string, error) {
	return formatCondition(column, "=", value)
}

// formatPointInterval is formatEquality for a condition without OR. Given an equality with a literal of another type or
// collation, MySQL would sort the whole index range for each query.
func formatPointInterval(column *catalog.Column, value rowcodec.Value) (string, error) {
	if column.Type.Kind.IsInteger() {
		return formatEquality(column, value)
	}
	lower, lowerError := formatCondition(column, ">=", value)
	upper, upperError := formatCondition(column, "<=", value)
	return lower + " AND " + upper, cmp.Or(lowerError, upperError)
}

// newLabelInterval returns the values that satisfy "column operator number". Zero is the value of an invalid label.
func newLabelInterval(column *catalog.Column, operator string, number int, isDescending bool) *labelInterval {
	labels := &labelInterval{column: column, last: len(column.Type.Labels), isDescending: isDescending}
	switch operator {
	case "<":
		labels.last = number - 1
	case "<=":
		labels.last = number
	case ">":
		labels.first = number + 1
	default:
		labels.first = number
	}
	return labels
}

// formatLabelList repeats a single value, because MySQL sorts the rows of an ENUM that equals a number.
func formatLabelList(column *catalog.Column, first, last int) string {
	if first > last {
		return "FALSE"
	}
	numbers := []string{strconv.Itoa(first)}
	for number := min(first+1, last); number <= last; number++ {
		numbers = append(numbers, strconv.Itoa(number))
	}
	return fmt.Sprintf("%s IN (%s)", formatColumn(column), strings.Join(numbers, ","))
}

func (a alternative) formatCondition() string {
	if a.labels == nil || a.labels.last-a.labels.first >= maximumListedLabelCount {
		return a.condition
	}
	return a.condition + " AND " + formatLabelList(a.labels.column, a.labels.first, a.labels.last)
}

// intersect needs an alternative of the same part, or one without labels.
func (a alternative) intersect(other alternative) alternative {
	if a.condition += " AND " + other.condition; other.labels != nil {
		labels := *a.labels
		labels.first, labels.last = max(labels.first, other.labels.first), min(labels.last, other.labels.last)
		a.labels = &labels
	}
	return a
}

// formatEachIndexRange returns conditions in key order that each select one index range, and together the keys of a.
func (a alternative) formatEachIndexRange() (conditions []string) {
	if a.labels == nil || a.labels.last-a.labels.first >= maximumLabelQueryCount {
		return []string{a.condition}
	}
	for number := a.labels.first; number <= a.labels.last; number++ {
		conditions = append(conditions, a.condition+" AND "+formatLabelList(a.labels.column, number, number))
	}
	if a.labels.isDescending {
		slices.Reverse(conditions)
	}
	return conditions
}

func hasEnumInKey(table *catalog.Table) bool {
	return slices.ContainsFunc(table.Primary.Parts, func(part catalog.IndexPart) bool { return table.Columns[part.Column].Type.Kind == catalog.KindEnum })
}

// formatQueries returns the result of formatClauses, or if isSeparated one such text for each index range of r, in their order.
// A query that its index covers needs that: given a list of labels, MySQL may prefer a scan of the whole index.
func formatQueries(table *catalog.Table, r Range, isReverse, isSeparated bool) ([]string, error) {
	if !isSeparated {
		text, err := formatClauses(table, r, isReverse)
		return []string{text}, err
	}
	lower, err := listAlternatives(table, r.Lower, true, formatPointInterval)
	if err != nil {
		return nil, err
	}
	upper, err := listAlternatives(table, r.Upper, false, formatPointInterval)
	if err != nil {
		return nil, err
	}
	for length := 1; len(lower) > 0 && len(upper) > 0; length++ {
		if !bytes.Equal(Range{Lower: r.Lower[:length], Upper: r.Upper[:length]}.EncodeKeys(table)) {
			break
		}
		if lower, upper = lower[1:], upper[1:]; len(upper) == 0 {
			return nil, nil
		}
	}
	// The first part in which the bounds differ has a range that both restrict.
	middle := alternative{condition: "TRUE"}
	if len(lower) > 0 {
		middle, lower = lower[0], lower[1:]
	}
	if len(upper) > 0 {
		middle, upper = upper[0].intersect(middle), upper[1:]
	}
	slices.Reverse(lower)
	var texts []string
	for _, keys := range slices.Concat(lower, []alternative{middle}, upper) {
		for _, condition := range keys.formatEachIndexRange() {
			texts = append(texts, formatFrom(table)+" WHERE "+condition+formatOrder(table, table.Primary, isReverse))
		}
	}
	if isReverse {
		slices.Reverse(texts)
	}
	return texts, nil
}
