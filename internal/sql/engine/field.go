package engine

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// wireTypes has the signed type and, for integers, the unsigned type of each kind.
var wireTypes = map[catalog.Kind][2]wire.Type{
	sqlvalue.KindNull: {wire.TypeNull}, catalog.KindTinyInt: {wire.TypeInt8, wire.TypeUint8}, catalog.KindSmallInt: {wire.TypeInt16, wire.TypeUint16},
	catalog.KindMediumInt: {wire.TypeInt24, wire.TypeUint24}, catalog.KindInt: {wire.TypeInt32, wire.TypeUint32},
	catalog.KindBigInt: {wire.TypeInt64, wire.TypeUint64}, catalog.KindFloat: {wire.TypeFloat32}, catalog.KindDouble: {wire.TypeFloat64},
	catalog.KindDecimal: {wire.TypeDecimal}, catalog.KindBit: {wire.TypeBit}, catalog.KindYear: {wire.TypeYear}, catalog.KindDate: {wire.TypeDate},
	catalog.KindTime: {wire.TypeTime}, catalog.KindDateTime: {wire.TypeDateTime}, catalog.KindTimestamp: {wire.TypeTimestamp},
	catalog.KindChar: {wire.TypeChar}, catalog.KindVarChar: {wire.TypeVarChar}, catalog.KindText: {wire.TypeText},
	catalog.KindBinary: {wire.TypeBinary}, catalog.KindVarBinary: {wire.TypeVarBinary}, catalog.KindBlob: {wire.TypeBlob},
	catalog.KindEnum: {wire.TypeEnum}, catalog.KindSet: {wire.TypeSet}, catalog.KindJSON: {wire.TypeJSON},
	catalog.KindGeometry: {wire.TypeGeometry}, catalog.KindVector: {wire.TypeBlob},
}

// newField returns the metadata of a result column. resultCollation is expression.State.ResultCollation.
func newField(column *binder.Column, resultCollation catalog.Collation) *wire.Field {
	t := cmp.Or(column.SentType, column.Type)
	field := &wire.Field{
		Name: column.Name, OrgName: column.SourceName, Table: cmp.Or(column.TableLabel, column.Table), Type: wireTypes[t.Kind][generic.IfElse(t.Unsigned && t.Kind.IsInteger(), 1, 0)],
		Charset: uint32(catalog.CollationBinary), ColumnLength: uint32(t.Length), Decimals: uint32(t.Scale),
	}
	if t.Class() == sqlvalue.ClassString && !t.IsBinaryString() {
		collation := generic.IfElse(resultCollation == catalog.CollationBinary, t.Collation, resultCollation)
		field.Charset, field.ColumnLength = uint32(collation), uint32(min(t.Length*collation.MaxBytesPerCharacter(), math.MaxUint32))
	}
	if t.Kind == catalog.KindJSON && !column.IsReadFromTable { // MySQL reports only a stored document as binary.
		field.Charset = uint32(generic.IfElse(resultCollation == catalog.CollationBinary, catalog.CollationUTF8MB4Binary, resultCollation))
	}
	if t.IsColumn && t.Class() >= sqlvalue.ClassString && !t.Kind.IsTemporal() {
		field.Decimals = 0
	}
	setFlag := func(flag uint32, isSet bool) { field.Flags |= generic.IfElse(isSet, flag, 0) }
	setFlag(mysql.NOT_NULL_FLAG, !column.IsNullable && column.Table != "")
	setFlag(mysql.UNSIGNED_FLAG, t.Unsigned)
	setFlag(mysql.ZEROFILL_FLAG, t.ZeroFill)
	setFlag(mysql.BLOB_FLAG, t.Kind == catalog.KindText || t.Kind == catalog.KindBlob || t.Kind == catalog.KindJSON)
	if table, columnIndex := column.Origin.Table, column.Origin.Index; table != nil {
		field.Database, field.OrgTable = table.Database, table.Name
		if table.Columns[columnIndex].HasHiddenWidth {
			field.ColumnLength = 1
		}
		setFlag(mysql.AUTO_INCREMENT_FLAG, table.Columns[columnIndex].AutoIncrement)
		setFlag(mysql.PRI_KEY_FLAG, slices.ContainsFunc(table.Primary.Parts, func(part catalog.IndexPart) bool { return part.Column == columnIndex }))
	} else if t.Kind == catalog.KindTinyInt && column.Table == "" && !t.ZeroFill { // Drivers take a width of 1 for a Boolean.
		field.ColumnLength = generic.IfElse[uint32](t.Unsigned, 3, 4)
	}
	if view := column.SourceView; view != nil {
		field.Database, field.OrgTable = view.Database, view.Name
	}
	return field
}

// encodeFields returns fields, or copies whose names are converted from UTF-8 to character_set_results. If that is binary, and not NULL,
// they describe all text as binary.
func (s *Session) encodeFields(fields []*wire.Field) []*wire.Field {
	collation := s.values.ResultCollation
	isBinary := collation == catalog.CollationBinary
	if collation == catalog.CollationDefault || isBinary && s.variables.GetText("character_set_results") == "" || strings.HasPrefix(collation.CharsetName(), "utf8") {
		return fields
	}
	encoded := make([]*wire.Field, len(fields))
	for i := range fields {
		field := new(*fields[i])
		if encoded[i] = field; isBinary {
			field.Charset, field.ColumnLength = uint32(collation), field.ColumnLength/uint32(catalog.Collation(field.Charset).MaxBytesPerCharacter())
			continue
		}
		for _, name := range [...]*string{&field.Name, &field.OrgName, &field.Table, &field.OrgTable, &field.Database} {
			*name, _ = sqlvalue.Transcode(*name, collation, catalog.CollationDefault)
		}
	}
	return encoded
}

// formatColumnType returns the data type that CREATE TABLE ... SELECT gives to a computed column of type t.
func formatColumnType(t *sqlvalue.Type) string {
	const maxVarCharLength, maxFloatWidth = 512, 255
	column := catalog.Type{Kind: t.Kind, Unsigned: t.Unsigned && t.Kind.IsNumeric()}
	switch kind := t.Kind; {
	case kind == sqlvalue.KindNull:
		return "varbinary(0)"
	case kind == catalog.KindBigInt && t.Length <= sqlvalue.MaxStoredIntLength:
		column.Kind = catalog.KindInt
	case kind == catalog.KindDecimal:
		column.Precision, column.Scale = t.Precision, t.Scale
	case t.Class() == sqlvalue.ClassDouble && t.Scale != sqlvalue.VariableScale:
		return fmt.Sprintf("%s(%d,%d)", kind, maxFloatWidth, t.Scale) // The type does not record the width of its operands.
	case kind.IsTemporal():
		column.Scale = t.Scale
	case kind == catalog.KindBit:
		column.Length = t.Length
	case kind.HasLabels():
		for _, label := range t.Labels {
			label, _ = sqlvalue.Transcode(label, catalog.CollationDefault, t.Collation)
			column.Labels = append(column.Labels, label)
		}
	case kind.IsString():
		column.Length = t.Length
		if isLong := kind == catalog.KindText || kind == catalog.KindBlob; isLong || t.Length > maxVarCharLength && !t.IsColumn {
			lengths := []int{catalog.BlobLength, catalog.MediumBlobLength, catalog.LongBlobLength}
			index, _ := slices.BinarySearch(lengths, t.GetMaxSize())
			if column.Kind, column.Length = catalog.KindText, lengths[index]; kind.IsBinary() {
				column.Kind = catalog.KindBlob
			}
		}
	}
	if column.Kind.IsText() || column.Kind.HasLabels() {
		return fmt.Sprintf("%s COLLATE %s", column.String(), t.Collation.Name())
	}
	return column.String()
}
