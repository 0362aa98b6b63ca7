package effects

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/transload/transload/internal/sql/lexer"
)

// TestMySQLHasTheExpectedSessionEffects checks the three tables against MySQL.
var (
	// replacesFoundRows omits DO, UPDATE and INSERT with SELECT, which only some servers count.
	replacesFoundRows = map[string]bool{
		"SELECT 1": true, "TABLE t": true, "SHOW FULL TABLES": true, "SHOW COUNT(*) WARNINGS": true, "DESCRIBE t": true, "EXPLAIN t": true,
		"DESCRIBE SELECT 1": false, "SHOW WARNINGS": false, "SHOW CREATE TABLE t": false, "SHOW GRANTS": false, "SHOW FULL PROCESSLIST": false,
		"SHOW BINARY LOGS": false, "SHOW PRIVILEGES": false, "WITH c AS (SELECT 1) DELETE FROM t": false, "SET @a = (SELECT 1)": false,
	}
	// leavesNextTransactionReadOnly applies after setReadOnly.
	leavesNextTransactionReadOnly = map[string]bool{
		"SELECT 1": true, "PREPARE s FROM 'SELECT * FROM t'": true, "USE d": true, "TABLE t": false, "DO (SELECT MAX(a) FROM t)": false, "COMMIT": false,
		"COMMIT; SET @@transaction_read_only = 1": true, "COMMIT; SET @a = 1, @@`transaction_read_only` = 1": true,
		"COMMIT; SET @a = IF(1, @@transaction_read_only, 0)": false, "COMMIT; SET @@session.transaction_read_only = 0": false,
	}
	leavesTablesLocked = map[string]bool{
		"LOCK TABLES t READ; COMMIT": true, "LOCK TABLES t READ; ROLLBACK AND CHAIN": false,
		"FLUSH TABLES t WITH READ LOCK": true, "FLUSH TABLES t WITH READ LOCK; BEGIN": false, "FLUSH TABLES t FOR EXPORT": true, "FLUSH TABLES t": false,
	}
)

const setReadOnly = "SET TRANSACTION READ ONLY; "

func TestCommandsHaveTheExpectedSessionEffects(t *testing.T) {
	for text, expected := range replacesFoundRows {
		assert.Equal(t, expected, AnalyzeCommand(text, lexer.Mode{}).ReplacesFoundRows, text)
	}
	for text, expected := range leavesNextTransactionReadOnly {
		assert.Equal(t, expected, AnalyzeCommand(setReadOnly+text, lexer.Mode{}).NextTransaction == Acquired, text)
	}
	for text, expected := range leavesTablesLocked {
		assert.Equal(t, expected, AnalyzeCommand(text, lexer.Mode{}).TableLocks == Acquired, text)
	}
}

func TestChangesUseTheCharacteristicsOfTheNextTransaction(t *testing.T) {
	for _, text := range []string{"WITH c AS (SELECT 1) UPDATE t SET a = 1", "LOAD DATA LOCAL INFILE 'f' INTO TABLE t", "DROP TABLE t", "DROP USER u"} {
		assert.Equal(t, Released, AnalyzeCommand(text, lexer.Mode{}).NextTransaction, text)
	}
	assert.Equal(t, Unchanged, AnalyzeCommand("DROP TEMPORARY TABLE t", lexer.Mode{}).NextTransaction)
}
