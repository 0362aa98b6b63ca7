package ddl

import (
	"fmt"
	"math"
	"math/bits"
	"strings"

	"github.com/transload/transload/internal/catalog"
)

// GetPartitionCondition returns an expression, never NULL, that is false for the rows that belong to
// no partition of table (error 1526). It returns "" if every row has a partition.
func GetPartitionCondition(table *catalog.Table) string {
	partitioning := table.Partitioning
	if partitioning == nil || isHashed(partitioning) || len(partitioning.Partitions) == 0 {
		return ""
	}
	if partitioning.Method == "LIST" {
		return formatPartitionCondition(table, func(catalog.Partition) bool { return true })
	}
	if bound := partitioning.Partitions[len(partitioning.Partitions)-1].Values[0]; bound[0] != maxValue {
		return formatLessThan(listComparedOperands(table), convertBounds(table, bound))
	}
	return ""
}

// GetPartitionWriteCondition is GetPartitionCondition with terms that are always true and evaluate the arithmetic of the
// partitioning expressions. MySQL rejects a row for which that overflows (error 1690), on the reverse stream too.
func GetPartitionWriteCondition(table *catalog.Table) string {
	var terms []string
	method := table.Partitioning
	if condition := GetPartitionCondition(table); condition != "" {
		terms, method = []string{condition}, method.Subpartitioning
	}
	for ; method != nil; method = method.Subpartitioning {
		if strings.ContainsAny(method.Expression, "+-*%") || strings.Contains(method.Expression, " DIV ") || strings.Contains(method.Expression, "abs(") {
			terms = append(terms, "(ifnull(("+method.Expression+" * 0), 0) = 0)")
		}
	}
	return strings.Join(terms, " and ")
}

func listPartitionOperands(partitioning *catalog.Partitioning) []string {
	if partitioning.Expression != "" {
		return []string{partitioning.Expression}
	}
	operands := make([]string, len(partitioning.Columns))
	for i, name := range partitioning.Columns {
		operands[i] = catalog.QuoteIdentifier(name)
	}
	return operands
}

// formatPartitionCondition returns an expression, never NULL, that is true for the rows of the
// selected RANGE, LIST or HASH partitions.
func formatPartitionCondition(table *catalog.Table, isSelected func(catalog.Partition) bool) string {
	partitioning, operands := table.Partitioning, listComparedOperands(table)
	var alternatives []string
	partitions := listNamedPartitions(partitioning)
	for i, partition := range partitions {
		if !isSelected(partition) {
			continue
		}
		if partitioning.Method == "HASH" {
			alternatives = append(alternatives, fmt.Sprintf("(%s = %d)", formatHashFunction(partitioning, len(partitions)), i))
		}
		for _, tuple := range partition.Values {
			var terms []string
			if tuple = convertBounds(table, tuple); partitioning.Method == "LIST" {
				for j, value := range tuple {
					terms = append(terms, "("+operands[j]+" <=> "+value+")")
				}
			} else if terms = []string{formatLessThan(operands, tuple)}; i > 0 {
				terms = append(terms, "(not("+formatLessThan(operands, convertBounds(table, partitioning.Partitions[i-1].Values[0]))+"))")
			}
			alternatives = append(alternatives, "("+strings.Join(terms, " and ")+")")
		}
	}
	return "(" + joinAlternatives(alternatives) + ")"
}

// joinAlternatives returns the OR of conditions. It nests a long list, so that the height of its syntax tree is logarithmic.
func joinAlternatives(conditions []string) string {
	const maxChainLength = 256
	if len(conditions) <= maxChainLength {
		return strings.Join(conditions, " or ")
	}
	middle := len(conditions) / 2
	return "(" + joinAlternatives(conditions[:middle]) + ") or (" + joinAlternatives(conditions[middle:]) + ")"
}

// formatHashFunction returns an expression for the number of a row's partition among count. MySQL hashes NULL as the smallest BIGINT.
func formatHashFunction(partitioning *catalog.Partitioning, count int) string {
	value := fmt.Sprintf("ifnull(cast(%s as signed), %d)", partitioning.Expression, int64(math.MinInt64))
	if !partitioning.Linear {
		return fmt.Sprintf("abs(%s %% %d)", value, count)
	}
	mask := 1<<bits.Len(uint(count-1)) - 1
	return fmt.Sprintf("(%[1]s & if((%[1]s & %[2]d) < %[3]d, %[2]d, %[4]d))", value, mask, count, mask/2)
}

// formatLessThan compares tuples lexicographically, with NULL below every value.
func formatLessThan(operands, bound []string) string {
	if bound[0] == maxValue {
		return "true"
	}
	condition := "(" + operands[0] + " is null) or (" + operands[0] + " < " + bound[0] + ")"
	if len(bound) > 1 {
		condition += " or ((" + operands[0] + " = " + bound[0] + ") and " + formatLessThan(operands[1:], bound[1:]) + ")"
	}
	return "(" + condition + ")"
}
