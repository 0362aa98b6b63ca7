package builtin

import (
	"math"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxBlobWidth is the length that MySQL declares for a result whose length it cannot bound.
const maxBlobWidth = 1 << 24

var stringDefinitions = map[string]definition{
	"length":      defineMeasure(func(c *Call) int { return len(c.getBytes(0)) }),
	"bit_length":  defineMeasure(func(c *Call) int { return 8 * len(c.getBytes(0)) }),
	"char_length": defineMeasure(func(c *Call) int { return sqlvalue.CountCharacters(c.GetText(c.get(0))) }),
	"ascii":       defineMeasure(func(c *Call) int { return int((c.getBytes(0) + "\x00")[0]) }),
	"ord":         defineMeasure(getFirstCharacterCode),
	"concat":      {1, anyCount, bindConcat},
	"concat_ws":   {2, anyCount, bindConcatWithSeparator},
	"upper":       {1, 1, func(b *binder) *Function { return bindCaseChange(b, true) }},
	"lower":       {1, 1, func(b *binder) *Function { return bindCaseChange(b, false) }},
	"left":        {2, 2, bindLeft},
	"right":       {2, 2, bindRight},
	"substring":   {2, 3, bindSubstring},
	"substr":      {2, 3, bindSubstring},
	"mid":         {3, 3, bindSubstring},
	"insert":      {4, 4, bindInsert},
	"lpad":        {3, 3, bindPad},
	"rpad":        {3, 3, bindPad},
	"repeat":      {2, 2, bindRepeat},
	"space":       {1, 1, bindSpace},
	"reverse":     {1, 1, bindReverse},
	"elt":         {2, anyCount, bindElement},
	"quote":       {1, 1, bindQuote},
}

func defineMeasure(measure func(*Call) int) definition {
	return definition{1, 1, func(*binder) *Function {
		return newStrict(sqlvalue.NewInteger(10, false), func(c *Call) datum { return int64(measure(c)) })
	}}
}

func getFirstCharacterCode(c *Call) (code int) {
	text, collation := c.GetText(c.get(0))
	for _, part := range []byte(takeCharacters(text, collation, 1)) {
		code = code<<8 | int(part)
	}
	return code
}

// takeCharacters returns at most the first count characters.
func takeCharacters(text string, collation catalog.Collation, count int) string {
	if count >= len(text) {
		return text
	}
	return text[:len(rowcodec.TruncateCharacters(collation, sqlvalue.ViewBytes(text), max(count, 0)))]
}

func dropCharacters(text string, collation catalog.Collation, count int) string {
	return text[len(takeCharacters(text, collation, count)):]
}

// newTextType returns the type of a result that has the collation of the first argument.
func (b *binder) newTextType(length int) *sqlvalue.Type {
	t := b.mergeCollations(false, b.types[0]).NewString(length)
	t.MayBeBinary, t.MayBeLatin1 = b.arguments[0].mayGiveBinaryText(), b.types[0].Collation == 0 || b.types[0].MayBeLatin1
	return t
}

// checkConvertedConstant is for an argument that MySQL converts to collation while it resolves the statement, if it is constant.
func (b *binder) checkConvertedConstant(index int, collation catalog.Collation) {
	if t := b.types[index]; t.Collation != catalog.CollationBinary && collation != catalog.CollationBinary && sqlvalue.GetTextRule(t).Collation.CharsetName() != collation.CharsetName() {
		b.checkConstants(step{index, func(c *Call, index int) { c.ToString(c.get(index), collation) }})
	}
}

// getMaxTextLength returns the number of characters that MySQL assumes for the text of t.
func getMaxTextLength(t *sqlvalue.Type) int {
	const doubleColumnLength = 22
	if t.Kind == catalog.KindDouble && t.IsColumn {
		return max(t.Length, doubleColumnLength)
	}
	return t.Length
}

// newConcatenatedType returns the type of parts in sequence, in the collation of all arguments. A binary result counts their bytes.
func (b *binder) newConcatenatedType(parts []*sqlvalue.Type) *sqlvalue.Type {
	rule, length := b.mergeCollations(false, b.types...), 0
	for _, t := range parts {
		if rule.Collation == catalog.CollationBinary && t.Collation != 0 {
			length += t.Length * t.Collation.MaxBytesPerCharacter()
		} else {
			length += getMaxTextLength(t)
		}
	}
	return rule.NewString(length)
}

func bindConcat(b *binder) *Function {
	return newOrdered(b.newConcatenatedType(b.types), listSteps(len(b.types), asText), func(c *Call) datum {
		var result strings.Builder
		for i := range c.count() {
			text := c.getText(i)
			if !c.fitsPacket("concat", result.Len()+len(text)) {
				return nil
			}
			result.WriteString(text)
		}
		return result.String()
	})
}

func bindConcatWithSeparator(b *binder) *Function {
	separators := slices.Repeat(b.types[:1], len(b.types)-2)
	return newLazy(b.newConcatenatedType(slices.Concat(separators, b.types[1:])), func(c *Call) datum {
		if c.get(0).IsNull() {
			return nil
		}
		var parts []string
		separator := c.getText(0)
		for i, size := 1, -len(separator); i < c.count(); i++ {
			if c.get(i).IsNull() {
				continue
			}
			parts = append(parts, c.getText(i))
			if size += len(separator) + len(parts[len(parts)-1]); !c.fitsPacket("concat_ws", size) {
				return nil
			}
		}
		return strings.Join(parts, separator)
	})
}

func bindCaseChange(b *binder, isUpper bool) *Function {
	resultType := b.newTextType(b.types[0].Length)
	collation := resultType.Collation
	isSupported := catalog.CanChangeCase(collation)
	return newStrict(resultType, func(c *Call) datum {
		text := c.getText(0)
		if collation == catalog.CollationBinary {
			return text
		}
		if isSupported {
			if changed, isExact := catalog.ChangeCase(collation, sqlvalue.ViewBytes(text), isUpper); isExact {
				return sqlvalue.ViewString(changed)
			}
		}
		return c.Reject("%s of this text in the collation %s", b.name, collation.Name())
	})
}

func isUTF8(collation catalog.Collation) bool {
	return strings.HasPrefix(collation.CharsetName(), "utf8")
}

func bindLeft(b *binder) *Function {
	b.checkConstants(asInteger(1))
	resultType := b.newTextType(min(b.types[0].Length, b.getKnownLength(1, math.MaxInt)))
	return newStrict(resultType, func(c *Call) datum { return takeCharacters(c.getText(0), resultType.Collation, c.getInt(1)) })
}

func bindRight(b *binder) *Function {
	b.checkConstants(asInteger(1))
	resultType := b.newTextType(min(b.types[0].Length, b.getKnownLength(1, math.MaxInt)))
	return newStrict(resultType, func(c *Call) datum {
		text := c.getText(0)
		return dropCharacters(text, resultType.Collation, sqlvalue.CountCharacters(text, resultType.Collation)-c.getInt(1))
	})
}

func bindSubstring(b *binder) *Function {
	maxLength := getMaxTextLength(b.types[0])
	switch start, isKnown := b.getKnownInteger(1); {
	case !isKnown:
	case start == 0 || int(max(start, -start)) > maxLength:
		maxLength = 0
	case start < 0:
		maxLength = int(-start)
	default:
		maxLength -= int(start - 1)
	}
	resultType := b.newTextType(min(maxLength, b.getKnownLength(2, math.MaxInt)))
	if b.checkConstants(asInteger(1)); b.arguments[1].Known == nil || !b.arguments[1].Known.IsNull() {
		b.checkConstants(asInteger(2))
	}
	return newOrdered(resultType, []step{asIs(0), asInteger(1), asInteger(2)}, func(c *Call) datum {
		text, position, length := c.getText(0), c.getInt(1), math.MaxInt
		if c.count() == 3 {
			length = c.getInt(2)
		}
		if position < 0 {
			position += sqlvalue.CountCharacters(text, resultType.Collation) + 1
		}
		if position < 1 {
			return ""
		}
		return takeCharacters(dropCharacters(text, resultType.Collation, position-1), resultType.Collation, length)
	})
}

func bindInsert(b *binder) *Function {
	resultType := b.newTextType(b.types[0].Length + b.types[3].Length)
	b.checkConvertedConstant(3, resultType.Collation)
	return newOrdered(resultType, []step{asText(0), asText(3), asInteger(1), asInteger(2)}, func(c *Call) datum {
		text, position, length, inserted := c.getText(0), c.getInt(1), c.getInt(2), c.getText(3)
		prefix := takeCharacters(text, resultType.Collation, position-1)
		if position < 1 || position > len(text) || sqlvalue.CountCharacters(prefix, resultType.Collation) < position-1 {
			return text
		}
		if length < 0 {
			length = math.MaxInt
		}
		suffix := dropCharacters(text[len(prefix):], resultType.Collation, length)
		if !c.fitsPacket("insert", len(prefix)+len(inserted)+len(suffix)) {
			return nil
		}
		return prefix + inserted + suffix
	})
}

// rejectLatin1Label is for a function whose result has, in MySQL, the character set of the text of the argument at index.
func (c *Call) rejectLatin1Label(name string, index int, addedText string) {
	if argument := &c.function.arguments[index]; (argument.Type.MayBeLatin1 || argument.mayGiveBinaryText()) &&
		!sqlvalue.IsASCII(addedText) && sqlvalue.IsASCII(c.getBytes(index)) {
		c.Reject("%s of text that may come from a number or date and text that is not ASCII", name)
	}
}

func bindPad(b *binder) *Function {
	resultType := b.newTextType(b.getKnownLength(1, maxBlobWidth))
	collation := resultType.Collation
	b.checkConvertedConstant(2, collation)
	b.checkConstants(asInteger(1))
	return newOrdered(resultType, []step{asText(0), asText(2), asInteger(1)}, func(c *Call) datum {
		text, length, filler := c.getText(0), min(c.getInt(1), math.MaxInt32), c.getText(2)
		missingCount := length - sqlvalue.CountCharacters(text, collation)
		switch {
		case length < 0:
			return nil
		case missingCount <= 0:
			return takeCharacters(text, collation, length)
		case !c.fitsPacket(b.name, length*collation.MaxBytesPerCharacter()):
			return nil
		case filler == "":
			return ""
		}
		padding := takeCharacters(strings.Repeat(filler, missingCount/sqlvalue.CountCharacters(filler, collation)+1), collation, missingCount)
		c.rejectLatin1Label(b.name, 0, padding)
		if b.name == "lpad" {
			return padding + text
		}
		return text + padding
	})
}

func (c *Call) repeatText(name, text string, count int) datum {
	if count = min(max(count, 0), math.MaxInt32); !c.fitsPacket(name, len(text)*count) {
		return nil
	}
	return strings.Repeat(text, count)
}

func bindRepeat(b *binder) *Function {
	resultType := b.newTextType(min(b.types[0].Length, maxBlobWidth) * b.getKnownLength(1, maxBlobWidth))
	b.checkConstants(asInteger(1))
	resultType.MayBeBinary = resultType.MayBeBinary || resultType.IsBinaryString()
	return newOrdered(resultType, []step{asInteger(1), asIs(0)}, func(c *Call) datum { return c.repeatText("repeat", c.getText(0), c.getInt(1)) })
}

func bindSpace(b *binder) *Function {
	b.checkConstants(asInteger(0))
	return newStrict(b.newASCIIType(b.getKnownLength(0, maxBlobWidth)), func(c *Call) datum { return c.repeatText("space", " ", c.getInt(0)) })
}

func bindReverse(b *binder) *Function {
	resultType := b.newTextType(b.types[0].Length)
	return newStrict(resultType, func(c *Call) datum {
		text := c.getText(0)
		reversed := make([]byte, len(text))
		for text != "" {
			character := text[:max(len(takeCharacters(text, resultType.Collation, 1)), 1)]
			text = text[len(character):]
			copy(reversed[len(text):], character)
		}
		return string(reversed)
	})
}

func bindElement(b *binder) *Function {
	longest := slices.MaxFunc(b.types[1:], func(a, b *sqlvalue.Type) int { return a.Length - b.Length })
	resultType := b.mergeCollations(false, b.types[1:]...).NewString(longest.Length)
	resultType.HasMixedSources = slices.ContainsFunc(b.types[1:], hasNumberOfItsOwn)
	return newLazy(resultType, func(c *Call) datum {
		if index := c.getInt(0); index >= 1 && index < c.count() && !c.get(index).IsNull() {
			return c.getText(index)
		}
		return nil
	})
}

var quoteEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\x00", `\0`, "\x1a", `\Z`)

func bindQuote(b *binder) *Function {
	resultType := b.requireSearchable(b.newTextType(max(2*getMaxTextLength(b.types[0])+2, len("NULL"))))
	switch t := b.types[0]; {
	case t.Collation == 0 && t.NumberCollation != catalog.CollationBinary:
		resultType = sqlvalue.GetTextRule(t).NewString(resultType.Length)
	case t.Collation == 0 || t.Collation == catalog.CollationBinary:
		resultType = b.newASCIIType(resultType.Length)
		resultType.Coercibility, resultType.IsASCII = t.Coercibility, t.IsASCII
	}
	return newLazy(resultType, func(c *Call) datum {
		if c.get(0).IsNull() {
			return "NULL"
		}
		if quoted := "'" + quoteEscaper.Replace(c.getText(0)) + "'"; c.fitsPacket("quote", len(quoted)) {
			return quoted
		}
		return nil
	})
}
