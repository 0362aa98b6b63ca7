// Package lexer splits MySQL statements into tokens, and provides a cursor over them for
// recursive-descent parsers.
package lexer

import (
	"cmp"
	"encoding/hex"
	"math/big"
	"strconv"
	"strings"
)

// Mode holds the settings that change how text is split. The zero value is MySQL 8.4's default.
type Mode struct {
	ANSIQuotes         bool
	NoBackslashEscapes bool
	// IsShiftJIS marks text in sjis or cp932, where a backslash or a backtick can be the second byte of a character.
	IsShiftJIS bool
	// Version is compared with the number of a /*!NNNNN comment. Zero means DefaultVersion.
	Version int
}

// startsWithDoubleByte reports whether text begins with a two-byte character of Shift JIS.
func (m Mode) startsWithDoubleByte(text string) bool {
	return m.IsShiftJIS && len(text) > 1 && (text[0] >= 0x81 && text[0] <= 0x9f || text[0] >= 0xe0 && text[0] <= 0xfc) &&
		text[1] >= 0x40 && text[1] <= 0xfc && text[1] != 0x7f
}

// DefaultVersion is the MySQL version whose version comments apply.
const DefaultVersion = 80402

// Kind classifies a token.
type Kind uint8

// The kinds of tokens.
const (
	End Kind = iota
	// Word is a keyword or an unquoted identifier.
	Word
	QuotedIdentifier
	String
	Integer
	Decimal
	Float
	// Hex is 0x1F or x'1F', and Bits is 0b01 or b'01'.
	Hex
	Bits
	// Symbol is an operator or one byte of punctuation.
	Symbol
	// Unterminated is a string, identifier or comment that lacks its closing delimiter.
	Unterminated
)

// Token is a slice of the statement text.
type Token struct {
	Kind Kind
	// Text includes the quotes of a string or identifier.
	Text   string
	Offset int
}

// Is reports whether the token is the given symbol or, ignoring case, keyword.
func (t Token) Is(text string) bool {
	return len(t.Text) == len(text) && (t.Kind == Symbol && t.Text == text || t.Kind == Word && strings.EqualFold(t.Text, text))
}

// IsName reports whether the token is a word, which may be a keyword, or a quoted identifier.
func (t Token) IsName() bool { return t.Kind == Word || t.Kind == QuotedIdentifier }

// EndOffset returns the offset after the token.
func (t Token) EndOffset() int { return t.Offset + len(t.Text) }

// Unquote returns the content of a string or quoted identifier, and the text of any other token.
func (t Token) Unquote(mode Mode) string {
	if t.Kind != String && t.Kind != QuotedIdentifier {
		return t.Text
	}
	quote, content := t.Text[0], t.Text[1:len(t.Text)-1]
	if strings.IndexByte(content, quote) < 0 && strings.IndexByte(content, '\\') < 0 {
		return content
	}
	result := make([]byte, 0, len(content))
	for i := 0; i < len(content); i++ {
		character := content[i]
		if mode.startsWithDoubleByte(content[i:]) {
			i++
			result, character = append(result, character), content[i]
		} else if character == quote {
			i++
		} else if character == '\\' && t.Kind == String && !mode.NoBackslashEscapes {
			i++
			if character = content[i]; character == '%' || character == '_' {
				result = append(result, '\\')
			} else if index := strings.IndexByte("0bnrtZ", character); index >= 0 {
				character = "\x00\b\n\r\t\x1a"[index]
			}
		}
		result = append(result, character)
	}
	return string(result)
}

func (t Token) decodeBinary() (content []byte, isValid bool) {
	if t.Kind != Hex && t.Kind != Bits {
		return nil, false
	}
	digits, isQuoted := strings.CutSuffix(t.Text[2:], "'")
	if t.Kind == Hex {
		if !isQuoted && len(digits)%2 == 1 {
			digits = "0" + digits
		}
		content, err := hex.DecodeString(digits)
		return content, err == nil
	}
	number, isValid := new(big.Int).SetString("0"+digits, 2)
	if !isValid {
		return nil, false
	}
	return number.FillBytes(make([]byte, (len(digits)+7)/8)), true
}

// Lexer yields the tokens of SQL text. It skips comments, and enters the version comments that
// apply. A copy of a Lexer continues independently.
type Lexer struct {
	text             string
	offset           int
	mode             Mode
	inVersionComment bool
	// nameEnd is the offset after the last identifier, where a dot cannot start a number.
	nameEnd int
}

// NewLexer returns a lexer at the start of text.
func NewLexer(text string, mode Mode) Lexer { return Lexer{text: text, mode: mode, nameEnd: -2} }

var operators = []string{"<=>", "->>", "<=", ">=", "<>", "!=", "<<", ">>", "&&", "||", "->", ":="}

// Next returns the next token, or one of Kind End.
func (l *Lexer) Next() Token {
	isTerminated := l.skipSpaceAndComments()
	start, kind := l.offset, Symbol
	rest := l.text[start:]
	switch {
	case !isTerminated:
		kind, l.offset = Unterminated, len(l.text)
	case rest == "":
		kind = End
	case len(rest) > 1 && rest[1] == '\'' && rest[0]|0x20 == 'x':
		l.offset++
		kind = l.scanQuoted(Hex, false)
	case len(rest) > 1 && rest[1] == '\'' && rest[0]|0x20 == 'b':
		l.offset++
		kind = l.scanQuoted(Bits, false)
	case isDigit(rest[0]) && (start != l.nameEnd+1 || l.text[l.nameEnd] != '.'),
		rest[0] == '.' && len(rest) > 1 && isDigit(rest[1]) && start != l.nameEnd:
		kind = l.scanNumber()
	case IsWordByte(rest[0]):
		l.skipWhile(IsWordByte)
		kind = Word
	case rest[0] == '`', rest[0] == '"' && l.mode.ANSIQuotes:
		kind = l.scanQuoted(QuotedIdentifier, false)
	case rest[0] == '\'', rest[0] == '"':
		kind = l.scanQuoted(String, !l.mode.NoBackslashEscapes)
	default:
		l.offset += getSymbolLength(rest)
	}
	if kind == Word || kind == QuotedIdentifier {
		l.nameEnd = l.offset
	}
	return Token{Kind: kind, Text: l.text[start:l.offset], Offset: start}
}

func getSymbolLength(text string) int {
	if text[0] != ',' && text[0] != '(' && text[0] != ')' {
		for _, operator := range operators {
			if strings.HasPrefix(text, operator) {
				return len(operator)
			}
		}
	}
	return 1
}

func isDigit(character byte) bool { return character-'0' <= 9 }

// IsWordByte reports whether character may be part of an unquoted identifier.
func IsWordByte(character byte) bool {
	return character|0x20-'a' < 26 || isDigit(character) || character == '_' || character == '$' || character >= 0x80
}

func (l *Lexer) skipWhile(matches func(byte) bool) {
	for l.offset < len(l.text) && matches(l.text[l.offset]) {
		if l.mode.IsShiftJIS && l.mode.startsWithDoubleByte(l.text[l.offset:]) {
			l.offset++
		}
		l.offset++
	}
}

// scanNumber also scans the identifiers that start with a digit.
func (l *Lexer) scanNumber() Kind {
	start, kind := l.offset, Integer
	l.skipWhile(isDigit)
	if strings.HasPrefix(l.text[l.offset:], ".") {
		l.offset++
		l.skipWhile(isDigit)
		kind = Decimal
	}
	if rest := l.text[l.offset:]; len(rest) > 1 && rest[0]|0x20 == 'e' {
		digit := 1
		if rest[1] == '+' || rest[1] == '-' {
			digit++
		}
		if digit < len(rest) && isDigit(rest[digit]) {
			l.offset += digit
			l.skipWhile(isDigit)
			return Float
		}
	}
	if kind == Decimal || l.offset == len(l.text) || !IsWordByte(l.text[l.offset]) {
		return kind
	}
	l.skipWhile(IsWordByte)
	switch word := l.text[start:l.offset]; {
	case len(word) > 2 && word[:2] == "0x" && strings.Trim(word[2:], "0123456789abcdefABCDEF") == "":
		return Hex
	case len(word) > 2 && word[:2] == "0b" && strings.Trim(word[2:], "01") == "":
		return Bits
	default:
		return Word
	}
}

func (l *Lexer) scanQuoted(kind Kind, hasEscapes bool) Kind {
	quote := l.text[l.offset]
	start := l.offset + 1
	// Most strings have no escape, and IndexByte finds their end many times faster than the loop.
	if length := strings.IndexByte(l.text[start:], quote); length > 0 && !l.mode.IsShiftJIS && strings.IndexByte(l.text[start:start+length], '\\') < 0 {
		start += length
	}
	for offset := start; offset < len(l.text); offset++ {
		switch character := l.text[offset]; {
		case character == '\\' && hasEscapes, character == quote && offset+1 < len(l.text) && l.text[offset+1] == quote,
			character >= 0x80 && l.mode.startsWithDoubleByte(l.text[offset:]):
			offset++
		case character == quote:
			l.offset = offset + 1
			return kind
		}
	}
	l.offset = len(l.text)
	return Unterminated
}

// skipSpaceAndComments returns false at a comment that is not closed.
func (l *Lexer) skipSpaceAndComments() bool {
	for l.offset < len(l.text) {
		rest := l.text[l.offset:]
		switch character := rest[0]; {
		case character == ' ' || character >= '\t' && character <= '\r':
			l.offset++
		case character == '#', character == '-' && strings.HasPrefix(rest, "--") && (len(rest) == 2 || rest[2] <= ' '):
			_, after, _ := strings.Cut(rest, "\n")
			l.offset = len(l.text) - len(after)
		case character == '*' && l.inVersionComment && strings.HasPrefix(rest, "*/"):
			l.offset += len("*/")
			l.inVersionComment = false
		case character == '/' && strings.HasPrefix(rest, "/*"):
			if !l.skipComment(rest) {
				return false
			}
		default:
			return true
		}
	}
	return !l.inVersionComment
}

// removeVersionComments returns the text of l, which is the gap between two tokens, as MySQL keeps it in names and definitions:
// without the delimiters of executed version comments, and without the other version comments.
func (l *Lexer) removeVersionComments() string {
	var kept []byte
	for l.offset < len(l.text) {
		start, rest := l.offset, l.text[l.offset:]
		switch {
		case strings.HasPrefix(rest, "*/"):
			if l.offset += len("*/"); (len(kept) == 0 || kept[len(kept)-1] > ' ') && (rest == "*/" || rest[2] > ' ') {
				kept = append(kept, ' ')
			}
			continue
		case strings.HasPrefix(rest, "/*") && l.skipComment(rest):
			if strings.HasPrefix(rest, "/*!") {
				continue
			}
		case rest[0] == '#', rest[0] == '-':
			_, after, _ := strings.Cut(rest, "\n")
			l.offset = len(l.text) - len(after)
		default:
			l.offset++
		}
		kept = append(kept, l.text[start:l.offset]...)
	}
	return string(kept)
}

// skipLaterVersionComment skips a comment for a later version, which may contain comments that do not nest.
func (l *Lexer) skipLaterVersionComment(comment string) bool {
	isInInnerComment := false
	for i := len("/*!"); i+1 < len(comment); i++ {
		switch pair := comment[i : i+2]; {
		case pair == "*/" && !isInInnerComment:
			l.offset += i + len(pair)
			return true
		case pair == "*/", pair == "/*" && !isInInnerComment:
			isInInnerComment = !isInInnerComment
			i++
		}
	}
	return false
}

func (l *Lexer) skipComment(comment string) bool {
	if content, ok := strings.CutPrefix(comment, "/*!"); ok {
		// A version has five digits, or six if white space follows.
		digitCount := len(content) - len(strings.TrimLeft(content, "0123456789"))
		if digitCount < 5 {
			digitCount = 0
		} else if digitCount != 6 || len(content) == 6 || content[6] > ' ' {
			digitCount = 5
		}
		if version, _ := strconv.Atoi(content[:digitCount]); version <= cmp.Or(l.mode.Version, DefaultVersion) {
			l.offset += len("/*!") + digitCount
			l.inVersionComment = true
			return true
		}
		return l.skipLaterVersionComment(comment)
	}
	length := strings.Index(comment[2:], "*/")
	if length >= 0 {
		l.offset += length + len("/**/")
	}
	return length >= 0
}
