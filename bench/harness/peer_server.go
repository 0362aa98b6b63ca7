package harness

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/testenv/mysqltest"
)

// serverOptions tune MySQL without weakening its durability: the redo log and the binlog are synced
// at every group commit, and the doublewrite buffer is on.
var serverOptions = []string{
	"--tls-version=", "--max-prepared-stmt-count=1000000", "--table-open-cache=16000", "--performance-schema-instrument=%=OFF",
	"--sync-binlog=1", "--innodb-flush-log-at-trx-commit=1", "--innodb-doublewrite=ON", "--innodb-use-native-aio=ON",
	"--innodb-log-buffer-size=128M", "--innodb-flush-method=O_DIRECT", "--innodb-io-capacity=2000", "--innodb-io-capacity-max=20000",
	// Pages are flushed only when the buffer pool or the redo log is under pressure.
	"--innodb-max-dirty-pages-pct-lwm=60", "--innodb-adaptive-flushing-lwm=40",
	// A restart loads the whole buffer pool again.
	"--innodb-buffer-pool-dump-pct=100",
	// Dedicated log writers spin, which is wasteful when several servers share the cores.
	"--innodb-log-writer-threads=OFF",
	"--max-binlog-size=256M", "--binlog-cache-size=1M", "--binlog-transaction-dependency-history-size=100000",
	"--skip-replica-start", "--replica-parallel-workers=64", "--replica-preserve-commit-order=ON",
	"--replica-pending-jobs-size-max=1G", "--replica-checkpoint-group=8192",
	// Auto-positioning fetches a lost relay log again.
	"--sync-relay-log=0",
	// Automatic tuning adds a clone thread only every five seconds.
	"--plugin-load-add=mysql_clone.so", "--loose-clone-autotune-concurrency=OFF", "--loose-clone-max-concurrency=8",
}

var groupOptions = []string{
	"--plugin-load-add=group_replication.so",
	"--loose-group-replication-group-name=6d797371-6c2d-4065-8572-000000000001", "--loose-group-replication-start-on-boot=OFF",
	// The MYSQL stack uses the client port, and so opens no other.
	"--loose-group-replication-communication-stack=MYSQL", "--loose-group-replication-single-primary-mode=ON",
	"--loose-group-replication-paxos-single-leader=ON", "--loose-group-replication-preemptive-garbage-collection=ON",
	"--loose-group-replication-compression-threshold=0", "--loose-group-replication-recovery-get-public-key=ON",
	// The default thresholds of flow control throttle short bursts.
	"--loose-group-replication-flow-control-applier-threshold=100000", "--loose-group-replication-flow-control-certifier-threshold=100000",
}

// smallMemoryOptions leave most of a limited memory to the buffer pool.
var smallMemoryOptions = []string{
	"--performance-schema=OFF", "--innodb-log-buffer-size=16M", "--binlog-cache-size=64K", "--replica-parallel-workers=16",
	"--replica-checkpoint-group=512", "--loose-group-replication-message-cache-size=128M",
}

func (s Settings) listServerOptions(options ...string) []string {
	sizes := []string{"--innodb-buffer-pool-size=" + s.bufferPoolSize, "--innodb-redo-log-capacity=" + s.redoLogCapacity}
	if s.NodeMebibytes > 0 {
		sizes = append(sizes, smallMemoryOptions...)
	}
	return slices.Concat(serverOptions, sizes, options)
}

// LaunchServer starts a tuned server in directory, which may hold the data of an earlier one.
func (b *Benchmark) LaunchServer(ctx context.Context, directory string, options ...string) (*mysqltest.Server, error) {
	if slices.Contains(options, mysqltest.MariaDB) {
		return mysqltest.Launch(ctx, directory, append([]string{"--innodb-buffer-pool-size=" + b.bufferPoolSize, "--innodb-log-file-size=" + b.redoLogCapacity,
			"--max-binlog-size=256M", "--binlog-cache-size=1M", "--character-set-server=utf8mb4"}, options...)...)
	}
	return mysqltest.Launch(ctx, directory, append(b.listServerOptions(options...), "--report-host=127.0.0.1")...)
}
