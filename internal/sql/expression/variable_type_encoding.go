package expression

import (
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// encodedVariableTypes lists every type of a user variable other than text. Nodes exchange its indexes, so only append to it.
var encodedVariableTypes = []*sqlvalue.Type{
	sqlvalue.TypeNull, UnsetVariableType, nullSignedType, nullUnsignedType, nullDecimalType, nullDoubleType, nullTextType,
	sqlvalue.TypeSigned, sqlvalue.TypeUnsigned, sqlvalue.TypeDouble, decimalVariableType,
}

// EncodedVariableType moves the type of a user variable between nodes, as JSON. Its zero value is sqlvalue.TypeNull.
type EncodedVariableType struct {
	Index uint8 `json:",omitempty"`
	// Collation is 0 unless the type is a string.
	Collation catalog.Collation `json:",omitempty"`
	// IsCoercible marks the text of a value without a collation of its own, such as a date.
	IsCoercible bool `json:",omitempty"`
}

// EncodeVariableType accepts the type of any user variable.
func EncodeVariableType(t *sqlvalue.Type) EncodedVariableType {
	index := slices.Index(encodedVariableTypes, t)
	if index < 0 && t.Kind != sqlvalue.KindNull {
		return EncodedVariableType{Collation: t.Collation, IsCoercible: t.Coercibility == sqlvalue.CoercibilityLiteral}
	}
	return EncodedVariableType{Index: uint8(max(index, 0))}
}

// Decode returns sqlvalue.TypeNull for an Index of a later release.
func (e EncodedVariableType) Decode() *sqlvalue.Type {
	switch {
	case e.Collation != 0:
		return GetTextType(e.Collation, generic.IfElse(e.IsCoercible, sqlvalue.CoercibilityLiteral, sqlvalue.CoercibilityImplicit))
	case int(e.Index) < len(encodedVariableTypes):
		return encodedVariableTypes[e.Index]
	default:
		return sqlvalue.TypeNull
	}
}
