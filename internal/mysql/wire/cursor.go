package wire

import (
	"encoding/binary"
	"io"
	"math"

	"github.com/go-mysql-org/go-mysql/mysql"
)

// Cursor serves COM_STMT_FETCH from a recorded result set in the binary protocol.
type Cursor struct {
	rows         *Reader
	capabilities Capabilities
}

// OpenCursor writes the response to a COM_STMT_EXECUTE that has requested a cursor. openResponse reads the recorded response
// without a cursor, which must be one result set or an OK packet. For an OK packet, the result is nil.
func OpenCursor(client *Writer, capabilities Capabilities, openResponse func() io.Reader) (cursor *Cursor, err error) {
	rows := NewReader(openResponse())
	header, err := copyPacket(client, rows)
	if err != nil || header[0] == mysql.OK_HEADER {
		return nil, err
	}
	decoder := NewDecoder(header)
	for range decoder.ReadLength() {
		if _, err := copyPacket(client, rows); err != nil {
			return nil, err
		}
	}
	endCount := 1
	if !capabilities.Has(mysql.CLIENT_DEPRECATE_EOF) {
		endCount++
		if _, err := readRecordedPacket(rows); err != nil {
			return nil, err
		}
	}
	// The packet after the last row has the statement's status, warning count and state changes. Here it follows the definitions.
	var end []byte
	for packets := NewReader(openResponse()); endCount > 0; {
		if end, err = readRecordedPacket(packets); err != nil {
			return nil, err
		} else if end[0] == mysql.EOF_HEADER {
			endCount--
		}
	}
	// The status follows the warning count of an EOF packet, or the affected rows and last insert ID of its replacement.
	if decoder = NewDecoder(end[1:]); capabilities.Has(mysql.CLIENT_DEPRECATE_EOF) {
		decoder.ReadLength()
		decoder.ReadLength()
	} else {
		decoder.ReadUint(2)
	}
	status := decoder.ReadBytes(2)
	if decoder.Err() != nil {
		return nil, mysql.ErrMalformPacket
	}
	binary.LittleEndian.PutUint16(status, binary.LittleEndian.Uint16(status)|mysql.SERVER_STATUS_CURSOR_EXISTS)
	return &Cursor{rows, capabilities}, client.WritePacket(end)
}

// Fetch writes up to rowCount rows and an end packet. As in MySQL, only a request beyond the last row exhausts the cursor.
func (c *Cursor) Fetch(client *Writer, rowCount uint32, status uint16) (isExhausted bool, err error) {
	for range rowCount {
		row, err := readRecordedPacket(c.rows)
		if err != nil {
			return false, err
		}
		if row[0] == mysql.EOF_HEADER {
			return true, WriteEnd(client, c.capabilities, Completion{Status: status | mysql.SERVER_STATUS_LAST_ROW_SEND})
		}
		if err := client.WritePacket(row); err != nil {
			return false, err
		}
	}
	return false, WriteEnd(client, c.capabilities, Completion{Status: status | mysql.SERVER_STATUS_CURSOR_EXISTS})
}

// readRecordedPacket returns a payload that is not empty.
func readRecordedPacket(source *Reader) ([]byte, error) {
	payload, err := source.ReadPacket(math.MaxInt)
	if err == nil && len(payload) == 0 {
		err = mysql.ErrMalformPacket
	}
	return payload, err
}

func copyPacket(destination *Writer, source *Reader) ([]byte, error) {
	payload, err := readRecordedPacket(source)
	if err != nil {
		return nil, err
	}
	return payload, destination.WritePacket(payload)
}
