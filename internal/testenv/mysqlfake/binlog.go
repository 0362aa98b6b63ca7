package mysqlfake

import (
	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/wire"
)

// ServeBinlog replaces the real server's binlog with file, the content of a binlog file that has the transactions of executed.
func (s *Server) ServeBinlog(file []byte, executed gtid.Set) {
	const magicNumberSize = 4
	s.UseState(func(state *State) {
		s.binlogEvents, state.Variables["gtid_executed"] = file[magicNumberSize:], executed.String()
	})
}

// sendBinlog responds to a command that requests the binlog of ServeBinlog. It reports false for any other command.
func (s *Server) sendBinlog(client *wire.Writer, command []byte) bool {
	var events []byte
	s.UseState(func(*State) { events = s.binlogEvents })
	if events == nil || command[0] != mysql.COM_BINLOG_DUMP_GTID {
		return false
	}
	request, err := binlog.ParseDumpRequest(command)
	client.Sequence = 1
	for isSkipped := false; err == nil && len(events) > 0; {
		header := binlog.ParseHeader(events)
		event := events[:header.Size]
		if events = events[header.Size:]; header.Type == binlog.EventGTID {
			// The client reports an invalid event.
			body, _ := binlog.VerifyChecksum(event)
			start, _ := binlog.ParseGTIDEvent(header, body)
			isSkipped = request.GTIDSet.Contains(start.GTID)
		}
		if !isSkipped {
			err = sendPacket(client, client.Sequence, append([]byte{mysql.OK_HEADER}, event...))
		}
	}
	return true
}
