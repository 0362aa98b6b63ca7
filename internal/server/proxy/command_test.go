package proxy

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/lexer"
)

func TestTextShowsPinReasons(t *testing.T) {
	for text, expected := range map[string]string{
		"SELECT 'LOCK TABLES t READ' /* GET_LOCK( */":                          "",
		"DO 1; /*!40000 LOCK TABLES t READ */":                                 PinReasonTableLock,
		"LOCK TABLES t READ; START TRANSACTION":                                "",
		"FLUSH TABLES WITH READ LOCK; BEGIN":                                   PinReasonTableLock,
		"LOCK INSTANCE FOR BACKUP; UNLOCK TABLES":                              PinReasonTableLock,
		"LOCK TABLES t READ; UNLOCK INSTANCE":                                  PinReasonTableLock,
		"LOCK INSTANCE FOR BACKUP; UNLOCK INSTANCE":                            "",
		"FLUSH TABLES t WITH READ LOCK":                                        PinReasonTableLock,
		"FLUSH TABLES t FOR EXPORT; BEGIN":                                     "",
		"LOCK TABLES t READ; COMMIT AND CHAIN":                                 "",
		"HANDLER t OPEN; UNLOCK TABLES":                                        PinReasonTableLock,
		"HANDLER d.t OPEN AS h; HANDLER h CLOSE":                               "",
		"SELECT `get_lock`('a', 0)":                                            PinReasonNamedLock,
		"HANDLER t OPEN":                                                       PinReasonTableLock,
		"create temporary table if not exists d.`t` (id INT)":                  PinReasonTemporaryTable,
		"CREATE TEMPORARY TABLE d.t (id INT); DROP TABLE IF EXISTS other, `t`": "",
		"SELECT GET_LOCK('a', 0), GET_LOCK('b', 0), RELEASE_LOCK('a')":         PinReasonNamedLock,
		"SELECT GET_LOCK('a', 0), GET_LOCK('b', 0); DO RELEASE_ALL_LOCKS()":    "",
		"SELECT GET_LOCK('a', 0); DO RELEASE_ALL_LOCKS(); DO GET_LOCK('b', 0)": PinReasonNamedLock,
		"CREATE TEMPORARY TABLE t (id INT); DROP TEMPORARY TABLES t":           "",
		"PREPARE s FROM @text":                                                 "",
	} {
		var state trackedState
		state.applyEffects(new(analyzeText(text, lexer.Mode{})), false)
		assert.Equal(t, expected, state.findPinReason(false), text)
	}
}

// Such a command runs on the former side, so it must not be able to read or write data.
func TestOnlyPureDiagnosticsStayOnTheirSide(t *testing.T) {
	for text, expected := range map[string]bool{
		"SHOW WARNINGS LIMIT 1;": true, "show count(*) errors": true, "SELECT FOUND_ROWS()": true, "SELECT ROW_COUNT() AS `count`": true,
		"SHOW TABLES": false, "SHOW WARNINGS; DELETE FROM t": false, "SELECT FOUND_ROWS() FROM t": false, "SELECT ROW_COUNT(), f()": false, "": false,
	} {
		assert.Equal(t, expected, analyzeText(text, lexer.Mode{}).ReadsOnlyDiagnostics, text)
	}
}

func TestExecutionGetsEarlierParameterTypes(t *testing.T) {
	const header, nullBitmap, types, value = "\x17\x01\x00\x00\x00\x00\x01\x00\x00\x00", "\x00", "\x01\x80", "\x07"
	statement := preparedStatement{parameterCount: 1}
	complete := header + nullBitmap + "\x01" + types + value
	assert.Equal(t, complete, string(statement.completeExecution([]byte(complete))))
	assert.Equal(t, complete, string(statement.completeExecution([]byte(header+nullBitmap+"\x00"+value))))
	for size := range len(complete) {
		assert.Len(t, statement.completeExecution([]byte(complete[:size])), size)
	}
}

func TestStatementsWithPasswordsAreNotSampled(t *testing.T) {
	for _, text := range []string{"SET PASSWORD = 'p'", "SELECT 1; ALTER USER u IDENTIFIED BY 'p'", "CHANGE REPLICATION SOURCE TO SOURCE_PASSWORD = 'p'"} {
		assert.False(t, IsShadowValidated(text, lexer.Mode{}), text)
	}
	assert.True(t, IsShadowValidated("SET time_zone = '+01:00'; (SELECT 1);", lexer.Mode{}))
}

func TestTextWithoutAnEffectKeepsTheTrackedState(t *testing.T) {
	assert.False(t, analyzeText("SET @text = CAST(ROW_COUNT() AS CHAR CHARACTER SET ascii)", lexer.Mode{}).ChangesParsing)
	assert.True(t, analyzeText("SET @a = 1, CHARSET latin1", lexer.Mode{}).ChangesParsing)
	assert.Equal(t, effects.Unchanged, analyzeText("SELECT EXTRACT(YEAR FROM NOW()) FROM DUAL; SELECT * FROM (SELECT 1) AS constants", lexer.Mode{}).NextTransaction)
	for _, text := range []string{"SELECT * FROM (SELECT id FROM t) AS derived", "SELECT (SELECT MAX(id) FROM t)", "SELECT * FROM (t, u)"} {
		assert.Equal(t, effects.Released, analyzeText(text, lexer.Mode{}).NextTransaction, text)
	}
}

func TestRenamedTemporaryTableIsLeftToTheInventory(t *testing.T) {
	var state trackedState
	for _, text := range []string{"CREATE TEMPORARY TABLE a (id INT)", "ALTER TABLE a RENAME b"} {
		state.applyEffects(new(analyzeText(text, lexer.Mode{})), false)
	}
	assert.Empty(t, state.findPinReason(true))
}

func TestReadsOfEarlierWarningsAreRecognized(t *testing.T) {
	for text, expected := range map[string]bool{
		"SHOW WARNINGS": true, "show count(*) errors": true, "GET DIAGNOSTICS @n = NUMBER": true, "SELECT @@warning_count FROM t": true,
		"SET @n = @@SESSION.error_count": true, "SHOW WARNINGS; DO 1": true,
		"UPDATE t SET t.error_count = @warning_count": false, "DO 1 / 0; SELECT @@warning_count": false, "SHOW TABLES": false,
	} {
		assert.Equal(t, expected, analyzeText(text, lexer.Mode{}).ReadsWarnings, text)
	}
}
