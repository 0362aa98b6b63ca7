package harness

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const (
	SinglePeerName   = "mysql"
	ReplicasPeerName = "replicas"
	ClonePeerName    = "clone"
	GroupPeerName    = "group"
	channel          = " FOR CHANNEL 'upstream'"
)

var PeerNames = []string{SinglePeerName, ReplicasPeerName, ClonePeerName, GroupPeerName}

// peerTarget is one MySQL server, several independent replicas of the source, or the servers of a
// group. The group is formed when it is first needed, so that a load can fill one server and clone it.
type peerTarget struct {
	endpoints []sqlclient.Endpoint
	// servers is empty if the endpoints were already running.
	servers           []*mysqltest.Server
	directory         string
	isGroup, isFormed bool
	// clonesSource makes the first server copy the source's files instead of its rows.
	clonesSource bool
}

func (b *Benchmark) startPeer(ctx context.Context, name string) (Target, error) {
	directory, err := b.NewDirectory()
	if err != nil {
		return nil, err
	}
	nodeCount := b.NodeCount
	var options []string
	switch name {
	case SinglePeerName:
		nodeCount = 1
	case GroupPeerName:
		options = groupOptions
	}
	t := &peerTarget{servers: make([]*mysqltest.Server, nodeCount), directory: directory, isGroup: name == GroupPeerName, clonesSource: name == ClonePeerName}
	var group errgroup.Group
	for i := range t.servers {
		group.Go(func() (err error) {
			t.servers[i], err = b.LaunchServer(ctx, filepath.Join(directory, strconv.Itoa(i)), options...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Close()
		return nil, err
	}
	for _, server := range t.servers {
		t.endpoints = append(t.endpoints, server.Endpoint)
	}
	return t, nil
}

func (t *peerTarget) Close() {
	for _, server := range t.servers {
		if server != nil {
			server.Close()
		}
	}
	RemoveDirectory(t.directory)
}

func (t *peerTarget) ListEndpoints(ctx context.Context) ([]sqlclient.Endpoint, error) {
	return t.endpoints, t.formGroup(ctx)
}

// listReplicas returns the servers that read the source's binlog.
func (t *peerTarget) listReplicas() []sqlclient.Endpoint {
	if t.isGroup {
		return t.endpoints[:1]
	}
	return t.endpoints
}

func (t *peerTarget) executeOnReplicas(ctx context.Context, statements ...string) error {
	var group errgroup.Group
	for _, replica := range t.listReplicas() {
		group.Go(func() error { return Execute(ctx, replica, statements...) })
	}
	return group.Wait()
}

func formatSourceAccount(endpoint sqlclient.Endpoint) string {
	return "SOURCE_USER = " + catalog.QuoteString(endpoint.User) + ", SOURCE_PASSWORD = " + catalog.QuoteString(endpoint.Password)
}

func (t *peerTarget) formGroup(ctx context.Context) error {
	if !t.isGroup || t.isFormed {
		return nil
	}
	t.isFormed = true
	for i, endpoint := range t.endpoints {
		err := Execute(ctx, endpoint,
			"SET GLOBAL group_replication_local_address = "+catalog.QuoteString(endpoint.Address),
			"SET GLOBAL group_replication_group_seeds = "+catalog.QuoteString(t.endpoints[0].Address),
			"CHANGE REPLICATION SOURCE TO "+formatSourceAccount(endpoint)+" FOR CHANNEL 'group_replication_recovery'",
			"SET GLOBAL group_replication_bootstrap_group = "+strconv.FormatBool(i == 0),
			"START GROUP_REPLICATION", "SET GLOBAL group_replication_bootstrap_group = OFF")
		if err != nil {
			return err
		}
	}
	return waitForRows(ctx, t.endpoints[0], len(t.endpoints),
		"SELECT MEMBER_ID FROM performance_schema.replication_group_members WHERE MEMBER_STATE = 'ONLINE'")
}

func waitForRows(ctx context.Context, endpoint sqlclient.Endpoint, expectedCount int, query string) error {
	pool := endpoint.Open("")
	defer pool.Close()
	return poll.WaitUntil(ctx, func() error {
		rows, err := sqlclient.QueryColumn(ctx, pool, query)
		if err == nil && len(rows) < expectedCount {
			return fmt.Errorf("%s: expected %d rows, actual %d", query, expectedCount, len(rows))
		}
		return err
	})
}

// cloneServers doubles the copies in each step, because a donor serves one clone at a time.
func (t *peerTarget) cloneServers(ctx context.Context) error {
	for copyCount := 1; copyCount < len(t.endpoints); copyCount *= 2 {
		var group errgroup.Group
		for i := copyCount; i < min(2*copyCount, len(t.endpoints)); i++ {
			group.Go(func() error { return t.cloneServer(ctx, t.endpoints[i-copyCount], i) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (t *peerTarget) cloneServer(ctx context.Context, donor sqlclient.Endpoint, recipientIndex int) error {
	// A recipient that nothing supervises ends with this error, or drops the connection.
	const restartFailed = 3707
	recipient := t.endpoints[recipientIndex]
	host, port, _ := strings.Cut(donor.Address, ":")
	err := Execute(ctx, recipient, "SET GLOBAL clone_valid_donor_list = "+catalog.QuoteString(donor.Address),
		fmt.Sprintf("CLONE INSTANCE FROM %s@%s:%s IDENTIFIED BY %s", donor.User, catalog.QuoteString(host), port, catalog.QuoteString(donor.Password)))
	if number := sqlclient.GetErrorNumber(err); number != 0 && number != restartFailed {
		return err
	}
	if len(t.servers) > 0 {
		return t.servers[recipientIndex].Restart(ctx)
	}
	return waitForRows(ctx, recipient, 1, "SELECT ID FROM performance_schema.clone_status WHERE STATE = 'Completed'")
}

func (t *peerTarget) StartTakeover(ctx context.Context, origin sqlclient.Endpoint, database string) error {
	startTime := time.Now()
	var err error
	if t.clonesSource {
		err = t.cloneServer(ctx, origin, 0)
	} else {
		err = loadInParallel(ctx, origin, t.endpoints[0], database)
	}
	if err != nil {
		return err
	}
	log.Printf("the first server loaded in %.1f s", time.Since(startTime).Seconds())
	return t.startReplication(ctx, origin)
}

func (t *peerTarget) StartDumpLoad(ctx context.Context, origin sqlclient.Endpoint, _, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	command := NewClientCommand(ctx, "mysql", t.endpoints[0])
	command.Stdin = file
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("mysql: %w: %s", err, output)
	}
	return t.startReplication(ctx, origin)
}

func NewClientCommand(ctx context.Context, program string, endpoint sqlclient.Endpoint, arguments ...string) *exec.Cmd {
	host, port, _ := strings.Cut(endpoint.Address, ":")
	connection := []string{"--no-defaults", "--host=" + host, "--port=" + port, "--user=" + endpoint.User, "--get-server-public-key"}
	command := exec.CommandContext(ctx, mysqltest.GetProgramPath(program), append(connection, arguments...)...)
	command.Env = append(os.Environ(), "MYSQL_PWD="+endpoint.Password)
	return command
}

func (t *peerTarget) startReplication(ctx context.Context, origin sqlclient.Endpoint) error {
	if err := t.cloneServers(ctx); err != nil {
		return err
	}
	if err := t.formGroup(ctx); err != nil {
		return err
	}
	host, port, _ := strings.Cut(origin.Address, ":")
	return t.executeOnReplicas(ctx, fmt.Sprintf("CHANGE REPLICATION SOURCE TO SOURCE_HOST = %s, SOURCE_PORT = %s, %s, GET_SOURCE_PUBLIC_KEY = 1, "+
		"SOURCE_AUTO_POSITION = 1, GTID_ONLY = 1, REQUIRE_ROW_FORMAT = 1", catalog.QuoteString(host), port, formatSourceAccount(origin))+channel, "START REPLICA"+channel)
}

func (t *peerTarget) SetFollowing(ctx context.Context, isFollowing bool) error {
	if isFollowing {
		return t.executeOnReplicas(ctx, "START REPLICA"+channel)
	}
	return t.executeOnReplicas(ctx, "STOP REPLICA"+channel)
}

func (t *peerTarget) checkFailure(ctx context.Context) error {
	for _, replica := range t.listReplicas() {
		pool := replica.Open("")
		defer pool.Close()
		messages, err := sqlclient.QueryColumn(ctx, pool,
			"SELECT LAST_ERROR_MESSAGE FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0 UNION "+
				"SELECT LAST_ERROR_MESSAGE FROM performance_schema.replication_connection_status WHERE LAST_ERROR_NUMBER <> 0")
		if err != nil {
			return err
		}
		if len(messages) > 0 {
			return errors.New(messages[0])
		}
	}
	return nil
}
