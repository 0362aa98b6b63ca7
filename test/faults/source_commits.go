package faults

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/go-mysql-org/go-mysql/replication"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/test/faults/history"
)

// readSourceCommits returns the commit order of a fenced source. It decodes the binlog with go-mysql,
// independently of Transload's decoder.
func readSourceCommits(ctx context.Context, source sqlclient.Endpoint, isMariaDB bool, firstTransactionID int64) ([]history.SourceCommit, error) {
	pool := source.Open("")
	defer pool.Close()
	flavor, query := mysql.MySQLFlavor, "SELECT @@global.gtid_executed UNION ALL SELECT @@server_uuid"
	if isMariaDB { // The source commits in its domain 0.
		flavor, query = mysql.MariaDBFlavor, "SELECT @@global.gtid_binlog_pos UNION ALL SELECT '6d617269-6164-6200-0000-000000000000'"
	}
	values, err := sqlclient.QueryColumn(ctx, pool, query)
	if err != nil {
		return nil, err
	}
	serverUUID := values[1]
	executed, err := mysql.ParseGTIDSet(flavor, values[0])
	if err != nil {
		return nil, err
	}
	host, portText, _ := net.SplitHostPort(source.Address)
	port, _ := strconv.ParseUint(portText, 10, 16)
	syncer := replication.NewBinlogSyncer(replication.BinlogSyncerConfig{
		Flavor: flavor, ServerID: 4242, Host: host, Port: uint16(port), User: source.User, Password: source.Password,
		DisableRetrySync: true, VerifyChecksum: true, Logger: slog.New(slog.DiscardHandler),
	})
	defer syncer.Close()
	emptySet, _ := mysql.ParseGTIDSet(flavor, "")
	stream, err := syncer.StartSyncGTID(emptySet)
	if err != nil {
		return nil, err
	}
	var commits []history.SourceCommit
	for isComplete := false; !isComplete; {
		event, err := stream.GetEvent(ctx)
		if err != nil {
			return nil, fmt.Errorf("read the source's binlog: %w", err)
		}
		switch body := event.Event.(type) {
		case *replication.GTIDEvent:
			next, err := body.GTIDNext()
			if err != nil {
				return nil, err
			}
			commits = append(commits, history.SourceCommit{GTID: next.String()})
		case *replication.MariadbGTIDEvent:
			commits = append(commits, history.SourceCommit{})
			if body.GTID.DomainID == 0 {
				commits[len(commits)-1].GTID = fmt.Sprint(serverUUID, ":", body.GTID.SequenceNumber)
			}
		case *replication.RowsEvent:
			if id, _ := body.Rows[0][0].(int64); string(body.Table.Table) == "tracking_events" && id >= firstTransactionID {
				commits[len(commits)-1].TransactionID = id
			}
		case *replication.XIDEvent:
			isComplete = body.GSet.Contain(executed)
		case *replication.QueryEvent:
			isComplete = string(body.Query) != "BEGIN" && body.GSet.Contain(executed)
		}
	}
	// The others came from the cluster, through the reverse stream.
	return slices.DeleteFunc(commits, func(commit history.SourceCommit) bool { return !strings.HasPrefix(commit.GTID, serverUUID) }), nil
}
