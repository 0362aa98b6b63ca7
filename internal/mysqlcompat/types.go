package mysqlcompat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sqlerror"
)

// integerTypes holds the signed and the unsigned type of each integer kind.
var integerTypes = map[catalog.Kind][2]sql.Type{
	catalog.KindTinyInt:   {types.Int8, types.Uint8},
	catalog.KindSmallInt:  {types.Int16, types.Uint16},
	catalog.KindMediumInt: {types.Int24, types.Uint24},
	catalog.KindInt:       {types.Int32, types.Uint32},
	catalog.KindBigInt:    {types.Int64, types.Uint64},
}

var stringTypes = map[catalog.Kind]querypb.Type{
	catalog.KindChar: sqltypes.Char, catalog.KindVarChar: sqltypes.VarChar, catalog.KindText: sqltypes.Text,
	catalog.KindBinary: sqltypes.Binary, catalog.KindVarBinary: sqltypes.VarBinary, catalog.KindBlob: sqltypes.Blob,
}

// hexLiteralType marks X'..' and 0x.. literals, which are numbers in a numeric context. No column has this length.
var hexLiteralType sql.Type = types.MustCreateBinary(sqltypes.VarBinary, 65534)

// ConvertType returns go-mysql-server's type for a column type.
func ConvertType(t *catalog.Type) (sql.Type, error) {
	collation := sql.CollationID(t.Collation)
	switch t.Kind {
	case catalog.KindTinyInt, catalog.KindSmallInt, catalog.KindMediumInt, catalog.KindInt, catalog.KindBigInt:
		if t.Unsigned {
			return integerTypes[t.Kind][1], nil
		}
		return integerTypes[t.Kind][0], nil
	case catalog.KindFloat:
		return types.Float32, nil
	case catalog.KindDouble:
		return types.Float64, nil
	case catalog.KindDecimal:
		return types.CreateColumnDecimalType(uint8(t.Precision), uint8(t.Scale))
	case catalog.KindBit:
		return types.CreateBitType(uint8(t.Length))
	case catalog.KindYear:
		return types.Year, nil
	case catalog.KindDate:
		return types.Date, nil
	case catalog.KindTime:
		return types.Time, nil
	case catalog.KindDateTime:
		return types.CreateDatetimeType(sqltypes.Datetime, t.Scale)
	case catalog.KindTimestamp:
		return types.CreateDatetimeType(sqltypes.Timestamp, t.Scale)
	case catalog.KindChar, catalog.KindVarChar, catalog.KindBinary, catalog.KindVarBinary, catalog.KindBlob:
		return types.CreateString(stringTypes[t.Kind], int64(t.Length), collation)
	case catalog.KindText:
		return types.CreateString(sqltypes.Text, int64(t.Length/t.Collation.MaxBytesPerCharacter()), collation)
	case catalog.KindEnum:
		return types.CreateEnumType(slices.Clone(t.Labels), collation)
	case catalog.KindSet:
		return types.CreateSetType(slices.Clone(t.Labels), collation)
	case catalog.KindJSON:
		return types.JSON, nil
	case catalog.KindGeometry:
		return types.GeometryType{}, nil
	case catalog.KindVector:
		return types.LongBlob, nil
	}
	return nil, sqlerror.NewUnsupported("the column type %s", t)
}

// class is the domain in which values are compared.
type class uint8

const (
	classNull class = iota
	classInteger
	classDecimal
	classDouble
	classString
	classDateTime
	classTime
	classJSON
)

func classify(t sql.Type) class {
	if t == nil {
		return classNull
	}
	switch wireType := t.Type(); {
	case wireType == sqltypes.Null:
		return classNull
	case sqltypes.IsIntegral(wireType), wireType == sqltypes.Bit:
		return classInteger
	case wireType == sqltypes.Decimal:
		return classDecimal
	case sqltypes.IsFloat(wireType):
		return classDouble
	case wireType == sqltypes.Date, wireType == sqltypes.Datetime, wireType == sqltypes.Timestamp:
		return classDateTime
	case wireType == sqltypes.Time:
		return classTime
	case wireType == sqltypes.TypeJSON:
		return classJSON
	}
	return classString
}

func (c class) isNumeric() bool { return c == classInteger || c == classDecimal || c == classDouble }

func hasLabels(t sql.Type) bool {
	return t != nil && (t.Type() == sqltypes.Enum || t.Type() == sqltypes.Set)
}

func isUnsigned(t sql.Type) bool { return sqltypes.IsUnsigned(t.Type()) || t.Type() == sqltypes.Bit }

// MySQL's coercibility levels that this package assigns. The lowest level decides the collation of a comparison.
const (
	coercibilityLiteral = 4
	coercibilityNumeric = 5
)

// getCollation returns the collation of an expression's text and its coercibility. go-mysql-server reports the binary
// collation for many functions that return text; those get the connection's collation.
func getCollation(ctx *sql.Context, e sql.Expression) (catalog.Collation, byte) {
	collation, coercibility := sql.GetCoercibility(ctx, e)
	t := e.Type(ctx)
	switch {
	case classify(t) == classJSON:
		return catalog.CollationUTF8MB4Binary, 2
	case classify(t) != classString:
		return GetState(ctx).Collation, coercibilityNumeric
	case sqltypes.IsBinary(t.Type()), t.Type() == sqltypes.Geometry:
		return catalog.CollationBinary, min(coercibility, coercibilityLiteral)
	case collation == sql.Collation_binary && coercibility >= coercibilityLiteral, !catalog.Collation(collation).IsSupported():
		return GetState(ctx).Collation, coercibilityLiteral
	}
	return catalog.Collation(collation), coercibility
}

// resolveCollation returns the collation in which the expressions are compared, or error 1267.
func resolveCollation(ctx *sql.Context, operation string, expressions ...sql.Expression) (catalog.Collation, error) {
	collation, coercibility := getCollation(ctx, expressions[0])
	for _, e := range expressions[1:] {
		other, otherCoercibility := getCollation(ctx, e)
		switch {
		case otherCoercibility < coercibility:
			collation, coercibility = other, otherCoercibility
		case otherCoercibility > coercibility, other == collation:
		case rankCollation(other) > rankCollation(collation):
			collation = other
		case rankCollation(other) == rankCollation(collation) && coercibility < coercibilityLiteral:
			level := []string{"EXPLICIT", "NONE", "IMPLICIT", "SYSCONST"}[coercibility]
			return 0, sqlerror.New(1267, "Illegal mix of collations (%s,%s) and (%s,%s) for operation '%s'",
				collation.Name(), level, other.Name(), level, operation)
		}
	}
	return collation, nil
}

// rankCollation orders collations of equal coercibility: binary strings win, then the larger Unicode character set,
// then a _bin collation.
func rankCollation(collation catalog.Collation) int {
	rank := 2 * map[string]int{"binary": 4, "utf8mb4": 3, "utf8mb3": 2, "ascii": -1}[collation.CharsetName()]
	if collation.Implementation().IsBinary() {
		rank++
	}
	return rank
}
