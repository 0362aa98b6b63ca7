//go:build mysql

package source

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/proxy"
)

func TestCompression(t *testing.T) {
	ctx, server := t.Context(), mysqltest.Start(t)
	config, err := ParseURL(server.FormatURL() + "?compression=zstd&ssl-mode=required")
	require.NoError(t, err)
	plain, err := Connect(ctx, config)
	require.NoError(t, err)
	defer plain.Close()
	require.NoError(t, plain.Execute(ctx, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, content LONGBLOB)"))
	start, err := plain.ReadExecutedGTIDSet(ctx)
	require.NoError(t, err)
	// The sizes are those of a stored frame, of the read buffer, and of a packet that is followed by an empty one.
	sizes := []int{0, 10, 20_000, readBufferSize - 4, readBufferSize, 1<<24 - 5, 20 << 20}
	for id, size := range sizes {
		require.NoError(t, plain.Execute(ctx, fmt.Sprintf("INSERT INTO d.t VALUES (%d, LEFT(REPEAT(RANDOM_BYTES(1000), %d), %d))", id, size/1000+1, size)))
	}
	digests, err := plain.Query(ctx, "SELECT SHA2(content, 256) FROM d.t ORDER BY id")
	require.NoError(t, err)
	requireContent := func(conn *Conn) {
		var actual [][]string
		require.NoError(t, conn.VisitRows(ctx, "SELECT content FROM d.t ORDER BY id", func(cells [][]byte) error {
			digest := sha256.Sum256(cells[0])
			actual = append(actual, []string{hex.EncodeToString(digest[:])})
			return nil
		}))
		require.Equal(t, digests, actual)
	}
	requireAlgorithm := func(expected string) {
		snapshot, err := OpenSnapshot(ctx, config, SnapshotOptions{ConnectionCount: 1})
		require.NoError(t, err)
		defer snapshot.Close()
		row, err := snapshot.Connections[0].QueryRow(ctx, "SHOW SESSION STATUS LIKE 'Compression_algorithm'", 2)
		require.NoError(t, err)
		require.Equal(t, expected, row[1])
		require.EqualValues(t, 1146, GetErrorNumber(snapshot.Connections[0].Execute(ctx, "TABLE d.absent")))
		requireContent(snapshot.Connections[0])
	}
	requireAlgorithm("zstd")

	// Without its cache of passwords, the source authenticates in full.
	for _, mode := range []string{"required", "disabled"} {
		require.NoError(t, plain.Execute(ctx, "FLUSH LOCAL PRIVILEGES"))
		modeConfig, err := ParseURL(server.FormatURL() + "?ssl-mode=" + mode)
		require.NoError(t, err)
		conn, err := connect(ctx, modeConfig, true)
		require.NoError(t, err)
		defer conn.Close()
		status, err := conn.Query(ctx, "SHOW SESSION STATUS WHERE Variable_name IN ('Compression_level', 'Ssl_cipher')")
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(compressionLevel), status[0][1])
		require.Equal(t, mode == "required", status[1][1] != "")
	}
	verifying, err := ParseURL(server.FormatURL() + "?ssl-mode=verify-identity")
	require.NoError(t, err)
	_, err = connect(ctx, verifying, true)
	require.ErrorContains(t, err, "add ssl-mode=verify-ca")

	stream, err := OpenBinlogStream(ctx, config, start)
	require.NoError(t, err)
	defer stream.Close()
	for _, size := range sizes {
		transaction, err := stream.Next()
		for err == nil && transaction.Kind == binlog.KindHeartbeat {
			transaction, err = stream.Next()
		}
		require.NoError(t, err)
		require.InDelta(t, size, transaction.Size, 15)
	}
	heartbeat, err := stream.Next()
	require.NoError(t, err)
	require.Equal(t, binlog.KindHeartbeat, heartbeat.Kind)

	require.NoError(t, plain.Execute(ctx, "SET GLOBAL protocol_compression_algorithms = 'zlib,uncompressed'"))
	requireAlgorithm("")

	// The proxy passes at most 64 KiB for each delay.
	link, err := proxy.Start(config.Address)
	require.NoError(t, err)
	defer link.Close()
	link.SetCondition(proxy.FromTarget, proxy.Condition{Delay: 2 * time.Millisecond})
	config.Address = link.Address()
	slow, err := Connect(ctx, config)
	require.NoError(t, err)
	defer slow.Close()
	rate, err := slow.measureLinkRate(ctx)
	require.NoError(t, err)
	require.Positive(t, rate)
	require.Less(t, rate, streamCompressionThreshold)

	require.NoError(t, plain.Execute(ctx, "SET GLOBAL protocol_compression_algorithms = DEFAULT"))
	requireCompressionFollowsTheLink(t, config)
}

// requireCompressionFollowsTheLink needs a slow link to the server of TestCompression.
func requireCompressionFollowsTheLink(t *testing.T, config Config) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config.Compression = CompressionAuto
	snapshot := &Snapshot{config: config, usage: getUsage(config), options: SnapshotOptions{ConnectionCount: 8, AdaptsCompression: true}}
	defer snapshot.Close()
	snapshot.usage.link.rate, snapshot.usage.link.expiryTime = watcherCompressionThreshold, time.Now().Add(linkRateLifetime)
	require.NoError(t, snapshot.open(ctx))
	go snapshot.monitorLink(ctx)
	readUntilShare := func(expected float64, rowDelay time.Duration) {
		query := ReadQuery{Table: &catalog.Table{Name: "t", Primary: &catalog.Index{}}, Text: "REPEAT('x', 20000) FROM " + FormatSequence(20) + " AS a", HasTimeLimit: true}
		for snapshot.usage.link.getCompressedShare() != expected {
			_, err := snapshot.Read(ctx, snapshot.Connections[0], query, func([][]byte) error { return poll.Sleep(ctx, rowDelay) })
			require.NoError(t, err)
		}
	}
	conn := snapshot.Connections[0]
	require.Same(t, conn, conn.SelectTransport())
	readUntilShare(1, 0)
	compressedConnection := conn.SelectTransport()
	require.NotSame(t, conn, compressedConnection)
	require.NoError(t, snapshot.watcher.useControl(func(control *Conn) error { return control.Execute(ctx, "DELETE FROM d.t WHERE id = 0") }))
	row, err := compressedConnection.QueryRow(ctx, "SELECT MIN(id) FROM d.t", 1)
	require.NoError(t, err)
	require.Equal(t, "0", row[0])
	require.NoError(t, compressedConnection.Execute(ctx, "SELECT REPEAT('x', 4000) FROM "+FormatSequence(20)+" AS a"))
	require.Greater(t, cap(compressedConnection.client.Conn.Conn.(*compressedSocket).decoded), 64<<10, "a frame has the size of the source's buffer")
	readUntilShare(0, 10*time.Millisecond)
}

// A proxy that speaks the protocol shows the server's variables, and has capabilities of its own.
func TestCompressionNeedsTheCapabilityOfTheHandshake(t *testing.T) {
	config, err := ParseURL(mysqltest.Start(t).FormatURL())
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	server, err := net.Dial("tcp", config.Address)
	require.NoError(t, err)
	defer server.Close()
	// relay clears the flag in the first packet. findFlags returns the index of the last byte of its capabilities.
	relay := func(output, input net.Conn, findFlags func(packet []byte) int) {
		defer output.Close()
		packet := make([]byte, 4096)
		if size, err := input.Read(packet); err == nil {
			packet[findFlags(packet)] &^= byte(mysql.CLIENT_ZSTD_COMPRESSION_ALGORITHM >> 24)
			_, _ = io.Copy(output, io.MultiReader(bytes.NewReader(packet[:size]), input))
		}
	}
	go func() {
		if client, err := listener.Accept(); err == nil {
			go relay(server, client, func([]byte) int { return 7 })
			relay(client, server, func(greeting []byte) int { return 5 + bytes.IndexByte(greeting[5:], 0) + 20 })
		}
	}()

	config.Address = listener.Addr().String()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	conn, err := connect(ctx, config, true)
	require.NoError(t, err)
	defer conn.Close()
	row, err := conn.QueryRow(ctx, "SHOW SESSION STATUS LIKE 'Compression'", 2)
	require.NoError(t, err)
	require.Equal(t, "OFF", row[1])
}
