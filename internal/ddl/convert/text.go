package convert

import (
	"bytes"
	"strconv"
	"strings"

	"vitess.io/vitess/go/mysql/collations/charset"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/rowcodec/binaryjson"
)

// formatSource returns the text of value and its collation, or nil.
func (c converter) formatSource(value rowcodec.Value) ([]byte, catalog.Collation) {
	switch kind := c.from.Kind; {
	case kind.IsString():
		return value, c.from.Collation
	case kind == catalog.KindBit:
		return strconv.AppendUint(nil, rowcodec.DecodeUint(c.from, value), 10), catalog.CollationDefault
	case kind == catalog.KindTimestamp:
		d, isKnown := c.decodeDateTime(value)
		if !isKnown {
			return nil, 0
		}
		return d.AppendDateTimeText(nil, c.from.Scale), catalog.CollationDefault
	}
	text, err := rowcodec.AppendText(nil, c.from, value)
	if err != nil || !rowcodec.FitsDisplayWidth(c.from, text) {
		return nil, 0
	}
	if c.from.Kind.HasLabels() {
		return text, c.from.Collation
	}
	return text, catalog.CollationDefault
}

// formatSourceAsUTF8 is formatSource for the parsers of numbers and dates.
func (c converter) formatSourceAsUTF8(value rowcodec.Value) (string, bool) {
	text, collation := c.formatSource(value)
	if text == nil {
		return "", false
	}
	text, _ = rowcodec.Transcode(nil, catalog.CollationDefault, collation, text)
	return string(text), true
}

func (c converter) convertToString(dst []byte, value rowcodec.Value) ([]byte, loss) {
	text, collation := c.formatSource(value)
	if text == nil || (c.from.Kind == catalog.KindBit && (c.to.Kind == catalog.KindText || c.to.Kind == catalog.KindBlob)) {
		return nil, lossUnsupported
	}
	if collation == catalog.CollationBinary && len(text)%rowcodec.GetMinCharacterSize(c.to.Collation) != 0 {
		return nil, lossUnsupported
	}
	text, isExact := rowcodec.Transcode(nil, c.to.Collation, collation, text)
	cause := lossNone
	if !isExact {
		if cause = lossIncorrect; collation == catalog.CollationBinary {
			return nil, cause
		}
	}
	if kept := c.truncate(text); len(kept) < len(text) {
		onlySpacesLost := c.to.Kind.IsText() && len(rowcodec.TrimTrailingSpaces(c.to.Collation, text[len(kept):])) == 0
		switch {
		case c.from.Kind == catalog.KindFloat, c.from.Kind == catalog.KindDouble, onlySpacesLost && (isWide(c.from) || isWide(c.to)):
			return nil, lossUnsupported
		case c.to.Kind == c.from.Kind && c.to.Collation == c.from.Collation && c.to.Kind != catalog.KindText && c.to.Kind != catalog.KindBlob:
			cause = lossTruncated
		case onlySpacesLost || cause != lossNone:
		default:
			cause = lossTooLong
		}
		if text = kept; (c.to.Kind == catalog.KindText || c.to.Kind == catalog.KindBlob) && !c.Strict {
			return nil, lossUnsupported
		}
	}
	return rowcodec.AppendString(dst, c.to, text), cause
}

// isWide reports whether t is text in UCS-2, UTF-16 or UTF-32, where MySQL's copy routines look at
// bytes as if they were characters.
func isWide(t *catalog.Type) bool {
	return t.Kind.IsText() && rowcodec.GetMinCharacterSize(t.Collation) > 1
}

func (c converter) truncate(text []byte) []byte {
	if c.to.Kind == catalog.KindText {
		return text[:min(len(text), c.to.Length)]
	}
	return rowcodec.TruncateCharacters(c.to.Collation, text, c.to.Length)
}

func (c converter) convertToJSON(dst []byte, value rowcodec.Value) ([]byte, loss) {
	text, isKnown := c.formatSourceAsUTF8(value)
	if kind := c.from.Kind; !isKnown || (!kind.IsText() && !kind.IsNumeric() && !kind.IsTemporal()) {
		return nil, lossUnsupported
	}
	document, err := binaryjson.Parse(dst, []byte(text))
	if err != nil {
		return nil, lossInvalidJSON
	}
	return document, lossNone
}

func (c converter) convertToLabels(dst []byte, value rowcodec.Value) ([]byte, loss) {
	kind := c.from.Kind
	if !kind.IsString() && !kind.HasLabels() && !kind.IsInteger() {
		return nil, lossUnsupported
	}
	if kind == catalog.KindEnum && c.to.Kind == kind && rowcodec.DecodeUint(c.from, value) == 0 {
		return rowcodec.AppendUint(dst, c.to, 0), lossNone
	}
	text, isKnown := c.formatSourceAsUTF8(value)
	if !isKnown || !charset.Validate(catalog.CollationDefault.Charset(), []byte(text)) {
		return nil, lossUnsupported
	}
	var number uint64
	cause := lossNone
	if c.to.Kind == catalog.KindEnum {
		if number = uint64(FindLabel(c.to, text) + 1); number == 0 {
			cause = lossTruncated
		}
	} else if strings.TrimRight(text, " ") != "" {
		for member := range strings.SplitSeq(text, ",") {
			if index := FindLabel(c.to, member); index >= 0 {
				number |= 1 << index
			} else {
				cause = lossTruncated
			}
		}
	}
	if cause != lossNone && isWide(c.from) {
		return nil, lossUnsupported
	}
	// Text that is no label is taken as the index of one, or as the bits of a SET.
	if trimmed := strings.Trim(text, " "); number == 0 && trimmed != "" && strings.Trim(trimmed, "+-0123456789\t\n") == "" {
		index, err := strconv.ParseUint(text, 10, 16)
		isLabel := index <= uint64(len(c.to.Labels))
		switch {
		case err != nil:
			return nil, lossUnsupported
		case isLabel || (c.to.Kind == catalog.KindSet && index>>len(c.to.Labels) == 0):
			number, cause = index, lossNone
		}
	}
	return rowcodec.AppendUint(dst, c.to, number), cause
}

// FindLabel returns the index of the first label of t that equals the UTF-8 text under the
// collation of t, ignoring trailing spaces, or -1.
func FindLabel(t *catalog.Type, text string) int {
	expected, isExact := getLabelKey(t, text)
	for index, label := range t.Labels {
		if key, _ := getLabelKey(t, label); isExact && bytes.Equal(key, expected) {
			return index
		}
	}
	return -1
}

// HasDuplicateLabel returns a label of t that equals an earlier one under the collation of t.
func HasDuplicateLabel(t *catalog.Type) (label string, isFound bool) {
	keys := make(map[string]bool, len(t.Labels))
	for _, label := range t.Labels {
		key, _ := getLabelKey(t, label)
		if keys[string(key)] {
			return label, true
		}
		keys[string(key)] = true
	}
	return "", false
}

func getLabelKey(t *catalog.Type, label string) (key []byte, isExact bool) {
	if t.Collation == catalog.CollationBinary {
		return []byte(label), true
	}
	text, isExact := rowcodec.Transcode(nil, t.Collation, catalog.CollationDefault, []byte(strings.TrimRight(label, " ")))
	return rowcodec.AppendSortKey(nil, &catalog.Type{Kind: catalog.KindVarChar, Collation: t.Collation}, text), isExact
}
