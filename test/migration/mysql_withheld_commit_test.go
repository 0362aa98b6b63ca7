//go:build mysql

package migration_test

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

// commitDuringHeartbeat makes the dump threads of MySQL 5.7 miss a commit. A replica that does not read its heartbeats holds
// the mutex of the binlog's end, for which first the commit waits, and then each dump thread whose heartbeat is due.
// If the host is too slow for that order, the commit is sent as usual.
func (k *takeover) commitDuringHeartbeat() {
	const insert = "INSERT INTO ticks VALUES ()"
	// Small segments and a small window keep both socket buffers small.
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			require.NoError(k.t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 256))
			require.NoError(k.t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1024))
		})
	}}
	replica, err := client.ConnectWithDialer(k.t.Context(), "tcp", k.sourceEndpoint.Address, k.sourceEndpoint.User, k.sourceEndpoint.Password, "", dialer.DialContext)
	require.NoError(k.t, err)
	_, err = replica.Execute("SET @master_binlog_checksum = 'NONE', @master_heartbeat_period = 1")
	require.NoError(k.t, err)
	k.execute(insert) // The next heartbeat is due a second after this commit.
	executed := readExecutedSet(k.t, k.source)
	replica.ResetSequence()
	require.NoError(k.t, replica.WritePacket(binlog.DumpRequest{ServerID: 77, GTIDSet: &executed}.AppendCommand(make([]byte, 4))))
	time.Sleep(700 * time.Millisecond)
	time.AfterFunc(time.Second, func() { _ = replica.Close() })
	k.execute(insert)
}

func TestCommitDuringAHeartbeatIsReceived(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MySQL57)
	k.execute("CREATE TABLE ticks (id INT PRIMARY KEY AUTO_INCREMENT)")
	k.follow()
	k.RunCLI("migrate", "verify")
	config := source.Config{Address: k.sourceEndpoint.Address, User: k.sourceEndpoint.User, Password: k.sourceEndpoint.Password, TLSMode: source.TLSDisabled}
	snapshot, err := source.OpenSnapshot(t.Context(), config, source.SnapshotOptions{ConnectionCount: 1})
	require.NoError(t, err)
	defer snapshot.Close()

	k.commitDuringHeartbeat()
	require.NoError(t, snapshot.ConfirmUnchanged(clustertest.NewContext(t), &catalog.Table{Database: database, Name: "ticks"}))
	k.waitUntilApplied()
	k.requireSameData()
}
