// Package syntax turns SQL text into statements. go-mysql-server's parser reads queries and DML. This package splits
// statements, bounds their nesting, and parses the statements that that parser lacks or drops clauses from.
package syntax

import "strings"

// Mode holds the parts of sql_mode that affect parsing.
type Mode struct {
	ANSIQuotes, NoBackslashEscapes, PipesAsConcat bool
}

// ParseMode extracts the Mode from an uppercase, expanded value of sql_mode.
func ParseMode(sqlMode string) Mode {
	return Mode{
		ANSIQuotes:         strings.Contains(sqlMode, "ANSI_QUOTES"),
		NoBackslashEscapes: strings.Contains(sqlMode, "NO_BACKSLASH_ESCAPES"),
		PipesAsConcat:      strings.Contains(sqlMode, "PIPES_AS_CONCAT"),
	}
}

// TokenKind classifies a token.
type TokenKind uint8

// The kinds of tokens.
const (
	TokenEnd TokenKind = iota
	// TokenWord is a keyword or an unquoted identifier.
	TokenWord
	TokenQuotedIdentifier
	TokenString
	TokenNumber
	// TokenSymbol is one byte of punctuation.
	TokenSymbol
	// TokenUnterminated is a string, identifier or comment that lacks its closing delimiter.
	TokenUnterminated
)

// serverVersionNumber is compared with the version in a /*!NNNNN comment.
const serverVersionNumber = "80400"

// Token is a slice of the statement text.
type Token struct {
	Kind TokenKind
	// Text includes the quotes of a string or identifier.
	Text   string
	Offset int
	// InVersionComment is true inside /*! ... */.
	InVersionComment bool
}

// Is reports whether the token is the given symbol or, ignoring case, keyword.
func (t Token) Is(text string) bool {
	return len(t.Text) == len(text) && (t.Kind == TokenWord || t.Kind == TokenSymbol) && strings.EqualFold(t.Text, text)
}

// End returns the offset after the token.
func (t Token) End() int { return t.Offset + len(t.Text) }

// Lexer yields the tokens of SQL text. It skips comments, and enters version comments that apply to this server.
// A copy of a Lexer continues independently.
type Lexer struct {
	text             string
	offset           int
	mode             Mode
	inVersionComment bool
}

// NewLexer returns a lexer at the start of text.
func NewLexer(text string, mode Mode) Lexer {
	return Lexer{text: text, mode: mode}
}

// Next returns the next token, or TokenEnd.
func (l *Lexer) Next() Token {
	isTerminated := l.skipSpaceAndComments()
	start := l.offset
	kind := TokenSymbol
	switch {
	case !isTerminated:
		kind, l.offset = TokenUnterminated, len(l.text)
	case start == len(l.text):
		kind = TokenEnd
	case isWordByte(l.text[start]):
		kind = l.scanWord()
	case l.text[start] == '`', l.text[start] == '"' && l.mode.ANSIQuotes:
		kind = l.scanQuoted(TokenQuotedIdentifier, false)
	case l.text[start] == '\'', l.text[start] == '"':
		kind = l.scanQuoted(TokenString, !l.mode.NoBackslashEscapes)
	default:
		l.offset++
	}
	return Token{Kind: kind, Text: l.text[start:l.offset], Offset: start, InVersionComment: l.inVersionComment}
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func isWordByte(character byte) bool {
	return character|0x20 >= 'a' && character|0x20 <= 'z' || isDigit(character) || character == '_' || character == '$' || character >= 0x80
}

func (l *Lexer) scanWord() TokenKind {
	kind := TokenNumber
	for ; l.offset < len(l.text) && isWordByte(l.text[l.offset]); l.offset++ {
		if !isDigit(l.text[l.offset]) {
			kind = TokenWord
		}
	}
	return kind
}

func (l *Lexer) scanQuoted(kind TokenKind, hasEscapes bool) TokenKind {
	quote := l.text[l.offset]
	for offset := l.offset + 1; offset < len(l.text); offset++ {
		switch character := l.text[offset]; {
		case character == '\\' && hasEscapes, character == quote && offset+1 < len(l.text) && l.text[offset+1] == quote:
			offset++
		case character == quote:
			l.offset = offset + 1
			return kind
		}
	}
	l.offset = len(l.text)
	return TokenUnterminated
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
			l.offset += 2
			l.inVersionComment = false
		case character == '/' && strings.HasPrefix(rest, "/*"):
			if !l.skipComment(rest) {
				return false
			}
		default:
			return true
		}
	}
	return true
}

func (l *Lexer) skipComment(comment string) bool {
	if content, ok := strings.CutPrefix(comment, "/*!"); ok {
		version := content[:len(content)-len(strings.TrimLeft(content, "0123456789"))]
		if len(version) < len(serverVersionNumber) {
			version = ""
		}
		if len(version) <= len(serverVersionNumber) && version <= serverVersionNumber {
			l.offset += len("/*!") + len(version)
			l.inVersionComment = true
			return true
		}
	}
	length := strings.Index(comment[2:], "*/")
	if length >= 0 {
		l.offset += length + len("/**/")
	}
	return length >= 0
}

// unquote returns the name that a word, quoted identifier or string without escape sequences denotes.
func unquote(token Token) string {
	if token.Kind != TokenQuotedIdentifier && token.Kind != TokenString {
		return token.Text
	}
	quote := token.Text[:1]
	return strings.ReplaceAll(token.Text[1:len(token.Text)-1], quote+quote, quote)
}
