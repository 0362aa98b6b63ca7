package catalog

import (
	"fmt"
	"math"
	"reflect"
	"strings"

	"github.com/transload/transload/internal/types/scalar"
)

// Kind is the family of a column type. The values are stored; never renumber them.
type Kind uint8

// The kinds of column types.
const (
	KindTinyInt Kind = iota + 1
	KindSmallInt
	KindMediumInt
	KindInt
	KindBigInt
	KindFloat
	KindDouble
	KindDecimal
	KindBit
	KindYear
	KindDate
	KindTime
	KindDateTime
	KindTimestamp
	KindChar
	KindVarChar
	KindText
	KindBinary
	KindVarBinary
	KindBlob
	KindEnum
	KindSet
	KindJSON
	KindGeometry
	KindVector
)

// Type.Length of the TEXT and BLOB types.
const (
	TinyBlobLength   = math.MaxUint8
	BlobLength       = math.MaxUint16
	MediumBlobLength = 1<<24 - 1
	LongBlobLength   = math.MaxUint32
)

var kindNames = [...]string{
	"invalid", "tinyint", "smallint", "mediumint", "int", "bigint", "float", "double", "decimal", "bit", "year",
	"date", "time", "datetime", "timestamp", "char", "varchar", "text", "binary", "varbinary", "blob",
	"enum", "set", "json", "geometry", "vector",
}

// String returns the SQL keyword of k.
func (k Kind) String() string {
	if int(k) >= len(kindNames) {
		return kindNames[0]
	}
	return kindNames[k]
}

// IsInteger reports whether k is one of TINYINT to BIGINT.
func (k Kind) IsInteger() bool { return k >= KindTinyInt && k <= KindBigInt }

// IsNumeric reports whether k is an integer, FLOAT, DOUBLE or DECIMAL.
func (k Kind) IsNumeric() bool { return k >= KindTinyInt && k <= KindDecimal }

// IsTemporal reports whether k is DATE, TIME, DATETIME or TIMESTAMP.
func (k Kind) IsTemporal() bool { return k >= KindDate && k <= KindTimestamp }

// IsText reports whether k is CHAR, VARCHAR or TEXT.
func (k Kind) IsText() bool { return k >= KindChar && k <= KindText }

// IsBinary reports whether k is BINARY, VARBINARY or BLOB.
func (k Kind) IsBinary() bool { return k >= KindBinary && k <= KindBlob }

// IsString reports whether k is a text or binary string.
func (k Kind) IsString() bool { return k >= KindChar && k <= KindBlob }

// IsLargeObject reports whether MySQL stores the kind as a BLOB.
func (k Kind) IsLargeObject() bool { return k == KindText || k == KindBlob || k >= KindJSON }

// HasLabels reports whether k is ENUM or SET.
func (k Kind) HasLabels() bool { return k == KindEnum || k == KindSet }

// Type is a column type.
type Type struct {
	Kind     Kind
	Unsigned bool `json:",omitempty"`
	ZeroFill bool `json:",omitempty"`
	// Length counts characters for CHAR and VARCHAR, bytes for BINARY, VARBINARY, TEXT and BLOB,
	// bits for BIT and dimensions for VECTOR. For integers it is the display width, which is kept
	// only for TINYINT(1) and with ZEROFILL.
	Length int `json:",omitempty"`
	// Precision is the digit count of DECIMAL, and of FLOAT(M,D) and DOUBLE(M,D) (otherwise 0).
	Precision int `json:",omitempty"`
	// Scale is the count of fractional digits, also for TIME, DATETIME and TIMESTAMP.
	Scale int `json:",omitempty"`
	// Collation is set for text, ENUM and SET, is CollationBinary for binary strings, and 0 otherwise.
	Collation Collation `json:",omitempty"`
	// Labels are the members of an ENUM or SET, in UTF-8.
	Labels []string `json:",omitempty"`
	// GeometryName is the keyword of a spatial type, such as "point" or "geometry".
	GeometryName string `json:",omitempty"`
}

// Equal reports whether t and other are the same type.
func (t *Type) Equal(other *Type) bool { return reflect.DeepEqual(t, other) }

// FixedSize returns the byte count of every value of t, or 0 if values vary in length.
func (t *Type) FixedSize() int {
	switch t.Kind {
	case KindTinyInt, KindYear:
		return 1
	case KindSmallInt:
		return 2
	case KindMediumInt, KindDate:
		return 3
	case KindInt, KindFloat:
		return 4
	case KindBigInt, KindDouble:
		return 8
	case KindDecimal:
		return scalar.GetDecimalSize(t.Precision, t.Scale)
	case KindBit:
		return (t.Length + 7) / 8
	case KindTime:
		return 3 + (t.Scale+1)/2
	case KindTimestamp:
		return 4 + (t.Scale+1)/2
	case KindDateTime:
		return 5 + (t.Scale+1)/2
	case KindBinary:
		return t.Length
	case KindEnum:
		if len(t.Labels) > math.MaxUint8 {
			return 2
		}
		return 1
	case KindSet:
		if len(t.Labels) > 32 {
			return 8
		}
		return (len(t.Labels) + 7) / 8
	default:
		return 0
	}
}

// MaxSize returns the byte count of the longest value of t.
func (t *Type) MaxSize() int {
	switch t.Kind {
	case KindChar, KindVarChar:
		return t.Length * t.Collation.MaxBytesPerCharacter()
	case KindVarBinary, KindText, KindBlob:
		return t.Length
	case KindJSON, KindGeometry:
		return LongBlobLength
	case KindVector:
		return t.Length * 4
	default:
		return t.FixedSize()
	}
}

// Name returns the type as information_schema.COLUMNS.DATA_TYPE shows it.
func (t *Type) Name() string {
	switch t.Kind {
	case KindText, KindBlob:
		switch t.Length {
		case TinyBlobLength:
			return "tiny" + t.Kind.String()
		case MediumBlobLength:
			return "medium" + t.Kind.String()
		case LongBlobLength:
			return "long" + t.Kind.String()
		}
	case KindGeometry:
		if t.GeometryName != "" {
			return t.GeometryName
		}
	}
	return t.Kind.String()
}

// String returns the type as information_schema.COLUMNS.COLUMN_TYPE shows it.
func (t *Type) String() string {
	text := t.Name()
	switch kind := t.Kind; {
	case kind.HasLabels():
		labels := make([]string, len(t.Labels))
		for i, label := range t.Labels {
			labels[i] = QuoteString(label)
		}
		text += "(" + strings.Join(labels, ",") + ")"
	case t.Precision > 0:
		text += fmt.Sprintf("(%d,%d)", t.Precision, t.Scale)
	case t.Scale > 0:
		text += fmt.Sprintf("(%d)", t.Scale)
	case kind == KindText || kind == KindBlob:
	case t.Length > 0 || kind.IsString():
		text += fmt.Sprintf("(%d)", t.Length)
	}
	if t.Unsigned {
		text += " unsigned"
	}
	if t.ZeroFill {
		text += " zerofill"
	}
	return text
}
