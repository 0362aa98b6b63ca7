//go:build mysql

package load_test

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
)

func testRenewedSnapshotsMatchTheirSet(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY)")
	snapshot, err := source.OpenSnapshot(f.ctx, f.config, source.SnapshotOptions{ConnectionCount: 4, ReceiveBufferBytes: 1 << 30})
	require.NoError(f.t, err)
	defer snapshot.Close()
	initial, gtidSet := snapshot.GTIDSet, snapshot.GTIDSet.Clone()
	stopWriters := f.startWriters(func(sequence int64) string { return fmt.Sprintf("INSERT INTO t VALUES (%d)", sequence) })
	defer stopWriters()
	for range 10 {
		received, err := snapshot.Renew(f.ctx)
		require.NoError(f.t, err)
		for transaction, err := received.Next(); err == nil; transaction, err = received.Next() {
			require.False(f.t, gtidSet.Contains(transaction.GTID))
			gtidSet.Add(transaction.GTID)
		}
		require.Equal(f.t, snapshot.GTIDSet.String(), gtidSet.String())
		for _, conn := range snapshot.Connections {
			row, err := conn.QueryRow(f.ctx, "SELECT COUNT(*) FROM "+f.database+".t", 1)
			require.NoError(f.t, err)
			require.Equal(f.t, fmt.Sprint(gtidSet.Subtract(initial).Count()), row[0])
			require.NoError(f.t, conn.ReleaseMetadataLocks(f.ctx))
		}
	}
	f.execute("CREATE TABLE added (id INT)")
	_, err = snapshot.Renew(f.ctx)
	require.ErrorIs(f.t, err, source.ErrDefinitionChanged)
}

func testLoadReceivesTheBinlogOnce(f *fixture) {
	const valueBytes, updateCount = 1 << 20, 5
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, filler LONGTEXT)", "CREATE DATABASE "+f.database+"_other",
		"CREATE TABLE "+f.database+"_other.t (filler LONGTEXT)")
	f.insertSeries("t", "n, REPEAT('x', 100)", 2000)
	initialBytes, limiter := f.readSentBytes(), rate.NewLimiter(2000, 100)
	wait := f.startLoad(f.ctx, load.Options{SnapshotAge: 300 * time.Millisecond, Throttle: limiter, ConnectionCount: 2})
	for range updateCount {
		f.waitUntilCopied(f.countCopiedRows() + 1)
		f.execute("UPDATE t SET filler = REVERSE(CONCAT(filler, id)) WHERE id < 10", fmt.Sprintf("INSERT INTO %s_other.t VALUES (REPEAT('x', %d))", f.database, valueBytes))
	}
	limiter.SetLimit(rate.Inf)
	require.NoError(f.t, wait())
	require.Positive(f.t, f.renewalCount.Load())
	f.requireEqual()
	require.Less(f.t, f.readSentBytes()-initialBytes, updateCount*valueBytes*3/2)
}

func (f *fixture) readSentBytes() (byteCount int) {
	require.NoError(f.t, f.pool.QueryRow("SHOW GLOBAL STATUS LIKE 'Bytes_sent'").Scan(new(string), &byteCount))
	return byteCount
}
