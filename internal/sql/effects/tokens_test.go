package effects

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
)

// ambiguousStatements have keywords as names, or a first keyword that several kinds share.
var ambiguousStatements = []string{
	"WITH c AS (SELECT 1) UPDATE t SET a = 1", "WITH RECURSIVE c (n) AS (SELECT 1), d AS (TABLE c) DELETE FROM t",
	"WITH c AS (SELECT 1) (SELECT * FROM t) FOR UPDATE", "TABLE t", "EXPLAIN t", "EXPLAIN format", "DESC SELECT 1", "EXPLAIN FORMAT=TREE TABLE t",
	"SHOW COUNT(*) ERRORS", "DROP PREPARE s", "TRUNCATE user", "TRUNCATE temporary", "DROP TEMPORARY TABLES t", "ROLLBACK WORK TO s",
	"ROLLBACK AND NO CHAIN", "COMMIT WORK AND CHAIN", "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY", "START TRANSACTION READ WRITE",
	"FLUSH TABLES t", "FLUSH LOCAL TABLES WITH READ LOCK", "FLUSH TABLE t, u WITH READ LOCK", "SELECT @@`warning_count`", "DO `get_lock`('a', 0)",
}

func listTranscriptLines(t *testing.T) (lines []string) {
	paths, err := filepath.Glob("../engine/testdata/*.txt")
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		lines = append(lines, strings.Split(string(content), "\n")...)
	}
	return lines
}

func assertTokensAgree(t *testing.T, text string, tree Set) {
	command := AnalyzeCommand(text, lexer.Mode{})
	if command.First.Kind == KindAccount || tree.Kind == KindEmpty { // Account statements have a parser of their own.
		return
	}
	expected := Set{Kind: tree.Kind, ReadOnly: tree.ReadOnly, ReadWrite: tree.ReadWrite, ConsistentSnapshot: tree.ConsistentSnapshot, Chains: tree.Chains}
	assert.Equal(t, expected, command.First, text)
	if tree.Kind == KindSelect || tree.Kind == KindDo || tree.Kind == KindWrite || tree.Kind == KindSet || tree.Kind == KindShow {
		assert.Equal(t, tree.ReadsDiagnostics, command.ReadsWarnings, text)
		assert.True(t, tree.Locks || command.NamedLockDelta == 0, text)
	}
}

func TestTokensAgreeWithTree(t *testing.T) {
	for _, text := range ambiguousStatements {
		assertTokensAgree(t, text, *classifyTree(t, text))
	}
	statementCount := 0
	for _, line := range listTranscriptLines(t) {
		if parsed, remainder, err := parser.Parse(line, parser.Mode{}, nil); err == nil && remainder == "" {
			assertTokensAgree(t, line, FromTree(parsed.Command))
			statementCount++
		}
	}
	require.Greater(t, statementCount, 1000)
}
