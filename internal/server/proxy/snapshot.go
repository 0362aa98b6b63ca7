package proxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var (
	// parsingVariables determine, with the database, what the text of a statement means.
	parsingVariables = []string{"sql_mode", "character_set_client", "collation_connection"}
	// implicitVariables change through statements that do not name them, or come from the global values at the login, which differ
	// between the sides' sessions after SET GLOBAL. Every account may set them.
	implicitVariables = strings.Fields(`character_set_results autocommit time_zone transaction_isolation transaction_read_only last_insert_id
		auto_increment_increment auto_increment_offset block_encryption_mode cte_max_recursion_depth default_week_format div_precision_increment
		explicit_defaults_for_timestamp foreign_key_checks group_concat_max_len innodb_lock_wait_timeout lock_wait_timeout max_execution_time
		max_sp_recursion_depth net_read_timeout net_write_timeout sql_notes sql_safe_updates sql_select_limit wait_timeout`)
	// accessModeVariables are restored last, because a read-only session cannot prepare a write.
	accessModeVariables = []string{"transaction_read_only", "tx_read_only"}
	// skippedVariables follow from others, or cannot be read back.
	skippedVariables = []string{"character_set_connection", "character_set_database", "collation_database", "identity", "rand_seed1", "rand_seed2", "pseudo_thread_id"}
)

// zoneClassQuery tells how the time_zone of a session on the source moves to the cluster, where SYSTEM means UTC. If SYSTEM is another zone
// on the source, only the cluster's default can stand for it, and only if it is the source's default too.
const zoneClassQuery = "CASE WHEN @@session.time_zone <> 'SYSTEM' OR NOW() = UTC_TIMESTAMP() AND " +
	"CONVERT_TZ(NOW() + INTERVAL 6 MONTH, 'SYSTEM', '+00:00') = NOW() + INTERVAL 6 MONTH THEN 0 " +
	"WHEN @@global.time_zone = 'SYSTEM' OR CONVERT_TZ(NOW(), 'SYSTEM', @@global.time_zone) = NOW() THEN " + zoneClassDefault + " ELSE " + zoneClassUnknown + " END"

const zoneClassDefault, zoneClassUnknown = "1", "2"

// snapshot is the state of a session, as the statements that recreate it.
type snapshot []string

// snapshotRequest names the state to read.
type snapshotRequest struct {
	systemVariables, userVariables []string
	namedStatements                map[string]string
	namedSettings                  map[string]engine.ParsingSettings
	includesRole                   bool
	// requiresDatabase says that the other side may have a database selected, which no statement can undo.
	requiresDatabase bool
	// requiresTracking says that systemVariables is complete only under trackingCondition.
	requiresTracking bool
	// classifiesZone requests zoneClassQuery.
	classifiesZone bool
}

// isTrackingVariable is false for the variables that the proxy does not depend on, which therefore move with the session.
func isTrackingVariable(name string) bool {
	return strings.HasPrefix(name, "session_track_") && name != "session_track_gtids" && name != "session_track_state_change"
}

func isTransferableVariable(name string) bool {
	definition := sysvar.Lookup(name)
	return (definition == nil || definition.Scope != sysvar.ScopeGlobal && !definition.IsReadOnly) &&
		!slices.Contains(skippedVariables, name) && !isTrackingVariable(name)
}

// readSnapshot always includes the database and parsingVariables.
func readSnapshot(ctx context.Context, origin backend, request snapshotRequest) (snapshot, error) {
	const fixedColumnCount, columnsPerUserVariable = 4, 3
	systemVariables := slices.Concat(parsingVariables, request.systemVariables)
	expressions := []string{"CAST(DATABASE() AS BINARY)", "CAST(CURRENT_ROLE() AS BINARY)", "1", "0"}
	if request.classifiesZone {
		expressions[3] = zoneClassQuery
	}
	if request.requiresTracking {
		expressions[2] = trackingCondition
	}
	for _, name := range systemVariables {
		expressions = append(expressions, "@@session."+name)
	}
	for _, name := range request.userVariables {
		variable := "@" + catalog.QuoteIdentifier(name)
		expressions = append(expressions, variable, "CAST("+variable+" AS BINARY)", "COLLATION("+variable+")")
	}
	row, columns, err := queryRow(ctx, origin, expressions...)
	if err != nil {
		return nil, err
	}
	database, role, isTracked, zoneClass, sqlMode, characterSet := row[0], row[1], string(row[2]) == "1", string(row[3]), string(row[4]), string(row[5])
	if zoneClass == zoneClassUnknown {
		return nil, newPinReasonError("the time zone SYSTEM, which is neither UTC nor the source's default")
	}
	if !isTracked {
		return nil, newPinReasonError(PinReasonUnknownState)
	}
	if !strings.HasPrefix(characterSet, "utf8") && !sqlvalue.IsASCII(fmt.Sprint(request.userVariables, request.namedStatements)) {
		return nil, errors.New("it has a user variable name or PREPARE statement that is not ASCII, and character_set_client is " + characterSet)
	}
	var assignments []string
	var statements, accessModeStatements snapshot
	index := fixedColumnCount
	for _, name := range systemVariables {
		value := formatSystemValue(row[index], columns[index])
		if name == "time_zone" && zoneClass == zoneClassDefault {
			value = "DEFAULT"
		}
		if name == "timestamp" { // It reads as the current time unless it is fixed.
			if later, _, err := queryRow(ctx, origin, expressions[index]); err != nil {
				return nil, err
			} else if !bytes.Equal(later[0], row[index]) {
				value = "DEFAULT"
			}
		}
		if slices.Contains(accessModeVariables, name) && len(request.namedStatements) > 0 {
			statements = append(statements, "SET "+expressions[index]+" = 0")
			accessModeStatements = append(accessModeStatements, "SET "+expressions[index]+" = "+value)
		} else {
			assignments = append(assignments, expressions[index]+" = "+value)
		}
		index++
	}
	var invalidTextStatements, wideningStatements snapshot
	for ; index < len(row); index += columnsPerUserVariable {
		if len(request.namedSettings) > 0 && row[index] != nil && !columns[index].isInteger() {
			wideningStatements = append(wideningStatements, formatIntegerWidening(expressions[index]))
		}
		if unchecked := formatInvalidTextAssignment(expressions[index], string(row[index+1]), string(row[index+2])); unchecked != nil {
			invalidTextStatements = append(invalidTextStatements, unchecked...)
			continue
		}
		assignments = append(assignments, expressions[index]+" = "+formatUserValue(row[index], row[index+1], string(row[index+2]), columns[index]))
	}
	if !sqlvalue.IsASCII(string(database) + string(role)) {
		statements = append(statements, "SET character_set_client = utf8mb4")
	}
	if request.includesRole {
		statements = append(statements, "SET ROLE "+string(role))
	}
	if len(wideningStatements) > 0 {
		statements = append(append(statements, "SET character_set_client = utf8mb4"), wideningStatements...)
	}
	for _, name := range slices.Sorted(maps.Keys(request.namedSettings)) {
		settings := request.namedSettings[name]
		statements = append(statements, fmt.Sprintf("SET character_set_client = utf8mb4, sql_mode = _utf8mb4 X'%x', collation_connection = _utf8mb4 X'%x'", settings.SQLMode, settings.Collation))
		if settings.Database != "" {
			statements, request.requiresDatabase = append(statements, "USE "+catalog.QuoteIdentifier(settings.Database)), true
		}
		statements = append(statements, addVariableSamples(formatPrepare(name, request.namedStatements[name], settings.SQLMode), settings.VariableSamples)...)
	}
	if len(invalidTextStatements) > 0 {
		statements = append(append(statements, invalidTextStatements...), "SET character_set_client = utf8mb4")
	}
	if database != nil {
		statements = append(statements, "USE "+catalog.QuoteIdentifier(string(database)))
	} else if request.requiresDatabase {
		return nil, newPinReasonError(pinReasonDroppedDatabase)
	}
	if !sqlvalue.IsASCII(strings.Join(request.userVariables, "")) {
		statements = append(statements, "SET character_set_client = utf8mb4")
	}
	statements = append(statements, "SET "+strings.Join(assignments, ", "))
	for _, name := range slices.Sorted(maps.Keys(request.namedStatements)) {
		if _, hasSettings := request.namedSettings[name]; !hasSettings {
			statements = append(statements, formatPrepare(name, request.namedStatements[name], sqlMode)...)
		}
	}
	return append(statements, accessModeStatements...), nil
}

// formatPrepare uses a variable for a text with supplementary characters, because MySQL converts a literal there to utf8mb3.
func formatPrepare(name, text, sqlMode string) []string {
	const variable = "@transload_prepare_text"
	prefix, literal := "PREPARE "+catalog.QuoteIdentifier(name)+" FROM ", quoteString(text, lexer.ParseMode(sqlMode))
	if !hasSupplementaryCharacter(text) {
		return []string{prefix + literal}
	}
	return []string{"SET " + variable + " = " + literal, prefix + variable, "SET " + variable + " = NULL"}
}

// formatIntegerWidening returns a statement that makes variable a DECIMAL if it is an integer, and keeps any other type. The source's
// session still has its variables of before the cutover, and a PREPARE without a sample would fix an integer type that rounds fractions.
func formatIntegerWidening(variable string) string {
	return fmt.Sprintf("SELECT COALESCE(%[1]s, 0.0) FROM DUAL WHERE %[1]s IS NOT NULL INTO %[1]s", variable)
}

// addVariableSamples makes the statements of a PREPARE see samples, whose types MySQL then keeps. Afterward those variables are
// text, which no later PREPARE rounds.
func addVariableSamples(statements []string, samples map[string]string) []string {
	if len(samples) == 0 {
		return statements
	}
	var assignments, resets []string
	for _, name := range slices.Sorted(maps.Keys(samples)) {
		prefix := "@" + catalog.QuoteIdentifier(name) + " = "
		assignments, resets = append(assignments, prefix+samples[name]), append(resets, prefix+"_utf8mb4 X''")
	}
	return slices.Concat([]string{"SET " + strings.Join(assignments, ", ")}, statements, []string{"SET " + strings.Join(resets, ", ")})
}

// formatInvalidTextAssignment returns nil unless content is invalid in the UTF-8 character set of collation. Only a plain literal in
// the connection's character set carries such bytes unchecked. In UTF-8, no invalid sequence can hide the quote that follows it.
func formatInvalidTextAssignment(variable, content, collation string) []string {
	characterSet, _, _ := strings.Cut(collation, "_")
	if !strings.HasPrefix(characterSet, "utf8") || utf8.ValidString(content) && (characterSet == "utf8mb4" || !hasSupplementaryCharacter(content)) {
		return nil
	}
	return []string{
		fmt.Sprintf("SET character_set_client = %s, collation_connection = %s, sql_mode = NO_BACKSLASH_ESCAPES", characterSet, catalog.QuoteIdentifier(collation)),
		"SET " + variable + " = " + quoteString(content, lexer.Mode{NoBackslashEscapes: true}),
	}
}

func hasSupplementaryCharacter(text string) bool {
	return strings.ContainsFunc(text, func(character rune) bool { return utf8.RuneLen(character) == utf8.UTFMax })
}

func quoteString(text string, mode lexer.Mode) string {
	if !mode.NoBackslashEscapes {
		text = strings.ReplaceAll(text, `\`, `\\`)
	}
	return "'" + strings.ReplaceAll(text, "'", "''") + "'"
}

func (t columnType) isInteger() bool {
	return slices.Contains([]byte{mysql.MYSQL_TYPE_TINY, mysql.MYSQL_TYPE_SHORT, mysql.MYSQL_TYPE_INT24, mysql.MYSQL_TYPE_LONG, mysql.MYSQL_TYPE_LONGLONG}, t.code)
}

// formatSystemValue and formatUserValue return literals whose meaning depends on no setting.
func formatSystemValue(text []byte, column columnType) string {
	switch {
	case text == nil:
		return "NULL"
	case column.isInteger() || column.code == mysql.MYSQL_TYPE_DOUBLE || column.code == mysql.MYSQL_TYPE_NEWDECIMAL:
		return string(text)
	}
	return fmt.Sprintf("_utf8mb4 X'%x'", text)
}

func formatUserValue(text, content []byte, collation string, column columnType) string {
	switch {
	case text == nil:
		return "NULL"
	case column.isInteger() && column.isUnsigned:
		return fmt.Sprintf("CAST(%s AS UNSIGNED)", text)
	case column.code == mysql.MYSQL_TYPE_NEWDECIMAL && !bytes.Contains(text, []byte(".")):
		return fmt.Sprintf("CAST(%s AS DECIMAL(65))", text)
	case column.code == mysql.MYSQL_TYPE_DOUBLE && !bytes.Contains(text, []byte("e")):
		return string(text) + "e0"
	case column.isInteger() || column.code == mysql.MYSQL_TYPE_NEWDECIMAL || column.code == mysql.MYSQL_TYPE_DOUBLE:
		return string(text)
	}
	characterSet, _, _ := strings.Cut(collation, "_")
	return fmt.Sprintf("_%s X'%x' COLLATE %s", characterSet, content, catalog.QuoteIdentifier(collation))
}
