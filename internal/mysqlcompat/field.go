package mysqlcompat

import (
	"cmp"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/transload/transload/internal/catalog"
)

// floatingDecimals is the Decimals of a FLOAT or DOUBLE without a fixed scale.
const floatingDecimals = 31

// NewField returns the metadata of a result column with the name and nullability of column and the type t.
func NewField(ctx *sql.Context, column *sql.Column, t sql.Type) *querypb.Field {
	field := &querypb.Field{Name: column.Name, Table: column.Source, Type: t.Type(), Charset: uint32(catalog.CollationBinary),
		ColumnLength: t.MaxTextResponseByteLength(ctx)}
	setFlag(field, querypb.MySqlFlag_NOT_NULL_FLAG, !column.Nullable && column.Source != "")
	setFlag(field, querypb.MySqlFlag_UNSIGNED_FLAG, isUnsigned(t))
	switch t := t.(type) {
	case sql.DecimalType:
		field.Decimals = uint32(t.Scale())
	case sql.DatetimeType:
		field.Decimals = uint32(t.Precision())
	case sql.TypeWithCollation:
		if collation := catalog.Collation(t.Collation()); collation != catalog.CollationBinary {
			if field.Charset = uint32(GetState(ctx).ResultCollation); field.Charset == uint32(catalog.CollationBinary) {
				field.Charset = uint32(cmp.Or(collation, catalog.CollationDefault))
			}
		}
	}
	switch field.Type {
	case sqltypes.Float32, sqltypes.Float64:
		field.Decimals = floatingDecimals
	case sqltypes.Time:
		field.Decimals = maxTemporalScale
	case sqltypes.Text:
		// go-mysql-server gives the type LONGTEXT to literals and to the results of most functions.
		field.Type = sqltypes.VarChar
	case sqltypes.Blob:
		field.Type = sqltypes.VarBinary
	default:
	}
	return field
}

func setFlag(field *querypb.Field, flag querypb.MySqlFlag, isSet bool) {
	if isSet {
		field.Flags |= uint32(flag)
	}
}

// DescribeStoredColumn completes the metadata of a result column that shows a column of table unchanged.
func DescribeStoredColumn(field *querypb.Field, table *catalog.Table, position int) {
	column := &table.Columns[position]
	t := &column.Type
	field.Database, field.OrgTable, field.OrgName = table.Database, table.Name, column.Name
	field.Table = cmp.Or(field.Table, table.Name)
	switch {
	case t.Kind.IsTemporal(), t.Precision != 0:
		field.Decimals = uint32(t.Scale)
	case t.Kind.IsInteger() && t.Length != 0:
		field.ColumnLength = uint32(t.Length)
	case t.Kind.IsString():
		field.Type = stringTypes[t.Kind]
		field.ColumnLength = uint32(min(t.Length*catalog.Collation(field.Charset).MaxBytesPerCharacter(), math.MaxUint32))
	}
	setFlag(field, querypb.MySqlFlag_UNSIGNED_FLAG, t.Unsigned)
	setFlag(field, querypb.MySqlFlag_ZEROFILL_FLAG, t.ZeroFill)
	setFlag(field, querypb.MySqlFlag_BLOB_FLAG, t.Kind == catalog.KindText || t.Kind == catalog.KindBlob || t.Kind == catalog.KindJSON)
	setFlag(field, querypb.MySqlFlag_AUTO_INCREMENT_FLAG, column.AutoIncrement)
	setFlag(field, querypb.MySqlFlag_PRI_KEY_FLAG, slices.ContainsFunc(table.Primary.Parts, func(part catalog.IndexPart) bool { return part.Column == position }))
}

// IsSentUnchanged reports whether the text of a result value equals the stored cell.
func (s *State) IsSentUnchanged(t *catalog.Type) bool {
	return t.Kind.IsString() && !needsTranscoding(s.ResultCollation, t.Collation)
}

// GetColumnDefinition returns the data type that CREATE TABLE ... SELECT gives to a computed column of type t.
func GetColumnDefinition(t sql.Type) string {
	switch {
	case classify(t) == classNull:
		return "varbinary(0)"
	case classify(t) == classInteger && isUnsigned(t):
		return "bigint unsigned"
	case classify(t) == classInteger:
		return "bigint"
	}
	return t.String()
}
