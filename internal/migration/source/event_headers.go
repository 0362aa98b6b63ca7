package source

import (
	"context"
	"fmt"
	"io"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

// VisitEventHeaders calls visit for each event of a binlog file from offset on, until it returns false. It fails if the file ends first.
// id is set only for binlog.EventGTID, and endOffset follows the event.
func VisitEventHeaders(ctx context.Context, config Config, fileName string, offset uint64, visit func(header binlog.Header, id gtid.GTID, endOffset uint64) bool) error {
	const firstEventOffset = 4
	offset = max(offset, firstEventOffset)
	stream, err := requestBinlog(ctx, config, binlog.DumpRequest{FileName: fileName, Position: offset, IsNonBlocking: true}, false)
	if err != nil {
		return err
	}
	defer stream.Close()
	for events := stream.newPacketReader(); ; {
		header, id, err := readEventHeader(events)
		if err != nil {
			return fmt.Errorf("read %s at offset %d: %w", fileName, offset, err)
		} else if header.NextPosition == 0 { // The source adds such events to the stream.
			continue
		}
		if offset += uint64(header.Size); uint32(offset) != header.NextPosition {
			return fmt.Errorf("an event of %s ends at offset %d, expected %d", fileName, header.NextPosition, offset)
		} else if !visit(header, id, offset) {
			return nil
		}
	}
}

// readEventHeader consumes one event.
func readEventHeader(events io.Reader) (header binlog.Header, id gtid.GTID, err error) {
	encoded := make([]byte, binlog.HeaderSize)
	if _, err := io.ReadFull(events, encoded); err != nil {
		return header, id, err
	}
	header = binlog.ParseHeader(encoded)
	bodyReader := io.LimitReader(events, int64(header.Size)-binlog.HeaderSize)
	if header.Type != binlog.EventGTID {
		_, err := io.Copy(io.Discard, bodyReader)
		return header, id, err
	}
	body, err := io.ReadAll(bodyReader)
	if err != nil {
		return header, id, err
	}
	event, err := binlog.ParseGTIDEvent(header, body)
	return header, event.GTID, err
}
