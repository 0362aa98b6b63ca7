package catalog

import (
	"unicode"
	"unicode/utf8"
)

// metadataCollation is utf8mb3_general_ci, in which MySQL keeps identifiers.
const metadataCollation Collation = 33

// EqualNames reports whether a and b name the same column, index or constraint. MySQL compares their lowercase forms, which
// Unicode case folding does not: "ς" differs from "σ", and "İ" equals "i".
func EqualNames(a, b string) bool {
	for a != "" && b != "" {
		letterA, sizeA := utf8.DecodeRuneInString(a)
		letterB, sizeB := utf8.DecodeRuneInString(b)
		if letterA != letterB && lowerNameLetter(letterA) != lowerNameLetter(letterB) {
			return false
		}
		a, b = a[sizeA:], b[sizeB:]
	}
	return a == b
}

// EqualDictionaryKeys reports whether two names collide in a unique key of MySQL's data dictionary, which also ignores accents.
func EqualDictionaryKeys(a, b string) bool {
	return metadataCollation.Implementation().Collate([]byte(a), []byte(b), false) == 0
}

func lowerNameLetter(letter rune) rune {
	lower := unicode.ToLower(letter)
	if letter < utf8.RuneSelf || lower == letter {
		return lower
	}
	return restrictCaseChange(metadataCollation, letter, lower)
}
