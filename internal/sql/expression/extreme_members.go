package expression

import "github.com/transload/transload/internal/types/sqlvalue"

// extremeMembers finds the least and the greatest member of a subquery. If <, <=, >, >= or <> holds for any member, it does for one of those.
type extremeMembers struct {
	comparison      sqlvalue.Comparison
	memberType      *sqlvalue.Type
	least, greatest convertedMember
}

// convertedMember has a member and its value in the type of the comparison.
type convertedMember struct{ original, converted sqlvalue.Datum }

// newExtremeMembers returns nil if q needs all members.
func (q *Quantified) newExtremeMembers() *extremeMembers {
	if q.Comparison.IsEquality() || q.rows[0].exact.TriesColumnType() {
		return nil
	}
	return &extremeMembers{comparison: q.rows[0].exact.GetGeneralComparison().WithoutTolerance(), memberType: q.rows[0].right}
}

// add reports false for a member that the extremes cannot stand for, because it is NULL or its conversion warns or fails.
func (e *extremeMembers) add(ctx *Context, member sqlvalue.Datum) bool {
	added, isLeast, isGreatest := convertedMember{original: member}, true, true
	isClean := ctx.Try(func(dryRun *sqlvalue.Context) {
		added.converted = e.comparison.Convert(dryRun, sqlvalue.Value{Type: e.memberType, Datum: member})
		if added.converted != nil && e.least.converted != nil {
			isLeast = e.comparison.Compare(dryRun, added.converted, e.least.converted) < 0
			isGreatest = !isLeast && e.comparison.Compare(dryRun, added.converted, e.greatest.converted) > 0
		}
	})
	if !isClean || added.converted == nil {
		return false
	}
	if isLeast {
		e.least = added
	}
	if isGreatest {
		e.greatest = added
	}
	return true
}

// listMembers accepts a nil receiver.
func (e *extremeMembers) listMembers() Row {
	if e == nil || e.least.original == nil {
		return nil
	}
	return Row{e.least.original, e.greatest.original}
}
