package sessionvar

import (
	"math"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MaxTimeoutSeconds keeps a timeout within time.Duration.
const MaxTimeoutSeconds = 1 << 30

// IsolationLevels maps the values of transaction_isolation.
var IsolationLevels = map[string]txn.Isolation{
	"READ-UNCOMMITTED": txn.ReadCommitted, "READ-COMMITTED": txn.ReadCommitted, "REPEATABLE-READ": txn.RepeatableRead, "SERIALIZABLE": txn.Serializable,
}

// Settings are the session variables that every statement reads, in parsed form.
type Settings struct {
	MayDisableMerging                                     bool
	SQLMode, ClientCharacterSet                           string
	SyntaxMode                                            parser.Mode
	Autocommit, ReadOnly, ReadsLocally, RecordsNotes      bool
	Isolation                                             txn.Isolation
	RowLockTimeout, MetadataLockTimeout, ExecutionTimeout time.Duration
	// RequiresKeys is sql_safe_updates.
	RequiresKeys bool
	SelectLimit  uint64
	// SlowQueryThreshold is zero unless long_query_time is set.
	SlowQueryThreshold time.Duration
	// FixedTime is zero unless the variable timestamp is set.
	FixedTime time.Time
	Writes    dml.Settings
	// TracksEvents is true if session tracking must know what each statement has done.
	TracksEvents bool
}

// DeriveSettings replaces settings, and the settings in values, with the parsed form of the variables.
func (s *System) DeriveSettings(settings *Settings, values *expression.State, nameCase catalog.NameCase) {
	getSeconds := func(name string) time.Duration {
		return time.Duration(min(max(s.GetNumber(name), 1), MaxTimeoutSeconds)) * time.Second
	}
	sqlMode := s.GetText("sql_mode")
	*settings = Settings{
		SQLMode: sqlMode, SyntaxMode: parser.ParseMode(sqlMode, nameCase), ClientCharacterSet: s.GetText("character_set_client"),
		Autocommit: s.GetNumber("autocommit") != 0, ReadOnly: s.GetNumber("transaction_read_only") != 0,
		ReadsLocally: s.GetText("transload_read_consistency") == "local", RecordsNotes: s.GetNumber("sql_notes") != 0,
		Isolation:      IsolationLevels[s.GetText("transaction_isolation")],
		RowLockTimeout: getSeconds("innodb_lock_wait_timeout"), MetadataLockTimeout: getSeconds("lock_wait_timeout"),
		ExecutionTimeout: time.Duration(min(s.GetNumber("max_execution_time"), math.MaxUint32)) * time.Millisecond,
		SelectLimit:      s.GetNumber("sql_select_limit"), RequiresKeys: s.GetNumber("sql_safe_updates") != 0,
		// The variable holds only the flags of its last assignment.
		MayDisableMerging: s.GetText("optimizer_switch") != "" && !strings.Contains(s.GetText("optimizer_switch"), "derived_merge=on"),
		TracksEvents:      s.GetNumber("session_track_state_change") != 0 || s.GetText("session_track_transaction_info") != "OFF",
		Writes: dml.Settings{
			ForeignKeyChecks:       s.GetNumber("foreign_key_checks") != 0,
			AutoIncrementIncrement: s.GetNumber("auto_increment_increment"), AutoIncrementOffset: s.GetNumber("auto_increment_offset"),
		},
	}
	if seconds, _ := s.Get("timestamp").(float64); seconds != 0 {
		settings.FixedTime = time.UnixMicro(int64(math.Round(seconds * 1e6)))
	}
	if seconds, isSet := s.Values["long_query_time"].(float64); isSet {
		settings.SlowQueryThreshold = max(time.Nanosecond, time.Duration(seconds*float64(time.Second)))
	}
	values.BlockEncryptionMode = s.GetText("block_encryption_mode")
	values.Mode = sqlvalue.ParseMode(sqlMode)
	if s.Globals.Machine.State().Record(RecordPrefix+mysqlVersionVariable) != nil { // resetVariables derives the default.
		values.MySQLVersion = s.Globals.GetNumber(mysqlVersionVariable)
	}
	settings.SyntaxMode.RejectsSupplementaryAliases = settings.ClientCharacterSet == "utf8mb4" && values.ValidatesAliases()
	values.TimeZone, _ = sqlvalue.ParseTimeZone(s.GetText("time_zone"))
	values.HasLocalGlobalTimeZone = !sqlvalue.IsUTC(s.Globals.GetTimeZone())
	values.LegacyTimestampDefaults = s.GetNumber("explicit_defaults_for_timestamp") == 0
	values.DivisionScaleIncrement, values.DefaultWeekFormat = int(s.GetNumber("div_precision_increment")), int(s.GetNumber("default_week_format"))
	values.GroupConcatMaxLength, values.MaxPacketSize = int(min(s.GetNumber("group_concat_max_len"), math.MaxInt32)), int(s.GetNumber("max_allowed_packet"))
	values.Collation, _ = catalog.LookupCollation(s.GetText("collation_connection"))
	if values.ResultCollation = catalog.CollationBinary; s.GetText("character_set_results") != "" {
		values.ResultCollation, _ = catalog.LookupDefaultCollation(s.GetText("character_set_results"))
		// Result metadata names the collation of SET NAMES, which older drivers need to recognize.
		if values.Collation.CharsetName() == values.ResultCollation.CharsetName() {
			values.ResultCollation = values.Collation
		}
	}
}
