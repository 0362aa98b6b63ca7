//go:build mysql

package binlog_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/types/rowcodec"
)

type testColumn struct {
	definition string
	catalog.Type
	first, second string
}

const latin1, utf16 = 8, 54

var testColumns = []testColumn{
	{"YEAR", catalog.Type{Kind: catalog.KindYear}, "1901", "0"},
	{"TINYINT", catalog.Type{Kind: catalog.KindTinyInt}, "-128", "127"},
	{"SMALLINT UNSIGNED", catalog.Type{Kind: catalog.KindSmallInt, Unsigned: true}, "65535", "0"},
	{"MEDIUMINT UNSIGNED", catalog.Type{Kind: catalog.KindMediumInt, Unsigned: true}, "8592090", "1"},
	{"MEDIUMINT", catalog.Type{Kind: catalog.KindMediumInt}, "-8388608", "-1"},
	{"BIGINT UNSIGNED", catalog.Type{Kind: catalog.KindBigInt, Unsigned: true}, "18446744073709551615", "9223372036854775808"},
	{"FLOAT", catalog.Type{Kind: catalog.KindFloat}, "1.5", "-3e38"},
	{"DOUBLE UNSIGNED", catalog.Type{Kind: catalog.KindDouble, Unsigned: true}, "0.1", "1e308"},
	{"DECIMAL(65,30)", catalog.Type{Kind: catalog.KindDecimal, Precision: 65, Scale: 30}, "-1.000000000000000000000000000001", "0"},
	{"BIT(13)", catalog.Type{Kind: catalog.KindBit, Length: 13}, "b'1000000000001'", "0"},
	{"DATE", catalog.Type{Kind: catalog.KindDate}, "'0000-00-00'", "'2024-00-31'"},
	{"TIME(3)", catalog.Type{Kind: catalog.KindTime, Scale: 3}, "'-00:00:00.001'", "'838:59:59'"},
	{"DATETIME(6)", catalog.Type{Kind: catalog.KindDateTime, Scale: 6}, "'9999-12-31 23:59:59.999999'", "0"},
	{"TIMESTAMP(1) NULL", catalog.Type{Kind: catalog.KindTimestamp, Scale: 1}, "'2038-01-19 03:14:07.9'", "0"},
	{"CHAR(255)", catalog.Type{Kind: catalog.KindChar, Length: 255, Collation: catalog.CollationDefault}, "REPEAT('😀', 255)", "'a  '"},
	{"CHAR(4) CHARSET utf16", catalog.Type{Kind: catalog.KindChar, Length: 4, Collation: utf16}, "'é '", "''"},
	{"CHAR(0) CHARSET latin1", catalog.Type{Kind: catalog.KindChar, Collation: latin1}, "''", "NULL"},
	{"VARCHAR(255) CHARSET latin1", catalog.Type{Kind: catalog.KindVarChar, Length: 255, Collation: latin1}, "'é '", "''"},
	{"VARCHAR(64)", catalog.Type{Kind: catalog.KindVarChar, Length: 64, Collation: catalog.CollationDefault}, "'é '", "NULL"},
	{"BINARY(5)", catalog.Type{Kind: catalog.KindBinary, Length: 5, Collation: catalog.CollationBinary}, "x'002000'", "''"},
	{"VARBINARY(300)", catalog.Type{Kind: catalog.KindVarBinary, Length: 300, Collation: catalog.CollationBinary}, "x'ff00'", "''"},
	{"TINYBLOB", catalog.Type{Kind: catalog.KindBlob, Length: catalog.TinyBlobLength, Collation: catalog.CollationBinary}, "x'00'", "''"},
	{"MEDIUMTEXT", catalog.Type{Kind: catalog.KindText, Length: catalog.MediumBlobLength, Collation: catalog.CollationDefault}, "REPEAT('é', 70000)", "''"},
	{"ENUM('a','b')", catalog.Type{Kind: catalog.KindEnum, Labels: []string{"a", "b"}, Collation: catalog.CollationDefault}, "'b'", "'a'"},
	{"SET('a','b','c','d','e','f','g','h','i')", catalog.Type{Kind: catalog.KindSet, Labels: strings.Split("abcdefghi", ""), Collation: catalog.CollationDefault}, "'a,i'", "''"},
	{"POINT", catalog.Type{Kind: catalog.KindGeometry}, "POINT(1, 2)", "NULL"},
	{"JSON", catalog.Type{Kind: catalog.KindJSON}, "JSON_OBJECT('a', 1.50, 'b', NOW(6))", "'null'"},
}

// mirror applies the source's stream to one table in memory.
type mirror struct {
	*testing.T
	server   *mysqltest.Server
	session  *client.Conn
	table    *catalog.Table
	rows     map[string]rowcodec.Row
	applied  gtid.Set
	prepared map[string][]binlog.RowsEvent
	// diffCount and partCount show that the test reached partial JSON and split transactions.
	diffCount, partCount int
}

func startMirror(t *testing.T) *mirror {
	m := &mirror{T: t, server: mysqltest.Start(t, "--innodb-flush-log-at-trx-commit=0", "--sync-binlog=0"), rows: map[string]rowcodec.Row{}, prepared: map[string][]binlog.RowsEvent{}}
	m.session = m.connect()
	m.table = &catalog.Table{Database: "d", Name: "t", Columns: []catalog.Column{{Name: "id", Type: catalog.Type{Kind: catalog.KindInt}}}}
	definition := "CREATE TABLE t (id INT PRIMARY KEY"
	columns := append([]testColumn{
		{definition: "JSON", Type: catalog.Type{Kind: catalog.KindJSON}},
		{definition: "INT AS (id + 1) VIRTUAL", Type: catalog.Type{Kind: catalog.KindInt}},
	}, testColumns...)
	if m.isAtLeast("9.0.0") {
		columns = append(columns, testColumn{definition: "VECTOR(2)", Type: catalog.Type{Kind: catalog.KindVector, Length: 2}})
	}
	for i, column := range columns {
		name := fmt.Sprintf("c%d", i)
		m.table.Columns = append(m.table.Columns, catalog.Column{Name: name, Type: column.Type, Nullable: true})
		definition += ", " + name + " " + column.definition
	}
	m.execute("SET NAMES utf8mb4, time_zone = '+00:00', sql_mode = ''", "CREATE DATABASE d", "USE d", definition+", INDEX ((id * 2)))")
	return m
}

func (m *mirror) isAtLeast(version string) bool {
	order, err := m.session.CompareServerVersion(version)
	require.NoError(m, err)
	return order >= 0
}

func (m *mirror) connect() *client.Conn {
	connection, err := client.Connect(m.server.Address, m.server.User, m.server.Password, "")
	require.NoError(m, err)
	m.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (m *mirror) execute(statements ...string) {
	for _, statement := range statements {
		_, err := m.session.Execute(statement)
		require.NoError(m, err, "%.200s", statement)
	}
}

// catchUp applies the transactions that it has not applied yet, and returns their last parts.
func (m *mirror) catchUp() (transactions []*binlog.Transaction, err error) {
	connection := m.connect()
	_, err = connection.Execute("SET @source_binlog_checksum = 'NONE', @master_binlog_checksum = 'NONE'")
	require.NoError(m, err)
	connection.ResetSequence()
	require.NoError(m, connection.WritePacket(binlog.DumpRequest{ServerID: 9, GTIDSet: &m.applied, IsNonBlocking: true}.AppendCommand(make([]byte, 4))))
	reader := binlog.NewReader(binlog.NewPacketReader(connection.Conn.Conn), 64<<10)
	var events []binlog.RowsEvent
	for {
		transaction, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return transactions, nil
		} else if err != nil {
			return transactions, err
		}
		if events = append(events, transaction.RowsEvents...); transaction.HasMore {
			m.partCount++
			continue
		}
		switch transaction.Kind {
		case binlog.KindHeartbeat:
			continue
		case binlog.KindXAPrepare:
			m.prepared[transaction.XID] = events
		case binlog.KindXACommit:
			m.applyEvents(m.prepared[transaction.XID])
		default:
			m.applyEvents(events)
		}
		m.applied.Add(transaction.GTID)
		transactions, events = append(transactions, transaction), nil
	}
}

func (m *mirror) applyEvents(events []binlog.RowsEvent) {
	var decoder binlog.RowsDecoder
	for i, event := range events {
		if event.Table.Name != m.table.Name {
			continue
		}
		require.NoError(m, decoder.Reset(&events[i], m.table))
		for {
			found, err := decoder.Next()
			require.NoError(m, err)
			if !found {
				break
			}
			stored := make(rowcodec.Row, len(m.table.Columns))
			if event.Operation != binlog.OperationInsert {
				stored = m.rows[string(decoder.Before.Row[0])]
				require.NoError(m, decoder.Before.Resolve(stored))
				require.True(m, rowcodec.EqualRows(m.table, stored, decoder.Before.Row), "before image differs from the stored row")
				delete(m.rows, string(stored[0]))
			}
			if event.Operation != binlog.OperationDelete {
				if decoder.After.IsDiff(1) {
					m.diffCount++
				}
				require.NoError(m, decoder.After.Resolve(stored))
				m.rows[string(decoder.After.Row[0])] = decoder.After.Row.Clone()
			}
		}
	}
}

// requireEqualToSource compares every value with the text that the source prints, and the GTID sets.
func (m *mirror) requireEqualToSource() []*binlog.Transaction {
	transactions, err := m.catchUp()
	require.NoError(m, err)
	m.execute("SET character_set_results = binary")
	columns := "@@gtid_executed"
	for _, column := range m.table.Columns {
		columns += ", CAST(" + column.Name + " AS BINARY)"
	}
	result, err := m.session.Execute("SELECT " + columns + " FROM t")
	require.NoError(m, err)
	require.Len(m, m.rows, len(result.Values))
	for _, cells := range result.Values {
		executed, err := gtid.Parse(string(cells[0].AsString()))
		require.NoError(m, err)
		require.Equal(m, executed.String(), m.applied.String())
		key, err := rowcodec.ParseText(nil, &m.table.Columns[0].Type, cells[1].AsString())
		require.NoError(m, err)
		for i, value := range m.rows[string(key)] {
			require.Equal(m, cells[i+1].Value() == nil, value == nil, "NULL in column %s", m.table.Columns[i].Name)
			if value != nil {
				actual, err := rowcodec.AppendText(nil, &m.table.Columns[i].Type, value)
				require.NoError(m, err)
				require.Equal(m, string(cells[i+1].AsString()), string(actual), "column %s", m.table.Columns[i].Name)
			}
		}
	}
	return transactions
}

func formatAssignments(getLiteral func(testColumn) string) string {
	var assignments []string
	for i, column := range testColumns {
		assignments = append(assignments, fmt.Sprintf("c%d = %s", i+2, getLiteral(column)))
	}
	return strings.Join(assignments, ", ")
}

func TestMySQLRowsDecodeExactlyInEveryFormat(t *testing.T) {
	m := startMirror(t)
	first, second := formatAssignments(func(c testColumn) string { return c.first }), formatAssignments(func(c testColumn) string { return c.second })
	for i := range 24 {
		m.execute(
			"SET GLOBAL binlog_checksum = "+[]string{"CRC32", "NONE"}[i/12]+", GLOBAL binlog_row_metadata = "+[]string{"MINIMAL", "FULL"}[i/4%2],
			fmt.Sprintf("SET binlog_row_image = %s, binlog_transaction_compression = %d, binlog_rows_query_log_events = %d, binlog_row_value_options = '%s'",
				[]string{"FULL", "MINIMAL", "NOBLOB"}[i%3], i%2, i%5%2, []string{"", "PARTIAL_JSON"}[i/2%2]),
			"DELETE FROM t", "BEGIN",
			"INSERT t SET id = 1, "+first, "INSERT t SET id = 2, "+second, "INSERT t SET id = 3, "+first,
			`UPDATE t SET c0 = JSON_OBJECT('a b', JSON_ARRAY(1, 2, 'three'), 'price', 1.50, 'text', REPEAT('x', 70000))`, "COMMIT")
		m.requireEqualToSource()
		m.execute(
			"UPDATE t SET id = 4, "+second+" WHERE id = 3", "UPDATE t SET "+first+" WHERE id = 2",
			`UPDATE t SET c0 = JSON_SET(c0, '$."a b"[last]', 2.25, '$."a b"[9]', JSON_OBJECT('k', NOW()), '$.é', id)`,
			`UPDATE t SET c0 = JSON_REPLACE(JSON_REMOVE(c0, '$."a b"[0]', '$.price'), '$."a b"[last-1]', NULL) WHERE id > 1`)
		m.requireEqualToSource()
	}
	require.Positive(t, m.diffCount)
	require.Positive(t, m.partCount)
}

func TestMySQLTransactionForms(t *testing.T) {
	m := startMirror(t)
	m.execute("INSERT t SET id = 1", "CREATE TABLE plain (id INT) ENGINE=MyISAM",
		"CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)",
		"INSERT parent VALUES (1), (2)", "INSERT child VALUES (1), (2)")
	m.requireEqualToSource()

	m.execute("XA START 'a'", "INSERT t SET id = 2", "XA END 'a'", "XA PREPARE 'a'")
	_, err := m.catchUp()
	require.NoError(t, err)
	require.Len(t, m.rows, 1)
	m.execute("XA COMMIT 'a'", "XA START 'b', 'c', 7", "INSERT t SET id = 3", "XA END 'b', 'c', 7", "XA PREPARE 'b', 'c', 7", "XA ROLLBACK 'b', 'c', 7",
		"XA START 'd'", "INSERT t SET id = 4", "XA END 'd'", "XA COMMIT 'd' ONE PHASE",
		"BEGIN", "INSERT plain VALUES (1)", "INSERT t SET id = 5", "SAVEPOINT s", "INSERT t SET id = 6", "ROLLBACK TO s", "COMMIT",
		"SET gtid_next = 'aaaaaaaa-0000-1111-2222-333333333333:50'", "BEGIN", "COMMIT", "SET gtid_next = AUTOMATIC", "FLUSH BINARY LOGS")
	m.requireEqualToSource()

	if m.isAtLeast("8.3.0") {
		for _, number := range []uint64{1, 200, gtid.MaxNumber} {
			m.execute(fmt.Sprintf("SET gtid_next = 'ffeeddcc-0000-1111-2222-333333333333:Some_Tag:%d'", number), "UPDATE t SET id = id + 100", "SET gtid_next = AUTOMATIC")
			require.Len(t, m.requireEqualToSource(), 1)
		}
	}

	m.execute("DELETE FROM parent WHERE id = 1", "SET foreign_key_checks = 0", "DELETE FROM parent")
	transactions := m.requireEqualToSource()
	isCascadeLogged := len(transactions[0].RowsEvents) == 2
	require.Equal(t, m.isAtLeast("9.6.0"), isCascadeLogged)
	require.Equal(t, !isCascadeLogged, transactions[0].RowsEvents[0].NeedsCascade())
	require.False(t, transactions[1].RowsEvents[0].NeedsCascade())

	const alterText = "ALTER TABLE copy ADD \"\xe9\" DATETIME(6) DEFAULT NOW(6)"
	m.execute("CREATE TABLE copy SELECT id FROM t", "SET NAMES latin1, sql_mode = 'ANSI_QUOTES', time_zone = '+02:00', timestamp = 1700000000.25",
		alterText)
	transactions, err = m.catchUp()
	require.NoError(t, err)
	require.Regexp(t, "(?s)^CREATE TABLE `copy` .*\\)$", transactions[0].Statement.SQL)
	require.Len(t, transactions[0].RowsEvents, 1)
	alter := transactions[1].Statement
	require.Equal(t, []any{alterText, "d", "ANSI_QUOTES", "+02:00", int64(1700000000250000), false, uint16(latin1)},
		[]any{alter.SQL, alter.Database, binlog.FormatSQLMode(alter.SQLMode), alter.TimeZone, alter.Time.UnixMicro(), !alter.DisableForeignKeyChecks, alter.ClientCollation})

	m.execute("SET binlog_format = STATEMENT", "DELETE FROM copy")
	transactions, err = m.catchUp()
	require.NoError(t, err)
	require.Equal(t, "DELETE FROM copy", transactions[0].StatementWrites[0].SQL)
	require.Equal(t, []string{"d"}, transactions[0].StatementWrites[0].AccessedDatabases)
}
