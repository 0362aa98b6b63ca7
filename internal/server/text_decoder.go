package server

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// The engine reads UTF-8, and converts each plain literal and parameter to character_set_connection. The result must equal what
// MySQL gets, which scans the client's bytes and converts them only between two different character sets.

// textDecoder converts a client's text for the engine. It is comparable.
type textDecoder struct {
	// client is a collation of character_set_client, or 0 if that needs no conversion.
	client, connection catalog.Collation
	mode               lexer.Mode
}

func isUTF8OrBinary(characterSet string) bool {
	return strings.HasPrefix(characterSet, "utf8") || characterSet == "binary"
}

func newTextDecoder(clientCharacterSet string, connection catalog.Collation, mode lexer.Mode) textDecoder {
	if clientCharacterSet == "binary" && !sqlvalue.IsWide(connection) {
		clientCharacterSet = connection.CharsetName()
	}
	if isUTF8OrBinary(clientCharacterSet) {
		return textDecoder{}
	}
	client, _ := catalog.LookupDefaultCollation(clientCharacterSet)
	mode.IsShiftJIS = clientCharacterSet == "sjis" || clientCharacterSet == "cp932"
	return textDecoder{client, connection, mode}
}

// convert returns text in UTF-8, and whether the engine's conversion of that gives the value that MySQL would have.
func (d textDecoder) convert(text string) (converted string, isValid, isExact bool) {
	if converted, isValid = sqlvalue.Transcode(text, catalog.CollationDefault, d.client); !isValid || !d.keepsBytes() {
		return converted, isValid, isValid
	}
	return converted, true, sqlvalue.ConvertClientText(converted, d.connection) == text
}

func (d textDecoder) keepsBytes() bool {
	return d.connection == catalog.CollationBinary || d.connection.CharsetName() == d.client.CharsetName()
}

// decodeName converts text that has no literal. It leaves invalid text to the parser.
func (d textDecoder) decodeName(text string) string {
	if d.client != 0 {
		if converted, isValid := sqlvalue.Transcode(text, catalog.CollationDefault, d.client); isValid {
			return converted
		}
	}
	return text
}

// decodeSyntax converts SQL text between literals. There the letters of swe7 stay ASCII punctuation, such as @.
func (d textDecoder) decodeSyntax(text string) string {
	if d.client.IsSwe7() {
		return text
	}
	return d.decodeName(text)
}

// isUnchanged reports whether text certainly has the same bytes in UTF-8.
func (d textDecoder) isUnchanged(text string) bool {
	return d.client == 0 || sqlvalue.IsASCII(text) && !d.client.IsSwe7()
}

// operandPrefixes are the tokens after which a literal is an expression, and so may have an introducer.
var operandPrefixes = strings.Fields("( , = := < > <= >= <> != <=> || SELECT DO WHERE AND OR NOT LIKE BETWEEN CASE WHEN THEN ELSE BINARY")

// passwordPrefixes are the tokens before a password, in a statement for which maySetPassword holds.
var passwordPrefixes = []string{"BY", "REPLACE", "="}

func maySetPassword(cursor lexer.Cursor) bool {
	return cursor.Accept("CREATE", "USER") || cursor.Accept("ALTER", "USER") || cursor.Accept("SET", "PASSWORD")
}

// decodeStatements converts SQL text. The result has the same tokens, except for added introducers.
func (d textDecoder) decodeStatements(text string) string {
	if d.isUnchanged(text) {
		return text
	}
	var decoded strings.Builder
	var keyword lexer.Token
	copiedOffset, isInProgram, isIntroduced, setsPassword := 0, false, false, false
	for cursor := lexer.NewCursor(text, d.mode); cursor.Token.Kind != lexer.End; cursor.Advance() {
		token, previous := cursor.Token, cursor.Previous
		// The semicolons after BEGIN in a definition may belong to its body.
		if isInProgram = isInProgram || token.Is("BEGIN") && (keyword.Is("CREATE") || keyword.Is("ALTER")); keyword.Kind == lexer.End || previous.Is(";") && !isInProgram {
			keyword, setsPassword = token, maySetPassword(cursor)
		}
		if token.Kind == lexer.String && previous.Kind != lexer.String { // An introducer also covers the adjacent strings.
			// MySQL hashes the bytes of a password as the client sent them.
			isIntroduced = isIntroducer(previous, token) || setsPassword && slices.ContainsFunc(passwordPrefixes, previous.Is)
		}
		isSwe7Name := token.Kind == lexer.QuotedIdentifier && d.client.IsSwe7()
		if token.Kind != lexer.String && !isSwe7Name || d.isUnchanged(token.Text) {
			continue
		}
		decoded.WriteString(d.decodeSyntax(text[copiedOffset:token.Offset]))
		copiedOffset = token.EndOffset()
		value := token.Unquote(d.mode)
		if isSwe7Name {
			value = d.decodeName(value)
		} else if !isIntroduced && (!keyword.Is("LOAD") || !previous.Is("BY")) { // The delimiters of LOAD DATA are bytes of its file.
			needsPlainLiteral := keyword.Is("CREATE") || keyword.Is("ALTER") || keyword.Is("SHOW") || !slices.ContainsFunc(operandPrefixes, previous.Is)
			if converted, isValid, isExact := d.convert(value); isExact || isValid && needsPlainLiteral {
				value = converted
			} else {
				decoded.WriteString(" _" + d.getCollationOfBytes(value).CharsetName())
			}
		}
		if !d.mode.NoBackslashEscapes {
			value = strings.ReplaceAll(value, `\`, `\\`)
		}
		quote := token.Text[:1]
		decoded.WriteString(quote + strings.ReplaceAll(value, quote, quote+quote) + quote)
	}
	return decoded.String() + d.decodeSyntax(text[copiedOffset:])
}

// getCollationOfBytes labels a value that cannot pass through UTF-8. An invalid one that must be converted then gets error 1300.
func (d textDecoder) getCollationOfBytes(value string) catalog.Collation {
	if d.connection == catalog.CollationBinary || d.keepsBytes() && sqlvalue.GetValidLength(value, d.client) < len(value) {
		return catalog.CollationBinary
	}
	return d.client
}

// isIntroducer reports whether token gives the character set of the bytes of literal, which follows it.
func isIntroducer(token, literal lexer.Token) bool {
	if token.Is("N") {
		return token.EndOffset() == literal.Offset && literal.Text[0] == '\''
	}
	name, hasPrefix := strings.CutPrefix(token.Text, "_")
	if token.Kind != lexer.Word || !hasPrefix {
		return false
	}
	_, isCharset := catalog.LookupDefaultCollation(strings.ToLower(name))
	return isCharset
}

// skipStatements returns the rest of encoded after the statements whose decoded form is executed.
func (d textDecoder) skipStatements(encoded, executed string) string {
	if d.client == 0 {
		return encoded[len(executed):]
	}
	original, decodedMode := lexer.NewCursor(encoded, d.mode), d.mode
	decodedMode.IsShiftJIS = false
	for cursor := lexer.NewCursor(executed, decodedMode); cursor.Token.Kind != lexer.End; {
		for isPending := cursor.Advance().Is(";"); isPending && original.Token.Kind != lexer.End; {
			isPending = !original.Advance().Is(";")
		}
	}
	return encoded[original.Previous.EndOffset():]
}

func (d textDecoder) decodeParameter(value wire.Value) (wire.Value, error) {
	text := sqlvalue.ViewString(value.Text)
	if d.isUnchanged(text) {
		return value, nil
	}
	switch converted, _, isExact := d.convert(text); {
	case isExact:
		return wire.NewValue(wire.TypeVarChar, []byte(converted)), nil
	case !d.keepsBytes():
		return value, sqlerror.New(sqlerror.InvalidCharacterString, "Invalid %s character string", d.client.CharsetName())
	case d.connection == catalog.CollationBinary:
		return wire.NewValue(wire.TypeVarBinary, value.Text), nil
	}
	return wire.NewValue(wire.TypeConnectionText, value.Text), nil
}
