package binlog

import (
	"bytes"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
)

// Statement is a statement that is logged as text, with the session settings that it ran under.
// Collations are MySQL collation ids, and 0 where the source did not log them.
type Statement struct {
	// SQL has the bytes that the client sent, in the character set of ClientCollation.
	SQL string
	// Database is the default database, and may be empty.
	Database string
	// SuppressesUse tells mysqlbinlog not to select Database, which may not exist. Only the encoder uses it.
	SuppressesUse bool
	// AccessedDatabases have the tables that the statement read or wrote, also through triggers, views and
	// functions. It is nil if there are more than 16, or if a foreign key references one of those tables.
	AccessedDatabases []string
	// Time is the value of NOW(6).
	Time time.Time
	// TimeZone is empty unless the statement used the session's time zone.
	TimeZone string
	// SQLMode has MySQL's bit values; see FormatSQLMode.
	SQLMode uint64

	catalog.StatementSettings
	ClientCollation  uint16
	UTF8MB4Collation uint16 // default_collation_for_utf8mb4

	// HasLocalizedTimeNames is true if lc_time_names was not en_US. The encoder ignores it.
	HasLocalizedTimeNames bool
	// IsSessionSpecific is true if the statement may have used a temporary table, and IsGenerated if SQL is the source's text
	// for the table of CREATE TABLE ... SELECT. The encoder ignores both.
	IsSessionSpecific, IsGenerated bool
	// ErrorNumber is not 0 if the statement failed after a part of it had taken effect. The encoder ignores it.
	ErrorNumber uint16

	// InvokerUser and InvokerHost are the value of CURRENT_USER(), if the statement used it.
	InvokerUser, InvokerHost string

	// hasNoEffect is true for the start or the rollback of an ALTER TABLE that MariaDB logs in two phases.
	hasNoEffect bool
}

// Status variables of a Query event.
const (
	statusFlags                        = 0
	statusSQLMode                      = 1
	statusAutoIncrement                = 3
	statusCharacterSets                = 4
	statusTimeZone                     = 5
	statusCatalog                      = 6
	statusTimeNames                    = 7
	statusDatabaseCollation            = 8
	statusTablesForUpdate              = 9
	statusInvoker                      = 11
	statusUpdatedDatabases             = 12
	statusMicroseconds                 = 13
	statusExplicitDefaultsForTimestamp = 16
	statusDDLTransactionID             = 17
	statusUTF8MB4Collation             = 18
	statusRequirePrimaryKey            = 19
	statusDefaultTableEncryption       = 20
)

const (
	eventFlagThreadSpecific  = 0x04
	optionNoForeignKeyChecks = 1 << 26
	// databaseCountUnknown replaces the list in statusUpdatedDatabases, and makes a replica apply the event alone.
	databaseCountUnknown = 254
)

// queryEvent is a Query event split into its parts, which alias the event.
type queryEvent struct {
	timestamp                       uint32
	flags, errorNumber              uint16
	statusVariables, database, text []byte
}

func parseQueryEvent(header Header, body []byte) (queryEvent, error) {
	fields := cursor{data: body}
	fields.readBytes(8) // thread id and execution time
	databaseSize, errorNumber := fields.readUint(1), fields.readUint(2)
	event := queryEvent{timestamp: header.Timestamp, flags: header.Flags, errorNumber: uint16(errorNumber)}
	statusSize := fields.readUint(2)
	if header.Type == EventExecuteLoadQuery {
		fields.readBytes(13) // file id, the offsets of the file name, and the handling of duplicates
	}
	event.statusVariables = fields.readBytes(statusSize)
	event.database = fields.readBytes(databaseSize)
	fields.readBytes(1)
	event.text = fields.data
	return event, fields.check("Query event")
}

func (e queryEvent) decodeStatement() (*Statement, error) {
	statement := &Statement{
		SQL: string(e.text), Database: string(e.database), Time: time.Unix(int64(e.timestamp), 0),
		StatementSettings: catalog.StatementSettings{AutoIncrementIncrement: 1, AutoIncrementOffset: 1},
		IsSessionSpecific: e.flags&eventFlagThreadSpecific != 0, ErrorNumber: e.errorNumber,
	}
	fields := cursor{data: e.statusVariables}
	for len(fields.data) > 0 {
		if err := statement.readStatusVariable(&fields); err != nil {
			return nil, err
		}
	}
	return statement, fields.check("status variable list")
}

func (s *Statement) readStatusVariable(fields *cursor) error {
	switch code := fields.readUint(1); code {
	case statusFlags:
		s.DisableForeignKeyChecks = fields.readUint(4)&optionNoForeignKeyChecks != 0
	case statusSQLMode:
		s.SQLMode = fields.readUint(8)
	case statusAutoIncrement:
		s.AutoIncrementIncrement, s.AutoIncrementOffset = uint16(fields.readUint(2)), uint16(fields.readUint(2))
	case statusCharacterSets:
		s.ClientCollation, s.Collation = uint16(fields.readUint(2)), catalog.Collation(fields.readUint(2))
		s.ServerCollation = catalog.Collation(fields.readUint(2))
	case statusTimeZone:
		s.TimeZone = string(fields.readShortString())
	case statusInvoker:
		s.InvokerUser, s.InvokerHost = string(fields.readShortString()), string(fields.readShortString())
	case statusMicroseconds, statusMariaDBMicroseconds:
		s.Time = s.Time.Add(time.Duration(fields.readUint(3)) * time.Microsecond)
	case statusExplicitDefaultsForTimestamp:
		s.LegacyTimestampDefaults = fields.readUint(1) == 0
	case statusUTF8MB4Collation:
		s.UTF8MB4Collation = uint16(fields.readUint(2))
	case statusCatalog:
		fields.readShortString()
	case statusRequirePrimaryKey, statusDefaultTableEncryption:
		fields.readBytes(1)
	case statusTimeNames:
		s.HasLocalizedTimeNames = fields.readUint(2) != 0
	case statusDatabaseCollation:
		fields.readBytes(2)
	case statusTablesForUpdate, statusDDLTransactionID, statusMariaDBXID:
		fields.readBytes(8)
	case statusMariaDBAlterPhase:
		s.readMariaDBAlterPhase(fields)
	case statusUpdatedDatabases:
		for count := fields.readUint(1); count > 0 && count != databaseCountUnknown; count-- {
			s.AccessedDatabases = append(s.AccessedDatabases, string(fields.readBytes(uint64(bytes.IndexByte(fields.data, 0)))))
			fields.readBytes(1)
		}
	default:
		return newUnsupportedError("Query event has unknown status variable %d", code)
	}
	return nil
}

// IsTemporaryTableDrop reports whether SQL is the text that MySQL generates for DROP TEMPORARY TABLE or at a disconnect.
// MySQL 5.7 logs both in row format and under super_read_only. They change no stored table.
func (s *Statement) IsTemporaryTableDrop() bool {
	return strings.HasPrefix(s.SQL, "DROP TEMPORARY TABLE ") || strings.HasPrefix(s.SQL, "DROP /*!40005 TEMPORARY */ TABLE ")
}

// HasANSIMode reports whether SQLMode includes ANSI, in which MySQL prints a table's definition without its options.
func (s *Statement) HasANSIMode() bool {
	const ansiMode = 1 << 18
	return s.SQLMode&ansiMode != 0
}

// GetLexerMode returns the mode in which a server of serverVersion has read SQL.
func (s *Statement) GetLexerMode(serverVersion int) lexer.Mode {
	mode := lexer.ParseMode(FormatSQLMode(s.SQLMode))
	mode.Version = serverVersion
	return mode
}

// isWrite reports whether SQL can change only rows and temporary tables. A query is logged if it calls a function that writes.
func (s *Statement) isWrite(mode lexer.Mode) bool {
	tokens := lexer.NewCursor(s.SQL, mode)
	return tokens.IsAt("INSERT", "REPLACE", "UPDATE", "DELETE", "LOAD", "TRUNCATE", "WITH", "SELECT", "DO") ||
		tokens.Accept("CREATE", "TEMPORARY") || tokens.Accept("DROP", "TEMPORARY")
}
