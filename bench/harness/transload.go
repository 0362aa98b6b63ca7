package harness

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

type TransloadTarget struct {
	Endpoints     []sqlclient.Endpoint
	Admin         *admin.Client
	isUnthrottled bool
	// These are zero if the endpoints were already running.
	Cluster     *localcluster.Cluster
	reservation *ports.Reservation
	directory   string
	relays      []net.Listener
	// killedUsage is that of the processes that crashLeaderInLoad has killed.
	killedUsage clusterUsage
}

func (b *Benchmark) startTransload(ctx context.Context, label, binaryPath string) (Target, error) {
	directory, err := b.NewDirectory()
	if err != nil {
		return nil, err
	}
	reservation, err := ports.ReserveBlock()
	if err != nil {
		return nil, err
	}
	launcher := localcluster.Launcher{Executable: binaryPath, Password: "benchmark-password"}
	layout := localcluster.Layout{NodeCount: b.NodeCount, BasePort: reservation.First}
	cluster := launcher.NewCluster(directory, layout, append(b.ListMemoryArguments(), b.NodeArguments...)...)
	t := &TransloadTarget{
		Endpoints: cluster.Endpoints(), Admin: cluster.Admin(), isUnthrottled: label == unthrottledLabel,
		Cluster: cluster, reservation: reservation, directory: directory,
	}
	if err = t.delayLinks(b.LinkRoundTrip); err == nil {
		err = t.Cluster.Up(ctx)
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

func (t *TransloadTarget) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := t.Cluster.Kill(ctx); err != nil {
		log.Print(err)
	}
	for _, relay := range t.relays {
		relay.Close()
	}
	t.reservation.Release()
	RemoveDirectory(t.directory)
}

func (t *TransloadTarget) ListEndpoints(ctx context.Context) ([]sqlclient.Endpoint, error) {
	status, err := t.Admin.WaitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	leaderIndex := slices.IndexFunc(t.Endpoints, func(endpoint sqlclient.Endpoint) bool { return endpoint.Address == status.Leader })
	if leaderIndex < 0 {
		return nil, fmt.Errorf("leader %s is not among the given addresses", status.Leader)
	}
	return slices.Concat(t.Endpoints[leaderIndex:], t.Endpoints[:leaderIndex]), nil
}

func (t *TransloadTarget) StartTakeover(ctx context.Context, origin sqlclient.Endpoint, database string) error {
	return t.StartDumpLoad(ctx, origin, database, "")
}

func (t *TransloadTarget) StartDumpLoad(ctx context.Context, origin sqlclient.Endpoint, database, path string) error {
	request := migration.StartRequest{SourceURL: formatSourceURL(origin), Databases: []string{database}, DumpPath: path}
	if t.isUnthrottled {
		request.SourceURL += "&health-throttle=off"
	}
	_, err := admin.StartMigration.Call(ctx, t.Admin, request)
	return err
}

// EstimateTakeover returns the seconds that `migrate check` expects.
func (t *TransloadTarget) EstimateTakeover(ctx context.Context, origin sqlclient.Endpoint, database string) (float64, error) {
	report, err := admin.CheckMigration.Call(ctx, t.Admin, migration.StartRequest{SourceURL: formatSourceURL(origin), Databases: []string{database}})
	if err != nil {
		return 0, err
	}
	return report.EstimatedSeconds, nil
}

func (t *TransloadTarget) SetFollowing(ctx context.Context, isFollowing bool) (err error) {
	if isFollowing {
		_, err = admin.ResumeMigration.Call(ctx, t.Admin, migration.ResumeRequest{})
	} else {
		_, err = admin.PauseMigration.Call(ctx, t.Admin, admin.Empty{})
	}
	return err
}

func (t *TransloadTarget) checkFailure(ctx context.Context) error {
	if t.Cluster != nil {
		for _, node := range t.Cluster.Nodes {
			if pid, err := node.FindPID(); err == nil && pid == 0 {
				return fmt.Errorf("node %s exited:\n%s", node.Address, node.ReadLogTail())
			}
		}
	}
	status, err := t.Admin.WaitForLeader(ctx)
	if err == nil && status.Migration.Failure != "" {
		return errors.New(status.Migration.Failure)
	}
	return err
}

func (t *TransloadTarget) VerifyAgainst(ctx context.Context, _ sqlclient.Endpoint, _ string) error {
	report, err := admin.VerifyMigration.Call(ctx, t.Admin, comparison.NewVerifyRequest())
	if err == nil && !report.IsEqual {
		return errors.New(strings.Join(report.ListDifferences(), "\n"))
	}
	return err
}

// WaitForMigration returns once the migration's status satisfies isReached, or the migration has failed.
func (t *TransloadTarget) WaitForMigration(ctx context.Context, isReached func(migration.Status) bool) error {
	for {
		status, err := t.Admin.WaitForLeader(ctx)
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

// WaitForLoad returns once the leader has read copiedBytes, or has ended the load.
func (t *TransloadTarget) WaitForLoad(ctx context.Context, copiedBytes int64) error {
	return t.WaitForMigration(ctx, func(status migration.Status) bool {
		return status.Phase != migration.PhaseLoading || (status.Load != nil && max(status.Load.CopiedBytes, status.Load.ReadBytes) >= copiedBytes)
	})
}

// CrashLeaderInLoad kills and restarts the leader after waitForLoad.
func (t *TransloadTarget) CrashLeaderInLoad(ctx context.Context, copiedBytes int64) error {
	if err := t.WaitForLoad(ctx, copiedBytes); err != nil {
		return err
	}
	return t.CrashLeader(ctx)
}

// KillFollower kills the node after the leader.
func (t *TransloadTarget) KillFollower(ctx context.Context) (*localcluster.Process, error) {
	leader, err := t.Cluster.WaitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	nodes := t.Cluster.Nodes
	if len(nodes) < 3 {
		return nil, fmt.Errorf("--nodes is %d; the loss of a follower needs at least 3", len(nodes))
	}
	follower := nodes[(slices.Index(nodes, leader)+1)%len(nodes)]
	return follower, follower.Kill(ctx)
}

// CrashLeader kills and restarts the leader.
func (t *TransloadTarget) CrashLeader(ctx context.Context) error {
	leader, err := t.Cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(t.killedUsage.addNode(leader), leader.Kill(ctx)); err != nil {
		return err
	}
	return leader.Start(ctx)
}

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// ReadPeakMegabytes returns the largest resident memory that any node has had.
func (t *TransloadTarget) ReadPeakMegabytes() (float64, error) {
	var peak float64
	for _, node := range t.Cluster.Nodes {
		pid, err := node.FindPID()
		if err != nil {
			return 0, err
		}
		megabytes, err := ReadProcessPeakMegabytes(pid)
		if err != nil {
			return 0, err
		}
		peak = max(peak, megabytes)
	}
	return peak, nil
}

func ReadProcessPeakMegabytes(pid int) (float64, error) {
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
