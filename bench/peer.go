package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/poll"
	"github.com/transload/transload/internal/sqlclient"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const (
	singlePeerName = "mysql"
	groupPeerName  = "group"
	// internalUser has no password. Servers use it among themselves, on loopback.
	internalUser = "replication"
	channel      = " FOR CHANNEL 'upstream'"
)

// serverOptions tune MySQL without weakening its durability: the redo log and the binlog are synced
// at every group commit, and the doublewrite buffer is on.
var serverOptions = []string{
	"--tls-version=", "--max-prepared-stmt-count=1000000", "--table-open-cache=16000", "--performance-schema-instrument=%=OFF",
	"--sync-binlog=1", "--innodb-flush-log-at-trx-commit=1", "--innodb-doublewrite=ON", "--innodb-use-native-aio=ON",
	"--innodb-log-buffer-size=128M", "--innodb-flush-method=O_DIRECT", "--innodb-io-capacity=2000", "--innodb-io-capacity-max=20000",
	// Pages are flushed only when the buffer pool or the redo log is under pressure.
	"--innodb-max-dirty-pages-pct-lwm=60", "--innodb-adaptive-flushing-lwm=40",
	// Dedicated log writers spin, which is wasteful when several servers share the cores.
	"--innodb-log-writer-threads=OFF",
	"--max-binlog-size=256M", "--binlog-cache-size=1M", "--binlog-transaction-dependency-history-size=100000",
	"--skip-replica-start", "--replica-parallel-workers=64", "--replica-preserve-commit-order=ON",
	"--replica-pending-jobs-size-max=1G", "--replica-checkpoint-group=8192",
	// Auto-positioning fetches a lost relay log again.
	"--sync-relay-log=0",
	"--report-host=127.0.0.1", "--plugin-load-add=mysql_clone.so",
}

var groupOptions = []string{
	"--plugin-load-add=group_replication.so",
	"--loose-group-replication-group-name=6d797371-6c2d-4065-8572-000000000001", "--loose-group-replication-start-on-boot=OFF",
	// The MYSQL stack uses the client port, and so stays on loopback.
	"--loose-group-replication-communication-stack=MYSQL", "--loose-group-replication-single-primary-mode=ON",
	"--loose-group-replication-paxos-single-leader=ON", "--loose-group-replication-preemptive-garbage-collection=ON",
	"--loose-group-replication-compression-threshold=0",
	// The default thresholds of flow control throttle short bursts.
	"--loose-group-replication-flow-control-applier-threshold=100000", "--loose-group-replication-flow-control-certifier-threshold=100000",
}

// launchServer starts a tuned server in directory, which may hold the data of an earlier one.
func (b *benchmark) launchServer(ctx context.Context, directory string, options ...string) (*mysqltest.Server, error) {
	sizes := []string{"--innodb-buffer-pool-size=" + b.bufferPoolSize, "--innodb-redo-log-capacity=" + b.redoLogCapacity}
	server, err := mysqltest.Launch(ctx, directory, slices.Concat(serverOptions, sizes, options)...)
	if err != nil {
		return nil, err
	}
	err = execute(ctx, server.Endpoint, "SET sql_log_bin = 0", "CREATE USER IF NOT EXISTS "+internalUser, "GRANT ALL ON *.* TO "+internalUser)
	if err != nil {
		server.Close()
		return nil, err
	}
	return server, nil
}

// peerTarget is one MySQL server, or the servers of a group. The group is formed when it is first
// needed, so that a load can fill one server and clone it.
type peerTarget struct {
	servers           []*mysqltest.Server
	directory         string
	isGroup, isFormed bool
}

func (b *benchmark) startPeer(ctx context.Context, nodeCount int, isGroup bool) (target, error) {
	directory, err := b.newDirectory()
	if err != nil {
		return nil, err
	}
	var options []string
	if isGroup {
		options = groupOptions
	}
	t := &peerTarget{servers: make([]*mysqltest.Server, nodeCount), directory: directory, isGroup: isGroup}
	var group errgroup.Group
	for i := range t.servers {
		group.Go(func() (err error) {
			t.servers[i], err = b.launchServer(ctx, filepath.Join(directory, strconv.Itoa(i)), options...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *peerTarget) close() {
	for _, server := range t.servers {
		if server != nil {
			server.Close()
		}
	}
	removeDirectory(t.directory)
}

func (t *peerTarget) listEndpoints(ctx context.Context) ([]sqlclient.Endpoint, error) {
	var endpoints []sqlclient.Endpoint
	for _, server := range t.servers {
		endpoints = append(endpoints, server.Endpoint)
	}
	return endpoints, t.formGroup(ctx)
}

func (t *peerTarget) formGroup(ctx context.Context) error {
	if !t.isGroup || t.isFormed {
		return nil
	}
	t.isFormed = true
	for i, server := range t.servers {
		err := execute(ctx, server.Endpoint,
			"SET GLOBAL group_replication_local_address = '"+server.Address+"'",
			"SET GLOBAL group_replication_group_seeds = '"+t.servers[0].Address+"'",
			"CHANGE REPLICATION SOURCE TO SOURCE_USER = '"+internalUser+"' FOR CHANNEL 'group_replication_recovery'",
			"SET GLOBAL group_replication_bootstrap_group = "+strconv.FormatBool(i == 0),
			"START GROUP_REPLICATION", "SET GLOBAL group_replication_bootstrap_group = OFF")
		if err != nil {
			return err
		}
	}
	pool := t.servers[0].Open("")
	defer pool.Close()
	return poll.WaitUntil(ctx, func() error {
		members, err := sqlclient.QueryColumn(ctx, pool, "SELECT MEMBER_ID FROM performance_schema.replication_group_members WHERE MEMBER_STATE = 'ONLINE'")
		if err == nil && len(members) < len(t.servers) {
			return fmt.Errorf("%d of %d members are online", len(members), len(t.servers))
		}
		return err
	})
}

// cloneServers doubles the copies in each step, because a donor serves one clone at a time.
func (t *peerTarget) cloneServers(ctx context.Context) error {
	// The recipient ends with this error, or drops the connection, because nothing supervises it.
	const restartFailed = 3707
	for copyCount := 1; copyCount < len(t.servers); copyCount *= 2 {
		var group errgroup.Group
		for i := copyCount; i < min(2*copyCount, len(t.servers)); i++ {
			donor, recipient := t.servers[i-copyCount], t.servers[i]
			group.Go(func() error {
				err := execute(ctx, recipient.Endpoint, "SET GLOBAL clone_valid_donor_list = '"+donor.Address+"'",
					fmt.Sprintf("CLONE INSTANCE FROM %s@'127.0.0.1':%d IDENTIFIED BY ''", internalUser, donor.Port))
				if number := sqlclient.GetErrorNumber(err); number != 0 && number != restartFailed {
					return err
				}
				return recipient.Restart(ctx)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (t *peerTarget) startTakeover(ctx context.Context, origin sqlclient.Endpoint, database string) error {
	if err := loadInParallel(ctx, origin, t.servers[0].Endpoint, database); err != nil {
		return err
	}
	return t.startReplication(ctx, origin)
}

func (t *peerTarget) startDumpLoad(ctx context.Context, origin sqlclient.Endpoint, _, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	command := newClientCommand(ctx, "mysql", t.servers[0])
	command.Stdin = file
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("mysql: %w: %s", err, output)
	}
	return t.startReplication(ctx, origin)
}

func newClientCommand(ctx context.Context, program string, server *mysqltest.Server, arguments ...string) *exec.Cmd {
	connection := []string{"--no-defaults", "--host=127.0.0.1", "--port=" + strconv.Itoa(server.Port), "--user=" + internalUser}
	return exec.CommandContext(ctx, mysqltest.GetProgramPath(program), append(connection, arguments...)...)
}

func (t *peerTarget) startReplication(ctx context.Context, origin sqlclient.Endpoint) error {
	if err := t.cloneServers(ctx); err != nil {
		return err
	}
	if err := t.formGroup(ctx); err != nil {
		return err
	}
	host, port, _ := strings.Cut(origin.Address, ":")
	return execute(ctx, t.servers[0].Endpoint, fmt.Sprintf("CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %s, SOURCE_USER = '%s', "+
		"SOURCE_AUTO_POSITION = 1, GTID_ONLY = 1, REQUIRE_ROW_FORMAT = 1", host, port, internalUser)+channel, "START REPLICA"+channel)
}

func (t *peerTarget) setFollowing(ctx context.Context, isFollowing bool) error {
	if isFollowing {
		return execute(ctx, t.servers[0].Endpoint, "START REPLICA"+channel)
	}
	return execute(ctx, t.servers[0].Endpoint, "STOP REPLICA"+channel)
}

func (t *peerTarget) checkFailure(ctx context.Context) error {
	pool := t.servers[0].Open("")
	defer pool.Close()
	messages, err := sqlclient.QueryColumn(ctx, pool,
		"SELECT LAST_ERROR_MESSAGE FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0 UNION "+
			"SELECT LAST_ERROR_MESSAGE FROM performance_schema.replication_connection_status WHERE LAST_ERROR_NUMBER <> 0")
	if err == nil && len(messages) > 0 {
		return errors.New(messages[0])
	}
	return err
}
