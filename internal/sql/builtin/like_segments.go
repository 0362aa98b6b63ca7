package builtin

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"vitess.io/vitess/go/mysql/collations/colldata"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// maxLibrarySegmentCount is below the recursion depth of 32, from which a colldata.WildcardPattern matches nothing.
const maxLibrarySegmentCount = 16

// segmentedPattern matches the parts between the % of a pattern one after another, each at its earliest offset.
type segmentedPattern struct {
	collation catalog.Collation
	// leading has each segment but the last.
	leading []patternSegment
	// suffix matches the text that ends with the last segment.
	suffix colldata.WildcardPattern
}

type patternSegment struct {
	// prefix matches the text that starts with the segment.
	prefix         colldata.WildcardPattern
	characterCount int
}

// compilePattern compiles the LIKE pattern, which is in the character set of collation.
func compilePattern(collation catalog.Collation, pattern []byte, escape rune) colldata.WildcardPattern {
	compile := func(parts ...[]byte) colldata.WildcardPattern {
		return collation.Implementation().Wildcard(slices.Concat(parts...), '_', '%', escape)
	}
	if bytes.Count(pattern, []byte("%")) < maxLibrarySegmentCount {
		return compile(pattern)
	}
	segmented := segmentedPattern{collation: collation}
	var percent []byte
	start, characterCount, isEscaped := 0, 0, false
	for offset := 0; offset < len(pattern); {
		code, size := decodePatternCharacter(collation, pattern[offset:])
		switch {
		case !isEscaped && code == '%':
			percent = pattern[offset : offset+size]
			if start == 0 || characterCount > 0 {
				segmented.leading = append(segmented.leading, patternSegment{compile(pattern[start:offset], percent), characterCount})
			}
			start, characterCount = offset+size, 0
		case !isEscaped && code == escape && code != '_':
			isEscaped = true
		default:
			characterCount, isEscaped = characterCount+1, false
		}
		offset += size
	}
	segmented.suffix = compile(percent, pattern[start:])
	return segmented
}

// decodePatternCharacter returns the code by which the first character of text is compared with % and the escape character.
func decodePatternCharacter(collation catalog.Collation, text []byte) (code rune, size int) {
	code, size, _ = collation.Charset().DecodeRune(text)
	switch {
	case size <= 1:
		return rune(text[0]), 1
	case code < utf8.RuneSelf && size > rowcodec.GetMinCharacterSize(collation): // sjis has a second backslash.
		return utf8.RuneError, size
	}
	return code, min(size, len(text))
}

func (p segmentedPattern) Match(text []byte) bool {
	skipCharacter := func() {
		_, size := decodePatternCharacter(p.collation, text)
		text = text[size:]
	}
	for index, segment := range p.leading {
		for !segment.prefix.Match(text) {
			if index == 0 || len(text) == 0 {
				return false
			}
			skipCharacter()
		}
		for count := 0; count < segment.characterCount && len(text) > 0; count++ {
			skipCharacter()
		}
	}
	return p.suffix.Match(text)
}
