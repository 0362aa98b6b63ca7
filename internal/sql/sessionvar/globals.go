// Package sessionvar holds the system variables and user variables of a session, and the global values that it inherits.
// Package sysvar has their definitions.
package sessionvar

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// RecordPrefix, followed by a lowercase variable name, names the record that holds a global value as text.
const RecordPrefix = "setting/"

// ClientHandshakeVariable stands for MySQL's option --character-set-client-handshake.
const ClientHandshakeVariable = "transload_character_set_client_handshake"

// mysqlVersionVariable holds sqlvalue.Settings.MySQLVersion.
const mysqlVersionVariable, mysql57Version = "transload_mysql_version", 50700

// Globals reads the global values in the state that this node has applied.
type Globals struct {
	Machine *statemachine.Machine
	// SlowQueryThreshold, unless zero, is the default of long_query_time.
	SlowQueryThreshold time.Duration
	// HasMySQL57Source selects the default of transload_mysql_version in a state. It may be nil.
	HasMySQL57Source func(*statemachine.State) bool
}

// GetNumber returns a numeric or Boolean global variable from the state that this node has applied.
func (g Globals) GetNumber(name string) int {
	number, err := strconv.ParseUint(string(g.Machine.State().Record(RecordPrefix+name)), 10, 64)
	if err != nil {
		number, _ = expression.ToUnsigned(sysvar.Lookup(name).Default)
	}
	return int(number)
}

// GetText returns the global value of a text variable in this node's state.
func (g Globals) GetText(name string) string {
	if stored := g.Machine.State().Record(RecordPrefix + name); stored != nil {
		return string(stored)
	}
	return fmt.Sprint(sysvar.Lookup(name).Default)
}

// GetDefault returns the value of a variable that was never set.
func (g Globals) GetDefault(definition *sysvar.Definition) any {
	if definition.Name == "long_query_time" && g.SlowQueryThreshold > 0 {
		return g.SlowQueryThreshold.Seconds()
	}
	if hasSource := g.HasMySQL57Source; definition.Name == mysqlVersionVariable && hasSource != nil && hasSource(g.Machine.State()) {
		return int64(mysql57Version)
	}
	return definition.Default
}

// GetTimeZone returns the global time_zone.
func (g Globals) GetTimeZone() *time.Location {
	zone, _ := sqlvalue.ParseTimeZone(cmp.Or(string(g.Machine.State().Record(RecordPrefix+"time_zone")), "UTC"))
	return zone
}

// ReadGlobals returns the global values that differ from the built-in defaults. It omits any that this version rejects.
func ReadGlobals(state *statemachine.State) map[string]any {
	values := map[string]any{}
	for record, text := range state.ScanRecords(RecordPrefix) {
		name := strings.TrimPrefix(record, RecordPrefix)
		if name == "sql_mode" {
			// A stored value may have members that this version rejects.
			supported, _ := sysvar.SplitSQLMode(string(text))
			text = []byte(supported)
		}
		if value, err := ParseValue(name, string(text)); err == nil {
			values[name] = value
		}
	}
	if name, ok := values["collation_server"].(string); ok {
		collation, _ := catalog.LookupCollation(name)
		values["character_set_server"] = collation.CharsetName()
	}
	return values
}

// NewRecord returns the write that stores a global value.
func NewRecord(name string, value any) logentry.RecordWrite {
	return logentry.RecordWrite{Name: RecordPrefix + name, Value: fmt.Append([]byte{}, value)}
}

// ValidateGlobal rejects a variable for which SET GLOBAL supports no value.
func ValidateGlobal(definition *sysvar.Definition) error {
	// A dump of all databases sets innodb_stats_auto_recalc. The cluster keeps no statistics.
	if name := definition.Name; !definition.IsFixed() && !HasGlobalEffect(name) && !slices.Contains([]string{"read_only", "super_read_only", "innodb_stats_auto_recalc"}, name) {
		return sqlerror.NewUnsupported("SET GLOBAL %s", name)
	}
	return nil
}

// GetDefaultMySQLVersion returns the value of transload_mysql_version while no value is stored.
func (g Globals) GetDefaultMySQLVersion() int {
	return int(g.GetDefault(sysvar.Lookup(mysqlVersionVariable)).(int64))
}

// ListMySQL57DefaultWrites returns the writes that store the transload_mysql_version which HasMySQL57Source selects, unless state has a value.
func ListMySQL57DefaultWrites(state *statemachine.State) []logentry.RecordWrite {
	if state.Record(RecordPrefix+mysqlVersionVariable) != nil {
		return nil
	}
	return []logentry.RecordWrite{{Name: RecordPrefix + mysqlVersionVariable, Value: []byte(strconv.Itoa(mysql57Version))}}
}
