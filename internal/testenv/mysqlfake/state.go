package mysqlfake

import (
	"encoding/hex"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// State is the part of MySQL's state that a Transload server lacks.
type State struct {
	// Version applies to later connections.
	Version string
	// StartTime identifies the server's process, in Unix seconds.
	StartTime int
	// Variables are global, and hide those of the real server.
	Variables         map[string]string
	Channels          map[string]*Channel
	ReadOnlyDatabases map[string]bool
}

// Channel is a replication channel. It transfers nothing.
type Channel struct {
	// Options has the text of every CHANGE REPLICATION SOURCE.
	Options                     string
	IsReceiving, IsApplying     bool
	ReceiverErrorNumber         string
	ReceiverError, ApplierError string
}

var defaultVariables = map[string]string{
	"performance_schema": "1", "persisted_globals_load": "1", "offline_mode": "0", "init_slave": "", "gtid_owned": "", "log_slave_updates": "1",
	"sync_binlog": "1", "innodb_flush_log_at_trx_commit": "1", "max_heap_table_size": "16777216", "innodb_default_row_format": "dynamic",
	"max_binlog_cache_size": "18446744073709547520", "max_binlog_stmt_cache_size": "1073741824",
	"replica_max_allowed_packet": "1073741824", "replica_exec_mode": "STRICT", "replica_preserve_commit_order": "1", "replica_parallel_workers": "4",
	"slave_max_allowed_packet": "1073741824", "slave_exec_mode": "STRICT", "slave_preserve_commit_order": "0", "slave_parallel_workers": "0",
	"slave_transaction_retries": "10", "slave_parallel_type": "DATABASE", "master_info_repository": "TABLE", "relay_log_info_repository": "TABLE",
}

// defaultRules describe an idle server.
var defaultRules = []*rule{
	newRule(`performance_schema\.|information_schema\.INNODB_|mysql\.(password_history|global_grants|component|func|servers)\b|information_schema\.PLUGINS|^XA RECOVER|^SHOW (REPLICA|SLAVE)|^FLUSH NO_WRITE_TO_BINLOG .*LOGS|^SET (SESSION )?(?i:sql_log_bin)`, Return()),
	newRule(`^SELECT 1 FROM performance_schema\.(variables_info|setup_instruments)`, Return([]string{"1"})),
	newRule(`^SELECT \(SELECT SET_TIME FROM performance_schema\.variables_info`, Return([]string{""})),
	newRule(`performance_schema\.persisted_variables WHERE VARIABLE_NAME = 'super_read_only'`, Return([]string{"1", ""})),
	newRule(`performance_schema\.keyring_keys`, Return([]string{"0"})),
	newRule(`^SELECT UPPER\(@@global.disabled_storage_engines`, Return([]string{"", "0", "1"})),
	newRule(`^SELECT LOWER\(Host\) FROM mysql\.user WHERE User = 'root'`, Return([]string{"localhost"})),
	newRule(`^SELECT \* FROM mysql\.`, Return()),
	newRule(`^SHOW GLOBAL STATUS LIKE 'Com_xa_start'`, Return([]string{"Com_xa_start", "0"})),
	newRule(`^SHOW GLOBAL STATUS LIKE 'Com_drop_trigger'`, Return([]string{"Com_drop_trigger", "0"})),
	newRule(`^SELECT .*'Uptime'$`, func(s *State, _ []string) string { return FormatRows([]string{strconv.Itoa(s.StartTime)}) }),
	newRule(`^SET (GLOBAL|PERSIST) .*`, (*State).setVariables),
	newRule(`^RESET PERSIST|^SET GLOBAL read_only = @@`, Return()),
	newRule(`TABLE_ID\) FROM information_schema\.INNODB_SYS_TABLES`, Return([]string{"", "1"})),
	newRule(`^(START|STOP|RESET|CHANGE) (.*) FOR CHANNEL '(\w+)'$`, (*State).changeChannel),
	newRule(`^SELECT r\.SERVICE_STATE.* CHANNEL_NAME = '(\w+)'$`, (*State).describeChannel),
	newRule(`^SELECT CHANNEL_NAME, .*a\.SERVICE_STATE`, (*State).listChannels),
	newRule(`Performance_schema_thread_instances_lost`, Return([]string{"512", "0"})),
	newRule(`^SELECT REQUIRE_TABLE_PRIMARY_KEY_CHECK`, Return([]string{"OFF"})),
	newRule(alterationPattern.String(), (*State).alterDatabase),
	newRule(`SCHEMATA_EXTENSIONS WHERE OPTIONS`, (*State).listReadOnlyDatabases),
}

var (
	variablePattern   = regexp.MustCompile(`@@(global\.)?\w+`)
	alterationPattern = regexp.MustCompile("ALTER SCHEMA `(\\w+)` READ ONLY = (.)")
	assignmentPattern = regexp.MustCompile(`(?:GLOBAL|PERSIST) (\w+) = (X?)'?([^',]*)`)
)

func (s *State) replaceVariables(statement string) string {
	return variablePattern.ReplaceAllStringFunc(statement, func(reference string) string {
		value, exists := s.Variables[strings.TrimPrefix(reference[len("@@"):], "global.")]
		if !exists {
			return reference
		} else if _, err := strconv.ParseUint(value, 10, 64); err != nil {
			return catalog.QuoteString(value)
		} else if strings.HasPrefix(statement, "SET SESSION ") { // A variable accepts no DECIMAL, which a signed operand can cause.
			return "CAST(" + value + " AS UNSIGNED)"
		}
		return value
	})
}

func (s *State) setVariables(match []string) string {
	for _, assignment := range assignmentPattern.FindAllStringSubmatch(match[0], -1) {
		name, value := assignment[1], assignment[3]
		if _, exists := s.Variables[name]; !exists {
			return match[0]
		}
		if decoded, err := hex.DecodeString(value); err == nil && assignment[2] == "X" {
			value = string(decoded)
		}
		s.Variables[name] = value
	}
	return success
}

func (s *State) changeChannel(match []string) string {
	verb, clauses, name := match[1], match[2], match[3]
	if s.Channels[name] == nil && verb == "CHANGE" {
		s.Channels[name] = &Channel{}
	}
	channel, isStart := s.Channels[name], verb == "START"
	switch {
	case channel == nil:
		return formatError(sqlerror.ReplicaChannelDoesNotExist)
	case verb == "RESET":
		delete(s.Channels, name)
	case verb == "CHANGE":
		channel.Options += clauses
	case isStart && strings.Contains(channel.Options, "_LOG_FILE"): // A source rejects a request for a file that it lacks.
		channel.ReceiverErrorNumber, channel.ReceiverError = "13114", "the binlog file does not exist"
	default:
		// An applier executes init_slave when it starts.
		if match := alterationPattern.FindStringSubmatch(s.Variables["init_slave"]); match != nil && isStart {
			s.alterDatabase(match)
		}
		if !strings.Contains(clauses, "SQL_THREAD") {
			channel.IsReceiving = isStart
		}
		if !strings.Contains(clauses, "IO_THREAD") {
			channel.IsApplying, channel.ApplierError = isStart, generic.IfElse(isStart, "", channel.ApplierError)
		}
	}
	return success
}

func formatServiceState(isRunning bool) string { return generic.IfElse(isRunning, "ON", "OFF") }

func (s *State) describeChannel(match []string) string {
	c := s.Channels[match[1]]
	if c == nil {
		return success
	}
	return FormatRows([]string{formatServiceState(c.IsReceiving), c.ReceiverErrorNumber, c.ReceiverError, formatServiceState(c.IsApplying), c.ApplierError, "", "1"})
}

func (s *State) listChannels([]string) string {
	var rows [][]string
	for name, channel := range s.Channels {
		rows = append(rows, []string{name, "primary:3306", formatServiceState(channel.IsApplying), "", "replica"})
	}
	return FormatRows(rows...)
}

func (s *State) alterDatabase(match []string) string {
	if delete(s.ReadOnlyDatabases, match[1]); match[2] == "1" {
		s.ReadOnlyDatabases[match[1]] = true
	}
	return success
}

func (s *State) listReadOnlyDatabases([]string) string {
	return FormatRows(slices.Collect(slices.Chunk(slices.Sorted(maps.Keys(s.ReadOnlyDatabases)), 1))...)
}
