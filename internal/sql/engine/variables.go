package engine

import (
	"math"
	"strings"
	"time"
	_ "time/tzdata" // Named time zones must not depend on the host.

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxTimeoutSeconds keeps a timeout within time.Duration.
const maxTimeoutSeconds = 1 << 30

var isolationLevels = map[string]txn.Isolation{
	"READ-UNCOMMITTED": txn.ReadCommitted, "READ-COMMITTED": txn.ReadCommitted, "REPEATABLE-READ": txn.RepeatableRead, "SERIALIZABLE": txn.Serializable,
}

// settings are the session variables that every statement reads, in parsed form.
type settings struct {
	mayDisableMerging                                     bool
	sqlMode, clientCharacterSet                           string
	syntaxMode                                            parser.Mode
	autocommit, readOnly, readsLocally, recordsNotes      bool
	isolation                                             txn.Isolation
	rowLockTimeout, metadataLockTimeout, executionTimeout time.Duration
	// requiresKeys is sql_safe_updates.
	requiresKeys bool
	selectLimit  uint64
	// slowQueryThreshold is zero unless long_query_time is set.
	slowQueryThreshold time.Duration
	// fixedTime is zero unless the variable timestamp is set.
	fixedTime time.Time
	writes    dml.Settings
	// tracksEvents is true if session tracking needs trackedEvents.
	tracksEvents bool
}

func (s *Session) getVariable(name string) any {
	if value, ok := s.variables[name]; ok {
		return value
	}
	return s.engine.getDefault(sysvar.Lookup(name))
}

func (s *Session) getText(name string) string {
	text, _ := s.getVariable(name).(string)
	return text
}

func (s *Session) getNumber(name string) uint64 {
	number, _ := expression.ToUnsigned(s.getVariable(name))
	return number
}

// refreshSettings relies on normalizeVariable having checked each value.
func (s *Session) refreshSettings() {
	getSeconds := func(name string) time.Duration {
		return time.Duration(min(max(s.getNumber(name), 1), maxTimeoutSeconds)) * time.Second
	}
	sqlMode := s.getText("sql_mode")
	s.settings = settings{
		sqlMode: sqlMode, syntaxMode: parser.ParseMode(sqlMode, s.GetNameCase()), clientCharacterSet: s.getText("character_set_client"),
		autocommit: s.getNumber("autocommit") != 0, readOnly: s.getNumber("transaction_read_only") != 0,
		readsLocally: s.getText("transload_read_consistency") == "local", recordsNotes: s.getNumber("sql_notes") != 0,
		isolation:      isolationLevels[s.getText("transaction_isolation")],
		rowLockTimeout: getSeconds("innodb_lock_wait_timeout"), metadataLockTimeout: getSeconds("lock_wait_timeout"),
		executionTimeout: time.Duration(min(s.getNumber("max_execution_time"), math.MaxUint32)) * time.Millisecond,
		selectLimit:      s.getNumber("sql_select_limit"), requiresKeys: s.getNumber("sql_safe_updates") != 0,
		// The variable holds only the flags of its last assignment.
		mayDisableMerging: s.getText("optimizer_switch") != "" && !strings.Contains(s.getText("optimizer_switch"), "derived_merge=on"),
		tracksEvents:      s.getNumber("session_track_state_change") != 0 || s.getText("session_track_transaction_info") != "OFF",
		writes: dml.Settings{
			ForeignKeyChecks:       s.getNumber("foreign_key_checks") != 0,
			AutoIncrementIncrement: s.getNumber("auto_increment_increment"), AutoIncrementOffset: s.getNumber("auto_increment_offset"),
		},
	}
	if seconds, _ := s.getVariable("timestamp").(float64); seconds != 0 {
		s.settings.fixedTime = time.UnixMicro(int64(math.Round(seconds * 1e6)))
	}
	if seconds, isSet := s.variables["long_query_time"].(float64); isSet {
		s.settings.slowQueryThreshold = max(time.Nanosecond, time.Duration(seconds*float64(time.Second)))
	}
	s.values.BlockEncryptionMode = s.getText("block_encryption_mode")
	s.values.Mode = sqlvalue.ParseMode(sqlMode)
	if s.engine.config.Pipeline.Machine().State().Record(sessionvar.RecordPrefix+mysqlVersionVariable) != nil { // resetVariables derives the default.
		s.values.MySQLVersion = s.engine.GetGlobalNumber(mysqlVersionVariable)
	}
	s.settings.syntaxMode.RejectsSupplementaryAliases = s.settings.clientCharacterSet == "utf8mb4" && s.values.ValidatesAliases()
	s.values.TimeZone, _ = sqlvalue.ParseTimeZone(s.getText("time_zone"))
	s.values.HasLocalGlobalTimeZone = !sqlvalue.IsUTC(s.engine.getGlobalTimeZone())
	s.values.LegacyTimestampDefaults = s.getNumber("explicit_defaults_for_timestamp") == 0
	s.values.DivisionScaleIncrement, s.values.DefaultWeekFormat = int(s.getNumber("div_precision_increment")), int(s.getNumber("default_week_format"))
	s.values.GroupConcatMaxLength, s.values.MaxPacketSize = int(min(s.getNumber("group_concat_max_len"), math.MaxInt32)), int(s.getNumber("max_allowed_packet"))
	s.values.Collation, _ = catalog.LookupCollation(s.getText("collation_connection"))
	if s.values.ResultCollation = catalog.CollationBinary; s.getText("character_set_results") != "" {
		s.values.ResultCollation, _ = catalog.LookupDefaultCollation(s.getText("character_set_results"))
		// Result metadata names the collation of SET NAMES, which older drivers need to recognize.
		if s.values.Collation.CharsetName() == s.values.ResultCollation.CharsetName() {
			s.values.ResultCollation = s.values.Collation
		}
	}
	s.stateVersion++
}

// GetSessionNumber returns the session's value of a numeric variable.
func (s *Session) GetSessionNumber(name string) uint64 { return s.getNumber(name) }

func (*Session) bindSystemVariable(variable *ast.Variable) (expression.Expression, error) {
	definition, err := findSystemVariable(variable)
	switch {
	case err != nil:
		return nil, err
	case variable.Scope == ast.ScopeGlobal && definition.Scope == sysvar.ScopeSession:
		return nil, sqlerror.New(sqlerror.IncorrectGlobalLocalVariable, "Variable '%s' is a SESSION variable", variable.Name)
	case variable.Scope == ast.ScopeSession && definition.Scope == sysvar.ScopeGlobal:
		return nil, sqlerror.New(sqlerror.IncorrectGlobalLocalVariable, "Variable '%s' is a GLOBAL variable", variable.Name)
	}
	return expression.NewSystemVariable(variable.Name, variable.Scope == ast.ScopeGlobal, definition.GetType()), nil
}

func findSystemVariable(variable *ast.Variable) (*sysvar.Definition, error) {
	return sysvar.Find(strings.TrimPrefix(variable.Qualifier+"."+variable.Name, "."))
}

// parseVariable is the inverse of fmt.Sprint for the value of a variable.
func parseVariable(name, text string) (value sqlvalue.Datum, err error) {
	definition, err := sysvar.Find(name)
	if err == nil {
		value, _, err = definition.Parse(text)
	}
	return value, err
}

// getState returns the open transaction's snapshot, or else a state as recent as a read would see.
func (s *Session) getState(ctx *expression.Context) (*statemachine.State, error) {
	for _, transaction := range [...]*txn.Transaction{s.suspended, s.transaction} {
		if transaction == nil || !transaction.HasSnapshot() {
			continue
		}
		view, err := transaction.Snapshot(ctx)
		if err != nil {
			return nil, err
		}
		return view.State, nil
	}
	return s.getCurrentState(ctx)
}

// getCurrentState returns a state as recent as a read outside a transaction would see.
func (s *Session) getCurrentState(ctx *expression.Context) (*statemachine.State, error) {
	open := s.engine.config.Pipeline.ReadView
	if s.settings.readsLocally {
		open = s.engine.config.Pipeline.LocalView
	}
	view, err := open(ctx)
	if err != nil {
		return nil, txn.ConvertError(err)
	}
	defer view.Close()
	return view.State, nil
}

// ReadVariable implements expression.Session.
func (s *Session) ReadVariable(ctx *expression.Context, name string, isGlobal bool) (any, error) {
	config, definition := &s.engine.config, sysvar.Lookup(name)
	if definition.IsRejected {
		return nil, sqlerror.NewUnsupported("the variable %s", name)
	}
	switch name {
	case "port":
		return uint64(config.Port), nil
	case "max_connections":
		return uint64(config.MaxConnections), nil
	case "lower_case_table_names":
		return uint64(s.GetNameCase()), nil
	case "pseudo_thread_id":
		return uint64(s.options.ConnectionID), nil
	case "gtid_executed", "read_only", "super_read_only":
		state, err := s.getState(ctx)
		switch {
		case err != nil:
			return nil, err
		case name == "gtid_executed":
			return state.ExecutedGTIDSet().String(), nil
		}
		return sqlvalue.NewBoolean(state.AccessPolicy.Mode != logentry.AccessOpen), nil
	case "gtid_purged":
		if config.PurgedGTIDSet != nil {
			return config.PurgedGTIDSet().String(), nil
		}
	case "server_uuid":
		return gtid.FormatUUID(config.Pipeline.Machine().State().ServerUUID), nil
	case "server_id":
		return uint64(binlogserver.GetServerID(config.Pipeline.Machine().State().ServerUUID)), nil
	case "binlog_expire_logs_seconds":
		return uint64(config.BinlogRetention.Seconds()), nil
	case "warning_count":
		return uint64(s.diagnostics.Count), nil
	case "error_count":
		return uint64(len(s.listConditions(true))), nil
	case "last_insert_id", "identity":
		return uint64(s.counters.LastInsertID), nil
	case "timestamp":
		return float64(ctx.Now.UnixMicro()) / 1e6, nil
	case "tx_isolation", "tx_read_only":
		return s.ReadVariable(ctx, "transaction"+strings.TrimPrefix(name, "tx"), isGlobal)
	case "character_set_database", "collation_database":
		if !isGlobal && s.database != "" {
			return s.readDatabaseVariable(name), nil
		}
		return s.ReadVariable(ctx, strings.TrimSuffix(name, "database")+"server", isGlobal)
	}
	if definition.Scope == sysvar.ScopeGlobal {
		isGlobal = hasGlobalEffect(name)
	}
	if !isGlobal {
		return s.getVariable(name), nil
	}
	state, err := s.getState(ctx)
	if err != nil {
		return nil, err
	}
	if value, ok := readSettings(state)[name]; ok {
		return value, nil
	}
	return s.engine.getDefault(definition), nil
}

func (s *Session) readDatabaseVariable(name string) string {
	if assigned, isAssigned := s.variables[name].(string); isAssigned && len(s.running) == 0 {
		return assigned
	}
	collation := catalog.CollationDefault
	if found := s.engine.config.Pipeline.Machine().State().Catalog.Database(s.database); found != nil {
		collation = found.Collation
	}
	if name == "collation_database" {
		return collation.Name()
	}
	return collation.CharsetName()
}

// resetDatabaseVariables makes character_set_database and collation_database follow the default database.
func (s *Session) resetDatabaseVariables() {
	delete(s.variables, "character_set_database")
	delete(s.variables, "collation_database")
}

// readSettings returns the global values that differ from the built-in defaults. It omits any that this version rejects.
func readSettings(state *statemachine.State) map[string]any {
	values := map[string]any{}
	for record, text := range state.ScanRecords(sessionvar.RecordPrefix) {
		name := strings.TrimPrefix(record, sessionvar.RecordPrefix)
		if name == "sql_mode" {
			// A stored value may have members that this version rejects.
			supported, _ := sysvar.SplitSQLMode(string(text))
			text = []byte(supported)
		}
		if value, err := parseVariable(name, string(text)); err == nil {
			values[name] = value
		}
	}
	if name, ok := values["collation_server"].(string); ok {
		collation, _ := catalog.LookupCollation(name)
		values["character_set_server"] = collation.CharsetName()
	}
	return values
}
