// Package sqltoken splits MySQL statement text into tokens without allocating. It serves the code that must look at a
// statement before, or instead of, the SQL parser: routing, literal normalization, redaction and account statements.
package sqltoken

import "strings"

// Kind is the lexical class of a token.
type Kind uint8

// Token kinds.
const (
	End              Kind = iota // end of the text
	Word                         // keyword or unquoted identifier
	QuotedIdentifier             // `name`, or "name" under ANSI_QUOTES
	String                       // 'text' or "text"
	Integer                      // digits only
	Decimal                      // digits with a decimal point
	Float                        // a number with an exponent
	Hexadecimal                  // 0x1F or x'1F'
	Bits                         // 0b01 or b'01'
	Symbol                       // one byte of punctuation
	Invalid                      // an unterminated quote or comment, to the end of the text
)

// Mode holds the sql_mode flags that change tokenization.
type Mode struct {
	ANSIQuotes         bool
	NoBackslashEscapes bool
}

// ParseMode extracts the flags from a value of sql_mode.
func ParseMode(sqlMode string) Mode {
	return Mode{ANSIQuotes: strings.Contains(sqlMode, "ANSI"), NoBackslashEscapes: strings.Contains(sqlMode, "NO_BACKSLASH_ESCAPES")}
}

// String returns the flags as a value of sql_mode.
func (m Mode) String() string {
	var names []string
	if m.ANSIQuotes {
		names = append(names, "ANSI_QUOTES")
	}
	if m.NoBackslashEscapes {
		names = append(names, "NO_BACKSLASH_ESCAPES")
	}
	return strings.Join(names, ",")
}

// maxCommentVersion is the highest version in /*!NNNNN ... */ whose content is executed.
const maxCommentVersion = "80400"

// Token is a substring of the scanned text, starting at byte Offset.
type Token struct {
	Kind   Kind
	Offset int
	Text   string
}

// EndOffset returns the offset of the first byte after the token.
func (t Token) EndOffset() int { return t.Offset + len(t.Text) }

// IsWord reports whether t is the keyword word, in any case.
func (t Token) IsWord(word string) bool {
	return t.Kind == Word && len(t.Text) == len(word) && strings.EqualFold(t.Text, word)
}

// IsSymbol reports whether t is the punctuation byte symbol.
func (t Token) IsSymbol(symbol byte) bool { return t.Kind == Symbol && t.Text[0] == symbol }

// Scanner returns successive tokens. It skips comments and scans the content of version comments.
// A copy of a Scanner continues independently, which gives lookahead.
type Scanner struct {
	text             string
	offset           int
	mode             Mode
	inVersionComment bool
}

// NewScanner returns a scanner at the start of text.
func NewScanner(text string, mode Mode) Scanner { return Scanner{text: text, mode: mode} }

// Offset returns the offset of the first byte after the last token.
func (s *Scanner) Offset() int { return s.offset }

// Peek returns the next token without consuming it.
func (s *Scanner) Peek() Token {
	lookahead := *s
	return lookahead.Next()
}

// AcceptWords consumes the next tokens if they are exactly words.
func (s *Scanner) AcceptWords(words ...string) bool {
	lookahead := *s
	for _, word := range words {
		if !lookahead.Next().IsWord(word) {
			return false
		}
	}
	*s = lookahead
	return true
}

// AcceptSymbol consumes the next token if it is symbol.
func (s *Scanner) AcceptSymbol(symbol byte) bool {
	lookahead := *s
	if !lookahead.Next().IsSymbol(symbol) {
		return false
	}
	*s = lookahead
	return true
}

// AcceptEnd consumes the end of a statement and returns the following statements, or "" if there are none.
func (s *Scanner) AcceptEnd() (remainder string, ok bool) {
	if !s.AcceptSymbol(';') {
		return "", s.Peek().Kind == End
	}
	if s.Peek().Kind == End {
		return "", true
	}
	return s.text[s.offset:], true
}

// Next consumes and returns the next token.
func (s *Scanner) Next() Token {
	terminated := s.skipSpaceAndComments()
	start := s.offset
	kind := Invalid
	if terminated {
		kind = s.scanToken()
	}
	if kind == Invalid {
		s.offset = len(s.text)
	}
	return Token{Kind: kind, Offset: start, Text: s.text[start:s.offset]}
}

func (s *Scanner) scanToken() Kind {
	if s.offset == len(s.text) {
		return End
	}
	switch first := s.text[s.offset]; {
	case first == '`', first == '"' && s.mode.ANSIQuotes:
		return s.scanQuoted(QuotedIdentifier, false)
	case first == '\'', first == '"':
		return s.scanQuoted(String, !s.mode.NoBackslashEscapes)
	case first|0x20 == 'x' && s.byteAt(1) == '\'':
		s.offset++
		return s.scanQuoted(Hexadecimal, false)
	case first|0x20 == 'b' && s.byteAt(1) == '\'':
		s.offset++
		return s.scanQuoted(Bits, false)
	case isDigit(first), first == '.' && isDigit(s.byteAt(1)) && !s.followsIdentifier():
		return s.scanNumber()
	case isWordByte(first):
		s.skipWhile(isWordByte)
		return Word
	}
	s.offset++
	return Symbol
}

func (s *Scanner) followsIdentifier() bool {
	return s.offset > 0 && (isWordByte(s.text[s.offset-1]) || s.text[s.offset-1] == '`')
}

func (s *Scanner) scanQuoted(kind Kind, backslashEscapes bool) Kind {
	quote := s.text[s.offset]
	for index := s.offset + 1; index < len(s.text); index++ {
		switch current := s.text[index]; {
		case current == '\\' && backslashEscapes:
			index++
		case current != quote:
		case index+1 < len(s.text) && s.text[index+1] == quote:
			index++
		default:
			s.offset = index + 1
			return kind
		}
	}
	return Invalid
}

// scanNumber scans a token that starts with a digit or a decimal point. An identifier may start with digits.
func (s *Scanner) scanNumber() Kind {
	start, kind := s.offset, Integer
	s.skipWhile(isDigit)
	if s.byteAt(0) == '.' {
		s.offset++
		s.skipWhile(isDigit)
		kind = Decimal
	}
	if s.byteAt(0)|0x20 == 'e' && (isDigit(s.byteAt(1)) || (s.byteAt(1) == '+' || s.byteAt(1) == '-') && isDigit(s.byteAt(2))) {
		s.offset += 2
		s.skipWhile(isDigit)
		return Float
	}
	if kind == Decimal || !isWordByte(s.byteAt(0)) {
		return kind
	}
	s.skipWhile(isWordByte)
	switch word := s.text[start:s.offset]; {
	case len(word) > 2 && word[:2] == "0x" && strings.Trim(word[2:], "0123456789abcdefABCDEF") == "":
		return Hexadecimal
	case len(word) > 2 && word[:2] == "0b" && strings.Trim(word[2:], "01") == "":
		return Bits
	}
	return Word
}

// skipSpaceAndComments returns false at an unterminated comment.
func (s *Scanner) skipSpaceAndComments() bool {
	for s.offset < len(s.text) {
		switch first := s.text[s.offset]; {
		case first == ' ', first >= '\t' && first <= '\r':
			s.offset++
		case first == '#', first == '-' && s.byteAt(1) == '-' && s.byteAt(2) <= ' ':
			s.skipWhile(func(current byte) bool { return current != '\n' })
		case first == '*' && s.inVersionComment && s.byteAt(1) == '/':
			s.offset += 2
			s.inVersionComment = false
		case first == '/' && s.byteAt(1) == '*':
			if s.byteAt(2) == '!' && s.enterVersionComment() {
				continue
			}
			length := strings.Index(s.text[s.offset+2:], "*/")
			if length < 0 {
				return false
			}
			s.offset += length + 4
		default:
			return true
		}
	}
	return true
}

func (s *Scanner) enterVersionComment() bool {
	digitCount := 0
	for digitCount < len(maxCommentVersion) && isDigit(s.byteAt(3+digitCount)) {
		digitCount++
	}
	if digitCount < len(maxCommentVersion) {
		digitCount = 0
	} else if s.text[s.offset+3:][:digitCount] > maxCommentVersion || isDigit(s.byteAt(3+digitCount)) {
		return false
	}
	s.offset += 3 + digitCount
	s.inVersionComment = true
	return true
}

func (s *Scanner) skipWhile(matches func(byte) bool) {
	for s.offset < len(s.text) && matches(s.text[s.offset]) {
		s.offset++
	}
}

// byteAt returns the byte at distance from the current offset, or 0 past the end.
func (s *Scanner) byteAt(distance int) byte {
	if s.offset+distance >= len(s.text) {
		return 0
	}
	return s.text[s.offset+distance]
}

func isDigit(value byte) bool { return value-'0' < 10 }

func isWordByte(value byte) bool {
	return (value|0x20)-'a' < 26 || isDigit(value) || value == '_' || value == '$' || value >= 0x80
}
