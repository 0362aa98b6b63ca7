package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
)

// unthrottledLabel names a system that reads the source at full speed.
const unthrottledLabel = "unthrottled"

type transloadTarget struct {
	endpoints     []sqlclient.Endpoint
	admin         *admin.Client
	isUnthrottled bool
	// These are zero if the endpoints were already running.
	cluster     *localcluster.Cluster
	reservation *ports.Reservation
	directory   string
	relays      []net.Listener
	// killedUsage is that of the processes that crashLeaderInLoad has killed.
	killedUsage clusterUsage
}

func (b *benchmark) startTransload(ctx context.Context, label, binaryPath string) (target, error) {
	directory, err := b.newDirectory()
	if err != nil {
		return nil, err
	}
	reservation, err := ports.ReserveBlock()
	if err != nil {
		return nil, err
	}
	launcher := localcluster.Launcher{Executable: binaryPath, Password: "benchmark-password"}
	layout := localcluster.Layout{NodeCount: b.nodeCount, BasePort: reservation.First}
	cluster := launcher.NewCluster(directory, layout, append(b.listMemoryArguments(), b.nodeArguments...)...)
	t := &transloadTarget{
		endpoints: cluster.Endpoints(), admin: cluster.Admin(), isUnthrottled: label == unthrottledLabel,
		cluster: cluster, reservation: reservation, directory: directory,
	}
	if err = t.delayLinks(b.linkRoundTrip); err == nil {
		err = t.cluster.Up(ctx)
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *transloadTarget) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := t.cluster.Kill(ctx); err != nil {
		log.Print(err)
	}
	for _, relay := range t.relays {
		relay.Close()
	}
	t.reservation.Release()
	removeDirectory(t.directory)
}

func (t *transloadTarget) listEndpoints(ctx context.Context) ([]sqlclient.Endpoint, error) {
	status, err := t.admin.WaitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	leaderIndex := slices.IndexFunc(t.endpoints, func(endpoint sqlclient.Endpoint) bool { return endpoint.Address == status.Leader })
	if leaderIndex < 0 {
		return nil, fmt.Errorf("leader %s is not among the given addresses", status.Leader)
	}
	return slices.Concat(t.endpoints[leaderIndex:], t.endpoints[:leaderIndex]), nil
}

func (t *transloadTarget) startTakeover(ctx context.Context, origin sqlclient.Endpoint, database string) error {
	return t.startDumpLoad(ctx, origin, database, "")
}

func (t *transloadTarget) startDumpLoad(ctx context.Context, origin sqlclient.Endpoint, database, path string) error {
	request := migration.StartRequest{SourceURL: formatSourceURL(origin), Databases: []string{database}, DumpPath: path}
	if t.isUnthrottled {
		request.SourceURL += "&health-throttle=off"
	}
	_, err := admin.StartMigration.Call(ctx, t.admin, request)
	return err
}

func (t *transloadTarget) setFollowing(ctx context.Context, isFollowing bool) (err error) {
	if isFollowing {
		_, err = admin.ResumeMigration.Call(ctx, t.admin, migration.ResumeRequest{})
	} else {
		_, err = admin.PauseMigration.Call(ctx, t.admin, admin.Empty{})
	}
	return err
}

func (t *transloadTarget) checkFailure(ctx context.Context) error {
	if t.cluster != nil {
		for _, node := range t.cluster.Nodes {
			if pid, err := node.FindPID(); err == nil && pid == 0 {
				return fmt.Errorf("node %s exited:\n%s", node.Address, node.ReadLogTail())
			}
		}
	}
	status, err := t.admin.WaitForLeader(ctx)
	if err == nil && status.Migration.Failure != "" {
		return errors.New(status.Migration.Failure)
	}
	return err
}

func (t *transloadTarget) verifyAgainst(ctx context.Context, _ sqlclient.Endpoint, _ string) error {
	report, err := admin.VerifyMigration.Call(ctx, t.admin, comparison.NewVerifyRequest())
	if err == nil && !report.IsEqual {
		return errors.New(strings.Join(report.ListDifferences(), "\n"))
	}
	return err
}

// waitForMigration returns once the migration's status satisfies isReached, or the migration has failed.
func (t *transloadTarget) waitForMigration(ctx context.Context, isReached func(migration.Status) bool) error {
	for {
		status, err := t.admin.WaitForLeader(ctx)
		if err != nil {
			return err
		}
		if status.Migration.Failure != "" {
			return errors.New(status.Migration.Failure)
		}
		if isReached(status.Migration) {
			return nil
		}
		if err := poll.Sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
}

// waitForLoad returns once the leader has read copiedBytes, or has ended the load.
func (t *transloadTarget) waitForLoad(ctx context.Context, copiedBytes int64) error {
	return t.waitForMigration(ctx, func(status migration.Status) bool {
		return status.Phase != migration.PhaseLoading || (status.Load != nil && max(status.Load.CopiedBytes, status.Load.ReadBytes) >= copiedBytes)
	})
}

// crashLeaderInLoad kills and restarts the leader after waitForLoad.
func (t *transloadTarget) crashLeaderInLoad(ctx context.Context, copiedBytes int64) error {
	if err := t.waitForLoad(ctx, copiedBytes); err != nil {
		return err
	}
	return t.crashLeader(ctx)
}

// killFollower kills the node after the leader.
func (t *transloadTarget) killFollower(ctx context.Context) (*localcluster.Process, error) {
	leader, err := t.cluster.WaitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	nodes := t.cluster.Nodes
	if len(nodes) < 3 {
		return nil, fmt.Errorf("--nodes is %d; the loss of a follower needs at least 3", len(nodes))
	}
	follower := nodes[(slices.Index(nodes, leader)+1)%len(nodes)]
	return follower, follower.Kill(ctx)
}

// crashLeader kills and restarts the leader.
func (t *transloadTarget) crashLeader(ctx context.Context) error {
	leader, err := t.cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(t.killedUsage.addNode(leader), leader.Kill(ctx)); err != nil {
		return err
	}
	return leader.Start(ctx)
}

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// readPeakMegabytes returns the largest resident memory that any node has had.
func (t *transloadTarget) readPeakMegabytes() (float64, error) {
	var peak float64
	for _, node := range t.cluster.Nodes {
		pid, err := node.FindPID()
		if err != nil {
			return 0, err
		}
		megabytes, err := readProcessPeakMegabytes(pid)
		if err != nil {
			return 0, err
		}
		peak = max(peak, megabytes)
	}
	return peak, nil
}

func readProcessPeakMegabytes(pid int) (float64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0, err
	}
	match := peakMemoryPattern.FindSubmatch(status)
	if match == nil {
		return 0, fmt.Errorf("process %d reports no VmHWM", pid)
	}
	kibibytes, err := strconv.ParseFloat(string(match[1]), 64)
	return kibibytes * 1024 / 1e6, err
}
