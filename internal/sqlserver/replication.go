package sqlserver

import (
	"context"
	"fmt"
	"strconv"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/transload/transload/internal/accounts"
	"github.com/transload/transload/internal/binlogserver"
	"github.com/transload/transload/internal/mysqlwire"
	"github.com/transload/transload/internal/sqlengine"
	"github.com/transload/transload/internal/sqlerror"
)

// replica implements binlogserver.Replica.
type replica struct{ *connection }

func (r replica) GetUserVariable(name string) (string, bool) {
	_, value, err := r.session.engine.GetUserVariable(r.session.engine.NewContext(r.ctx), name)
	if encoded, ok := value.([]byte); ok {
		return string(encoded), true
	}
	return fmt.Sprint(value), err == nil && value != nil
}

func (r replica) WriteEvent(event []byte) error {
	return r.writer.EndPacket(append(append(r.writer.BeginPacket(), 0), event...))
}

func (r replica) Flush() error { return r.writer.Flush() }

// dumpBinlog streams this node's binlog. As in MySQL, the connection closes when the stream ends.
func (c *connection) dumpBinlog(ctx context.Context, command []byte) error {
	if err := c.checkLoginRestrictions(ctx, &statement{}); err != nil {
		return err
	}
	if err := c.session.checkGlobalPrivilege(accounts.ReplicationSlave); err != nil {
		return err
	}
	c.process.begin("Binlog Dump GTID", "")
	err := c.server.config.Binlog.Dump(ctx, command, replica{c})
	if _, isForReplica := sqlerror.As(err); isForReplica {
		return fatalError{err}
	}
	if err == nil && mysqlwire.WriteEnd(c.writer, c.login.Capabilities, mysqlwire.Completion{}) == nil {
		_ = c.writer.Flush() // The connection closes in either case.
	}
	c.close()
	return nil
}

func (s *session) listBinlogFiles(ctx context.Context) ([]binlogserver.FileInfo, error) {
	if err := s.server.config.Cluster.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if err := s.checkGlobalPrivilege(accounts.Super | accounts.ReplicationClient); err != nil {
		return nil, err
	}
	return s.server.config.Binlog.ListFiles()
}

func (s *session) showBinlogFiles(ctx context.Context, writer sqlengine.ResultWriter) error {
	files, err := s.listBinlogFiles(ctx)
	if err != nil {
		return err
	}
	rows := make([][]string, len(files))
	for index, file := range files {
		rows[index] = []string{file.Name, strconv.FormatInt(file.Size, 10), "No"}
	}
	return writeTable(writer, []column{newTextColumn("Log_name"), {name: "File_size", valueType: sqltypes.Uint64}, newTextColumn("Encrypted")}, rows...)
}

func (s *session) showBinlogStatus(ctx context.Context, writer sqlengine.ResultWriter) error {
	files, err := s.listBinlogFiles(ctx)
	if err != nil {
		return err
	}
	last, executed := files[len(files)-1], s.server.config.Pipeline.Machine().State().ExecutedGTIDSet()
	columns := []column{
		newTextColumn("File"), {name: "Position", valueType: sqltypes.Uint64}, newTextColumn("Binlog_Do_DB"),
		newTextColumn("Binlog_Ignore_DB"), newTextColumn("Executed_Gtid_Set"),
	}
	return writeTable(writer, columns, []string{last.Name, strconv.FormatInt(last.Size, 10), "", "", executed.String()})
}
