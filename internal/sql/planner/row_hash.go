package planner

import (
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
)

// planRowHash reports whether it has given an executor.RowHash to group, whose other aggregates must have constant arguments, as COUNT(*) has.
func planRowHash(group *executor.Group) bool {
	input := group.Input
	if project, isProject := input.(*executor.Project); isProject && len(project.Items) == 0 {
		input = project.Input
	}
	scan, isScan := input.(*executor.Scan)
	if !isScan || len(group.Keys) > 0 || scan.Computed != nil || scan.Source.StoredRow != nil {
		return false
	}
	var hashed *executor.Aggregation
	var rowHash *executor.RowHash
	for i := range group.Aggregates {
		switch operands := group.Aggregates[i].Function.ListOperands(); {
		case len(operands) != 1:
			return false
		case expression.IsConstant(operands[0]):
		case rowHash != nil:
			return false
		default:
			if hashed, rowHash = &group.Aggregates[i], executor.NewRowHash(operands[0], scan.Source); rowHash == nil {
				return false
			}
		}
	}
	if rowHash == nil || skipDecoding(scan, rowHash.Direct, group.Saved.Union(rowHash.Decoded)) == nil {
		return false
	}
	hashed.RowHash = rowHash
	return true
}
