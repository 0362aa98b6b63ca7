package rowcodec

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"vitess.io/vitess/go/mysql/collations/charset"

	"github.com/transload/transload/internal/catalog"
)

// Transcode appends text, converted from the character set of one collation to that of another. A
// character that is invalid or has no equivalent becomes '?', and isExact is then false. Text that
// is converted from or to the binary character set keeps its bytes.
func Transcode(dst []byte, to, from catalog.Collation, text []byte) (result []byte, isExact bool) {
	dst = ensureNotNil(dst)
	if to == catalog.CollationBinary {
		return append(dst, text...), true
	}
	target, source := to.Charset(), from.Charset()
	if from == catalog.CollationBinary {
		return append(dst, text...), charset.Validate(target, text)
	}
	if target.Name() == source.Name() || isASCII(text) && KeepsASCIIBytes(to, from, text) {
		return append(dst, text...), true
	}
	isExact = true
	for len(text) > 0 {
		character, size, isValid := source.DecodeRune(text)
		// The 8-bit tables map unassigned bytes to 0.
		isValid = isValid && (character != 0 || text[0] == 0)
		text = text[min(max(size, 1), len(text)):]
		dst = slices.Grow(dst, utf8.UTFMax)
		spare := dst[len(dst) : len(dst)+utf8.UTFMax]
		if size = -1; isValid {
			size = target.EncodeRune(spare, character)
		}
		if size <= 0 {
			size, isExact = target.EncodeRune(spare, '?'), false
		}
		dst = dst[:len(dst)+size]
	}
	return dst, isExact
}

// KeepsASCIIBytes reports whether text, whose bytes are below 0x80, is the same after a conversion. MySQL gives a backslash two bytes in sjis.
func KeepsASCIIBytes(to, from catalog.Collation, text []byte) bool {
	const sjisJapaneseCI, sjisBin = 13, 88
	return IsASCIICompatible(to) && IsASCIICompatible(from) && (to != sjisJapaneseCI && to != sjisBin || !bytes.Contains(text, []byte{'\\'}))
}

// IsASCIICompatible reports whether text of bytes below 0x80 has the same characters in the collation's character set as in ASCII.
func IsASCIICompatible(collation catalog.Collation) bool {
	return GetMinCharacterSize(collation) == 1 && !collation.IsSwe7()
}

// TruncateCharacters returns the first characterCount characters of text.
func TruncateCharacters(collation catalog.Collation, text []byte, characterCount int) []byte {
	if len(text) <= characterCount {
		return text
	}
	decoder := collation.Charset()
	if decoder.MaxWidth() == 1 || (GetMinCharacterSize(collation) == 1 && isASCII(text[:characterCount])) {
		return text[:characterCount]
	}
	length := 0
	for ; characterCount > 0 && length < len(text); characterCount-- {
		_, size, _ := decoder.DecodeRune(text[length:])
		length += max(size, 1)
	}
	return text[:min(length, len(text))]
}

// TrimTrailingSpaces returns text without trailing space characters.
func TrimTrailingSpaces(collation catalog.Collation, text []byte) []byte {
	if len(text) == 0 || text[len(text)-1]&^' ' != 0 {
		return text
	}
	space := []byte(" ")
	switch collation.Charset().(type) {
	case charset.Charset_ucs2, charset.Charset_utf16:
		space = []byte("\x00 ")
	case charset.Charset_utf16le:
		space = []byte(" \x00")
	case charset.Charset_utf32:
		space = []byte("\x00\x00\x00 ")
	}
	for bytes.HasSuffix(text, space) {
		text = text[:len(text)-len(space)]
	}
	return text
}

// GetMinCharacterSize returns the length of the shortest character of the character set of collation.
func GetMinCharacterSize(collation catalog.Collation) int {
	switch collation.Charset().(type) {
	case charset.Charset_ucs2, charset.Charset_utf16, charset.Charset_utf16le:
		return 2
	case charset.Charset_utf32:
		return 4
	default:
		return 1
	}
}

func isUTF8(collation catalog.Collation) bool {
	switch collation.Charset().(type) {
	case charset.Charset_utf8mb4, charset.Charset_utf8mb3, charset.Charset_binary:
		return true
	default:
		return false
	}
}

func isASCII(text []byte) bool {
	var union byte
	for _, character := range text {
		union |= character
	}
	return union < utf8.RuneSelf
}
