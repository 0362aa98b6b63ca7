package mysqlcompat

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
)

// getBytes returns the string that a value has in a string context. It may alias value.
func getBytes(ctx *sql.Context, value any, t sql.Type) ([]byte, error) {
	switch value := value.(type) {
	case string:
		return viewBytes(value), nil
	case []byte:
		return value, nil
	}
	return appendText(ctx, []byte{}, value, t)
}

// encodeText returns a value as text in the character set of collation, and false if it lost a character.
// The bytes of a binary string are kept.
func encodeText(ctx *sql.Context, collation catalog.Collation, value any, t sql.Type) (text []byte, isExact bool, err error) {
	if text, err = getBytes(ctx, value, t); err != nil || collation == catalog.CollationBinary {
		return text, true, err
	}
	isUTF8MB4 := collation == catalog.CollationDefault || collation.CharsetName() == "utf8mb4"
	if isUTF8MB4 && utf8.Valid(text) {
		return text, true, nil
	}
	if !isUTF8MB4 && (t == nil || !isBinaryType(t)) {
		text, isExact = rowcodec.Transcode([]byte{}, collation, catalog.CollationDefault, text)
		return text, isExact, nil
	}
	characterSet := collation.Charset()
	for offset := 0; offset < len(text); {
		_, size, isValid := characterSet.DecodeRune(text[offset:])
		if !isValid {
			return text[:offset], false, nil
		}
		offset += size
	}
	return text, true, nil
}

func storeString(ctx *sql.Context, dst []byte, column *catalog.Type, value any, t sql.Type) ([]byte, loss, error) {
	text, isExact, err := encodeText(ctx, column.Collation, value, t)
	if err != nil {
		return nil, lossNone, err
	}
	result := lossNone
	if len(text) > column.Length {
		if kept := truncateToColumn(column, text); len(kept) < len(text) {
			if result = lossTooLong; column.Kind.IsText() && len(rowcodec.TrimTrailingSpaces(column.Collation, text)) <= len(kept) {
				if result = lossInsignificant; column.Kind == catalog.KindChar {
					result = lossNone
				}
			}
			text = kept
		}
	}
	if !isExact {
		result = lossIncorrect
	}
	if dst == nil && len(text) > 0 && column.Kind != catalog.KindChar && column.Kind != catalog.KindBinary {
		return text, result, nil
	}
	return rowcodec.AppendString(dst, column, text), result, nil
}

func truncateToColumn(column *catalog.Type, text []byte) []byte {
	switch column.Kind {
	case catalog.KindChar, catalog.KindVarChar:
		return rowcodec.TruncateCharacters(column.Collation, text, column.Length)
	case catalog.KindText:
		characterSet := column.Collation.Charset()
		for offset := 0; ; {
			_, size, _ := characterSet.DecodeRune(text[offset:])
			if offset+size > column.Length {
				return text[:offset]
			}
			offset += max(size, 1)
		}
	default:
		return text[:column.Length]
	}
}

// storeLabels converts labels, or a number that selects them, to an ENUM or SET.
func storeLabels(ctx *sql.Context, dst []byte, column *catalog.Type, value any, t sql.Type) ([]byte, loss, error) {
	var number uint64
	isValid := true
	if classify(t).isNumeric() {
		number = toInteger(nil, value, t).bits
		isValid = number != 0 || column.Kind == catalog.KindSet
	} else {
		text, err := getBytes(ctx, value, t)
		if err != nil {
			return nil, lossNone, err
		}
		number, isValid = findLabels(column, text)
	}
	if column.Kind == catalog.KindEnum && number > uint64(len(column.Labels)) {
		number, isValid = 0, false
	} else if all := uint64(math.MaxUint64) >> max(64-len(column.Labels), 0); column.Kind == catalog.KindSet && number > all {
		number, isValid = number&all, false
	}
	if !isValid {
		return rowcodec.AppendUint(dst, column, number), lossTruncated, nil
	}
	return rowcodec.AppendUint(dst, column, number), lossNone, nil
}

func findLabels(column *catalog.Type, text []byte) (number uint64, isValid bool) {
	if column.Kind == catalog.KindEnum {
		number = uint64(findLabel(column, text) + 1)
		isValid = number != 0
	} else if isValid = true; len(text) > 0 {
		for label := range bytes.SplitSeq(text, []byte(",")) {
			if index := findLabel(column, label); index >= 0 {
				number |= 1 << index
			} else {
				isValid = false
			}
		}
	}
	if number == 0 && !isValid {
		if parsed, err := strconv.ParseUint(string(text), 10, 64); err == nil {
			return parsed, true
		}
	}
	return number, isValid
}

func findLabel(column *catalog.Type, text []byte) int {
	if column.Collation != catalog.CollationBinary {
		text = bytes.TrimRight(text, " ")
	}
	if index := slices.IndexFunc(column.Labels, func(label string) bool { return label == string(text) }); index >= 0 {
		return index
	}
	encoded, _ := rowcodec.Transcode(nil, column.Collation, catalog.CollationDefault, text)
	return slices.IndexFunc(column.Labels, func(label string) bool {
		encodedLabel, _ := rowcodec.Transcode(nil, column.Collation, catalog.CollationDefault, viewBytes(label))
		return column.Collation.Implementation().Collate(encodedLabel, encoded, false) == 0
	})
}
