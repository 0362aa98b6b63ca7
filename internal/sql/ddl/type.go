package ddl

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/convert"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/types/rowcodec"
)

// MySQL's limits on column types.
const (
	maxDisplayWidth      = 255
	maxDecimalPrecision  = 65
	maxScale             = 30
	maxTemporalScale     = 6
	maxCharLength        = 255
	maxRowSize           = 65535
	maxVectorDimensions  = 16383
	maxFloatMantissaBits = 24
	maxMantissaBits      = 53
)

var zeroFillWidths = map[catalog.Kind]int{
	catalog.KindTinyInt: 3, catalog.KindSmallInt: 5, catalog.KindMediumInt: 8, catalog.KindInt: 10, catalog.KindBigInt: 20,
}

// resolveType returns the type of the named column.
func (b *tableBuilder) resolveType(name string, written *syntax.DataType) catalog.Type {
	t := catalog.Type{Kind: written.Kind, GeometryName: written.GeometryName}
	length := written.Length
	switch kind := t.Kind; {
	case kind.IsNumeric():
		t.Unsigned, t.ZeroFill = written.Unsigned, written.ZeroFill
		b.resolveNumericType(name, &t, length, written.Scale)
	case kind == catalog.KindBit:
		if t.Length = getLengthOrDefault(length, 1); t.Length > 64 {
			b.fail(sqlerror.TooBigDisplayWidth, "Display width out of range for column '%s' (max = 64)", name)
		} else if t.Length == 0 {
			b.fail(sqlerror.InvalidFieldSize, "Invalid size for column '%s'.", name)
		}
	case kind == catalog.KindYear && length != syntax.NoLength && length != 4:
		b.fail(sqlerror.InvalidYearColumnLength, "Invalid display width. Use YEAR instead.")
	case kind.IsTemporal():
		if t.Scale = getLengthOrDefault(length, 0); t.Scale > maxTemporalScale {
			b.fail(sqlerror.TooBigPrecision, "Too-big precision %d specified for '%s'. Maximum is %d.", t.Scale, name, maxTemporalScale)
		}
	case kind == catalog.KindVector:
		if t.Length = getLengthOrDefault(length, 2048); t.Length < 1 || t.Length > maxVectorDimensions {
			b.fail(sqlerror.ExceedsVectorMaxDimensions, "Data size of column '%s' is outside 1 to %d dimensions", name, maxVectorDimensions)
		}
	case kind.IsString():
		t.Collation, t.Length = b.resolveColumnCollation(written), getLengthOrDefault(length, 1)
		if kind == catalog.KindText || kind == catalog.KindBlob {
			if t.Length = written.BlobLength; length > catalog.LongBlobLength {
				b.fail(sqlerror.TooBigDisplayWidth, "Display width out of range for column '%s' (max = %d)", name, catalog.LongBlobLength)
			} else if length > 0 || length == 0 && (b.session.ServerVersion == 0 || b.session.ServerVersion >= 80000) && b.selectCurrentSemantics() { // MySQL 5.7 ignores a length of 0.
				t.Length = getBlobLength(length * t.Collation.MaxBytesPerCharacter())
			}
		}
		b.normalizeStringType(name, &t)
	case kind.HasLabels():
		t.Collation = b.resolveColumnCollation(written)
		b.resolveLabels(name, &t, written.Labels)
	}
	return t
}

func getLengthOrDefault(length, defaultLength int) int {
	if length == syntax.NoLength {
		return defaultLength
	}
	return length
}

func (b *tableBuilder) resolveNumericType(name string, t *catalog.Type, length, scale int) {
	switch {
	case t.Kind.IsInteger():
		if length > maxDisplayWidth {
			b.fail(sqlerror.TooBigDisplayWidth, "Display width out of range for column '%s' (max = %d)", name, maxDisplayWidth)
		} else if t.ZeroFill && length <= 0 {
			t.Length = zeroFillWidths[t.Kind]
		} else if t.ZeroFill || (t.Kind == catalog.KindTinyInt && length == 1 && !t.Unsigned) {
			t.Length = length
		}
		return
	case t.Kind == catalog.KindDecimal:
		if t.Precision, t.Scale = max(length, 0), max(scale, 0); t.Precision == 0 && t.Scale == 0 {
			t.Precision = 10
		}
	case scale != syntax.NoLength:
		t.Precision, t.Scale = length, scale
	case length > maxMantissaBits:
		b.fail(sqlerror.WrongFieldSpec, "Incorrect column specifier for column '%s'", name)
	case length > maxFloatMantissaBits:
		t.Kind = catalog.KindDouble
	}
	switch {
	case t.Scale > maxScale:
		b.fail(sqlerror.TooBigScale, "Too big scale %d specified for column '%s'. Maximum is %d.", t.Scale, name, maxScale)
	case t.Kind == catalog.KindDecimal && t.Precision > maxDecimalPrecision:
		b.fail(sqlerror.TooBigPrecision, "Too-big precision %d specified for '%s'. Maximum is %d.", t.Precision, name, maxDecimalPrecision)
	case t.Precision < t.Scale:
		b.fail(sqlerror.ScaleExceedsPrecision, "For float(M,D), double(M,D) or decimal(M,D), M must be >= D (column '%s').", name)
	case t.Precision > maxDisplayWidth:
		b.fail(sqlerror.TooBigDisplayWidth, "Display width out of range for column '%s' (max = %d)", name, maxDisplayWidth)
	}
}

func (b *tableBuilder) resolveColumnCollation(written *syntax.DataType) catalog.Collation {
	if written.Kind.IsBinary() {
		return b.resolveCollation(syntax.CharsetClause{Charset: "binary", Collation: written.Collation}, catalog.CollationBinary)
	}
	collation := b.resolveCollation(written.CharsetClause, b.table.Collation)
	if b.change.ConvertTo != nil && collation != catalog.CollationBinary {
		collation = b.resolveTableCollation(*b.change.ConvertTo)
	}
	if written.HasBinaryAttribute && written.Collation == "" && collation != catalog.CollationBinary {
		return b.resolveCollation(syntax.CharsetClause{Collation: collation.CharsetName() + "_bin"}, collation)
	}
	return collation
}

// getBlobLength returns the capacity of the smallest TEXT or BLOB type that holds size bytes.
func getBlobLength(size int) int {
	for _, length := range []int{catalog.TinyBlobLength, catalog.BlobLength, catalog.MediumBlobLength} {
		if size <= length {
			return length
		}
	}
	return catalog.LongBlobLength
}

// normalizeStringType turns text in the binary character set into a binary string, and a VARCHAR that
// exceeds a row into TEXT.
func (b *tableBuilder) normalizeStringType(name string, t *catalog.Type) {
	switch {
	case (t.Kind == catalog.KindChar || t.Kind == catalog.KindBinary) && t.Length > maxCharLength:
		b.fail(sqlerror.TooBigFieldLength, "Column length too big for column '%s' (max = %d); use BLOB or TEXT instead", name, maxCharLength)
	case (t.Kind == catalog.KindVarChar || t.Kind == catalog.KindVarBinary) && t.MaxSize() > maxRowSize:
		b.failIfStrict(sqlerror.TooBigFieldLength, "Column length too big for column '%s' (max = %d); use BLOB or TEXT instead",
			name, maxRowSize/t.Collation.MaxBytesPerCharacter())
		t.Kind, t.Length = catalog.KindText, getBlobLength(t.MaxSize())
	}
	if t.Kind.IsText() && t.Collation == catalog.CollationBinary {
		t.Kind += catalog.KindBinary - catalog.KindChar
	}
}

func (b *tableBuilder) resolveLabels(name string, t *catalog.Type, literals []syntax.Literal) {
	if t.Kind == catalog.KindSet && len(literals) > 64 {
		if !b.session.isStrict() { // MySQL does not count the duplicates that it then accepts.
			b.reject("a SET with more than 64 labels")
		}
		b.fail(sqlerror.TooBigSet, "Too many strings for column %s and SET", name)
	} else if len(literals) > 65535 {
		b.fail(sqlerror.TooBigEnum, "Too many enumeration values for column %s.", name)
	}
	for _, literal := range literals {
		// The round trip replaces what the column's character set lacks, as in MySQL.
		isBinary := literal.Collation == catalog.CollationBinary
		if size := rowcodec.GetMinCharacterSize(t.Collation); isBinary && len(literal.Text)%size > 0 {
			literal.Text = strings.Repeat("\x00", size-len(literal.Text)%size) + literal.Text
		}
		stored, _ := rowcodec.Transcode(nil, t.Collation, literal.Collation, []byte(literal.Text))
		text, _ := rowcodec.Transcode(nil, catalog.CollationDefault, t.Collation, stored)
		if encoded, _ := rowcodec.Transcode(nil, t.Collation, catalog.CollationDefault, text); isBinary && !bytes.Equal(encoded, stored) {
			b.reject("a label of column %s whose bytes change in a conversion to Unicode and back", name)
		}
		label := string(text)
		if t.Collation != catalog.CollationBinary {
			label = strings.TrimRight(label, " ")
		}
		switch {
		case !utf8.ValidString(label):
			b.reject("a label of column %s that is not valid UTF-8", name)
		case utf8.RuneCountInString(label) > maxCharLength:
			b.fail(sqlerror.TooLongSetEnumValue, "Too long enumeration/set value for column %s.", name)
		case t.Kind == catalog.KindSet && strings.Contains(label, ","):
			b.fail(sqlerror.IllegalValueForType, "Illegal set '%s' value found during parsing", label)
		}
		t.Labels = append(t.Labels, label)
	}
	if label, isFound := convert.HasDuplicateLabel(t); isFound {
		b.failIfStrict(sqlerror.DuplicatedValueInType, "Column '%s' has duplicated value '%s' in %s", name, label, strings.ToUpper(t.Kind.String()))
	}
}
