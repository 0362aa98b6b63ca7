package ddl

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/types/scalar"
)

const (
	maxValue          = "MAXVALUE"
	maxPartitionCount = 8192
)

// partitionFunctions are those that MySQL allows in a partitioning expression. None depends on a session variable.
var partitionFunctions = strings.Fields(`abs ceil ceiling datediff day dayofmonth dayofweek dayofyear extract floor from_days hour microsecond
	minute mod month quarter second time_to_sec to_days to_seconds unix_timestamp weekday year yearweek`)

func isHashed(partitioning *catalog.Partitioning) bool {
	return partitioning.Method == "HASH" || partitioning.Method == "KEY"
}

func findPartition(partitions []catalog.Partition, name string) int {
	return slices.IndexFunc(partitions, func(partition catalog.Partition) bool { return strings.EqualFold(partition.Name, name) })
}

func (b *tableBuilder) buildPartitioning() {
	if written := b.change.Partitioning; written != nil {
		partitioning := written.Partitioning
		if partitioning.Partitions = b.resolvePartitions(&partitioning, written.Definitions); len(partitioning.Partitions) > 0 {
			partitioning.Count = 0
		}
		b.table.Partitioning = &partitioning
		b.requirePartitionForRows()
	} else if change := b.change.PartitionChange; change != nil && b.old.Partitioning == nil {
		b.fail(sqlerror.PartitionManagementOnNonpartitioned, "Partition management on a not partitioned table is not possible")
	} else if change != nil {
		b.table.Partitioning = new(*b.old.Partitioning)
		b.changePartitions(change)
	}
	if partitioning := b.table.Partitioning; partitioning != nil && b.err == nil {
		if b.change.Partitioning != nil || b.change.PartitionChange != nil && b.change.PartitionChange.Verb != "drop" || b.changesPartitionColumnType() {
			b.checkPartitions(partitioning)
		}
		for method := partitioning; method != nil; method = method.Subpartitioning {
			b.checkPartitionColumns(method)
		}
	}
}

// requirePartitionForRows fails the statement if a row belongs to no partition.
func (b *tableBuilder) requirePartitionForRows() {
	if condition := GetPartitionCondition(b.table); condition != "" && b.session.isClient() && b.err == nil {
		b.work.Conditions = append(b.work.Conditions, Condition{Expression: condition, Error: sqlerror.New(sqlerror.NoPartition, "Table has no partition for a value")})
	}
}

func (b *tableBuilder) resolvePartitions(partitioning *catalog.Partitioning, definitions []syntax.Partition) []catalog.Partition {
	var partitions []catalog.Partition
	for _, definition := range definitions {
		partition := definition.Partition
		if definition.Method == "" && !isHashed(partitioning) {
			b.fail(sqlerror.PartitionRequiresValues, "Syntax error: %s PARTITIONING requires definition of VALUES for each partition", partitioning.Method)
		} else if definition.Method != "" && definition.Method != partitioning.Method {
			b.fail(sqlerror.PartitionWrongValues, "Only %s PARTITIONING can use these VALUES in partition definition", definition.Method)
		}
		for _, tuple := range definition.Tuples {
			if len(tuple) != max(len(partitioning.Columns), 1) {
				b.fail(sqlerror.PartitionColumnList, "Inconsistency in usage of column lists for partitioning")
			}
			values := make([]string, len(tuple))
			for i, expression := range tuple {
				if values[i] = b.resolvePartitionValue(partitioning, expression); b.err == nil && len(partitioning.Columns) > 0 && expression != nil {
					b.checkColumnBound(partitioning.Columns[i], expression.Literal, values[i])
				}
			}
			if values[0] == "NULL" && partitioning.Expression != "" {
				partition.Values = slices.Insert(partition.Values, 0, values)
			} else {
				partition.Values = append(partition.Values, values)
			}
		}
		partitions = append(partitions, partition)
	}
	return partitions
}

// resolvePartitionValue evaluates a bound. Besides literals it knows the date functions that are
// commonly written there.
func (b *tableBuilder) resolvePartitionValue(partitioning *catalog.Partitioning, expression *syntax.Expression) string {
	if expression == nil {
		return maxValue
	}
	literal := expression.Literal
	switch {
	case literal == nil || len(expression.Functions) > 1:
	case len(expression.Functions) == 1:
		if value, isKnown := b.evaluateDateFunction(expression.Functions[0], literal.Text); isKnown {
			return strconv.FormatInt(value, 10)
		}
	case literal.Kind == syntax.LiteralNull:
		if partitioning.Method == "RANGE" {
			b.fail(sqlerror.NullInValuesLessThan, "Not allowed to use NULL value in VALUES LESS THAN")
		}
		return "NULL"
	case literal.Kind == syntax.LiteralExact && !strings.Contains(literal.Text, "."):
		return literal.Text
	case partitioning.Expression != "":
		b.fail(sqlerror.ValuesIsNotIntType, "VALUES value for partition must have type INT")
	case literal.Kind == syntax.LiteralString && strings.HasPrefix(literal.Collation.CharsetName(), "utf8") && literal.Text == strings.ToValidUTF8(literal.Text, ""):
		return catalog.QuoteString(literal.Text)
	case literal.Kind == syntax.LiteralString, literal.Kind == syntax.LiteralBinary:
		return expression.Text
	}
	b.reject("the partition bound %s", expression.Text)
	return ""
}

func (b *tableBuilder) evaluateDateFunction(name, argument string) (value int64, isKnown bool) {
	d, err := scalar.ParseDateTime([]byte(argument))
	zone := b.session.GetConversionMode().TimeZone
	seconds := d.ToTime(time.UTC).Unix() + daysBeforeUnixEpoch*secondsPerDay
	switch {
	case err != nil || !d.IsValidDate() || d.Year == 0 || d.Microsecond != 0:
	case name == "year":
		return int64(d.Year), true
	case name == "to_days":
		return seconds / secondsPerDay, true
	case name == "to_seconds":
		return seconds, true
	case name == "unix_timestamp" && zone != nil && d.Year > 1970 && d.Year < 3000:
		return d.ToTime(zone).Unix(), true
	}
	return 0, false
}

// maintenanceVerbs are the partition clauses that change neither the definition nor the rows.
var maintenanceVerbs = []string{"analyze", "check", "optimize", "rebuild", "repair"}

func hasSubpartition(partitioning *catalog.Partitioning, name string) bool {
	return partitioning.Subpartitioning != nil && slices.ContainsFunc(partitioning.Partitions, func(partition catalog.Partition) bool {
		names := partition.Subpartitions
		for i := 0; len(partition.Subpartitions) == 0 && i < max(partitioning.Subpartitioning.Count, len(partitioning.Partitions[0].Subpartitions), 1); i++ {
			names = append(names, partition.Name+"sp"+strconv.Itoa(i))
		}
		return containsName(names, name)
	})
}

func (b *tableBuilder) changePartitions(change *syntax.PartitionChange) {
	partitioning := b.table.Partitioning
	partitioning.Partitions = slices.Clone(partitioning.Partitions)
	isNamed := func(partition catalog.Partition) bool { return containsName(change.Names, partition.Name) }
	if isHashed(partitioning) && change.Verb == "drop" {
		b.fail(sqlerror.OnlyOnRangeListPartition, "DROP PARTITION can only be used on RANGE/LIST partitions")
	}
	namedPartitions := listNamedPartitions(partitioning)
	for i, name := range change.Names {
		switch {
		case containsName(change.Names[:i], name) && change.Verb != "truncate":
			b.failForClient(sqlerror.DropPartitionNonExistent, "Error in list of partitions to %s", strings.ToUpper(change.Verb))
		case slices.Contains(maintenanceVerbs, change.Verb) && findPartition(namedPartitions, name) < 0 && !hasSubpartition(partitioning, name):
			b.failForClient(sqlerror.DropPartitionNonExistent, "Error in list of partitions to %s", strings.ToUpper(change.Verb))
		case findPartition(partitioning.Partitions, name) >= 0 || len(partitioning.Partitions) == 0:
		case change.Verb == "drop" || change.Verb == "reorganize":
			b.fail(sqlerror.DropPartitionNonExistent, "Error in list of partitions to %s", strings.ToUpper(change.Verb))
		}
	}
	switch added := b.resolvePartitions(partitioning, change.Definitions); {
	case b.err != nil:
	case change.Verb == "remove":
		b.table.Partitioning = nil
	case change.Verb == "truncate" && change.Names == nil:
		b.removesAllRows = true
	case change.Verb == "truncate" || change.Verb == "exchange":
		if b.failWith(checkPartitionNames(b.old, change.Names)); b.err == nil {
			b.removePartitionRows(isNamed)
		}
	case change.Verb == "drop":
		b.removePartitionRows(isNamed)
		if partitioning.Partitions = slices.DeleteFunc(partitioning.Partitions, isNamed); len(partitioning.Partitions) == 0 {
			b.fail(sqlerror.DropLastPartition, "Cannot remove all partitions, use DROP TABLE instead")
		}
	case change.Verb == "reorganize":
		b.reorganizePartitions(isNamed, added)
	case change.Verb == "coalesce":
		b.resizePartitions(-change.Count)
	case change.Verb == "add" && len(added) == 0:
		b.resizePartitions(change.Count)
	case change.Verb == "add":
		b.nameImplicitPartitions()
		partitioning.Partitions = append(partitioning.Partitions, added...)
	}
}

func (b *tableBuilder) nameImplicitPartitions() {
	partitioning := b.table.Partitioning
	partitioning.Partitions, partitioning.Count = listNamedPartitions(partitioning), 0
}

// listNamedPartitions includes the partitions that only a PARTITIONS clause defines.
func listNamedPartitions(partitioning *catalog.Partitioning) []catalog.Partition {
	if len(partitioning.Partitions) > 0 {
		return partitioning.Partitions
	}
	return appendNumberedPartitions(nil, max(partitioning.Count, 1))
}

func appendNumberedPartitions(partitions []catalog.Partition, count int) []catalog.Partition {
	for range count {
		partitions = append(partitions, catalog.Partition{Name: "p" + strconv.Itoa(len(partitions))})
	}
	return partitions
}

func (b *tableBuilder) resizePartitions(difference int) {
	partitioning := b.table.Partitioning
	switch count := max(partitioning.Count, len(partitioning.Partitions), 1) + difference; {
	case !isHashed(partitioning) && difference < 0:
		b.fail(sqlerror.CoalesceOnlyOnHashPartition, "COALESCE PARTITION can only be used on HASH/KEY partitions")
	case !isHashed(partitioning):
		b.fail(sqlerror.PartitionsMustBeDefined, "For %s partitions each partition must be defined", partitioning.Method)
	case count < 1:
		b.fail(sqlerror.DropLastPartition, "Cannot remove all partitions, use DROP TABLE instead")
	case len(partitioning.Partitions) == 0 || count > maxPartitionCount:
		partitioning.Count = count
	case difference < 0:
		partitioning.Partitions = partitioning.Partitions[:count]
	default:
		partitioning.Partitions = appendNumberedPartitions(partitioning.Partitions, difference)
	}
}

func (b *tableBuilder) reorganizePartitions(isNamed func(catalog.Partition) bool, added []catalog.Partition) {
	b.nameImplicitPartitions()
	partitioning := b.table.Partitioning
	first := slices.IndexFunc(partitioning.Partitions, isNamed)
	if first < 0 {
		b.fail(sqlerror.DropPartitionNonExistent, "Error in list of partitions to REORGANIZE")
		return
	}
	old := *partitioning
	partitioning.Partitions = slices.Insert(slices.DeleteFunc(slices.Clone(old.Partitions), isNamed), first, added...)
	last := first + len(old.Partitions) - (len(partitioning.Partitions) - len(added)) - 1
	if slices.ContainsFunc(old.Partitions[last+1:], isNamed) && (partitioning.Method == "RANGE" || partitioning.Method == "LIST" && b.session.isClient()) {
		b.fail(sqlerror.ConsecutiveReorganizePartitions, "When reorganizing a set of partitions they must be in consecutive order")
		return
	}
	switch partitioning.Method {
	case "LIST":
		// MySQL silently drops the rows whose value is no longer listed.
		if !slices.Equal(listPartitionTuples(old.Partitions), listPartitionTuples(partitioning.Partitions)) {
			b.work.DeleteCondition, b.isRemovedPartition = "(not("+GetPartitionCondition(b.table)+"))", isNamed
		}
	case "RANGE":
		order, isKnown := b.compareBounds(added[len(added)-1].Values[0], old.Partitions[last].Values[0])
		if !isKnown && b.session.isClient() {
			b.reject("REORGANIZE PARTITION to the bound %s, which cannot be compared with the earlier one", strings.Join(added[len(added)-1].Values[0], ","))
		} else if order < 0 || order > 0 && last < len(old.Partitions)-1 {
			b.failForClient(sqlerror.ReorganizeOutsideRange, "Reorganize of range partitions cannot change total ranges except for last partition where it can extend the range")
		}
	}
}

func listPartitionTuples(partitions []catalog.Partition) (tuples []string) {
	for _, partition := range partitions {
		for _, tuple := range partition.Values {
			tuples = append(tuples, strings.Join(tuple, ","))
		}
	}
	slices.Sort(tuples)
	return tuples
}

func (b *tableBuilder) checkPartitions(partitioning *catalog.Partitioning) {
	partitions := partitioning.Partitions
	subpartitionCount := 1
	if partitioning.Subpartitioning != nil {
		subpartitionCount = max(partitioning.Subpartitioning.Count, 1)
	}
	if max(partitioning.Count, len(partitions)) > maxPartitionCount/subpartitionCount {
		b.fail(sqlerror.TooManyPartitions, "Too many partitions (including subpartitions) were defined")
		return
	}
	if len(partitions) == 0 && !isHashed(partitioning) {
		b.fail(sqlerror.PartitionsMustBeDefined, "For %s partitions each partition must be defined", partitioning.Method)
	}
	for i, partition := range partitions {
		if b.checkName(sqlerror.WrongPartitionName, "partition", partition.Name); findPartition(partitions, partition.Name) < i {
			b.fail(sqlerror.SameNamePartition, "Duplicate partition name %s", partition.Name)
		}
		if partitioning.Method != "RANGE" || i == 0 {
			continue
		}
		previous := partitions[i-1].Values[0]
		if previous[0] == maxValue && partitioning.Expression != "" {
			b.fail(sqlerror.PartitionMaxvalue, "MAXVALUE can only be used in last partition definition")
		} else if order, isKnown := b.compareBounds(previous, partition.Values[0]); isKnown && order >= 0 {
			b.failForClient(sqlerror.RangeNotIncreasing, "VALUES LESS THAN value must be strictly increasing for each partition")
		}
	}
	if partitioning.Method == "LIST" && b.hasEqualListValues() {
		b.failForClient(sqlerror.MultipleDefinitionConstantInListPart, "Multiple definition of same constant in list partitioning")
	}
}

// listImplicitPartitionColumns returns the columns of PARTITION BY KEY (), which are the whole columns of the primary index.
func (b *tableBuilder) listImplicitPartitionColumns() (names []string) {
	if len(b.indexes) == 0 || !b.canBePrimary(b.indexes[0]) {
		b.fail(sqlerror.PartitionFieldNotFound, "Field in list of fields for partition function not found in table")
		return nil
	}
	for _, part := range b.indexes[0].Parts {
		if part.PrefixLength == 0 {
			names = append(names, b.table.Columns[part.Column].Name)
		}
	}
	return names
}

func (b *tableBuilder) checkPartitionColumns(method *catalog.Partitioning) {
	expression, isOld := &syntax.Expression{Columns: method.Columns}, b.change.Partitioning == nil
	if method.Expression != "" {
		expression = b.parseStored(method.Expression)
	} else if len(method.Columns) == 0 && b.session.isClient() {
		expression.Columns, isOld = b.listImplicitPartitionColumns(), false
	}
	for i, name := range method.Columns {
		if containsName(method.Columns[:i], name) {
			b.fail(sqlerror.SameNamePartitionField, "Duplicate partition field name '%s'", name)
		}
	}
	isForbidden := func(function string) bool { return !slices.Contains(partitionFunctions, function) }
	columnIndexes := b.checkExpression(partitionContext, b.old.Name, expression, isOld)
	if b.change.Partitioning != nil && slices.ContainsFunc(expression.Functions, isForbidden) {
		b.failForClient(sqlerror.PartitionFunctionIsNotAllowed, "This partition function is not allowed")
	}
	for _, columnIndex := range columnIndexes {
		// The partition of a row must not depend on the session that computes it.
		isTimestamp, convertsZone := b.table.Columns[columnIndex].Type.Kind == catalog.KindTimestamp, slices.Contains(expression.Functions, "unix_timestamp")
		dependsOnZone := isTimestamp != convertsZone && (isTimestamp || len(expression.Columns) == 1)
		if b.change.Partitioning != nil && method.Expression != "" && !expression.IsColumn && (dependsOnZone || expression.HasDateFunctionOfNonColumn) {
			b.failForClient(sqlerror.WrongExpressionInPartitionFunction, "Constant, random or timezone-dependent expressions in (sub)partitioning function are not allowed")
		}
		for _, index := range b.indexes {
			if !index.Unique || slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
				return part.Expression == "" && part.Column == columnIndex && part.PrefixLength == 0
			}) {
				continue
			}
			b.fail(sqlerror.UniqueKeyNeedAllFieldsInPartitionFunction, "A PRIMARY KEY or UNIQUE INDEX must include all columns in the table's partitioning function (prefixed columns are not considered).")
		}
	}
}
