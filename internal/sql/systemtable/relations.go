package systemtable

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

func describeTable(l *listing, table *catalog.Table) {
	planner := l.Statistics
	getRowCount := func() (uint64, error) { return planner.EstimateRowCount(table) }
	getDataLength := func() (uint64, error) { return planner.EstimateIndexSize(table.Primary) }
	getAverageLength := func() (uint64, error) {
		rowCount, countErr := getRowCount()
		length, err := getDataLength()
		return length / max(rowCount, 1), cmp.Or(err, countErr)
	}
	getIndexLength := func() (total uint64, err error) {
		for _, index := range table.Indexes {
			size, sizeErr := planner.EstimateIndexSize(index)
			total, err = total+size, cmp.Or(err, sizeErr)
		}
		return total, err
	}
	var nextValue any
	if table.FindAutoIncrementColumn() >= 0 && l.HasInitializedCounter(table) {
		nextValue = lazyValue(func() (uint64, error) { return l.GetNextAutoIncrement(table) })
	}
	l.add("def", table.Database, table.Name, "BASE TABLE", table.Engine, 10, formatRowFormat(table), lazyValue(getRowCount), lazyValue(getAverageLength),
		lazyValue(getDataLength), 0, lazyValue(getIndexLength), 0, nextValue, l.convertCreateTime(table.CreateTime), nil, nil, table.Collation.Name(), nil,
		formatCreateOptions(table), table.Comment)
}

func formatRowFormat(table *catalog.Table) string {
	format := "DYNAMIC"
	for _, option := range table.Options {
		if option.Name == "ROW_FORMAT" || option.Name == "KEY_BLOCK_SIZE" {
			format = generic.IfElse(option.Name == "ROW_FORMAT", option.Value, "COMPRESSED")
		}
	}
	return format[:1] + strings.ToLower(format[1:])
}

func formatCreateOptions(table *catalog.Table) string {
	var words []string
	for _, option := range table.Options {
		if option.Name != "TABLESPACE" {
			words = append(words, generic.IfElse(option.Name == "KEY_BLOCK_SIZE", option.Name, strings.ToLower(option.Name))+"="+option.Value)
		}
	}
	if table.Partitioning != nil {
		words = append(words, "partitioned")
	}
	return strings.Join(words, " ")
}

func describeViewAsTable(l *listing, view *catalog.Object) {
	l.add("def", view.Database, view.Name, "VIEW", nil, nil, nil, nil, nil, nil, nil, nil, nil, nil, l.convertCreateTime(view.CreateTime), nil, nil, nil, nil, nil, "VIEW")
}

// describeType returns the columns from DATA_TYPE to COLUMN_TYPE.
func describeType(t *catalog.Type) []any {
	var characters, octets, precision, scale, fraction, characterSet, collation any
	if t.Collation != 0 && t.Collation != catalog.CollationBinary {
		characterSet, collation = t.Collation.CharsetName(), t.Collation.Name()
	}
	switch kind := t.Kind; {
	case kind.HasLabels():
		length := 0
		for _, label := range t.Labels {
			length = generic.IfElse(kind == catalog.KindSet, length+min(length, 1)+utf8.RuneCountInString(label), max(length, utf8.RuneCountInString(label)))
		}
		characters, octets = length, length*t.Collation.MaxBytesPerCharacter()
	case kind.IsString():
		characters, octets = t.Length, t.Length*generic.IfElse(kind == catalog.KindText, 1, t.Collation.MaxBytesPerCharacter())
	case kind.IsInteger():
		_, maximum := rowcodec.GetIntegerRange(t)
		precision, scale = len(strconv.FormatUint(maximum, 10))-generic.IfElse(kind == catalog.KindMediumInt && t.Unsigned, 1, 0), 0
	case t.Precision != 0:
		precision, scale = t.Precision, t.Scale
	case kind.IsNumeric():
		precision = generic.IfElse(kind == catalog.KindFloat, 12, 22)
	case kind == catalog.KindBit:
		precision = t.Length
	case kind.IsTemporal() && kind != catalog.KindDate:
		fraction = t.Scale
	}
	return []any{t.Name(), characters, octets, precision, scale, fraction, characterSet, collation, t.String()}
}

func (l *listing) formatDefault(column *catalog.Column) any {
	switch value := column.Default; {
	case value == nil:
		return nil
	case value.CurrentTimestamp:
		return ddl.FormatCurrentTimestamp(&column.Type)
	case value.Expression != "":
		return escapeExpression(value.Expression)
	case value.Value == nil:
		return nil
	case column.Type.Kind == catalog.KindBit:
		return fmt.Sprintf("b'%b'", rowcodec.DecodeUint(&column.Type, value.Value))
	case column.Type.Kind.IsBinary() && len(value.Value) > 0:
		return fmt.Sprintf("0x%X", value.Value)
	}
	state := expression.State{ResultCollation: catalog.CollationDefault}
	state.TimeZone = l.ctx.TimeZone
	text, _ := state.AppendResultCell(nil, &column.Type, column.Default.Value) // The catalog holds only valid cells.
	return string(text)
}

// escapeExpression gives an expression the backslashes that it has in MySQL's information_schema, which frameworks remove.
var escapeExpression = strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace

func formatExtra(column *catalog.Column) string {
	parts := []string{
		generic.IfElse(column.AutoIncrement, "auto_increment", ""),
		generic.IfElse(column.HasHiddenDefault || column.Default != nil && (column.Default.CurrentTimestamp || column.Default.Expression != ""), "DEFAULT_GENERATED", ""),
		generic.IfElse(column.OnUpdateCurrentTimestamp, "on update "+ddl.FormatCurrentTimestamp(&column.Type), ""),
	}
	if column.Generated != nil {
		parts = append(parts, generic.IfElse(column.Generated.Stored, "STORED", "VIRTUAL")+" GENERATED")
	}
	parts = append(parts, generic.IfElse(column.Invisible, "INVISIBLE", ""))
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), " ")
}

func formatColumnKey(table *catalog.Table, columnIndex int) (key string) {
	if table.Primary == nil { // A view has no index.
		return ""
	}
	if slices.ContainsFunc(table.Primary.Parts, func(part catalog.IndexPart) bool { return part.Column == columnIndex }) {
		return "PRI"
	}
	for _, index := range table.ListUserIndexes() {
		if index.Parts[0].Column != columnIndex || index.Parts[0].Expression != "" {
			continue
		}
		if key = "MUL"; index.Unique { // The first unique index decides.
			return generic.IfElse(len(index.Parts) == 1, "UNI", key)
		}
	}
	return key
}

func describeColumns(l *listing, table *catalog.Table) {
	for i := range table.Columns {
		column, granted := &table.Columns[i], "select,insert,update,references"
		if l.access != nil && !table.IsTemporary() {
			granted = strings.ToLower(strings.Join(l.access.GetColumnPrivileges(table.Database, table.Name, column.Name).Names(), ","))
		}
		if granted == "" {
			continue
		}
		l.add(slices.Concat(
			[]any{"def", table.Database, table.Name, column.Name, i + 1, l.formatDefault(column), generic.IfElse(column.Nullable, "YES", "NO")},
			describeType(&column.Type),
			[]any{formatColumnKey(table, i), formatExtra(column), granted, column.Comment,
				escapeExpression(cmp.Or(column.Generated, &catalog.Generated{}).Expression), formatSRID(column)})...)
	}
}

// describeViewColumns omits a view that does not bind, as MySQL does.
func describeViewColumns(l *listing, view *catalog.Object) {
	if columns, err := l.DefineViewColumns(l.ctx, view); err == nil {
		describeColumns(l, &catalog.Table{Database: view.Database, Name: view.Name, Columns: columns})
	}
}

// describeKeyTypes lets a standby read what MySQL has in SHOW EXTENDED FULL COLUMNS.
func describeKeyTypes(l *listing, table *catalog.Table) {
	types := ddl.ListKeyTypes(table)
	for _, name := range slices.Sorted(maps.Keys(types)) {
		if t := types[name]; t.IsDecimal {
			l.add(table.Database, table.Name, name, fmt.Sprintf("decimal(%d,%d)", sqlvalue.MaxPrecision, t.Scale), nil)
		} else {
			l.add(table.Database, table.Name, name, "varchar", t.Collation.Name())
		}
	}
}

func describeIndexes(l *listing, table *catalog.Table) {
	for _, index := range table.ListUserIndexes() {
		kind := cmp.Or(map[catalog.IndexKind]string{catalog.IndexFullText: "FULLTEXT", catalog.IndexSpatial: "SPATIAL"}[index.Kind], "BTREE")
		for i, part := range index.Parts {
			column := &table.Columns[max(part.Column, 0)]
			if index.Kind == catalog.IndexSpatial {
				const boundingBoxSize = 32
				part.PrefixLength = boundingBoxSize
			}
			getCardinality := lazyValue(func() (uint64, error) { return l.Statistics.EstimateCardinality(table, index, i+1) })
			l.add("def", table.Database, table.Name, generic.IfElse(index.Unique, 0, 1), table.Database, index.Name, i+1,
				generic.IfElse[any](part.Expression == "", column.Name, nil), generic.IfElse[any](kind == "FULLTEXT", nil, generic.IfElse(part.Descending, "D", "A")), getCardinality,
				generic.IfElse[any](part.PrefixLength > 0, part.PrefixLength, nil), nil, generic.IfElse(column.Nullable || part.Expression != "", "YES", ""), kind, "",
				index.Comment, generic.IfElse(index.Invisible, "NO", "YES"), generic.IfElse[any](part.Expression != "", escapeExpression(part.Expression), nil))
		}
	}
}

func describeConstraints(l *listing, table *catalog.Table) {
	add := func(name, kind string, isEnforced bool) {
		l.add("def", table.Database, name, table.Database, table.Name, kind, generic.IfElse(isEnforced, "YES", "NO"))
	}
	for _, index := range table.ListUserIndexes() {
		if index.Unique {
			add(index.Name, generic.IfElse(index.Name == catalog.PrimaryKeyName, "PRIMARY KEY", "UNIQUE"), true)
		}
	}
	for _, foreignKey := range table.ForeignKeys {
		add(foreignKey.Name, "FOREIGN KEY", true)
	}
	for _, check := range table.Checks {
		add(check.Name, "CHECK", check.Enforced)
	}
}

func describeKeyColumns(l *listing, table *catalog.Table) {
	for _, index := range table.ListUserIndexes() {
		for i := 0; i < len(index.Parts) && index.Unique; i++ {
			if index.Parts[i].Expression == "" {
				l.add("def", table.Database, index.Name, "def", table.Database, table.Name, table.Columns[index.Parts[i].Column].Name, i+1, nil, nil, nil, nil)
			}
		}
	}
	for _, key := range table.ForeignKeys {
		for i, columnIndex := range key.Columns {
			l.add("def", table.Database, key.Name, "def", table.Database, table.Name, table.Columns[columnIndex].Name, i+1, i+1,
				key.ReferencedDatabase, key.ReferencedTable, key.ReferencedColumns[i])
		}
	}
}

func describeForeignKeys(l *listing, table *catalog.Table) {
	for _, key := range table.ForeignKeys {
		var indexName any
		if parent := l.schema.Table(key.ReferencedDatabase, key.ReferencedTable); parent != nil {
			if columns, ok := parent.FindColumns(key.ReferencedColumns); ok && parent.FindIndexStartingWith(columns) != nil {
				indexName = parent.FindIndexStartingWith(columns).Name
			}
		}
		l.add("def", table.Database, key.Name, "def", key.ReferencedDatabase, indexName, "NONE", key.OnUpdate.String(), key.OnDelete.String(),
			table.Name, key.ReferencedTable)
	}
}

func describeChecks(l *listing, table *catalog.Table) {
	for _, check := range table.Checks {
		l.add("def", table.Database, check.Name, escapeExpression(check.Expression))
	}
}

func describeGeometryColumns(l *listing, table *catalog.Table) {
	for _, column := range table.Columns {
		if column.Type.Kind == catalog.KindGeometry {
			l.add("def", table.Database, table.Name, column.Name, nil, formatSRID(&column), column.Type.Name())
		}
	}
}

func formatSRID(column *catalog.Column) any {
	if column.SRID == nil {
		return nil
	}
	return int(*column.SRID)
}

// describePartitions has one row for each partition, without its subpartitions. Rows are not stored by partition, so there are no sizes.
func describePartitions(l *listing, table *catalog.Table) {
	partitioning := table.Partitioning
	if partitioning == nil {
		rowCount := lazyValue(func() (uint64, error) { return l.Statistics.EstimateRowCount(table) })
		size := lazyValue(func() (uint64, error) { return l.Statistics.EstimateIndexSize(table.Primary) })
		l.add("def", table.Database, table.Name, nil, nil, nil, nil, nil, nil, nil, nil, nil, rowCount, 0, size, nil, 0, 0, l.convertCreateTime(table.CreateTime), nil, nil, nil, "", "", nil)
		return
	}
	method := generic.IfElse(partitioning.Linear, "LINEAR ", "") + partitioning.Method + generic.IfElse(partitioning.Columns != nil && partitioning.Method != "KEY", " COLUMNS", "")
	for i := range max(len(partitioning.Partitions), partitioning.Count, 1) {
		partition := catalog.Partition{Name: "p" + strconv.Itoa(i)}
		if i < len(partitioning.Partitions) {
			partition = partitioning.Partitions[i]
		}
		var tuples []string
		for _, tuple := range partition.Values {
			tuples = append(tuples, fmt.Sprintf(generic.IfElse(len(tuple) > 1 && partitioning.Method == "LIST", "(%s)", "%s"), strings.Join(tuple, ",")))
		}
		l.add("def", table.Database, table.Name, partition.Name, nil, i+1, nil, method, nil, cmp.Or(partitioning.Expression, catalog.JoinIdentifiers(partitioning.Columns, ",")),
			nil, generic.IfElse[any](tuples != nil, strings.Join(tuples, ","), nil), nil, nil, nil, nil, nil, nil, l.convertCreateTime(table.CreateTime), nil, nil, nil, partition.Comment, "default", nil)
	}
}
