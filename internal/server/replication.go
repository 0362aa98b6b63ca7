package server

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
)

// replica implements binlogserver.Replica.
type replica struct {
	*connection
	// convertEvent may be nil.
	convertEvent func([]byte) error
}

func (r replica) GetUser() string { return r.login.User }

func (r replica) GetUserVariable(name string) (string, bool) {
	value := r.session.engine.GetUserVariable(name)
	return fmt.Sprint(value.Datum), !value.IsNull()
}

func (r replica) WriteEvent(event []byte) error {
	packet := append(append(r.writer.BeginPacket(), 0), event...)
	if r.convertEvent != nil {
		if err := r.convertEvent(packet[len(packet)-len(event):]); err != nil {
			return err
		}
	}
	return r.writer.EndPacket(packet)
}

func (r replica) Flush() error { return r.writer.Flush() }

// dumpBinlog streams this node's binlog. As in MySQL, the connection closes when the stream ends.
func (c *connection) dumpBinlog(ctx context.Context, command []byte) error {
	if err := c.checkLoginRestrictions(ctx, &statement{}); err != nil {
		return err
	}
	if err := c.session.checkCurrentPrivilege(ctx, accounts.ReplicationSlave); err != nil {
		if isQuorumMissing(err) {
			c.close() // A replica retries after a lost connection, but stops at an error.
		}
		return err
	}
	c.process.begin("Binlog Dump GTID", "")
	config := &c.server.config
	target := replica{connection: c}
	state, err := config.Pipeline.WaitForIdentity(ctx)
	if err == nil && config.PrepareReplica != nil {
		target.convertEvent, err = config.PrepareReplica(state, c.login.User)
	}
	if err == nil {
		failpoint.Trigger("before-binlog-dump")
		err = config.Binlog.Dump(ctx, command, target)
	}
	if _, isForReplica := sqlerror.As(err); isForReplica {
		return fatalError{err}
	}
	if err == nil && wire.WriteEnd(c.writer, c.login.Capabilities, wire.Completion{}) == nil {
		_ = c.writer.Flush() // The connection closes in either case.
	}
	c.close()
	return nil
}

func (s *session) listBinlogFiles(ctx context.Context) ([]binlogserver.FileInfo, error) {
	if err := s.server.config.Binlog.WaitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	if err := s.checkGlobalPrivilege(accounts.Super | accounts.ReplicationClient); err != nil {
		return nil, err
	}
	return s.server.config.Binlog.ListFiles()
}

func (s *session) showBinlogFiles(ctx context.Context, writer engine.ResultWriter) error {
	if _, err := s.listBinlogFiles(ctx); err != nil {
		return err
	}
	// A client may copy the listed files as the whole binlog.
	if err := s.server.config.Binlog.RestoreEarlierFiles(ctx); err != nil {
		return sqlerror.New(sqlerror.OptionPrevents, "The list would be incomplete: %v; ask another node", err)
	}
	files, err := s.server.config.Binlog.ListFiles()
	if err != nil {
		return err
	}
	rows := make([][]string, len(files))
	for index, file := range files {
		rows[index] = []string{file.Name, strconv.FormatInt(file.Size, 10), "No"}
	}
	return writeTable(writer, []column{newTextColumn("Log_name"), {name: "File_size", valueType: wire.TypeUint64}, newTextColumn("Encrypted")}, rows...)
}

func (s *session) showBinlogStatus(ctx context.Context, writer engine.ResultWriter) error {
	files, err := s.listBinlogFiles(ctx)
	if err != nil {
		return err
	}
	state := s.server.config.Binlog.GetState()
	last, executed := binlogserver.GetEndPosition(state, files[len(files)-1]), state.ExecutedGTIDSet()
	columns := []column{
		newTextColumn("File"), {name: "Position", valueType: wire.TypeUint64}, newTextColumn("Binlog_Do_DB"),
		newTextColumn("Binlog_Ignore_DB"), newTextColumn("Executed_Gtid_Set"),
	}
	return writeTable(writer, columns, []string{last.Name, strconv.FormatInt(last.Size, 10), "", "", executed.String()})
}

// replicaStatusColumns are those of MySQL 8.4.
const replicaStatusColumns = `Replica_IO_State Source_Host Source_User Source_Port Connect_Retry Source_Log_File Read_Source_Log_Pos Relay_Log_File Relay_Log_Pos
	Relay_Source_Log_File Replica_IO_Running Replica_SQL_Running Replicate_Do_DB Replicate_Ignore_DB Replicate_Do_Table
	Replicate_Ignore_Table Replicate_Wild_Do_Table Replicate_Wild_Ignore_Table Last_Errno Last_Error Skip_Counter Exec_Source_Log_Pos
	Relay_Log_Space Until_Condition Until_Log_File Until_Log_Pos Source_SSL_Allowed Source_SSL_CA_File Source_SSL_CA_Path Source_SSL_Cert
	Source_SSL_Cipher Source_SSL_Key Seconds_Behind_Source Source_SSL_Verify_Server_Cert Last_IO_Errno Last_IO_Error Last_SQL_Errno
	Last_SQL_Error Replicate_Ignore_Server_Ids Source_Server_Id Source_UUID Source_Info_File SQL_Delay SQL_Remaining_Delay
	Replica_SQL_Running_State Source_Retry_Count Source_Bind Last_IO_Error_Timestamp Last_SQL_Error_Timestamp Source_SSL_Crl
	Source_SSL_Crlpath Retrieved_Gtid_Set Executed_Gtid_Set Auto_Position Replicate_Rewrite_DB Channel_Name Source_TLS_Version
	Source_public_key_path Get_Source_public_key Network_Namespace`

// showReplicaStatus returns no row, by which proxies and frameworks recognize a server that accepts writes and has no lag.
func (s *session) showReplicaStatus(_ context.Context, writer engine.ResultWriter) error {
	if err := s.checkGlobalPrivilege(accounts.Super | accounts.ReplicationClient); err != nil {
		return err
	}
	var columns []column
	for name := range strings.FieldsSeq(replicaStatusColumns) {
		columns = append(columns, newTextColumn(name))
	}
	return writeTable(writer, columns)
}
