package catalog

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"vitess.io/vitess/go/mysql/collations"
	"vitess.io/vitess/go/mysql/collations/colldata"
	"vitess.io/vitess/go/vt/vthash"
)

// ownCollation is a collation that colldata lacks. It has the character set and the letter case of base.
type ownCollation struct {
	id   collations.ID
	name string
	base colldata.Collation
	// appendWeights appends the weight string of one valid character.
	appendWeights func(dst, character []byte) []byte
}

// caseAwareCollation is an ownCollation whose base is a colldata.CaseAwareCollation.
type caseAwareCollation struct {
	*ownCollation
	caseMapping
}

type caseMapping interface {
	ToUpper(dst, text []byte) []byte
	ToLower(dst, text []byte) []byte
}

const collationLatin1Swedish, collationUCS2General = 8, 35

var ownCollations = []colldata.Collation{
	caseAwareCollation{
		&ownCollation{collations.ID(CollationLatin1German2), "latin1_german2_ci", colldata.Lookup(collationLatin1Swedish), appendGerman2Weights},
		colldata.Lookup(collationLatin1Swedish).(caseMapping),
	},
	newMySQL500Collation(159, "ucs2_general_mysql500_ci", collationUCS2General, "\x00\xdf"),
	newMySQL500Collation(223, "utf8mb3_general_mysql500_ci", collations.ID(CollationUTF8MB3General), "ß"),
}

// german2Weights has the weights of the upper-case letters of latin1 from 0xC0 on, in the order of a German telephone directory.
var german2Weights = strings.Split("A A A A AE A \\ C E E E E I I I I D N O O O O OE \xd7 \xd8 U U U UE Y \xde SS", " ")

func appendGerman2Weights(dst, character []byte) []byte {
	switch code := character[0]; {
	case code >= 'a' && code <= 'z':
		return append(dst, code-'a'+'A')
	case code == 'ÿ':
		return append(dst, 'Y')
	case code >= 'À' && code != '÷':
		return append(dst, german2Weights[int(code)%len(german2Weights)]...)
	default:
		return append(dst, code)
	}
}

// newMySQL500Collation returns a general collation in which ß, whose encoding is sharpS, does not equal s.
func newMySQL500Collation(id collations.ID, name string, baseID collations.ID, sharpS string) *ownCollation {
	base := colldata.Lookup(baseID)
	return &ownCollation{id, name, base, func(dst, character []byte) []byte {
		if string(character) == sharpS {
			return append(dst, 0, 'ß')
		}
		return base.WeightString(dst, character, 0)
	}}
}

// findOwnCollation returns nil if none matches.
func findOwnCollation(matches func(colldata.Collation) bool) colldata.Collation {
	if index := slices.IndexFunc(ownCollations, matches); index >= 0 {
		return ownCollations[index]
	}
	return nil
}

func (c *ownCollation) ID() collations.ID         { return c.id }
func (c *ownCollation) Name() string              { return c.name }
func (c *ownCollation) Charset() colldata.Charset { return c.base.Charset() }
func (c *ownCollation) IsBinary() bool            { return false }

// WeightStringLen allows for two weights of each character.
func (c *ownCollation) WeightStringLen(length int) int { return 2 * c.base.WeightStringLen(length) }

// splitCharacters yields the characters of text up to the first malformed one.
func (c *ownCollation) splitCharacters(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(text) > 0 {
			_, size, isValid := c.Charset().DecodeRune(text)
			if !isValid || !yield(text[:size]) {
				return
			}
			text = text[size:]
		}
	}
}

// WeightString does not pad, which no caller requests.
func (c *ownCollation) WeightString(dst, text []byte, _ int) []byte {
	dst, _ = c.appendTextWeights(dst, text)
	return dst
}

// appendTextWeights stops at the first malformed character, with which remainder starts.
func (c *ownCollation) appendTextWeights(dst, text []byte) (weights, remainder []byte) {
	remainder = text
	for character := range c.splitCharacters(text) {
		dst, remainder = c.appendWeights(dst, character), remainder[len(character):]
	}
	return dst, remainder
}

func (c *ownCollation) Collate(left, right []byte, isPrefix bool) int {
	leftWeights, leftRemainder := c.appendTextWeights(nil, left)
	rightWeights, rightRemainder := c.appendTextWeights(nil, right)
	if isPrefix && bytes.HasPrefix(leftWeights, rightWeights) {
		return 0
	}
	// LOCATE compares substrings that end within a character.
	return cmp.Or(bytes.Compare(leftWeights, rightWeights), bytes.Compare(leftRemainder, rightRemainder))
}

func (c *ownCollation) Hash(hasher *vthash.Hasher, text []byte, _ int) {
	_, _ = hasher.Write(c.WeightString(nil, text, 0)) // A Hasher never fails.
}

// Wildcard compares single characters, so ä does not match ae. The special characters are bytes in a single-byte character set.
func (c *ownCollation) Wildcard(pattern []byte, matchOne, matchMany, escape rune) colldata.WildcardPattern {
	var folded []byte
	characters := slices.Collect(c.splitCharacters(pattern))
	for index := 0; index < len(characters); index++ {
		code, size, _ := c.Charset().DecodeRune(characters[index])
		if size == 1 {
			code = rune(characters[index][0])
		}
		switch {
		case code == matchMany:
			folded = append(folded, '%')
		case code == matchOne && (code != escape || c.Charset().MaxWidth() == 1):
			folded = append(folded, '_')
		case code == escape && index+1 < len(characters):
			index++
			fallthrough
		default:
			folded = c.appendFolded(folded, characters[index])
		}
	}
	return foldedPattern{c, CollationUTF8MB4Binary.Implementation().Wildcard(folded, '_', '%', '\\')}
}

// appendFolded appends, in UTF-8, a supplementary code point that stands for the weights of character.
func (c *ownCollation) appendFolded(dst, character []byte) []byte {
	const firstSupplementary = 0x10000
	var code rune
	for _, weightByte := range c.appendWeights(nil, character) {
		code = code<<8 | rune(weightByte)
	}
	return utf8.AppendRune(dst, firstSupplementary+code)
}

// foldedPattern is a LIKE pattern over the results of ownCollation.appendFolded.
type foldedPattern struct {
	collation *ownCollation
	pattern   colldata.WildcardPattern
}

func (p foldedPattern) Match(text []byte) bool {
	var folded []byte
	for character := range p.collation.splitCharacters(text) {
		folded = p.collation.appendFolded(folded, character)
	}
	return p.pattern.Match(folded)
}
