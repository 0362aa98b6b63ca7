package binlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/lexer"
)

// MariaDB numbers its transactions DOMAIN-SERVER-SEQUENCE. With gtid_strict_mode, the sequence numbers of a domain ascend in the binlog,
// whichever server has committed them. A domain therefore becomes the UUID of a gtid.GTID, and the sequence number its Number.

// The event types that only MariaDB has.
const (
	eventAnnotateRows    EventType = 160
	eventCheckpoint      EventType = 161
	eventMariaDBGTID     EventType = 162
	eventMariaDBGTIDList EventType = 163
	eventStartEncryption EventType = 164
)

// domainUUIDPrefix spells "mariadb". It is part of stored GTID sets.
var domainUUIDPrefix = [12]byte{'m', 'a', 'r', 'i', 'a', 'd', 'b'}

// MariaDBGTID is one element of a position or state of MariaDB.
type MariaDBGTID struct {
	Domain, ServerID uint32
	Sequence         uint64
}

func (g MariaDBGTID) String() string {
	return fmt.Sprintf("%d-%d-%d", g.Domain, g.ServerID, g.Sequence)
}

// Convert omits the server.
func (g MariaDBGTID) Convert() gtid.GTID {
	id := gtid.GTID{Number: g.Sequence}
	binary.BigEndian.PutUint32(id.UUID[copy(id.UUID[:], domainUUIDPrefix[:]):], g.Domain)
	return id
}

// IsMariaDBDomain reports whether uuid stands for a domain.
func IsMariaDBDomain(uuid [16]byte) bool { return bytes.HasPrefix(uuid[:], domainUUIDPrefix[:]) }

// ParseMariaDBGTIDs parses a value such as that of gtid_binlog_pos.
func ParseMariaDBGTIDs(text string) (ids []MariaDBGTID, err error) {
	for element := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == ',' }) {
		var id MariaDBGTID
		if _, err := fmt.Sscanf(element, "%d-%d-%d", &id.Domain, &id.ServerID, &id.Sequence); err != nil || id.Sequence == 0 || id.Sequence > gtid.MaxNumber {
			return nil, fmt.Errorf("expected DOMAIN-SERVER-SEQUENCE with a sequence number from 1 to %d, got %.100q", uint64(gtid.MaxNumber), element)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// ParseMariaDBPosition returns every number of each domain up to that of the position text, including the numbers that the server has skipped.
func ParseMariaDBPosition(text string) (gtid.Set, error) {
	ids, err := ParseMariaDBGTIDs(text)
	if err != nil {
		return gtid.Set{}, err
	}
	var ranges []string
	for _, id := range ids {
		ranges = append(ranges, gtid.FormatUUID(id.Convert().UUID)+":1-"+strconv.FormatUint(id.Sequence, 10))
	}
	return gtid.Parse(strings.Join(ranges, ","))
}

// Flags of a GTID event of MariaDB, and then its extra flags.
const (
	mariaDBFlagStandalone  = 0x01
	mariaDBFlagCommitID    = 0x02
	mariaDBFlagPreparedXA  = 0x40
	mariaDBFlagCompletedXA = 0x80

	mariaDBFlagStartAlter    = 0x02
	mariaDBFlagCommitAlter   = 0x04
	mariaDBFlagRollbackAlter = 0x08
)

// processMariaDBEvent handles the event types that only MariaDB has. Its GTID event also stands for BEGIN or XA START.
func (r *Reader) processMariaDBEvent(header Header, body []byte) error {
	if header.Type != eventMariaDBGTID {
		return nil
	}
	fields := cursor{data: body}
	id := MariaDBGTID{Sequence: fields.readUint(8), Domain: uint32(fields.readUint(4))}
	flags, xid := fields.readUint(1), ""
	if flags&mariaDBFlagCommitID != 0 {
		fields.readBytes(8)
	}
	if flags&mariaDBFlagPreparedXA != 0 {
		format, globalSize, branchSize := int32(fields.readUint(4)), fields.readUint(1), fields.readUint(1)
		xid = fmt.Sprintf("X'%x',X'%x',%d", fields.readBytes(globalSize), fields.readBytes(branchSize), format)
	}
	if err := fields.check("GTID event"); err != nil {
		return err
	} else if id.Sequence == 0 || id.Sequence > gtid.MaxNumber {
		return newUnsupportedError("sequence number %d is out of range", id.Sequence)
	}
	if err := r.beginTransaction(GTIDEvent{GTID: id.Convert(), CommitTime: time.Unix(int64(header.Timestamp), 0)}, header, body); err != nil {
		return err
	}
	r.current.XID, r.hasBegun = xid, flags&(mariaDBFlagStandalone|mariaDBFlagCompletedXA) == 0
	return nil
}

// Status variables of a Query event that only MariaDB has.
const (
	statusMariaDBMicroseconds = 128
	statusMariaDBXID          = 129
	statusMariaDBAlterPhase   = 130
)

// readMariaDBAlterPhase reads the flags of an ALTER TABLE that binlog_alter_two_phase logs at its start and again at its end.
func (s *Statement) readMariaDBAlterPhase(fields *cursor) {
	flags := fields.readUint(1)
	if flags&(mariaDBFlagCommitAlter|mariaDBFlagRollbackAlter) != 0 {
		fields.readBytes(8) // the sequence number of the start
	}
	s.hasNoEffect = flags&(mariaDBFlagStartAlter|mariaDBFlagRollbackAlter) != 0
}

// convertMariaDBSettings gives s the settings of MySQL that have the meaning of MariaDB's.
func (s *Statement) convertMariaDBSettings() {
	const sharedModeCount = 32
	s.SQLMode &= 1<<sharedModeCount - 1
	s.UTF8MB4Collation = uint16(catalog.CollationMySQL57UTF8MB4)
}

// convertMariaDBCreate is convertTransactionalCreate for MariaDB, which has no option START TRANSACTION.
func convertMariaDBCreate(statement *Statement, mode lexer.Mode) bool {
	tokens := lexer.NewCursor(statement.SQL, mode)
	if !tokens.Accept("CREATE", "TABLE") && !tokens.Accept("CREATE", "OR", "REPLACE", "TABLE") {
		return false
	}
	// In statement format, the text is the client's own, with its query.
	if statement.IsGenerated = strings.Contains(statement.SQL, " (\n  "); statement.IsGenerated {
		statement.ClientCollation = uint16(catalog.CollationDefault)
	}
	return true
}

// isFailedReplacement reports whether statement is the DROP TABLE that remains of a failed CREATE OR REPLACE TABLE ... SELECT.
// It takes effect although its transaction ends with ROLLBACK.
func isFailedReplacement(statement *Statement) bool {
	return strings.HasPrefix(statement.SQL, "DROP TABLE ") && strings.HasSuffix(statement.SQL, "/* Generated to handle failed CREATE OR REPLACE */")
}

func hasMariaDBCollation(kind catalog.Kind) bool {
	return hasCollation(kind) || kind == catalog.KindGeometry
}
