package wire

import (
	"strconv"

	"github.com/go-mysql-org/go-mysql/mysql"
)

// Type is the type of a parameter or result column. Nodes send these numbers to each other, so they must not change.
type Type int32

// The types.
const (
	TypeNull      Type = 0
	TypeInt8      Type = 257
	TypeUint8     Type = 770
	TypeInt16     Type = 259
	TypeUint16    Type = 772
	TypeInt24     Type = 261
	TypeUint24    Type = 774
	TypeInt32     Type = 263
	TypeUint32    Type = 776
	TypeInt64     Type = 265
	TypeUint64    Type = 778
	TypeFloat32   Type = 1035
	TypeFloat64   Type = 1036
	TypeTimestamp Type = 2061
	TypeDate      Type = 2062
	TypeTime      Type = 2063
	TypeDateTime  Type = 2064
	TypeYear      Type = 785
	TypeDecimal   Type = 18
	TypeText      Type = 6163
	TypeBlob      Type = 10260
	TypeVarChar   Type = 6165
	TypeVarBinary Type = 10262
	TypeChar      Type = 6167
	TypeBinary    Type = 10264
	TypeBit       Type = 2073
	TypeEnum      Type = 2074
	TypeSet       Type = 2075
	TypeGeometry  Type = 2077
	TypeJSON      Type = 2078
	// TypeConnectionText is a parameter in character_set_connection. One of TypeVarChar is in UTF-8.
	TypeConnectionText Type = 6175
)

// IsSigned reports whether t is a signed integer type.
func (t Type) IsSigned() bool {
	return t == TypeInt64 || t == TypeInt32 || t == TypeInt24 || t == TypeInt16 || t == TypeInt8
}

// IsUnsigned reports whether t is an unsigned integer type or YEAR.
func (t Type) IsUnsigned() bool {
	return t == TypeUint64 || t == TypeUint32 || t == TypeUint24 || t == TypeUint16 || t == TypeUint8 || t == TypeYear
}

// IsFloat reports whether t is FLOAT or DOUBLE.
func (t Type) IsFloat() bool { return t == TypeFloat32 || t == TypeFloat64 }

// IsBinary reports whether t is a string type without a character set.
func (t Type) IsBinary() bool { return t == TypeVarBinary || t == TypeBinary || t == TypeBlob }

// protocolTypes has the type byte and the flags by which a column definition denotes each Type.
var protocolTypes = map[Type]struct {
	code  byte
	flags uint16
}{
	TypeNull: {mysql.MYSQL_TYPE_NULL, mysql.BINARY_FLAG},
	TypeInt8: {mysql.MYSQL_TYPE_TINY, 0}, TypeUint8: {mysql.MYSQL_TYPE_TINY, mysql.UNSIGNED_FLAG},
	TypeInt16: {mysql.MYSQL_TYPE_SHORT, 0}, TypeUint16: {mysql.MYSQL_TYPE_SHORT, mysql.UNSIGNED_FLAG},
	TypeInt24: {mysql.MYSQL_TYPE_INT24, 0}, TypeUint24: {mysql.MYSQL_TYPE_INT24, mysql.UNSIGNED_FLAG},
	TypeInt32: {mysql.MYSQL_TYPE_LONG, 0}, TypeUint32: {mysql.MYSQL_TYPE_LONG, mysql.UNSIGNED_FLAG},
	TypeInt64: {mysql.MYSQL_TYPE_LONGLONG, 0}, TypeUint64: {mysql.MYSQL_TYPE_LONGLONG, mysql.UNSIGNED_FLAG},
	TypeYear: {mysql.MYSQL_TYPE_YEAR, mysql.UNSIGNED_FLAG}, TypeBit: {mysql.MYSQL_TYPE_BIT, mysql.UNSIGNED_FLAG},
	TypeFloat32: {mysql.MYSQL_TYPE_FLOAT, 0}, TypeFloat64: {mysql.MYSQL_TYPE_DOUBLE, 0}, TypeDecimal: {mysql.MYSQL_TYPE_NEWDECIMAL, 0},
	TypeDate: {mysql.MYSQL_TYPE_DATE, mysql.BINARY_FLAG}, TypeTime: {mysql.MYSQL_TYPE_TIME, mysql.BINARY_FLAG},
	TypeTimestamp: {mysql.MYSQL_TYPE_TIMESTAMP, 0}, TypeDateTime: {mysql.MYSQL_TYPE_DATETIME, mysql.BINARY_FLAG},
	TypeText: {mysql.MYSQL_TYPE_BLOB, 0}, TypeBlob: {mysql.MYSQL_TYPE_BLOB, mysql.BINARY_FLAG},
	TypeVarChar: {mysql.MYSQL_TYPE_VAR_STRING, 0}, TypeVarBinary: {mysql.MYSQL_TYPE_VAR_STRING, mysql.BINARY_FLAG},
	TypeChar: {mysql.MYSQL_TYPE_STRING, 0}, TypeBinary: {mysql.MYSQL_TYPE_STRING, mysql.BINARY_FLAG},
	TypeEnum: {mysql.MYSQL_TYPE_STRING, mysql.ENUM_FLAG}, TypeSet: {mysql.MYSQL_TYPE_STRING, mysql.SET_FLAG},
	TypeJSON: {mysql.MYSQL_TYPE_JSON, 0}, TypeGeometry: {mysql.MYSQL_TYPE_GEOMETRY, 0},
}

// Value is a parameter or a cell of a result, in MySQL's text form. The zero value is NULL.
type Value struct {
	Type Type
	Text []byte
}

// NewValue returns a value that aliases text.
func NewValue(t Type, text []byte) Value { return Value{Type: t, Text: text} }

// NewInt64 returns a value of TypeInt64.
func NewInt64(number int64) Value { return Value{TypeInt64, strconv.AppendInt(nil, number, 10)} }

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.Type == TypeNull }

// Field is the definition of a result column.
type Field struct {
	// Name and Table may be aliases. OrgName and OrgTable are the stored names.
	Name, Table, OrgName, OrgTable, Database string
	Type                                     Type
	// Charset is the number of a collation. Flags adds to those that Type implies.
	ColumnLength, Charset, Decimals, Flags uint32
}
