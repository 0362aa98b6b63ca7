//go:build mysql

package differential

import (
	_ "embed"
	"strings"
)

//go:embed testdata/grammar.txt
var grammarText string

// grammar maps each symbol to its productions. In grammar.txt a line "symbol:" starts a symbol, and
// the indented lines below it hold productions that are separated by " ; ".
var grammar = parseGrammar(grammarText)

func parseGrammar(text string) map[string][]string {
	productions := map[string][]string{}
	var symbol string
	for line := range strings.Lines(text) {
		switch trimmed := strings.TrimSpace(line); {
		case trimmed == "" || trimmed[0] == '#':
		case line[0] != ' ':
			symbol = strings.TrimSuffix(trimmed, ":")
		default:
			productions[symbol] = append(productions[symbol], strings.Split(trimmed, " ; ")...)
		}
	}
	return productions
}
