package sqltoken

import (
	"encoding/hex"
	"strings"
)

// AppendValue appends the value of a token: a quoted token without its quotes and escapes, the bytes of a
// hexadecimal literal, or the text of any other.
func (m Mode) AppendValue(destination []byte, token Token) []byte {
	switch token.Kind {
	case String, QuotedIdentifier:
		return appendUnquoted(destination, token.Text, token.Kind == String && !m.NoBackslashEscapes)
	case Hexadecimal:
		digits := strings.TrimSuffix(token.Text[2:], "'")
		if len(digits)%2 == 1 {
			digits = "0" + digits
		}
		// An invalid digit ends the value; the SQL parser reports such a literal.
		destination, _ = hex.AppendDecode(destination, []byte(digits))
		return destination
	}
	return append(destination, token.Text...)
}

func appendUnquoted(destination []byte, quoted string, backslashEscapes bool) []byte {
	quote, content := quoted[0], quoted[1:len(quoted)-1]
	if strings.IndexByte(content, quote) < 0 && strings.IndexByte(content, '\\') < 0 {
		return append(destination, content...)
	}
	for index := 0; index < len(content); index++ {
		current := content[index]
		if current == quote {
			index++
		} else if current == '\\' && backslashEscapes {
			index++
			current = content[index]
			if position := strings.IndexByte("0bnrtZ", current); position >= 0 {
				current = "\x00\b\n\r\t\x1a"[position]
			} else if current == '%' || current == '_' {
				destination = append(destination, '\\')
			}
		}
		destination = append(destination, current)
	}
	return destination
}

// IsLiteral reports whether t is a string, a number or a binary literal.
func (t Token) IsLiteral() bool { return t.Kind >= String && t.Kind <= Bits }

// Redact returns text without comments and with "?" for each literal, cut after maxLength bytes.
func Redact(text string, mode Mode, maxLength int) string {
	var redacted strings.Builder
	scanner := NewScanner(text, mode)
	previousEnd := 0
	for token := scanner.Next(); token.Kind != End; token = scanner.Next() {
		if token.Offset > previousEnd && redacted.Len() > 0 {
			redacted.WriteByte(' ')
		}
		previousEnd = token.EndOffset()
		if token.IsLiteral() || token.Kind == Invalid {
			token.Text = "?"
		}
		if redacted.Len()+len(token.Text) > maxLength {
			redacted.WriteString("...")
			break
		}
		redacted.WriteString(token.Text)
	}
	return redacted.String()
}
