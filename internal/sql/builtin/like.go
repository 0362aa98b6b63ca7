package builtin

import (
	"strings"

	"vitess.io/vitess/go/mysql/collations/colldata"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxUninterruptedStepCount bounds the comparisons of characters in a match that ignores KILL.
const maxUninterruptedStepCount = 1 << 25

func bindLike(b *binder) *Function {
	collation := b.mergeCollations(true, b.types[:2]...).Collation
	b.recordCollation(collation)
	if len(b.arguments) == 3 && b.arguments[2].ReadsColumns {
		b.Fail(sqlerror.WrongArguments, "Incorrect arguments to ESCAPE")
	}
	return newLazy(sqlvalue.TypeBoolean, func(c *Call) datum {
		if c.get(0).IsNull() {
			return nil
		}
		text := c.ToString(c.get(0), collation)
		if c.get(1).IsNull() {
			return nil
		}
		pattern := c.getLikePattern(1, 2, collation)
		if len(text)*pattern.length > maxUninterruptedStepCount {
			owned := strings.Clone(text)
			return sqlvalue.NewBoolean(c.evaluateInterruptibly(func() bool { return pattern.match(owned) }))
		}
		return sqlvalue.NewBoolean(pattern.match(text))
	})
}

// likePattern matches text in one collation.
type likePattern struct {
	general colldata.WildcardPattern
	length  int
	// ascii is a faster equivalent for ASCII text, if hasASCII is set.
	ascii    sqlvalue.ASCIIPattern
	hasASCII bool
}

func (p *likePattern) match(text string) bool {
	if p.hasASCII && sqlvalue.IsASCII(text) {
		return p.ascii.Match(text)
	}
	return p.general.Match(sqlvalue.ViewBytes(text))
}

// getLikePattern compiles the argument at index. The one at escapeIndex must not depend on the row, and may be omitted.
func (c *Call) getLikePattern(index, escapeIndex int, collation catalog.Collation) *likePattern {
	return deriveOnce(c, index, func() *likePattern {
		text, escape := c.ToString(c.get(index), collation), c.getEscape(escapeIndex, collation)
		pattern := &likePattern{general: compilePattern(collation, []byte(text), escape), length: len(text)}
		if collation == catalog.CollationDefault {
			pattern.ascii, pattern.hasASCII = sqlvalue.CompileASCIIPattern(text, escape)
		}
		return pattern
	})
}

func (c *Call) getEscape(index int, collation catalog.Collation) rune {
	if c.count() <= index || c.get(index).IsNull() {
		if c.function.hasNoBackslashEscapes {
			return -1
		}
		return '\\'
	}
	text := c.ToString(c.get(index), collation)
	escape, size, _ := collation.Charset().DecodeRune(sqlvalue.ViewBytes(text))
	switch {
	case size < len(text), text == "" && c.function.hasNoBackslashEscapes:
		c.Fail(sqlerror.WrongArguments, "Incorrect arguments to ESCAPE")
	case text == "":
		return -1
	case collation.MaxBytesPerCharacter() == 1:
		return rune(text[0])
	}
	return escape
}
