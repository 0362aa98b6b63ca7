package ddl

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/rowcodec"
)

// matchKeyFunction returns the function and the position of the column if expression applies a KeyFunction to a column of table.
func matchKeyFunction(table *catalog.Table, expression string) (_ catalog.KeyFunction, columnIndex int) {
	for _, function := range []catalog.KeyFunction{catalog.KeyLower, catalog.KeyUpper} {
		for columnIndex := range table.Columns {
			if strings.EqualFold(expression, string(function)+"("+catalog.QuoteIdentifier(table.Columns[columnIndex].Name)+")") {
				return function, columnIndex
			}
		}
	}
	return "", 0
}

// resolveFunctionalParts reports whether a functional index gets entries, and updates its parts for the final columns. An index that
// has none keeps none, so that no unrelated ALTER TABLE builds it.
func (b *tableBuilder) resolveFunctionalParts(index *catalog.Index) (hasEntries bool) {
	isDeclared := slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
		if part.Expression == "" {
			return b.table.Columns[part.Column].IsVirtual()
		}
		return part.Function == "" && part.Key == nil
	})
	types := make([]KeyType, len(index.Parts))
	for i := range index.Parts {
		if part := &index.Parts[i]; part.Expression != "" {
			if index.Unique {
				types[i] = b.findKeyType(index, i)
			}
			part.Function, part.Key, part.Column = "", nil, 0
		}
	}
	for _, resolve := range []func(*catalog.Index) bool{b.resolveKeyFunctions, b.resolveComputedKeys} {
		resolved := &catalog.Index{Name: index.Name, Unique: index.Unique, Parts: slices.Clone(index.Parts)}
		if !isDeclared && b.err == nil && resolve(resolved) && b.applyKeyTypes(resolved, types) {
			index.Parts = resolved.Parts
			return true
		}
	}
	if index.Unique {
		b.reject("the unique functional index %s, whose keys cannot be stored; use a unique index on a generated column", index.Name)
	}
	return false
}

// resolveKeyFunctions reports whether each expression of index is a KeyFunction, of a column that no other part has.
func (b *tableBuilder) resolveKeyFunctions(index *catalog.Index) bool {
	for i := range index.Parts {
		part := &index.Parts[i]
		if part.Expression != "" {
			part.Function, part.Column = matchKeyFunction(b.table, part.Expression)
			if column := &b.table.Columns[part.Column]; part.Function == "" || column.IsVirtual() || !column.Type.Kind.IsText() || !catalog.CanChangeCase(column.Type.Collation) {
				return false
			}
		}
		if slices.ContainsFunc(index.Parts[:i], func(other catalog.IndexPart) bool { return other.Column == part.Column }) {
			return false
		}
	}
	return true
}

// resolveComputedKeys reports whether the SQL engine can compute each expression of index.
func (b *tableBuilder) resolveComputedKeys(index *catalog.Index) bool {
	for i := range index.Parts {
		if part := &index.Parts[i]; part.Expression != "" {
			if part.Key = rowcodec.DescribeKey(b.table, part.Expression, index.Unique); part.Key == nil {
				return false
			}
			part.Function, part.Column = "", part.Key.Inputs[0]
		}
	}
	return true
}

// hasSameComputedKey reports whether part computes the values of old from the same stored columns, or neither has a Key.
func (b *tableBuilder) hasSameComputedKey(old, part *catalog.IndexPart) bool {
	if old.Key == nil || part.Key == nil {
		return old.Key == part.Key
	}
	return !b.session.RecomputesKeys && b.old.Collation == b.table.Collation && old.Expression == part.Expression && old.Key.Type.Equal(&part.Key.Type) && slices.EqualFunc(old.Key.Inputs, part.Key.Inputs, func(source, columnIndex int) bool {
		return b.sources[columnIndex] == source && b.old.Columns[source].Type.Equal(&b.table.Columns[columnIndex].Type)
	})
}

// planKeyConditions makes a client's statement fail, as in MySQL, on a row for which a new index expression fails.
func (b *tableBuilder) planKeyConditions() {
	for _, index := range b.work.Indexes {
		for _, part := range index.Parts {
			if part.Key != nil && b.session.isClient() {
				b.work.RowError = cmp.Or(b.work.RowError, CheckKeyWeekFormat(index, b.session.DefaultWeekFormat))
				b.work.Conditions = append(b.work.Conditions, Condition{Expression: part.Expression, KeyOf: index})
			}
		}
	}
}

// functionalIndexErrors maps the error of an index expression to the one that MySQL reports.
var functionalIndexErrors = map[uint16]sqlerror.Error{
	sqlerror.IncorrectValue: {Number: sqlerror.WarningDataTruncatedFunctionalIndex, SQLState: "01000", Message: "Data truncated"},
	sqlerror.DataTruncated:  {Number: sqlerror.WarningDataTruncatedFunctionalIndex, SQLState: "01000", Message: "Data truncated"},
	sqlerror.DataTooLong:    {Number: sqlerror.FunctionalIndexDataIsTooLong, SQLState: "22001", Message: "Data too long"},
	sqlerror.OutOfRange:     {Number: sqlerror.WarningDataOutOfRangeFunctionalIndex, SQLState: "22003", Message: "Value is out of range"},
}

// jsonDateCastPattern matches the text of a cast from JSON to a date or time.
var jsonDateCastPattern = regexp.MustCompile(`^cast\(json_extract\(.* as (date|time)[^ ]*$`)

// CheckKey returns the error for a client's row, for which an expression of index has raised err or nil.
func CheckKey(table *catalog.Table, index *catalog.Index, row rowcodec.Row, err error) error {
	// In an index, MySQL only warns of a JSON value that does not convert.
	isWarning := sqlerror.HasNumber(err, sqlerror.InvalidJSONValueForCast) || sqlerror.HasNumber(err, sqlerror.IncorrectValue) &&
		slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return jsonDateCastPattern.MatchString(part.Expression) })
	if err != nil && !isWarning {
		return describeKeyError(index, err)
	}
	if index.Unique && index.HasComputedKey() && rowcodec.HasUnknownPart(table, index, row) && !rowcodec.HasNullComputedPart(table, index, row) {
		return sqlerror.NewUnsupported("a row whose value in the unique functional index %s depends on sql_mode or cannot be computed", index.Name)
	}
	return nil
}

// CheckKeyWeekFormat refuses to enforce a unique index whose keys, which are computed under format 0, differ from the session's values.
func CheckKeyWeekFormat(index *catalog.Index, defaultWeekFormat int) error {
	if index.Unique && defaultWeekFormat != 0 && slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return catalog.ExtractsWeek(part.Expression) }) {
		return sqlerror.NewUnsupported("EXTRACT(WEEK ...) in the unique functional index %s with default_week_format = %d; use WEEK(date, mode)", index.Name, defaultWeekFormat)
	}
	return nil
}

func describeKeyError(index *catalog.Index, err error) error {
	if cause, isSQL := sqlerror.As(err); isSQL {
		if described, isMapped := functionalIndexErrors[cause.Number]; isMapped {
			described.Message += " for functional index '" + index.Name + "'"
			return &described
		}
	}
	return err
}
