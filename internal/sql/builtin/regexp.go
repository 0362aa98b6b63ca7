package builtin

import (
	"errors"
	"slices"
	"strings"

	"vitess.io/vitess/go/mysql/icuregex"
	icuerrors "vitess.io/vitess/go/mysql/icuregex/errors"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var regexpDefinitions = map[string]definition{
	"regexp_like":    {2, 3, bindRegexpLike},
	"regexp_instr":   {2, 6, bindRegexpPosition},
	"regexp_substr":  {2, 5, bindRegexpSubstring},
	"regexp_replace": {3, 6, bindRegexpReplace},
	"posix regexp":   {2, 2, bindPOSIXRegexp},
}

// compileErrorNumbers maps ICU's errors to MySQL's.
var compileErrorNumbers = map[icuregex.CompileErrorCode]uint16{
	icuregex.InternalError: sqlerror.RegexpInternal, icuregex.RuleSyntax: sqlerror.RegexpRuleSyntax, icuregex.BadEscapeSequence: sqlerror.RegexpBadEscapeSequence, icuregex.PropertySyntax: sqlerror.RegexpIllegalArgument,
	icuregex.Unimplemented: sqlerror.RegexpUnimplemented, icuregex.MismatchedParen: sqlerror.RegexpMismatchedParen, icuregex.NumberTooBig: sqlerror.RegexNumberTooBig, icuregex.BadInterval: sqlerror.RegexpBadInterval,
	icuregex.MaxLtMin: sqlerror.RegexpMaxBelowMin, icuregex.InvalidBackRef: sqlerror.RegexpInvalidBackReference, icuregex.InvalidFlag: sqlerror.RegexpInvalidFlag, icuregex.LookBehindLimit: sqlerror.RegexpLookBehindLimit,
	icuregex.MissingCloseBracket: sqlerror.RegexpMissingCloseBracket, icuregex.InvalidRange: sqlerror.RegexpInvalidRange, icuregex.PatternTooBig: sqlerror.RegexpPatternTooBig, icuregex.InvalidCaptureGroupName: sqlerror.RegexpInvalidCaptureGroupName,
}

// regexpFunction describes where a function has its optional arguments.
type regexpFunction struct {
	name       string
	rule       sqlvalue.TextRule
	flagsIndex int
	// positionIndex is followed by the occurrence. It is 0 if the function takes neither.
	positionIndex int
}

func newRegexpFunction(b *binder, positionIndex, flagsIndex int) *regexpFunction {
	if isBinary := b.types[0].IsBinaryString(); isBinary != b.types[1].IsBinaryString() && b.types[0].Collation != 0 && b.types[1].Collation != 0 &&
		b.types[0].Kind != sqlvalue.KindNull && b.types[1].Kind != sqlvalue.KindNull {
		if slices.ContainsFunc(b.arguments[:2], func(a Argument) bool { return !a.IsConstant && !a.ReadsColumns }) { // MySQL converts a variable.
			b.Reject("%s of a binary string and text, one of which comes from a variable", b.name)
		}
		b.Fail(sqlerror.CharacterSetMismatch, "Character set '%s' cannot be used in conjunction with '%s' in call to %s.", b.types[0].Collation.Name(), b.types[1].Collation.Name(), b.name)
	} else if (isBinary || b.types[1].IsBinaryString()) && b.name != "regexp_like" {
		b.Reject("%s of binary strings", b.name)
	}
	rule := b.mergeCollations(true, b.types[:2]...)
	b.recordCollation(rule.Collation)
	return &regexpFunction{b.name, rule, flagsIndex, positionIndex}
}

// getRegexpText returns an argument in UTF-8. MySQL reads a binary string as latin1.
func (c *Call) getRegexpText(index int) string {
	if !c.get(index).Type.IsBinaryString() {
		return c.getUTF8(index)
	}
	latin1, _ := catalog.LookupDefaultCollation("latin1")
	text, _ := sqlvalue.Transcode(c.getBytes(index), catalog.CollationDefault, latin1)
	return text
}

func (f *regexpFunction) compile(c *Call) *icuregex.Pattern {
	var flags icuregex.RegexpFlag
	if strings.HasSuffix(f.rule.Collation.Name(), "_ci") {
		flags = icuregex.CaseInsensitive
	}
	options := ""
	if f.flagsIndex < c.count() {
		options = c.getUTF8(f.flagsIndex)
	}
	for _, option := range options {
		added, isKnown := map[rune]icuregex.RegexpFlag{
			'c': 0, 'i': icuregex.CaseInsensitive, 'm': icuregex.Multiline, 'n': icuregex.DotAll, 'u': icuregex.UnixLines,
		}[option]
		if flags |= added; option == 'c' {
			flags &^= icuregex.CaseInsensitive
		} else if !isKnown {
			c.Fail(sqlerror.WrongArguments, "Incorrect arguments to %s", f.name)
		}
	}
	text := c.getRegexpText(1)
	pattern, err := icuregex.CompileString(text, flags)
	var compileError *icuregex.CompileError
	switch {
	case text == "" || errors.Is(err, icuerrors.ErrIllegalArgument):
		c.Fail(sqlerror.RegexpIllegalArgument, "Illegal argument to a regular expression.")
	case errors.As(err, &compileError):
		c.Fail(compileErrorNumbers[compileError.Code], "Invalid regular expression: %v", err)
	case err != nil:
		c.Reject("this regular expression: %v", err)
	}
	return pattern
}

func (f *regexpFunction) getPattern(c *Call) *icuregex.Pattern {
	if f.flagsIndex < c.count() && !c.function.arguments[f.flagsIndex].IsConstant {
		return f.compile(c)
	}
	return deriveOnce(c, 1, func() *icuregex.Pattern { return f.compile(c) })
}

// newFunction returns a strict function that, as in MySQL, evaluates its text only after all other arguments.
func (f *regexpFunction) newFunction(resultType *sqlvalue.Type, evaluate func(*Call) datum) *Function {
	steps := []step{{1, func(c *Call, index int) {
		if !c.get(index).IsNull() {
			f.getPattern(c)
		}
	}}}
	for i := 2; i <= f.flagsIndex; i++ {
		if steps = append(steps, asIs(i)); i >= f.positionIndex && i < f.flagsIndex {
			steps[i-1] = asInteger(i)
		}
	}
	return newExhaustive(resultType, steps, func(c *Call) datum {
		if f.getPattern(c); c.get(0).IsNull() {
			return c.runSteps(steps[1:])
		}
		return evaluate(c)
	})
}

// newTextType returns the type of a result that converts to a number without a warning.
func (f *regexpFunction) newTextType(length int) *sqlvalue.Type {
	return f.rule.NewString(length).With(func(t *sqlvalue.Type) { t.IsQuietAsDouble, t.IsRegexpResult = true, true })
}

// search is the state of matching one text.
type search struct {
	*icuregex.Matcher
	call *Call
	text []rune
	// start is the offset in text at which the matcher's input begins.
	start, occurrence int
}

// startSearch returns nil after an error.
func (f *regexpFunction) startSearch(c *Call, defaultOccurrence int) *search {
	pattern := f.getPattern(c)
	s := &search{call: c, text: []rune(c.getRegexpText(0)), occurrence: defaultOccurrence}
	if f.positionIndex > 0 && f.positionIndex < c.count() {
		switch s.start = c.getInt(f.positionIndex) - 1; {
		case s.start < 0 && f.name != "regexp_instr":
			c.Fail(sqlerror.WrongParametersToNativeFunction, "Incorrect parameters in the call to native function '%s'", f.name)
		case s.start < 0 || s.start > len(s.text) || s.start == len(s.text) && s.start > 0 && f.name == "regexp_instr":
			c.Fail(sqlerror.RegexpIndexOutOfBounds, "Index out of bounds in regular expression search.")
		case s.start > 0 && f.name != "regexp_instr" && hasContextAssertion(c.getUTF8(1)):
			// MySQL lets these see the text before the position, which this matcher cannot.
			c.Reject("a start position with a pattern that has ^, \\b or a look-behind")
		}
		if f.positionIndex+1 < c.count() {
			s.occurrence = c.getInt(f.positionIndex + 1)
		}
	}
	if c.HasFailed() {
		return nil
	}
	// A key that exceeds the library's limit is stored as unknown, and must remain so.
	if s.Matcher = icuregex.NewMatcher(pattern); !c.IsIndexKey {
		setTimeLimit(s.Matcher, regexpTimeLimit)
	}
	s.Reset(s.text[s.start:])
	return s
}

func hasContextAssertion(pattern string) bool {
	pattern = strings.ReplaceAll(pattern, "[^", "")
	for _, assertion := range []string{"^", `\b`, `\B`, `\A`, "(?<"} {
		if strings.Contains(pattern, assertion) {
			return true
		}
	}
	return false
}

func (s *search) findNext() bool {
	isFound, err := s.Find()
	var matchError *icuregex.MatchError
	if errors.As(err, &matchError) && matchError.Code == icuregex.StackOverflow {
		s.call.Fail(sqlerror.RegexpStackOverflow, "Overflow in the regular expression backtrack stack.")
	} else if err != nil {
		s.call.Fail(sqlerror.RegexpTimeOut, "Timeout exceeded in regular expression match.")
	}
	return isFound && err == nil
}

func (s *search) findOccurrence() (isFound bool) {
	for i := 0; i == 0 || isFound && i < s.occurrence; i++ {
		isFound = s.findNext()
	}
	return isFound
}

func (c *Call) convertFromUTF8(text string) datum {
	converted, _ := sqlvalue.Transcode(text, c.function.Type.Collation, catalog.CollationDefault)
	return converted
}

func bindRegexpLike(b *binder) *Function {
	f := newRegexpFunction(b, 0, 2)
	return f.newFunction(keepTextRule(sqlvalue.TypeBoolean, f.rule), func(c *Call) datum {
		s := f.startSearch(c, 1)
		return sqlvalue.NewBoolean(s != nil && s.findOccurrence())
	})
}

func bindRegexpPosition(b *binder) *Function {
	const returnOptionIndex = 4
	f := newRegexpFunction(b, 2, 5)
	return f.newFunction(keepTextRule(sqlvalue.TypeSigned, f.rule), func(c *Call) datum {
		returnOption := 0
		if c.count() > returnOptionIndex {
			if returnOption = c.getInt(returnOptionIndex); returnOption != 0 && returnOption != 1 {
				return c.Fail(sqlerror.WrongArguments, "Incorrect arguments to regexp_instr: return_option must be 1 or 0.")
			}
		}
		switch s := f.startSearch(c, 1); {
		case s == nil || !s.findOccurrence():
			return int64(0)
		case returnOption == 1:
			return int64(s.start + s.End() + 1)
		default:
			return int64(s.start + s.Start() + 1)
		}
	})
}

func bindRegexpSubstring(b *binder) *Function {
	f := newRegexpFunction(b, 2, 4)
	return f.newFunction(f.newTextType(b.types[0].Length), func(c *Call) datum {
		if s := f.startSearch(c, 1); s != nil && s.findOccurrence() {
			return c.convertFromUTF8(string(s.text[s.start+s.Start() : s.start+s.End()]))
		}
		return nil
	})
}

func bindRegexpReplace(b *binder) *Function {
	f := newRegexpFunction(b, 3, 5)
	return f.newFunction(f.newTextType(maxBlobWidth), func(c *Call) datum {
		s := f.startSearch(c, 0)
		if s == nil {
			return nil
		}
		var result strings.Builder
		copiedEnd, replacement := 0, c.getUTF8(2)
		for isFound := len(s.text) > 0 && s.findOccurrence(); isFound; isFound = s.occurrence == 0 && s.findNext() {
			result.WriteString(string(s.text[copiedEnd : s.start+s.Start()]))
			s.writeReplacement(&result, replacement)
			if copiedEnd = s.start + s.End(); result.Len() > c.MaxPacketSize {
				return c.Fail(sqlerror.RegexpBufferOverflow, "The result string is larger than the result buffer.")
			}
		}
		return c.convertFromUTF8(result.String() + string(s.text[copiedEnd:]))
	})
}

// writeReplacement expands $n, and takes a character after a backslash literally.
func (s *search) writeReplacement(result *strings.Builder, replacement string) {
	isDigitAt := func(i int) bool { return i < len(replacement) && replacement[i] >= '0' && replacement[i] <= '9' }
	for i := 0; i < len(replacement) && !s.call.HasFailed() && result.Len() <= s.call.MaxPacketSize; i++ {
		switch rest := replacement[i:]; {
		case strings.HasPrefix(rest, "${") || strings.HasPrefix(rest, `\u`) || strings.HasPrefix(rest, `\U`):
			s.call.Reject("named groups and Unicode escapes in the replacement of REGEXP_REPLACE")
		case rest[0] == '\\':
			i++
			result.WriteString(rest[1:min(len(rest), 2)])
		case rest[0] != '$':
			result.WriteByte(rest[0])
		case !isDigitAt(i + 1):
			s.call.Fail(sqlerror.RegexpInvalidCaptureGroupName, "A capture group has an invalid name.")
		default:
			i++
			group := int(replacement[i] - '0')
			for ; isDigitAt(i+1) && group*10+int(replacement[i+1]-'0') <= s.GroupCount(); i++ {
				group = group*10 + int(replacement[i+1]-'0')
			}
			if group > s.GroupCount() {
				s.call.Fail(sqlerror.RegexpIndexOutOfBounds, "Index out of bounds in regular expression search.")
			} else if text, isMatched := s.Group(group); isMatched && s.call.FitsMemory(2*(result.Len()+len(text))) {
				result.WriteString(text)
			}
		}
	}
}
