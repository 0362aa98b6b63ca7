package binlogserver

import (
	"io"

	"github.com/transload/transload/internal/mysql/binlog"
)

// positionModulus bounds the positions of COM_BINLOG_DUMP and of event headers. One transaction can make a file larger.
const positionModulus = 1 << 32

// expandFirstPosition restores the upper bits of the position of a COM_BINLOG_DUMP.
func (s *stream) expandFirstPosition() error {
	if s.request.GTIDSet != nil {
		return nil
	}
	status, err := s.getFileStatus()
	if err == nil {
		s.position, err = expandPosition(s.handle, status.size, s.position, GetServerID(s.source.UUID))
	}
	return err
}

// expandPosition returns the only event boundary in content whose lower 32 bits equal position. Position 4 is always the start of the file.
func expandPosition(content io.ReaderAt, size, position int64, serverID uint32) (int64, error) {
	if position+positionModulus > size || position == int64(len(binlog.FileMagic)) {
		return position, nil
	}
	var boundaries []int64
	prefix := make([]byte, binlog.HeaderSize)
	for candidate := position; candidate <= size; candidate += positionModulus {
		isBoundary := candidate == size
		if candidate+binlog.HeaderSize <= size {
			if _, err := content.ReadAt(prefix, candidate); err != nil {
				return 0, err
			}
			header := binlog.ParseHeader(prefix)
			isBoundary = header.ServerID == serverID && header.NextPosition == uint32(candidate)+header.Size
		}
		if isBoundary {
			boundaries = append(boundaries, candidate)
		}
	}
	if len(boundaries) != 1 {
		return 0, newFatalError("The 32-bit position %d matches %d events in a binlog file of %d bytes. Use GTID auto-positioning", position, len(boundaries), size)
	}
	return boundaries[0], nil
}
