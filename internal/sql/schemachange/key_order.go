package schemachange

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/ddl/convert"
	"github.com/transload/transload/internal/types/rowcodec"
)

// keepsKeyOrder reports whether the new primary keys ascend strictly with the old ones, as when an INT key becomes BIGINT.
// The rows then need neither a sort nor a check for duplicates.
func keepsKeyOrder(work *ddl.Work, session *ddl.Session) bool {
	if work.KeepsPrimaryKeys || work.New.HasRowID() {
		return true
	}
	return !work.NumbersRows && !session.RecomputesWeights && slices.EqualFunc(work.Old.Primary.Parts, work.New.Primary.Parts, func(old, part catalog.IndexPart) bool {
		source := &work.Columns[part.Column]
		if source.ColumnIndex != old.Column || source.Expression != "" || old.Descending != part.Descending || old.PrefixLength != part.PrefixLength {
			return false
		}
		oldType, newType := &work.Old.Columns[old.Column].Type, &work.New.Columns[part.Column].Type
		if !oldType.Kind.IsInteger() || !newType.Kind.IsInteger() {
			return !source.Converts && convert.KeepsKeys(newType, oldType)
		}
		// Outside strict mode, the values beyond the new range become equal.
		oldMinimum, oldMaximum := rowcodec.GetIntegerRange(oldType)
		minimum, maximum := rowcodec.GetIntegerRange(newType)
		return minimum <= oldMinimum && maximum >= oldMaximum || session.GetConversionMode().Strict
	})
}
