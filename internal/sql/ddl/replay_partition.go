package ddl

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
)

// dateFunctions are the common partitioning functions of a DATE or DATETIME column.
var dateFunctions = strings.Fields("year quarter month dayofmonth dayofweek dayofyear weekday to_days to_seconds")

func (b *tableBuilder) checkReplayablePartitioning() {
	partitioning, change := b.table.Partitioning, b.change.PartitionChange
	if partitioning == nil {
		return
	}
	if slices.ContainsFunc(b.table.Columns, func(column catalog.Column) bool { return column.Type.Kind == catalog.KindGeometry }) ||
		slices.ContainsFunc(b.indexes, func(index *catalog.Index) bool { return index.Kind == catalog.IndexFullText }) {
		b.rejectIfReplayed("a partitioned table with a spatial column or a FULLTEXT index")
	}
	if change != nil && !slices.Contains([]string{"add", "drop", "truncate", "coalesce"}, change.Verb) && (change.Verb != "reorganize" || isHashed(partitioning)) {
		b.rejectIfReplayed("%s PARTITION", strings.ToUpper(change.Verb))
	}
	for _, name := range b.change.DropColumns {
		if b.change.Partitioning == nil && slices.ContainsFunc(listPartitionOperands(partitioning), (&catalog.Column{Name: name}).MayBeReadBy) {
			b.rejectIfReplayed("replacing the partitioning column %s", name)
		}
	}
	if partitioning.Method == "KEY" && (b.change.Partitioning != nil || len(b.change.Indexes) > 0) && b.hasPrefixOfColumns(partitioning.Columns) {
		b.rejectIfReplayed("an index on a column prefix in a table that is partitioned by KEY")
	}
	if b.change.Partitioning == nil && (change == nil || change.Definitions == nil) && !b.changesPartitionColumn(partitioning) {
		return
	}
	types, isCommon := b.listPartitionTypes(partitioning)
	for _, partition := range partitioning.Partitions {
		isCommon = isCommon && partition.Subpartitions == nil
		for _, tuple := range partition.Values {
			for i := 0; i < len(tuple) && isCommon; i++ {
				isCommon = isCommonBound(partitioning, types[i], tuple[i])
			}
		}
	}
	if !isCommon || partitioning.Subpartitioning != nil {
		b.rejectIfReplayed("this form of partitioning")
	}
}

// hasPrefixOfColumns reports whether an index has a prefix of one of names, or of any column if names is empty. MySQL 8.4 rejects that.
func (b *tableBuilder) hasPrefixOfColumns(names []string) bool {
	return slices.ContainsFunc(b.indexes, func(index *catalog.Index) bool {
		return slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
			return part.PrefixLength > 0 && (len(names) == 0 || containsName(names, b.table.Columns[part.Column].Name))
		})
	})
}

func (b *tableBuilder) changesPartitionColumn(partitioning *catalog.Partitioning) bool {
	if partitioning.Expression == "" && partitioning.Columns == nil {
		return len(b.change.DropIndexes)+len(b.change.DropColumns) > 0 || !b.hasSameEntries(b.old.Primary, b.table.Primary)
	}
	return slices.ContainsFunc(listPartitionOperands(partitioning), b.hasChangedInput)
}

// listPartitionTypes returns the type of each element of a bound, if the partitioning function has a common form.
func (b *tableBuilder) listPartitionTypes(partitioning *catalog.Partitioning) (types []*catalog.Type, isCommon bool) {
	if partitioning.Expression != "" {
		expression := b.parseStored(partitioning.Expression)
		if len(expression.Columns) != 1 {
			return nil, false
		}
		t := &b.table.Columns[b.table.FindColumn(expression.Columns[0])].Type
		function, _ := strings.CutSuffix(expression.Text, "("+catalog.QuoteIdentifier(expression.Columns[0])+")")
		isCommon = expression.IsColumn && t.Kind.IsInteger() || function == "unix_timestamp" && t.Kind == catalog.KindTimestamp && t.Scale == 0 ||
			slices.Contains(dateFunctions, function) && (t.Kind == catalog.KindDate || t.Kind == catalog.KindDateTime)
		return []*catalog.Type{{Kind: catalog.KindBigInt, Unsigned: t.Unsigned}}, isCommon
	}
	columnIndexes, _ := b.table.FindColumns(partitioning.Columns)
	if partitioning.Columns == nil {
		for _, part := range b.table.Primary.Parts {
			if columnIndexes = append(columnIndexes, part.Column); part.PrefixLength > 0 {
				return nil, false
			}
		}
	}
	size := 0
	for _, columnIndex := range columnIndexes {
		t := &b.table.Columns[columnIndex].Type
		isString := t.Kind.IsString() && !t.Kind.IsLargeObject() && partitioning.Method != "RANGE"
		if !t.Kind.IsInteger() && t.Kind != catalog.KindDate && t.Kind != catalog.KindDateTime && !isString {
			return nil, false
		}
		types, size = append(types, t), size+t.MaxSize()
	}
	return types, len(types) > 0 && len(types) <= maxIndexPartCount && size < maxMyISAMKeySize
}

// isCommonBound reports whether value has the type t, and differs from every other such value of another text.
func isCommonBound(partitioning *catalog.Partitioning, t *catalog.Type, value string) bool {
	text, isQuoted := strings.CutPrefix(strings.TrimSuffix(value, "'"), "'")
	switch {
	case value == "NULL" || value == maxValue:
		return value == "NULL" || len(partitioning.Columns) < 2
	case t.Kind.IsInteger():
		_, err := rowcodec.ParseText(nil, t, []byte(text))
		return err == nil && !isQuoted
	case t.Kind.IsTemporal():
		d, err := scalar.ParseDateTime([]byte(text))
		return err == nil && isQuoted && d.IsValidDate() && (t.Kind != catalog.KindDate || len(text) == len("2000-01-01"))
	}
	isPlain := func(character rune) bool { return character > ' ' && character < 0x7F }
	tuples := listPartitionTuples(partitioning.Partitions)
	return isQuoted && len(text) <= t.Length && strings.TrimFunc(text, isPlain) == "" &&
		!slices.ContainsFunc(tuples, func(other string) bool { return other != value && strings.EqualFold(other, value) })
}
