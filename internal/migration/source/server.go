package source

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
)

// ReadVariable returns the global value of a system variable. Booleans are "0" and "1".
func (c *Conn) ReadVariable(ctx context.Context, name string) (string, error) {
	row, err := c.QueryRow(ctx, "SELECT "+c.profile.FormatVariable(name), 1)
	if err != nil {
		return "", err
	}
	return row[0], nil
}

// ReadExecutedGTIDSet returns gtid_executed. It describes a snapshot only when read under a lock.
func (c *Conn) ReadExecutedGTIDSet(ctx context.Context) (gtid.Set, error) {
	return c.readGTIDSet(ctx, "gtid_executed")
}

// ReadPurgedGTIDSet returns gtid_purged.
func (c *Conn) ReadPurgedGTIDSet(ctx context.Context) (gtid.Set, error) {
	if c.profile.HasGTIDDomains {
		return c.readPurgedDomains(ctx)
	}
	return c.readGTIDSet(ctx, "gtid_purged")
}

func (c *Conn) readGTIDSet(ctx context.Context, variable string) (gtid.Set, error) {
	text, err := c.ReadVariable(ctx, variable)
	if err != nil {
		return gtid.Set{}, err
	}
	return c.ParseGTIDSet(text)
}

// ParseGTIDSet parses a value of the source's gtid_executed.
func (c *Conn) ParseGTIDSet(text string) (gtid.Set, error) {
	if c.profile.HasGTIDDomains {
		return c.parseMariaDBPosition(text)
	}
	return gtid.Parse(text)
}

// ReadsOptionFile reports whether a variable was set by an option file. Only that rules out
// --no-defaults, with which MySQL ignores persisted variables and still lists them as persisted.
// A Transload server always keeps them.
func (c *Conn) ReadsOptionFile(ctx context.Context) (bool, error) {
	if !c.profile.HasServerOptions {
		return true, nil
	}
	rows, err := c.Query(ctx, "SELECT 1 FROM performance_schema.variables_info "+
		"WHERE VARIABLE_SOURCE IN ('GLOBAL', 'SERVER', 'EXPLICIT', 'EXTRA', 'USER') LIMIT 1")
	return len(rows) > 0, err
}

// readGlobalVariables returns the rows of SHOW GLOBAL VARIABLES with a LIKE or WHERE clause, which may be empty.
func (c *Conn) readGlobalVariables(ctx context.Context, filter string) (map[string]string, error) {
	rows, err := c.Query(ctx, "SHOW GLOBAL VARIABLES "+filter)
	values := make(map[string]string, len(rows))
	for _, row := range rows {
		values[row[0]] = row[1]
	}
	return values, err
}

// ReadSettings returns all global variables. time_zone is SYSTEM only if that is not UTC, in which case MySQL does not
// tell which zone it is.
func (c *Conn) ReadSettings(ctx context.Context) (map[string]string, error) {
	settings, err := c.readGlobalVariables(ctx, "")
	if err == nil && c.profile.HasServerOptions {
		settings["transload_character_set_client_handshake"], err = c.readClientHandshakeOption(ctx)
		settings["transload_mysql_version"] = strconv.Itoa(c.profile.EmulatedVersion)
	} else {
		delete(settings, "ft_stopword_file") // A cluster reports it empty, which on other servers disables the stopwords.
	}
	if settings["time_zone"] == "SYSTEM" && slices.Contains(utcZoneNames, settings["system_time_zone"]) {
		settings["time_zone"] = "+00:00"
	}
	upgradeSettings(settings, c.profile)
	return settings, err
}

// readClientHandshakeOption returns the value of --character-set-client-handshake, which no variable of MySQL shows.
func (c *Conn) readClientHandshakeOption(ctx context.Context) (string, error) {
	row, err := c.QueryRow(ctx, "SELECT @login_collation, @@global.collation_connection", 2)
	if err == nil && row[0] != handshakeCollation && row[0] == row[1] {
		return "OFF", nil
	}
	return "ON", err
}

// ReadRetention returns the age at which the source purges its binlog, or 0 if it never does.
func (c *Conn) ReadRetention(ctx context.Context) (time.Duration, error) {
	variables, err := c.readGlobalVariables(ctx, "LIKE '%expire_logs%'")
	if err != nil {
		return 0, err
	}
	return parseRetention(variables)
}

// parseRetention uses expire_logs_days if binlog_expire_logs_seconds is 0 or absent.
func parseRetention(variables map[string]string) (time.Duration, error) {
	name, unit := "binlog_expire_logs_seconds", time.Second
	if variables["binlog_expire_logs_auto_purge"] == "OFF" {
		return 0, nil
	}
	if (variables[name] == "0" || variables[name] == "") && variables["expire_logs_days"] != "" {
		name, unit = "expire_logs_days", 24*time.Hour
	}
	count, err := strconv.ParseFloat(variables[name], 64) // MariaDB has fractional days.
	if err != nil {
		return 0, fmt.Errorf("%s of the source: %w", name, err)
	}
	return time.Duration(count * float64(unit)), nil
}

// FormatStringList returns values as the operands of IN.
func FormatStringList(values []string) string {
	literals := make([]string, len(values))
	for i, value := range values {
		literals[i] = catalog.QuoteString(value)
	}
	return strings.Join(literals, ", ")
}

// ListDatabases returns the user databases that the account sees. If selected is not empty it
// returns those, and an error if one is missing.
func (c *Conn) ListDatabases(ctx context.Context, selected []string) ([]string, error) {
	rows, err := c.Query(ctx, "SHOW DATABASES")
	if err != nil {
		return nil, err
	}
	var names []string
	for _, row := range rows {
		if IsSelected(selected, row[0]) {
			names = append(names, row[0])
		}
	}
	for _, name := range selected {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("database %s is not a user database of the source, or the account cannot see it", catalog.QuoteIdentifier(name))
		}
	}
	return names, nil
}

// TableSummary is what the source knows about a table without reading it.
type TableSummary struct {
	Database, Name string
	IsView         bool
	Engine         string
	// The sizes are the storage engine's estimates.
	RowCount, DataBytes, IndexBytes int64
}

// ListTables returns the tables and views of databases.
func (c *Conn) ListTables(ctx context.Context, databases []string) ([]TableSummary, error) {
	return c.listNamedTables(ctx, databases, nil)
}

// listNamedTables may omit the tables that namesByDatabase lacks, unless that is nil. The source opens each listed table.
func (c *Conn) listNamedTables(ctx context.Context, databases []string, namesByDatabase map[string][]string) ([]TableSummary, error) {
	const maximumNameCount = 1000
	if c.profile.HasStorageEngines {
		if err := c.Execute(ctx, DisableStatisticsCache); err != nil {
			return nil, err
		}
	}
	var tables []TableSummary
	for _, database := range databases {
		condition := "TABLE_SCHEMA = " + catalog.QuoteString(database)
		if names := namesByDatabase[database]; len(names) > 0 && len(names) <= maximumNameCount {
			condition += " AND TABLE_NAME IN (" + FormatStringList(names) + ")"
		}
		rows, err := c.Query(ctx, "SELECT TABLE_NAME, TABLE_TYPE, ENGINE, TABLE_ROWS, DATA_LENGTH, INDEX_LENGTH "+
			"FROM information_schema.TABLES WHERE "+condition+" ORDER BY TABLE_NAME")
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			table := TableSummary{Database: database, Name: row[0], IsView: row[1] == "VIEW", Engine: row[2]}
			// An estimate that is NULL stays zero.
			table.RowCount, _ = strconv.ParseInt(row[3], 10, 64)
			table.DataBytes, _ = strconv.ParseInt(row[4], 10, 64)
			table.IndexBytes, _ = strconv.ParseInt(row[5], 10, 64)
			if err := c.correctStaleSize(ctx, &table); err != nil {
				return nil, err
			}
			tables = append(tables, table)
		}
	}
	return tables, nil
}

// correctStaleSize estimates the size from some rows if the reported one is too small to be true.
// InnoDB updates the row count at once, but the size only some seconds after a large change.
func (c *Conn) correctStaleSize(ctx context.Context, table *TableSummary) error {
	const rowOverheadBytes = 18
	if !c.profile.HasStorageEngines || table.DataBytes >= table.RowCount*rowOverheadBytes {
		return nil
	}
	var rowCount, byteCount int64
	err := c.VisitRows(ctx, "SELECT * FROM "+table.QualifiedName()+" LIMIT 100", func(cells [][]byte) error {
		rowCount++
		for _, cell := range cells {
			byteCount += int64(len(cell))
		}
		return nil
	})
	table.DataBytes = table.RowCount * (rowOverheadBytes + byteCount/max(1, rowCount))
	return err
}

// QualifiedName returns `database`.`table`.
func (t TableSummary) QualifiedName() string { return catalog.QuoteQualifiedName(t.Database, t.Name) }

// ReadExecutedGTIDSet returns the source's gtid_executed, which it reads on a new connection.
func ReadExecutedGTIDSet(ctx context.Context, config Config) (gtid.Set, error) {
	conn, err := Connect(ctx, config)
	if err != nil {
		return gtid.Set{}, err
	}
	defer conn.Close()
	return conn.ReadExecutedGTIDSet(ctx)
}

// OtherConnectionCount is the number of connections that serve the lock, the stream, the watch for DDL and status.
const OtherConnectionCount = 8

// ReadConnectionLimit returns the number of connections that the account may open.
func (c *Conn) ReadConnectionLimit(ctx context.Context) (int, error) {
	if !c.profile.HasServerOptions {
		return math.MaxInt, nil
	}
	row, err := c.QueryRow(ctx, "SELECT LEAST(@@global.max_connections, IF(@@max_user_connections, @@max_user_connections, @@global.max_connections))", 1)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(row[0])
}
