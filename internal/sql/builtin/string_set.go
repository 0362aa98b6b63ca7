package builtin

import (
	"cmp"
	"math/bits"
	"strings"
	"unicode/utf8"

	"slices"

	"github.com/transload/transload/internal/types/sqlvalue"
)

// stringSetDefinitions turn the bits of a number, or the letters of a word, into a string.
var stringSetDefinitions = map[string]definition{
	"make_set":   {2, anyCount, bindMakeSet},
	"export_set": {3, 5, bindExportSet},
	"soundex":    {1, 1, bindSoundex},
}

// joinTexts returns NULL if the result exceeds max_allowed_packet.
func (c *Call) joinTexts(name string, parts []string, separator string) datum {
	size := -len(separator)
	for _, part := range parts {
		size += len(separator) + len(part)
	}
	if !c.fitsPacket(name, max(size, 0)) {
		return nil
	}
	return strings.Join(parts, separator)
}

func bindMakeSet(b *binder) *Function {
	resultType := b.requireSearchable(b.mergeCollations(false, b.types[1:]...).NewString(sumLengths(b.types[1:]) + len(b.types) - 2))
	return newOrdered(resultType, []step{asInteger(0)}, func(c *Call) datum {
		var parts []string
		var firstIndex int
		for members := c.getInteger(0).Bits; members != 0; members &= members - 1 {
			if index := bits.TrailingZeros64(members) + 1; index < c.count() && !c.get(index).IsNull() {
				firstIndex, parts = cmp.Or(firstIndex, index), append(parts, c.getText(index))
				c.rejectLatin1Label(b.name, firstIndex, parts[len(parts)-1])
			}
		}
		return c.joinTexts(b.name, parts, ",")
	})
}

func bindExportSet(b *binder) *Function {
	const bitCount, separatorIndex, countIndex = 64, 3, 4
	textTypes := b.types[1:min(len(b.types), countIndex)]
	resultType := b.requireSearchable(b.mergeCollations(false, textTypes...).NewString(bitCount * (sumLengths(textTypes) + 1)))
	return newOrdered(resultType, []step{asInteger(0), asText(1), asText(2), asInteger(countIndex), asText(separatorIndex)}, func(c *Call) datum {
		members, parts, separator := c.getInteger(0).Bits, make([]string, bitCount), ","
		texts := [2]string{c.getText(2), c.getText(1)}
		if c.count() > separatorIndex {
			separator = c.getText(separatorIndex)
		}
		if c.count() > countIndex {
			parts = parts[:min(c.getInteger(countIndex).Bits, bitCount)]
		}
		for i := range parts {
			parts[i] = texts[members>>i&1]
		}
		return c.joinTexts(b.name, parts, separator)
	})
}

// bindSoundex implements MySQL's variant: the result is not truncated, and a vowel does not separate equal codes.
func bindSoundex(b *binder) *Function {
	const minLength, codesByLetter, firstWideLetter = 4, "01230120022455012623010202", 0xc0
	resultType := b.requireSearchable(b.newTextType(max(b.types[0].Length, minLength)))
	return newStrict(resultType, func(c *Call) datum {
		text := c.getText(0)
		if resultType.IsBinaryString() { // Only ASCII bytes are letters.
			text = string(slices.DeleteFunc([]byte(text), func(b byte) bool { return b >= utf8.RuneSelf }))
		} else if !isUTF8(resultType.Collation) && !sqlvalue.IsASCII(text) {
			return c.Reject("SOUNDEX of %s text that is not ASCII", resultType.Collation.CharsetName())
		}
		var result []rune
		var lastCode rune
		for _, character := range text {
			code := '0'
			if letter := character &^ 0x20; letter >= 'A' && letter <= 'Z' {
				character, code = letter, rune(codesByLetter[letter-'A'])
			} else if character < firstWideLetter {
				continue
			}
			if result == nil {
				result, lastCode = append(result, character), code
			} else if code != '0' && code != lastCode {
				result, lastCode = append(result, code), code
			}
		}
		if result == nil {
			return ""
		}
		return string(result) + strings.Repeat("0", max(minLength-len(result), 0))
	})
}

func sumLengths(types []*sqlvalue.Type) (length int) {
	for _, t := range types {
		length += t.Length
	}
	return length
}
