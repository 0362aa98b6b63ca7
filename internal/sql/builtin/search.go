package builtin

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// The second argument of a trim function is the text to remove, and is a space if it is omitted.
var searchDefinitions = map[string]definition{
	"trim":            defineTrim(2, true, true),
	"trim leading":    defineTrim(2, true, false),
	"trim trailing":   defineTrim(2, false, true),
	"ltrim":           defineTrim(1, true, false),
	"rtrim":           defineTrim(1, false, true),
	"replace":         {3, 3, bindReplace},
	"substring_index": {3, 3, bindSubstringIndex},
	"locate":          {2, 3, func(b *binder) *Function { return bindLocate(b, 1, 0) }},
	"instr":           {2, 2, func(b *binder) *Function { return bindLocate(b, 0, 1) }},
	"find_in_set":     {2, 2, bindFindInSet},
	"field":           {2, anyCount, bindField},
}

// requireSearchable refuses the character sets in which matching bytes need not be matching characters.
func (b *binder) requireSearchable(t *sqlvalue.Type) *sqlvalue.Type {
	if t.Collation.MaxBytesPerCharacter() > 1 && !isUTF8(t.Collation) {
		b.Reject("%s in the character set %s", b.name, t.Collation.CharsetName())
	}
	return t
}

func defineTrim(maximumCount int, trimsStart, trimsEnd bool) definition {
	return definition{1, maximumCount, func(b *binder) *Function {
		return newStrict(b.requireSearchable(b.newTextType(b.types[0].Length)), func(c *Call) datum {
			text, removed := c.getText(0), " "
			if c.count() == 2 {
				removed = c.getText(1)
			}
			for isFound := trimsStart && removed != ""; isFound; {
				text, isFound = strings.CutPrefix(text, removed)
			}
			for isFound := trimsEnd && removed != ""; isFound; {
				text, isFound = strings.CutSuffix(text, removed)
			}
			return text
		})
	}}
}

func bindReplace(b *binder) *Function {
	growthFactor := getMaxTextLength(b.types[2])
	if b.ValidatesIndexLength { // MySQL underestimates the length. Elsewhere that would truncate values.
		growthFactor--
	}
	length := min(getMaxTextLength(b.types[0]), maxBlobWidth) * min(max(growthFactor, 1), maxBlobWidth)
	resultType := b.requireSearchable(b.newTextType(length))
	b.checkConvertedConstant(1, resultType.Collation)
	return newOrdered(resultType, listSteps(3, asText), func(c *Call) datum {
		text, searched, replacement := c.getText(0), c.getText(1), c.getText(2)
		if searched == "" {
			return text
		}
		if !c.fitsPacket("replace", len(text)+strings.Count(text, searched)*(len(replacement)-len(searched))) {
			return nil
		}
		return strings.ReplaceAll(text, searched, replacement)
	})
}

// stringHeaderSize is the memory of each part of a split text.
const stringHeaderSize = 16

func bindSubstringIndex(b *binder) *Function {
	resultType := b.requireSearchable(b.newTextType(b.types[0].Length))
	return newOrdered(resultType, []step{asIs(0), asInteger(2), asIs(1)}, func(c *Call) datum {
		text, delimiter, count := c.getText(0), c.getText(1), c.getInt(2)
		if delimiter == "" || count == 0 {
			return ""
		}
		// Overlapping delimiters are counted from the left in multi-byte text, and otherwise from the side that is kept.
		if count < 0 && resultType.Collation.MaxBytesPerCharacter() == 1 {
			end := len(text)
			for ; count < 0; count++ {
				if end = strings.LastIndex(text[:end], delimiter); end < 0 {
					return text
				}
			}
			return text[end+len(delimiter):]
		}
		if !c.FitsMemory(stringHeaderSize * strings.Count(text, delimiter)) {
			return nil
		}
		parts := strings.Split(text, delimiter)
		if count > 0 {
			return strings.Join(parts[:min(count, len(parts))], delimiter)
		}
		return strings.Join(parts[max(len(parts)+count, 0):], delimiter)
	})
}

// keepTextRule returns the type of a number that has the collation of its function's arguments where it is used as text.
func keepTextRule(t *sqlvalue.Type, rule sqlvalue.TextRule) *sqlvalue.Type {
	return t.With(func(t *sqlvalue.Type) {
		t.NumberCollation, t.Coercibility, t.IsASCII = rule.Collation, rule.Coercibility, rule.IsASCII
	})
}

// bindLocate compares, as MySQL does, the searched text with each part that has its size in bytes.
func bindLocate(b *binder, textIndex, searchedIndex int) *Function {
	rule := b.mergeCollations(false, b.types[textIndex])
	collation := rule.Collation
	b.recordCollation(collation)
	b.checkConvertedConstant(searchedIndex, collation)
	return newLazy(keepTextRule(sqlvalue.NewInteger(10, false), rule), func(c *Call) datum {
		if c.get(textIndex).IsNull() || c.get(searchedIndex).IsNull() {
			return nil
		}
		text, searched, position := c.ToString(c.get(textIndex), collation), c.ToString(c.get(searchedIndex), collation), 1
		if c.count() == 3 {
			switch position = c.getInt(2); {
			case c.get(2).IsNull():
				return nil
			case position < 1 || position > sqlvalue.CountCharacters(text, collation)+1:
				return int64(0)
			case searched == "": // MySQL counts bytes in this case.
				return int64(len(takeCharacters(text, collation, position-1)) + 1)
			}
			text = dropCharacters(text, collation, position-1)
		}
		for implementation := collation.Implementation(); len(text) >= len(searched) && !c.shouldStop(); position++ {
			if implementation.Collate(sqlvalue.ViewBytes(text[:len(searched)]), sqlvalue.ViewBytes(searched), false) == 0 {
				return int64(position)
			}
			text = text[max(len(takeCharacters(text, collation, 1)), 1):]
		}
		return int64(0)
	})
}

// getUnconvertedText returns an argument of a function that MySQL does not convert to collation reliably. It refuses
// text that a conversion would change or reject.
func (c *Call) getUnconvertedText(name string, index int, collation catalog.Collation) string {
	text, from := c.GetText(c.get(index))
	if converted, _ := sqlvalue.Transcode(text, collation, from); converted != text || sqlvalue.GetValidLength(text, collation) < len(text) {
		c.Reject("%s of text that is not ASCII in two character sets", name)
	}
	return text
}

func bindFindInSet(b *binder) *Function {
	collation := b.requireSearchable(b.mergeCollations(true, b.types...).NewString(0)).Collation
	b.recordCollation(collation)
	return newStrict(sqlvalue.NewInteger(2, false), func(c *Call) datum {
		searched, list := c.getUnconvertedText("FIND_IN_SET", 0, collation), c.getUnconvertedText("FIND_IN_SET", 1, collation)
		if !c.FitsMemory(stringHeaderSize * strings.Count(list, ",")) {
			return nil
		}
		members := strings.Split(list, ",")
		// The position in a SET column is that of the label.
		if t := c.get(1).Type; t.Kind == catalog.KindSet {
			index := slices.IndexFunc(t.Labels, func(label string) bool { return sqlvalue.CompareStrings(label, searched, t.Collation) == 0 })
			if index >= 0 && c.getInteger(1).Bits&(1<<index) != 0 {
				return int64(index + 1)
			}
		}
		// MySQL compares the byte lengths first, although a shorter member could be equal in the collation.
		if list == "" || len(list) < len(searched) {
			return int64(0)
		}
		return int64(1 + slices.IndexFunc(members, func(member string) bool {
			return collation.Implementation().Collate(sqlvalue.ViewBytes(member), sqlvalue.ViewBytes(searched), false) == 0
		}))
	})
}

func bindField(b *binder) *Function {
	// Dates and documents compare as text, and NULL counts as a string.
	types := make([]*sqlvalue.Type, len(b.types))
	for i, t := range b.types {
		if types[i] = t; !t.IsNumber() && t.Class() != sqlvalue.ClassString {
			types[i] = t.With(func(t *sqlvalue.Type) { t.Kind = catalog.KindVarChar })
		}
	}
	if !slices.ContainsFunc(types, (*sqlvalue.Type).IsNumber) {
		types = []*sqlvalue.Type{types[0].With(func(t *sqlvalue.Type) { t.Coercibility = sqlvalue.CoercibilityImplicit })} // Strings compare in the collation of the first.
	}
	comparison, err := b.NewComparison(b.name, append(types, types[0], types[0])...)
	b.FailWith(err)
	resultType, isText := sqlvalue.NewInteger(2, false), comparison.Type.Class() == sqlvalue.ClassString
	isInteger := comparison.Type.Class() == sqlvalue.ClassInteger // MySQL ignores the signedness.
	if isText {
		b.recordComparedType(comparison.Type)
		resultType = keepTextRule(resultType, b.mergeCollations(false, b.types[0]))
		for i := 1; i < len(b.types); i++ {
			b.checkConvertedConstant(i, resultType.NumberCollation)
		}
	}
	return newLazy(resultType, func(c *Call) datum {
		searched := comparison.Convert(&c.Context, c.get(0))
		for i := 1; i < c.count() && searched != nil; i++ {
			if isText && (b.types[0].Collation == 0 || b.types[0].Coercibility == sqlvalue.CoercibilityNumeric) && !sqlvalue.IsASCII(c.getBytes(i)) {
				return c.Reject("FIELD of a date or number as text and text that is not ASCII")
			}
			if member := comparison.Convert(&c.Context, c.get(i)); member != nil &&
				(comparison.Compare(&c.Context, searched, member) == 0 || isInteger && c.getInteger(0).Bits == c.getInteger(i).Bits) {
				return int64(i)
			}
		}
		return int64(0)
	})
}
