package stream

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

func isUnsupportedCollation(id uint16) bool { return id != 0 && !catalog.Collation(id).IsSupported() }

// decodeText returns the text of statement in UTF-8. The source converts the character sets that the cluster lacks.
func (f *Follower) decodeText(ctx context.Context, logged *binlog.Statement) (string, error) {
	if collation := catalog.Collation(logged.ClientCollation); collation == 0 {
		return logged.SQL, nil
	} else if collation.IsSupported() {
		text, _ := rowcodec.Transcode(nil, catalog.CollationDefault, collation, []byte(logged.SQL))
		return string(text), nil
	}
	name, err := f.readCollationName(ctx, logged.ClientCollation)
	if err != nil {
		return "", err
	}
	conn, err := source.Connect(ctx, f.options.Source)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	characterSet, _, _ := strings.Cut(name, "_")
	text, err := conn.ConvertToUTF8(ctx, logged.SQL, characterSet)
	if err == nil && text == "" {
		return "", fmt.Errorf("%w: a statement is not valid in its session's character set %s; %s", binlog.ErrUnsupported, characterSet, statement.RestartHint)
	}
	return text, err
}

// swe7NamePattern matches a name that needs no quotes only in swe7.
var swe7NamePattern = regexp.MustCompile(`^[\w$]*([\[\]{}^~][\w$]*)+`)

// convertSwe7 is convertCharacterSets for a client in swe7. That has letters in place of some ASCII punctuation, such as @ and `.
// MySQL converts those bytes only inside strings and quoted names, and even there a backslash starts an escape.
func convertSwe7(statement *binlog.Statement) (_ *binlog.Statement, err error) {
	collation, mode := catalog.Collation(statement.ClientCollation), statement.GetLexerMode(0)
	var edits []lexer.Edit
	for cursor := lexer.NewCursor(statement.SQL, mode); cursor.Token.Kind != lexer.End; cursor.Advance() {
		token := cursor.Token
		if token.Kind != lexer.String && token.Kind != lexer.QuotedIdentifier {
			if name := swe7NamePattern.FindString(statement.SQL[token.Offset:]); name != "" && (len(edits) == 0 || edits[len(edits)-1].End <= token.Offset) {
				edits = append(edits, lexer.Edit{Start: token.Offset, End: token.Offset + len(name), Text: "`" + name + "`"})
			}
			continue
		}
		// The result has no backslash, because that byte is a letter too.
		content, _ := rowcodec.Transcode(nil, catalog.CollationDefault, collation, []byte(token.Unquote(mode)))
		if token.Kind == lexer.String && !sqlvalue.IsASCII(string(content)) {
			err = fmt.Errorf("%w: a literal has letters of swe7 outside ASCII", binlog.ErrUnsupported)
		}
		quote := token.Text[len(token.Text)-1:]
		start := token.Offset + strings.Index(token.Text, quote) + 1
		edits = append(edits, lexer.Edit{Start: start, End: token.EndOffset() - 1, Text: strings.ReplaceAll(string(content), quote, quote+quote)})
	}
	converted := *statement
	converted.SQL, converted.ClientCollation = lexer.ApplyEdits(statement.SQL, edits), uint16(catalog.CollationDefault)
	return &converted, err
}

func (f *Follower) readCollationName(ctx context.Context, id uint16) (string, error) {
	conn, err := source.Connect(ctx, f.options.Source)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	row, err := conn.QueryRow(ctx, fmt.Sprint("SELECT COLLATION_NAME FROM information_schema.COLLATIONS WHERE ID = ", id), 1)
	if err != nil {
		return "", err
	}
	return row[0], nil
}

// convertMixedText returns statement in UTF-8 if the source has printed a part of it in another character set than the client's,
// or if it defines a program with a literal that has its own.
func (f *Follower) convertMixedText(ctx context.Context, statement *binlog.Statement) (*binlog.Statement, error) {
	collation := catalog.Collation(statement.ClientCollation)
	if f.options.replay != nil || collation == 0 || collation == catalog.CollationBinary || (collation.IsSupported() && strings.HasPrefix(collation.CharsetName(), "utf8")) {
		return statement, nil
	}
	mode := lexer.ParseMode(binlog.FormatSQLMode(statement.SQLMode))
	mode.IsShiftJIS = collation.IsSupported() && slices.Contains([]string{"sjis", "cp932"}, collation.CharsetName())
	parts := source.SplitLoggedText(statement.SQL, mode)
	if !slices.ContainsFunc(parts, func(part source.TextPart) bool {
		return !sqlvalue.IsASCII(part.Text) && (part.IsUTF8 || len(parts) > 1 && source.ConvertIntroducedLiterals(part.Text, mode) != part.Text)
	}) {
		return statement, nil
	}
	decode := func(text string) (string, error) {
		if sqlvalue.IsASCII(text) {
			return text, nil
		}
		return f.decodeText(ctx, &binlog.Statement{SQL: text, ClientCollation: statement.ClientCollation})
	}
	converted := *statement
	converted.SQL, converted.ClientCollation = "", uint16(catalog.CollationDefault)
	for _, part := range parts {
		if !part.IsUTF8 {
			var err error
			if part.Text, err = source.DecodeProgramText(part.Text, mode, decode); err != nil {
				return nil, err
			}
		}
		converted.SQL += part.Text
	}
	return &converted, nil
}

// convertCharacterSets returns statement as a utf8mb4 session would have sent it, if the cluster lacks a collation of its session.
// If only the names in the result are exact, it returns the result and an error.
func (f *Follower) convertCharacterSets(ctx context.Context, statement *binlog.Statement) (*binlog.Statement, error) {
	if catalog.Collation(statement.ClientCollation).IsSwe7() {
		return convertSwe7(statement)
	}
	statement, err := f.convertMixedText(ctx, statement)
	if err != nil {
		return nil, err
	}
	if !isUnsupportedCollation(statement.ClientCollation) && !isUnsupportedCollation(uint16(statement.Collation)) {
		return statement, nil
	}
	text, err := f.decodeText(ctx, statement)
	if err != nil {
		return nil, err
	}
	converted := *statement
	converted.SQL, converted.ClientCollation = text, uint16(catalog.CollationDefault)
	mode := lexer.ParseMode(binlog.FormatSQLMode(statement.SQLMode))
	if isUnsupportedCollation(uint16(statement.Collation)) {
		name, err := f.readCollationName(ctx, uint16(statement.Collation))
		if err != nil {
			return nil, err
		}
		substitute := "utf8mb4_bin"
		if strings.HasSuffix(name, "_ci") {
			substitute = "utf8mb4_general_ci"
		}
		collation, _ := catalog.LookupCollation(substitute)
		converted.Collation = collation
		converted.SQL = lexer.ReplaceIntroducedLiterals(text, mode, func(characterSet string, literal lexer.Token) string {
			if strings.HasPrefix(name, characterSet+"_") && literal.Kind == lexer.String {
				return literal.Text
			}
			return "_" + characterSet + " " + literal.Text
		})
	}
	if dependsOnLiteralEncoding(converted.SQL, mode) {
		return &converted, fmt.Errorf("%w: it depends on the bytes of a literal in collation number %d", binlog.ErrUnsupported, uint16(statement.Collation))
	}
	return &converted, nil
}

// byteFunctions have a result that depends on the encoding of a text argument.
var byteFunctions = strings.Fields("LENGTH OCTET_LENGTH BIT_LENGTH HEX ASCII ORD MD5 SHA SHA1 SHA2 CRC32 TO_BASE64 AES_ENCRYPT COMPRESS WEIGHT_STRING")

// dependsOnLiteralEncoding reports whether a literal outside ASCII has an introducer or is in an argument of byteFunctions.
func dependsOnLiteralEncoding(text string, mode lexer.Mode) bool {
	// isByteFunction has one element for each open parenthesis.
	var isByteFunction []bool
	for cursor := lexer.NewCursor(text, mode); cursor.Token.Kind != lexer.End; cursor.Advance() {
		switch token, previous := cursor.Token, cursor.Previous; {
		case token.Is("("):
			isByteFunction = append(isByteFunction, slices.ContainsFunc(byteFunctions, previous.Is))
		case token.Is(")") && len(isByteFunction) > 0:
			isByteFunction = isByteFunction[:len(isByteFunction)-1]
		case token.Kind == lexer.String && utf8.RuneCountInString(token.Text) < len(token.Text):
			if slices.Contains(isByteFunction, true) || previous.Is("BINARY") || strings.HasPrefix(previous.Text, "_") {
				return true
			}
		}
	}
	return false
}
