package sqltoken

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func scanAll(text string, mode Mode) (texts []string, kinds []Kind) {
	scanner := NewScanner(text, mode)
	for token := scanner.Next(); token.Kind != End; token = scanner.Next() {
		texts, kinds = append(texts, token.Text), append(kinds, token.Kind)
	}
	return texts, kinds
}

func TestScannerClassifiesTokens(t *testing.T) {
	texts, kinds := scanAll("a1 1a 12 1.5 .5 1e3 0x1F x'1F' b'01' `q``r` 'it''s' \"d\" t.1c = 'open", Mode{})
	require.Equal(t, []string{"a1", "1a", "12", "1.5", ".5", "1e3", "0x1F", "x'1F'", "b'01'", "`q``r`", "'it''s'", `"d"`, "t", ".", "1c", "=", "'open"}, texts)
	require.Equal(t, []Kind{Word, Word, Integer, Decimal, Decimal, Float, Hexadecimal, Hexadecimal, Bits, QuotedIdentifier, String, String, Word, Symbol, Word, Symbol, Invalid}, kinds)
}

func TestScannerSkipsCommentsAndEntersVersionComments(t *testing.T) {
	texts, _ := scanAll("a /* b */ -- c\n# d\n /*!50000 e */ /*!90000 f */ /*! g*/ 1--2", Mode{})
	require.Equal(t, []string{"a", "e", "g", "1", "-", "-", "2"}, texts)
}

func TestModeChangesQuoting(t *testing.T) {
	texts, kinds := scanAll(`'a\' "b"`, ParseMode("ANSI_QUOTES,NO_BACKSLASH_ESCAPES"))
	require.Equal(t, []string{`'a\'`, `"b"`}, texts)
	require.Equal(t, []Kind{String, QuotedIdentifier}, kinds)
}

func TestAppendValueRemovesEscapes(t *testing.T) {
	for text, expected := range map[string]string{`'a''b'`: "a'b", `'\0\n\Z\q\\\%\_\''`: "\x00\n\x1aq\\\\%\\_'", "`a``\\`": "a`\\", "0x141": "\x01A", "X'41'": "A"} {
		scanner := NewScanner(text, Mode{})
		require.Equal(t, expected, string(Mode{}.AppendValue(nil, scanner.Next())), text)
	}
}

func TestRedactRemovesLiteralsAndComments(t *testing.T) {
	require.Equal(t, "UPDATE t SET a=?, b = ? WHERE c = ?", Redact("UPDATE t /* secret */ SET a='secret',\n b = 0x12 WHERE c = 'unterminated secret", Mode{}, 100))
	require.Equal(t, "SELECT ...", Redact("SELECT long_column_name", Mode{}, 10))
}

func FuzzScannerAdvances(f *testing.F) {
	f.Add("SELECT /*!1 'a\\' x'1 1e+ `", true)
	f.Fuzz(func(t *testing.T, text string, noBackslashEscapes bool) {
		mode := Mode{NoBackslashEscapes: noBackslashEscapes}
		scanner, previousEnd := NewScanner(text, mode), 0
		for token := scanner.Next(); token.Kind != End; token = scanner.Next() {
			require.GreaterOrEqual(t, token.Offset, previousEnd)
			require.NotEmpty(t, token.Text)
			mode.AppendValue(nil, token)
			previousEnd = token.EndOffset()
		}
	})
}
