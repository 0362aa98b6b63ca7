package builtin

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// The REGEXP operator of MySQL 5.7 matches bytes with a POSIX extended regular expression. This file translates one for package regexp,
// whose input then has a code point for each byte.

func bindPOSIXRegexp(b *binder) *Function {
	rule := b.mergeCollations(true, b.types...)
	b.recordCollation(rule.Collation)
	collation := generic.IfElse(sqlvalue.IsWide(rule.Collation), catalog.CollationUTF8MB3General, rule.Collation)
	getOperand := func(c *Call, index int) string {
		text := c.ToString(c.get(index), rule.Collation)
		if collation != rule.Collation {
			text, _ = sqlvalue.Transcode(text, collation, rule.Collation) // A supplementary character becomes ?.
		}
		text, _, _ = strings.Cut(text, "\x00") // MySQL passes C strings.
		return text
	}
	return newStrict(keepTextRule(sqlvalue.TypeBoolean, rule), func(c *Call) datum {
		pattern := deriveOnce(c, 1, func() posixPattern {
			translator := posixTranslator{call: c, rest: getOperand(c, 1), collation: collation, ignoresCase: strings.HasSuffix(rule.Collation.Name(), "_ci")}
			return translator.compile()
		})
		text := getOperand(c, 0)
		if c.HasFailed() || !c.FitsMemory(maxEncodedByteSize*len(text)) {
			return nil
		}
		return sqlvalue.NewBoolean(pattern.compiled.Match(pattern.encodeText(text)))
	})
}

type byteSet [256]bool

const (
	// firstByteCodePoint stands for the byte 0.
	firstByteCodePoint = 0x100
	maxEncodedByteSize = 4
	maxOutputSize      = 4 << 20
)

type posixPattern struct {
	compiled *regexp.Regexp
	// wordBytes is nil unless the pattern has a word boundary.
	wordBytes *byteSet
}

// encodeText returns the input of compiled. Package regexp has no look-behind, so with wordBytes each code point is enclosed in w if it is
// part of a word, and otherwise in newlines. A word then starts where both (?m:^) and \b match, and ends where (?m:$) and \b do.
func (p posixPattern) encodeText(text string) []byte {
	encoded := make([]byte, 0, maxEncodedByteSize*len(text))
	for i := range len(text) {
		if codePoint := firstByteCodePoint + rune(text[i]); p.wordBytes == nil {
			encoded = utf8.AppendRune(encoded, codePoint)
		} else {
			delimiter := generic.IfElse[byte](p.wordBytes[text[i]], 'w', '\n')
			encoded = append(utf8.AppendRune(append(encoded, delimiter), codePoint), delimiter)
		}
	}
	return encoded
}

// posixTranslator reports its errors to call.
type posixTranslator struct {
	posixPattern
	call        *Call
	rest        string
	collation   catalog.Collation
	ignoresCase bool
	output      strings.Builder
}

const wordStart, wordEnd = "[[:<:]]", "[[:>:]]"

func (t *posixTranslator) compile() posixPattern {
	if strings.Contains(t.rest, wordStart) || strings.Contains(t.rest, wordEnd) {
		t.wordBytes = &byteSet{'_': true}
		t.addClass(t.wordBytes, "alnum")
	}
	if t.translateBranches(0); t.call.HasFailed() {
		return posixPattern{}
	}
	var err error
	if t.compiled, err = regexp.Compile(t.output.String()); err != nil {
		t.call.Reject("a regular expression of this size or depth")
	}
	return t.posixPattern
}

// require fails with reason and discards the rest of the pattern, unless isValid.
func (t *posixTranslator) require(isValid bool, reason string) {
	if !isValid {
		t.call.Fail(sqlerror.RegexpError, "Got error '%s' from regexp", reason)
		t.rest = ""
	}
}

func (t *posixTranslator) accept(prefix string) (isFound bool) {
	t.rest, isFound = strings.CutPrefix(t.rest, prefix)
	return isFound
}

// readByte fails with reason at the end of the pattern.
func (t *posixTranslator) readByte(reason string) (next byte) {
	if t.require(t.rest != "", reason); t.rest != "" {
		next, t.rest = t.rest[0], t.rest[1:]
	}
	return next
}

// translateBranches reads the content of depth parentheses. Outside all of them, ) is an ordinary character.
func (t *posixTranslator) translateBranches(depth int) {
	const maxDepth = 500
	for {
		start := t.output.Len()
		for t.rest != "" && t.rest[0] != '|' && (depth == 0 || t.rest[0] != ')') {
			if depth > maxDepth || t.output.Len() > maxOutputSize {
				t.call.Reject("a regular expression of this size or depth")
				t.rest = ""
				return
			}
			t.translatePiece(depth)
		}
		if t.require(t.output.Len() > start, "empty (sub)expression"); !t.accept("|") {
			return
		}
		t.output.WriteByte('|')
	}
}

var (
	repetitionStartPattern = regexp.MustCompile(`^(?:[*+?]|\{\d)`)
	repetitionPattern      = regexp.MustCompile(`^(?:[*+?]|\{(\d+)(?:,(\d*))?\})`)
)

// translatePiece reads an atom and its optional repetition.
func (t *posixTranslator) translatePiece(depth int) {
	const maxCount, invalidOperand = 255, "repetition-operator operand invalid"
	t.require(!repetitionStartPattern.MatchString(strings.TrimPrefix(t.rest, "^")), invalidOperand)
	atomStart := t.output.Len()
	if t.translateAtom(depth); !repetitionStartPattern.MatchString(t.rest) {
		return
	}
	match := repetitionPattern.FindStringSubmatch(t.rest)
	if match == nil {
		t.require(false, "invalid repetition count(s)")
		return
	}
	minimum, _ := strconv.Atoi(match[1]) // An omitted count is 0, and an overflow saturates.
	maximum, _ := strconv.Atoi(match[2])
	t.accept(match[0])
	t.require(max(minimum, maximum) <= maxCount && (match[2] == "" || minimum <= maximum), "invalid repetition count(s)")
	isUnbounded := strings.HasSuffix(match[0], ",}")
	switch atom := t.output.String()[atomStart:]; {
	case t.call.HasFailed():
	case match[1] == "":
		t.output.WriteString(match[0])
	case max(minimum, maximum) > 1 && strings.Contains(atom, "{"):
		t.expandRepetition(atom, minimum, max(minimum, maximum), isUnbounded)
	case isUnbounded:
		fmt.Fprintf(&t.output, "{%d,}", minimum) // Package regexp accepts no leading zeros.
	default:
		fmt.Fprintf(&t.output, "{%d,%d}", minimum, max(minimum, maximum))
	}
}

// expandRepetition repeats atom, with which the output ends, without a count. Package regexp limits the product of nested counts to 1000.
func (t *posixTranslator) expandRepetition(atom string, minimum, maximum int, isUnbounded bool) {
	if t.output.Len()+maximum*len(atom) > maxOutputSize {
		t.call.Reject("a regular expression of this size")
		t.rest = ""
		return
	}
	for index := range maximum {
		if index > 0 {
			t.output.WriteString(atom)
		}
		if index >= minimum {
			t.output.WriteByte('?')
		}
	}
	if isUnbounded {
		t.output.WriteByte('+')
	}
}

func (t *posixTranslator) translateAtom(depth int) {
	var set byteSet
	switch {
	case t.accept("("):
		t.output.WriteString("(?:")
		if !strings.HasPrefix(t.rest, ")") {
			t.translateBranches(depth + 1)
		}
		t.require(t.accept(")"), "parentheses not balanced")
		t.output.WriteByte(')')
	case t.accept("^"):
		t.output.WriteString(`\A`)
	case t.accept("$"):
		t.output.WriteString(`\z`)
	case t.accept(wordStart):
		t.output.WriteString(`(?m:^\b)`)
	case t.accept(wordEnd):
		t.output.WriteString(`(?m:$\b)`)
	case t.accept("."):
		t.writeSet(&set, true)
	case t.accept("["):
		isNegated := t.accept("^")
		t.readBracket(&set)
		t.writeSet(&set, isNegated)
	default:
		t.accept(`\`)
		set[t.readByte(`trailing backslash (\)`)] = true
		t.writeSet(&set, false)
	}
}

// writeSet adds the other letter case to set if that is ignored, and writes an atom that matches one encoded byte.
func (t *posixTranslator) writeSet(set *byteSet, isNegated bool) {
	for member, isMember := range *set {
		if isMember && t.ignoresCase {
			set[t.changeCase(byte(member), true)], set[t.changeCase(byte(member), false)] = true, true
		}
	}
	var ranges []rune
	for first := 0; first < len(set); first++ {
		if last := first; set[first] != isNegated {
			for last+1 < len(set) && set[last+1] != isNegated {
				last++
			}
			ranges, first = append(ranges, firstByteCodePoint+rune(first), '-', firstByteCodePoint+rune(last)), last
		}
	}
	class := cmp.Or(string(ranges), "x") // No encoded text has an x.
	fmt.Fprintf(&t.output, generic.IfElse(t.wordBytes == nil, "[%s]", `(?:[w\n][%s][w\n])`), class)
}

// changeCase returns member itself if it has no other letter case.
func (t *posixTranslator) changeCase(member byte, isUpper bool) byte {
	switch {
	case member < utf8.RuneSelf && isUpper:
		return byte(unicode.ToUpper(rune(member)))
	case member < utf8.RuneSelf:
		return byte(unicode.ToLower(rune(member)))
	case !isUpper && isUTF8(t.collation) && !strings.Contains(t.collation.Name(), "_general_") && !strings.Contains(t.collation.Name(), "_0900_"):
		return member + ('a' - 'A') // MySQL has no case table for a UCA collation. The sum is right for À to Þ, and for А to П.
	case t.collation.MaxBytesPerCharacter() == 1 && catalog.CanChangeCase(t.collation):
		if changed, isExact := catalog.ChangeCase(t.collation, []byte{member}, isUpper); isExact && len(changed) == 1 {
			return changed[0]
		}
	}
	return member
}

const unbalancedBrackets = "brackets ([ ]) not balanced"

// readBracket adds the members of a bracket expression to set, and reads its closing bracket.
func (t *posixTranslator) readBracket(set *byteSet) {
	if t.accept("]") {
		set[']'] = true
	} else if t.accept("-") {
		set['-'] = true
	}
	for t.rest != "" && t.rest[0] != ']' {
		switch {
		case strings.HasPrefix(t.rest, "-]"):
			set[t.readByte(unbalancedBrackets)] = true
		case t.accept("[:"):
			t.addClass(set, t.readUntil(":]"))
		case t.accept("[="):
			set[t.findCollatingElement(t.readUntil("=]"))] = true
		default:
			t.require(t.rest[0] != '-', "invalid character range")
			first := t.readRangeBound()
			last := first
			if !strings.HasPrefix(t.rest, "-]") && t.accept("-") {
				last = t.readRangeBound()
			}
			t.require(first <= last, "invalid character range")
			for member := first; member <= last; member++ {
				set[byte(member)] = true
			}
		}
	}
	t.require(t.accept("]"), unbalancedBrackets)
}

// readRangeBound returns a signed byte, as MySQL does on x86.
func (t *posixTranslator) readRangeBound() int {
	if t.accept("[.") {
		return int(int8(t.findCollatingElement(t.readUntil(".]"))))
	}
	return int(int8(t.readByte(unbalancedBrackets)))
}

func (t *posixTranslator) readUntil(terminator string) string {
	name, rest, isFound := strings.Cut(t.rest, terminator)
	t.rest = rest
	t.require(isFound, unbalancedBrackets)
	return name
}

// collatingElementNames has the names of each of namedCharacters, separated by commas.
var collatingElementNames = strings.Fields(`NUL SOH STX ETX EOT ENQ ACK BEL,alert BS,backspace HT,tab LF,newline VT,vertical-tab FF,form-feed
	CR,carriage-return SO SI DLE DC1 DC2 DC3 DC4 NAK SYN ETB CAN EM SUB ESC IS4,FS IS3,GS IS2,RS IS1,US space exclamation-mark quotation-mark number-sign
	dollar-sign percent-sign ampersand apostrophe left-parenthesis right-parenthesis asterisk plus-sign comma hyphen,hyphen-minus period,full-stop
	slash,solidus zero one two three four five six seven eight nine colon semicolon less-than-sign equals-sign greater-than-sign question-mark commercial-at
	left-square-bracket backslash,reverse-solidus right-square-bracket circumflex,circumflex-accent underscore,low-line grave-accent
	left-brace,left-curly-bracket vertical-line right-brace,right-curly-bracket tilde DEL`)

const namedCharacters = "\x00\x01\x02\x03\x04\x05\x06\a\b\t\n\v\f\r\x0e\x0f\x10\x11\x12\x13\x14\x15\x16\x17\x18\x19\x1a\x1b\x1c\x1d\x1e\x1f" +
	" !\"#$%&'()*+,-./0123456789:;<=>?@[\\]^_`{|}~\x7f"

func (t *posixTranslator) findCollatingElement(name string) byte {
	if len(name) == 1 {
		return name[0]
	}
	index := slices.IndexFunc(collatingElementNames, func(names string) bool { return slices.Contains(strings.Split(names, ","), name) })
	t.require(index >= 0, "invalid collating element")
	return namedCharacters[max(index, 0)]
}

var posixClasses = map[string]func(rune) bool{
	"alnum":  func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) },
	"alpha":  unicode.IsLetter,
	"blank":  func(r rune) bool { return unicode.Is(unicode.Zs, r) },
	"cntrl":  func(r rune) bool { return r < ' ' || r == 0x7f },
	"digit":  unicode.IsDigit,
	"graph":  func(r rune) bool { return unicode.IsPrint(r) && r != ' ' },
	"lower":  unicode.IsLower,
	"print":  unicode.IsGraphic,
	"punct":  func(r rune) bool { return unicode.In(r, unicode.P, unicode.S, unicode.No) },
	"space":  unicode.IsSpace,
	"upper":  unicode.IsUpper,
	"xdigit": func(r rune) bool { return unicode.Is(unicode.ASCII_Hex_Digit, r) },
}

func (t *posixTranslator) addClass(set *byteSet, name string) {
	isInClass := posixClasses[name]
	if isInClass == nil {
		t.require(false, "invalid character class")
		return
	}
	for member := range len(set) {
		switch {
		case member < utf8.RuneSelf:
			set[member] = set[member] || isInClass(rune(member))
		case t.collation.MaxBytesPerCharacter() > 1: // Each byte of a longer character is a letter of both cases.
			set[member] = set[member] || isInClass('z') || isInClass('Z')
		case t.collation != catalog.CollationBinary:
			character, isExact := sqlvalue.Transcode(string([]byte{byte(member)}), catalog.CollationDefault, t.collation)
			if t.collation.CharsetName() == "latin1" && strings.Contains("ˆª\u00adµº", character) { // MySQL counts these as punctuation.
				character = "!"
			}
			set[member] = set[member] || isExact && strings.ContainsFunc(character, isInClass)
		}
	}
}
