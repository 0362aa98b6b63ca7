package parser

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/sql/ast"
)

var timeoutHintPattern = regexp.MustCompile(`(?is)^\s*/\*\+.*\bMAX_EXECUTION_TIME\s*[(=]\s*(\d{1,9})\s*\)`)

var variableHintPattern = regexp.MustCompile(`(?i)\bSET_VAR\s*\(\s*(\w+)\s*=\s*('[^']+'|"[^"]+"|[\w.]+)\s*\)`)

var joinHintPattern = regexp.MustCompile(string(`(?i)\b(` + ast.JoinFixedOrder + `|` + ast.JoinOrder + `|` + ast.JoinPrefix + `|` + ast.JoinSuffix + `)\s*\(([^()]*)\)`))

// parseHints reads the comment after the first keyword of a statement or query block, and returns its text.
func (c *cursor) parseHints() string {
	comments := c.text[c.Previous.EndOffset():c.Token.Offset]
	if !strings.HasPrefix(strings.TrimSpace(comments), "/*+") {
		return ""
	}
	_, hint, _ := strings.Cut(comments, "/*+")
	hint, _, _ = strings.Cut(hint, "*/")
	c.query.HasMergeHint = c.query.HasMergeHint || strings.Contains(strings.ToLower(hint), "_merge")
	for _, match := range variableHintPattern.FindAllStringSubmatch(hint, -1) {
		c.query.Settings = append(c.query.Settings, ast.Setting{Name: strings.ToLower(match[1]), Value: parseHintValue(match[2])})
	}
	if match := timeoutHintPattern.FindStringSubmatch(comments); match != nil && c.subqueryDepth == 0 {
		milliseconds, _ := strconv.Atoi(match[1])
		c.query.Timeout = time.Duration(milliseconds) * time.Millisecond
	}
	return hint
}

func parseJoinHints(text string) (hints []ast.JoinHint) {
	const maxHintCount = 64
	for _, match := range joinHintPattern.FindAllStringSubmatch(text, maxHintCount) {
		hint := ast.JoinHint{Kind: ast.JoinHintKind(strings.ToUpper(match[1]))}
		for name := range strings.SplitSeq(match[2], ",") {
			if name = strings.TrimSpace(name); name != "" {
				hint.Tables = append(hint.Tables, strings.Trim(name, "`"))
			}
		}
		hints = append(hints, hint)
	}
	return hints
}

// parseHintValue removes the quotes of a string, and expands the suffix K, M or G of a number.
func parseHintValue(text string) string {
	digits, suffixIndex := text[:len(text)-1], strings.IndexByte("KMG", text[len(text)-1])
	if number, err := strconv.ParseUint(digits, 10, 32); err == nil && suffixIndex >= 0 {
		return strconv.FormatUint(number<<(10*(suffixIndex+1)), 10)
	}
	return strings.Trim(text, `'"`)
}
