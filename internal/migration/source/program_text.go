package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL builds the CREATE statement of a view or stored program, for the binlog and for SHOW CREATE, from the client's text and from
// clauses that it prints in UTF-8. It labels the whole result with the client's character set.

// TextPart is a part of such a statement.
type TextPart struct {
	Text string
	// IsUTF8 is false for text in the client's character set.
	IsUTF8 bool
}

// characteristicsPattern matches what MySQL prints between the parameters and the body of a routine. It escapes the line breaks in strings.
var characteristicsPattern = regexp.MustCompile(`^\).*\n(    .*\n)*`)

// SplitLoggedText returns the parts of a statement in MySQL's binlog. Only the definition of a view or stored program has several.
func SplitLoggedText(text string, mode lexer.Mode) []TextPart {
	cursor := lexer.NewCursor(text, mode)
	if cursor.Accept("CREATE", "USER") || cursor.Accept("ALTER", "USER") || cursor.Accept("GRANT") {
		return []TextPart{newPrintedPart(text)}
	}
	if cursor.Accept("ALTER", "EVENT") || cursor.Accept("ALTER", "DEFINER") {
		return splitText(text, mode, "ALTER")
	}
	for isPrinted := cursor.Accept("CREATE", "DEFINER") || cursor.Accept("CREATE", "ALGORITHM") || cursor.Accept("CREATE", "OR", "REPLACE", "ALGORITHM") ||
		cursor.Accept("ALTER", "ALGORITHM"); isPrinted && !cursor.IsAtEnd(); cursor.Advance() {
		switch {
		case cursor.IsAt("TRIGGER", "EVENT"):
			return splitText(text, mode, cursor.Token.Text)
		case cursor.IsAt("VIEW"):
			return splitText(text, mode, "AS")
		case cursor.IsAt("PROCEDURE", "FUNCTION"):
			return splitRoutineText(text, mode)
		}
	}
	return []TextPart{{Text: text}}
}

// splitShownText returns the parts of the result of SHOW CREATE for a view or stored program.
func splitShownText(kind catalog.ObjectKind, text string, mode lexer.Mode, server *profile.Profile) []TextPart {
	switch {
	case kind == catalog.ObjectView:
		return []TextPart{{Text: text}}
	case kind == catalog.ObjectEvent:
		return splitText(text, mode, "DO")
	case kind == catalog.ObjectTrigger && server.ShowsProgramHeadersInClientEncoding:
		return splitText(text, mode, "TRIGGER")
	case kind == catalog.ObjectTrigger:
		return splitText(text, mode, "EACH")
	}
	parts := splitRoutineText(text, mode)
	parts[0].IsUTF8 = parts[0].IsUTF8 && !server.ShowsProgramHeadersInClientEncoding
	return parts
}

// newPrintedPart allows for versions that convert a clause to the client's character set.
func newPrintedPart(text string) TextPart { return TextPart{text, utf8.ValidString(text)} }

// splitText returns a printed part that ends before the token keyword, and the remainder.
func splitText(text string, mode lexer.Mode, keyword string) []TextPart {
	cursor := lexer.NewCursor(text, lexer.Mode{ANSIQuotes: mode.ANSIQuotes})
	for !cursor.IsAtEnd() && !cursor.IsAt(keyword) {
		cursor.Advance()
	}
	return []TextPart{newPrintedPart(text[:cursor.Token.Offset]), {Text: text[cursor.Token.Offset:]}}
}

func splitRoutineText(text string, mode lexer.Mode) []TextPart {
	parts := splitText(text, mode, "(")
	rest, depth := parts[1].Text, 0
	for cursor := lexer.NewCursor(rest, mode); !cursor.IsAtEnd(); cursor.Advance() {
		if cursor.IsAt("(") {
			depth++
		} else if cursor.IsAt(")") {
			depth--
		}
		if start := cursor.Token.Offset; depth == 0 {
			end := start + len(characteristicsPattern.FindString(rest[start:]))
			return []TextPart{parts[0], {Text: rest[:start]}, newPrintedPart(rest[start:end]), {Text: rest[end:]}}
		}
	}
	return parts
}

// DecodeProgramText converts a part of a view or stored program to UTF-8 with decode. The literals that have an introducer
// keep their bytes, and the select items their names.
func DecodeProgramText(text string, mode lexer.Mode, decode func(string) (string, error)) (string, error) {
	rewritten := ConvertIntroducedLiterals(text, mode)
	decoded, err := decode(rewritten)
	if err != nil || rewritten == text {
		return decoded, err
	}
	// The bytes of such a literal need not be valid in the client's character set.
	original, err := decode(text)
	if err != nil && !errors.Is(err, binlog.ErrUnsupported) {
		return "", err
	}
	mode.IsShiftJIS = false
	return parser.RestoreItemNames(original, decoded, parser.Mode{Mode: mode}), nil
}

// ConvertIntroducedLiterals returns text, which is in the client's character set, with hexadecimal literals in place of the
// non-ASCII strings that have an introducer. Their bytes must survive the conversion of text to UTF-8.
func ConvertIntroducedLiterals(text string, mode lexer.Mode) string {
	var result strings.Builder
	copiedOffset := 0
	for cursor := lexer.NewCursor(text, mode); cursor.Token.Kind != lexer.End; {
		introducer := cursor.Advance()
		characterSet, hasPrefix := strings.CutPrefix(introducer.Text, "_")
		if _, isSupported := catalog.LookupDefaultCollation(strings.ToLower(characterSet)); !hasPrefix || !isSupported {
			continue
		}
		value := ""
		for cursor.Token.Kind == lexer.String {
			value += cursor.Advance().Unquote(mode)
		}
		if !sqlvalue.IsASCII(value) {
			fmt.Fprintf(&result, "%s X'%X' ", text[copiedOffset:introducer.EndOffset()], value)
			copiedOffset = cursor.Previous.EndOffset()
		}
	}
	return result.String() + text[copiedOffset:]
}

// restorePrintedClauses corrects a view or stored program whose whole text the source has converted from characterSet.
func (c *Conn) restorePrintedClauses(ctx context.Context, definition *Definition, characterSet string, sqlColumn int) error {
	if strings.HasPrefix(characterSet, "utf8") || characterSet == "binary" || (sqlvalue.IsASCII(definition.SQL) && !strings.Contains(definition.SQL, "?")) {
		return nil
	}
	if err := c.Execute(ctx, "SET SESSION character_set_results = 'binary'"); err != nil {
		return err
	}
	row, err := c.QueryRow(ctx, "SHOW CREATE "+definition.Describe(), sqlColumn+1)
	if err := cmp.Or(err, c.Execute(ctx, "SET SESSION character_set_results = 'utf8mb4'")); err != nil {
		return err
	}
	mode := lexer.ParseMode(definition.SQLMode)
	mode.IsShiftJIS = characterSet == "sjis" || characterSet == "cp932"
	var restored strings.Builder
	decode := func(text string) (string, error) { return c.ConvertToUTF8(ctx, text, characterSet) }
	for _, part := range splitShownText(catalog.ObjectKind(definition.Kind), row[sqlColumn], mode, c.profile) {
		if !part.IsUTF8 && !sqlvalue.IsASCII(part.Text) {
			// With bytes that are not valid, the source's own conversion stays.
			if part.Text, err = DecodeProgramText(part.Text, mode, decode); err != nil || part.Text == "" {
				return err
			}
		}
		restored.WriteString(part.Text)
	}
	definition.SQL = restored.String()
	return nil
}
