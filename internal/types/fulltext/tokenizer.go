// Package fulltext splits text into the words of a FULLTEXT index, as MySQL's built-in parser does.
// Stored index entries depend on its results, so they must never change.
package fulltext

import (
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/rangetable"

	"github.com/transload/transload/internal/catalog"
)

// Word is a maximal sequence of word characters.
type Word struct {
	Text []byte
	// Length counts characters.
	Length int
}

// Tokenizer finds the words of text in one collation.
type Tokenizer struct {
	// IsCaseSensitive is true for a binary collation.
	IsCaseSensitive bool
	collation       catalog.Collation
	isUTF8          bool
	foldsCase       bool
	characters      *characterSet
}

// characterSet has one bit for each character of the Basic Multilingual Plane.
type characterSet [1 << 16 / 64]uint64

func newCharacterSet(contains func(rune) bool) *characterSet {
	set := new(characterSet)
	for character := range rune(1 << 16) {
		if character == '_' || contains(character) {
			set[character/64] |= 1 << (character % 64)
		}
	}
	return set
}

func (s *characterSet) contains(character rune) bool {
	return character < 1<<16 && s[character/64]>>(character%64)&1 != 0
}

// getUnicodeCharacters returns the letters, marks and numbers of Unicode 5.0, with the deviations of MySQL's table.
var getUnicodeCharacters = sync.OnceValue(func() *characterSet {
	assigned := rangetable.Assigned("5.0.0")
	return newCharacterSet(func(c rune) bool {
		isOmitted := c == 0x17b4 || c == 0x17b5 || c >= 0x9fa6 && c <= 0x9fba
		return c == 0x6de || !isOmitted && unicode.Is(assigned, c) && unicode.In(c, unicode.L, unicode.M, unicode.N)
	})
})

var getLatin1Characters = sync.OnceValue(func() *characterSet {
	return newCharacterSet(func(c rune) bool {
		if c < utf8.RuneSelf {
			return unicode.IsLetter(c) || unicode.IsDigit(c)
		}
		return c <= 0xff && (c >= 0xc0 && c != 0xd7 && c != 0xf7 || strings.IndexByte("\x83\x8a\x8c\x8e\x9a\x9c\x9e\x9f", byte(c)) >= 0)
	})
})

// SupportsCollation reports whether GetTokenizer accepts collation.
func SupportsCollation(collation catalog.Collation) bool {
	switch collation.CharsetName() {
	case "utf8mb4", "utf8mb3", "latin1", "ascii":
		return catalog.CanChangeCase(collation)
	}
	return false
}

var tokenizers sync.Map

// GetTokenizer requires SupportsCollation.
func GetTokenizer(collation catalog.Collation) *Tokenizer {
	if cached, isCached := tokenizers.Load(collation); isCached {
		return cached.(*Tokenizer)
	}
	t := &Tokenizer{collation: collation, isUTF8: strings.HasPrefix(collation.CharsetName(), "utf8"), foldsCase: strings.HasSuffix(collation.Name(), "_cs")}
	t.IsCaseSensitive = strings.HasSuffix(collation.Name(), "_bin")
	if t.characters = getLatin1Characters(); t.isUTF8 {
		t.characters = getUnicodeCharacters()
	}
	tokenizers.Store(collation, t)
	return t
}

// CutWord returns the first word of text, and what follows it. The word is empty if text has none.
func (t *Tokenizer) CutWord(text []byte) (word Word, rest []byte) {
	start, offset := 0, 0
	for offset < len(text) {
		character, size := rune(text[offset]), 1
		if character >= utf8.RuneSelf && t.isUTF8 {
			character, size = utf8.DecodeRune(text[offset:])
		}
		if t.characters.contains(character) {
			word.Length++
		} else if word.Length > 0 {
			break
		} else {
			start = offset + size
		}
		offset += size
	}
	word.Text = text[start:offset]
	return word, text[offset:]
}

// FoldCase returns the text whose sort key identifies a word. Only a binary collation distinguishes letter case.
func (t *Tokenizer) FoldCase(text []byte) []byte {
	if t.foldsCase {
		text, _ = catalog.ChangeCase(t.collation, text, false)
	}
	return text
}
