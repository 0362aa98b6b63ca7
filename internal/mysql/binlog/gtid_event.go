package binlog

import (
	"time"

	"github.com/transload/transload/internal/mysql/gtid"
)

// Flags of a GTID event. MySQL defines only the first, and ignores the others.
const (
	gtidFlagHasStatement    = 0x01
	gtidFlagIsContinued     = 0x20
	gtidFlagContinuesCommit = 0x40
	gtidFlagFollowsSource   = 0x80
)

// GTIDEvent starts a transaction.
type GTIDEvent struct {
	GTID gtid.GTID
	// CommitTime is the time of the commit on the server that sent the event.
	CommitTime time.Time
	// Length is the size in the binlog of the whole transaction, this event included; 0 if unknown.
	Length uint64
	// SequenceNumber counts the transactions of a binlog file from 1; 0 if unknown.
	SequenceNumber uint64
	// FollowsSource tells that the cluster applied transactions of its source before this one, which its binlog lacks.
	FollowsSource bool
	// ContinuesCommit tells that a cluster committed this transaction atomically with the previous one.
	ContinuesCommit bool
	// IsContinued tells that the next transaction has ContinuesCommit. Release 26026d2 and earlier ones do not set it.
	IsContinued bool
}

// ParseGTIDEvent parses the body of an event of type EventGTID or EventTaggedGTID.
func ParseGTIDEvent(header Header, body []byte) (GTIDEvent, error) {
	event := GTIDEvent{CommitTime: time.Unix(int64(header.Timestamp), 0)}
	fields := cursor{data: body}
	if header.Type == EventTaggedGTID {
		event.readTaggedFields(&fields)
	} else {
		event.readFields(&fields)
	}
	if number := event.GTID.Number; !fields.isInvalid && (number == 0 || number > gtid.MaxNumber) {
		return GTIDEvent{}, newCorruptError("GTID number %d is out of range", number)
	}
	return event, fields.check("GTID event")
}

func (e *GTIDEvent) readFields(fields *cursor) {
	const logicalClockSize, hasOriginalTimestamp = 17, 1 << 55
	flags := fields.readUint(1)
	e.FollowsSource, e.ContinuesCommit = flags&gtidFlagFollowsSource != 0, flags&gtidFlagContinuesCommit != 0
	e.IsContinued = flags&gtidFlagIsContinued != 0
	copy(e.GTID.UUID[:], fields.readBytes(16))
	e.GTID.Number = fields.readUint(8)
	if len(fields.data) <= logicalClockSize {
		return
	}
	fields.readBytes(logicalClockSize - 8) // the clock's type and last_committed
	e.SequenceNumber = fields.readUint(8)
	timestamp := fields.readUint(7)
	if timestamp&hasOriginalTimestamp != 0 {
		fields.readBytes(7)
	}
	e.CommitTime = time.UnixMicro(int64(timestamp &^ hasOriginalTimestamp))
	if len(fields.data) > 0 {
		e.Length = fields.readPackedUint()
	}
}

// Fields of a tagged GTID event. The others, up to taggedFieldLast, are integers.
const (
	taggedFieldUUID       = 1
	taggedFieldNumber     = 2
	taggedFieldTag        = 3
	taggedFieldSequence   = 5
	taggedFieldCommitTime = 6
	taggedFieldLength     = 8
	taggedFieldLast       = 11
)

func (e *GTIDEvent) readTaggedFields(fields *cursor) {
	fields.readVariableUint() // format version
	fields.readVariableUint() // size
	if lastRequiredField := fields.readVariableUint(); lastRequiredField > taggedFieldLast+1 {
		fields.isInvalid = true
	}
	for len(fields.data) > 0 {
		switch field := fields.readVariableUint(); field {
		case taggedFieldUUID:
			for i := range e.GTID.UUID {
				e.GTID.UUID[i] = byte(fields.readVariableUint())
			}
		case taggedFieldNumber:
			// The lowest bit is the sign.
			number := fields.readVariableUint()
			e.GTID.Number, fields.isInvalid = number>>1, fields.isInvalid || number&1 != 0
		case taggedFieldTag:
			if text := fields.readBytes(fields.readVariableUint()); len(text) > 0 {
				tag, err := gtid.ParseTag(string(text))
				e.GTID.Tag, fields.isInvalid = tag, fields.isInvalid || err != nil
			}
		case taggedFieldSequence:
			e.SequenceNumber = fields.readVariableUint() >> 1
		case taggedFieldCommitTime:
			e.CommitTime = time.UnixMicro(int64(fields.readVariableUint()))
		case taggedFieldLength:
			e.Length = fields.readVariableUint()
		default:
			if field > taggedFieldLast {
				return // optional fields of a later version
			}
			fields.readVariableUint()
		}
	}
}
