package binlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/transload/transload/internal/mysql/gtid"
)

// The commands with which a replica asks for the binlog.
const (
	CommandDump     = 0x12
	CommandDumpGTID = 0x1e
)

const (
	dumpFlagNonBlocking = 0x01
	dumpFlagThroughGTID = 0x04
	maxPacketSize       = 1<<24 - 1
)

// DumpRequest is the content of COM_BINLOG_DUMP or COM_BINLOG_DUMP_GTID.
type DumpRequest struct {
	// ServerID identifies the replica. A source ends an older stream that has the same id.
	ServerID uint32
	// GTIDSet holds the transactions to omit. It is nil in COM_BINLOG_DUMP.
	GTIDSet *gtid.Set
	// FileName and Position give the start. An empty FileName lets the source choose.
	FileName string
	Position uint64
	// IsNonBlocking ends the stream at the end of the log.
	IsNonBlocking bool
}

// AppendCommand appends the command byte and its arguments, without a packet header.
func (r DumpRequest) AppendCommand(dst []byte) []byte {
	var flags uint64
	if r.IsNonBlocking {
		flags = dumpFlagNonBlocking
	}
	position := max(r.Position, uint64(len(FileMagic)))
	if r.GTIDSet == nil {
		dst = appendUint(appendUint(append(dst, CommandDump), position, 4), flags, 2)
		return append(appendUint(dst, uint64(r.ServerID), 4), r.FileName...)
	}
	dst = appendUint(appendUint(append(dst, CommandDumpGTID), flags|dumpFlagThroughGTID, 2), uint64(r.ServerID), 4)
	dst = appendUint(append(appendUint(dst, uint64(len(r.FileName)), 4), r.FileName...), position, 8)
	set := r.GTIDSet.AppendBinary(nil)
	return append(appendUint(dst, uint64(len(set)), 4), set...)
}

// ParseDumpRequest parses a command byte and its arguments.
func ParseDumpRequest(command []byte) (DumpRequest, error) {
	var request DumpRequest
	fields := cursor{data: command}
	switch code := fields.readUint(1); code {
	case CommandDump:
		request.Position = fields.readUint(4)
		request.IsNonBlocking = fields.readUint(2)&dumpFlagNonBlocking != 0
		request.ServerID = uint32(fields.readUint(4))
		request.FileName = string(fields.data)
	case CommandDumpGTID:
		request.IsNonBlocking = fields.readUint(2)&dumpFlagNonBlocking != 0
		request.ServerID = uint32(fields.readUint(4))
		request.FileName = string(fields.readBytes(fields.readUint(4)))
		request.Position = fields.readUint(8)
		request.GTIDSet = new(gtid.Set)
		// MySQL reads the set whatever the flags say, and its replicas do not set dumpFlagThroughGTID.
		if encoded := fields.readBytes(fields.readUint(4)); len(encoded) > 0 {
			var err error
			if *request.GTIDSet, err = gtid.DecodeBinary(encoded); err != nil {
				return DumpRequest{}, err
			}
		}
	default:
		return DumpRequest{}, fmt.Errorf("command %#x is not a binlog dump", code)
	}
	if fields.isInvalid {
		return DumpRequest{}, errors.New("binlog dump command is truncated")
	}
	// MySQL reads the name as a C string, and some clients pad an empty one.
	request.FileName, _, _ = strings.Cut(request.FileName, "\x00")
	return request, nil
}

// ServerError is an error packet in the answer to a dump command.
type ServerError struct {
	Number   uint16
	SQLState string
	Message  string
}

func (e *ServerError) Error() string {
	return fmt.Sprintf("error %d (%s): %s", e.Number, e.SQLState, e.Message)
}

// PacketReader turns a server's answer to a dump command into a stream of
// events. It never holds a whole packet, so large events need no memory here.
type PacketReader struct {
	connection    *bufio.Reader
	remainingSize int  // unread bytes of the current packet
	isSplit       bool // the next packet continues the current one
}

// NewPacketReader reads uncompressed MySQL packets from connection.
func NewPacketReader(connection io.Reader) *PacketReader {
	return &PacketReader{connection: bufio.NewReaderSize(connection, readBufferSize)}
}

// Read implements io.Reader. It returns a *ServerError for an error packet,
// io.EOF for the EOF packet that ends a stream, and io.ErrUnexpectedEOF when the
// connection closes.
func (r *PacketReader) Read(buffer []byte) (size int, err error) {
	for r.remainingSize == 0 {
		if err := r.readPacketHeader(); err != nil {
			return 0, err
		}
	}
	size, err = r.connection.Read(buffer[:min(len(buffer), r.remainingSize)])
	r.remainingSize -= size
	return size, convertEOF(err)
}

func (r *PacketReader) readPacketHeader() error {
	header, err := r.connection.Peek(4)
	if err != nil {
		return convertEOF(err)
	}
	size := int(binary.LittleEndian.Uint32(header) & maxPacketSize)
	_, _ = r.connection.Discard(len(header)) // cannot fail after Peek
	isContinuation := r.isSplit
	r.isSplit = size == maxPacketSize
	if isContinuation {
		r.remainingSize = size
		return nil
	}
	if size == 0 {
		return newCorruptError("empty packet")
	}
	marker, err := r.connection.ReadByte()
	if err != nil {
		return convertEOF(err)
	}
	if marker == 0x00 {
		r.remainingSize = size - 1
		return nil
	}
	payload, err := r.connection.Peek(min(size-1, readBufferSize))
	if err != nil {
		return convertEOF(err)
	}
	switch marker {
	case 0xfe:
		return io.EOF
	case 0xff:
		return parseServerError(payload)
	default:
		return newCorruptError("packet starts with %#x", marker)
	}
}

func parseServerError(payload []byte) *ServerError {
	fields := cursor{data: payload}
	serverError := &ServerError{Number: uint16(fields.readUint(2))}
	if len(fields.data) >= 6 && fields.data[0] == '#' {
		serverError.SQLState = string(fields.readBytes(6)[1:])
	}
	serverError.Message = string(fields.data)
	return serverError
}

// convertEOF is for reads that must return data.
func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
