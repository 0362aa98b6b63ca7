package sqlengine

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/ddl"
	"github.com/transload/transload/internal/mysqlcompat"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/sqlengine/access"
	"github.com/transload/transload/internal/sqlengine/syntax"
)

// getNextAutoIncrement prefers the leader's counter, which includes the values of open and rolled-back transactions.
func (s *Session) getNextAutoIncrement(table *catalog.Table) (last uint64, err error) {
	pipeline := s.engine.config.Pipeline
	if table.IsTemporary() {
		last = s.locks.FindTemporaryTable(table).AutoIncrement
	} else if epoch, notLeader := pipeline.Epoch(); notLeader == nil {
		last, err = epoch.Counter(table.AutoIncrementCounterID)
	} else {
		view := pipeline.Machine().View()
		defer view.Close()
		last, err = view.Counter(table.AutoIncrementCounterID)
	}
	return max(last+1, last), err
}

func describeTable(l *listing, table *catalog.Table) {
	planner := l.engine.planner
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
	if table.FindAutoIncrementColumn() >= 0 {
		nextValue = lazyValue(func() (uint64, error) { return l.getNextAutoIncrement(table) })
	}
	l.add("def", table.Database, table.Name, "BASE TABLE", table.Engine, 10, "Dynamic", lazyValue(getRowCount), lazyValue(getAverageLength),
		lazyValue(getDataLength), 0, lazyValue(getIndexLength), 0, nextValue, definitionTime, nil, nil, table.Collation.Name(), nil,
		choose(table.Partitioning != nil, "partitioned", ""), table.Comment)
}

func describeViewAsTable(l *listing, view *catalog.Object) {
	l.add("def", view.Database, view.Name, "VIEW", nil, nil, nil, nil, nil, nil, nil, nil, nil, nil, definitionTime, nil, nil, nil, nil, nil, "VIEW")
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
			length = choose(kind == catalog.KindSet, length+min(length, 1)+utf8.RuneCountInString(label), max(length, utf8.RuneCountInString(label)))
		}
		characters, octets = length, length*t.Collation.MaxBytesPerCharacter()
	case kind.IsString():
		characters, octets = t.Length, t.Length*choose(kind == catalog.KindText, 1, t.Collation.MaxBytesPerCharacter())
	case kind.IsInteger():
		_, maximum := rowcodec.GetIntegerRange(t)
		precision, scale = len(strconv.FormatUint(maximum, 10))-choose(kind == catalog.KindMediumInt && t.Unsigned, 1, 0), 0
	case t.Precision != 0:
		precision, scale = t.Precision, t.Scale
	case kind.IsNumeric():
		precision = choose(kind == catalog.KindFloat, 12, 22)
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
		return value.Expression
	case value.Value == nil:
		return nil
	case column.Type.Kind == catalog.KindBit:
		return fmt.Sprintf("b'%b'", rowcodec.DecodeUint(&column.Type, value.Value))
	case column.Type.Kind.IsBinary() && len(value.Value) > 0:
		return fmt.Sprintf("0x%X", value.Value)
	}
	state := mysqlcompat.State{ResultCollation: catalog.CollationDefault}
	state.TimeZone = l.values.TimeZone
	text, _ := state.AppendResultCell(nil, &column.Type, column.Default.Value) // The catalog holds only valid cells.
	return string(text)
}

func formatExtra(column *catalog.Column) string {
	parts := []string{
		choose(column.AutoIncrement, "auto_increment", ""),
		choose(column.Default != nil && (column.Default.CurrentTimestamp || column.Default.Expression != ""), "DEFAULT_GENERATED", ""),
		choose(column.OnUpdateCurrentTimestamp, "on update "+ddl.FormatCurrentTimestamp(&column.Type), ""),
	}
	if column.Generated != nil {
		parts = append(parts, choose(column.Generated.Stored, "STORED", "VIRTUAL")+" GENERATED")
	}
	parts = append(parts, choose(column.Invisible, "INVISIBLE", ""))
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), " ")
}

func formatColumnKey(table *catalog.Table, position int) (key string) {
	if table.Primary != nil && slices.ContainsFunc(table.Primary.Parts, func(part catalog.IndexPart) bool { return part.Column == position }) {
		return "PRI"
	}
	for _, index := range slices.Concat(table.Indexes, table.DeclaredIndexes) {
		if !index.IsHidden() && index.Parts[0].Column == position && index.Parts[0].Expression == "" {
			key = max(key, choose(index.Unique && len(index.Parts) == 1, "UNI", "MUL"))
		}
	}
	return key
}

func describeColumns(l *listing, table *catalog.Table) {
	for i := range table.Columns {
		column := &table.Columns[i]
		var referenceSystem any
		if column.SRID != nil {
			referenceSystem = int(*column.SRID)
		}
		l.add(slices.Concat(
			[]any{"def", table.Database, table.Name, column.Name, i + 1, l.formatDefault(column), choose(column.Nullable, "YES", "NO")},
			describeType(&column.Type),
			[]any{formatColumnKey(table, i), formatExtra(column), "select,insert,update,references", column.Comment,
				cmp.Or(column.Generated, &catalog.Generated{}).Expression, referenceSystem})...)
	}
}

// describeViewColumns omits a view that does not bind, as MySQL does.
func describeViewColumns(l *listing, view *catalog.Object) {
	query, err := syntax.ParseQuery("SELECT * FROM "+catalog.QuoteQualifiedName(view.Database, view.Name), syntax.Mode{})
	if err != nil {
		return
	}
	described, err := l.describeQuery(l.ctx, query)
	if err != nil {
		return
	}
	if columns, err := l.defineColumns(described.schema, described.origins); err == nil {
		describeColumns(l, &catalog.Table{Database: view.Database, Name: view.Name, Columns: columns})
	}
}

// defineColumns returns the definitions that the result columns of a query have in a view or a new table.
func (s *Session) defineColumns(schema sql.Schema, origins []access.Origin) (columns []catalog.Column, err error) {
	for i, result := range schema {
		column := catalog.Column{Name: result.Name, Nullable: true, Default: &catalog.Default{}}
		if origins[i].Table != nil {
			source := &origins[i].Table.Columns[origins[i].Position]
			if column.Type, column.Comment = source.Type, source.Comment; source.Nullable == result.Nullable && source.Generated == nil {
				column.Nullable, column.Default = source.Nullable, source.Default
			}
		} else if column.Type, err = mysqlcompat.ParseType(mysqlcompat.GetColumnDefinition(result.Type), s.values.Collation); err != nil {
			return nil, err
		}
		columns = append(columns, column)
	}
	return columns, nil
}

func describeIndexes(l *listing, table *catalog.Table) {
	for _, index := range table.ListUserIndexes() {
		kind := cmp.Or(map[catalog.IndexKind]string{catalog.IndexFullText: "FULLTEXT", catalog.IndexSpatial: "SPATIAL"}[index.Kind], "BTREE")
		for i, part := range index.Parts {
			column := &table.Columns[max(part.Column, 0)]
			getCardinality := lazyValue(func() (uint64, error) { return l.engine.planner.EstimateCardinality(table, index, i+1) })
			l.add("def", table.Database, table.Name, choose(index.Unique, 0, 1), table.Database, index.Name, i+1,
				choose[any](part.Expression == "", column.Name, nil), choose[any](kind == "FULLTEXT", nil, choose(part.Descending, "D", "A")), getCardinality,
				choose[any](part.PrefixLength > 0, part.PrefixLength, nil), nil, choose(column.Nullable || part.Expression != "", "YES", ""), kind, "",
				index.Comment, choose(index.Invisible, "NO", "YES"), choose[any](part.Expression != "", part.Expression, nil))
		}
	}
}

func describeConstraints(l *listing, table *catalog.Table) {
	add := func(name, kind string, isEnforced bool) {
		l.add("def", table.Database, name, table.Database, table.Name, kind, choose(isEnforced, "YES", "NO"))
	}
	for _, index := range table.ListUserIndexes() {
		if index.Unique {
			add(index.Name, choose(index.Name == catalog.PrimaryKeyName, "PRIMARY KEY", "UNIQUE"), true)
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
			l.add("def", table.Database, index.Name, "def", table.Database, table.Name, table.Columns[index.Parts[i].Column].Name, i+1, nil, nil, nil, nil)
		}
	}
	for _, key := range table.ForeignKeys {
		for i, position := range key.Columns {
			l.add("def", table.Database, key.Name, "def", table.Database, table.Name, table.Columns[position].Name, i+1, i+1,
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
		l.add("def", table.Database, check.Name, check.Expression)
	}
}

func describePartitions(l *listing, table *catalog.Table) {
	partitioning := table.Partitioning
	if partitioning == nil {
		l.add("def", table.Database, table.Name, nil, nil, nil, nil, nil, nil)
		return
	}
	for i := range max(len(partitioning.Partitions), partitioning.Count, 1) {
		name := "p" + strconv.Itoa(i)
		if i < len(partitioning.Partitions) {
			name = partitioning.Partitions[i].Name
		}
		l.add("def", table.Database, table.Name, name, nil, i+1, partitioning.Method, cmp.Or(partitioning.Expression, catalog.JoinIdentifiers(partitioning.Columns, ", ")), nil)
	}
}
