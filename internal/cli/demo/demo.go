// Package demo runs a whole takeover on one machine and checks its result.
package demo

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/cli/progress"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/workload"
)

const (
	nodeCount   = 5
	clientCount = 32
	// trafficDuration is how long clients write before the migration, through the proxy, and after the cutover.
	trafficDuration = 4 * time.Second
	// freezeMargin is the time around the cutover in which the longest commit gap is the write freeze.
	freezeMargin = time.Second
	startTimeout = time.Minute
	// drainTimeout keeps a slow machine from ending a client's transaction.
	drainTimeout    = 10 * time.Second
	applicationUser = "freight_app"
	memoryFlag      = "--memory=1GiB"
)

// Options configures Run.
type Options struct {
	// Executable is the transload binary.
	Executable    string
	DatabaseBytes int64
	Rate          int
}

type demo struct {
	Options
	display  *progress.Display
	upstream *localcluster.Process
	cluster  *localcluster.Cluster
	dataset  *workload.Dataset
	ledger   *workload.Ledger

	cutoverStart, cutoverEnd  time.Time
	takeoverTime, writeFreeze time.Duration
}

// Run runs the demo and returns an error on any difference. It leaves no process or file behind.
func Run(ctx context.Context, options Options, output io.Writer) (err error) {
	directory, err := os.MkdirTemp("", "transload-demo-")
	if err != nil {
		return err
	}
	reservation, err := ports.ReserveBlock()
	if err != nil {
		return errors.Join(err, os.Remove(directory))
	}
	defer reservation.Release()
	launcher := localcluster.Launcher{Executable: options.Executable, Password: rand.Text()}
	watermarkFlag := "--witness-dir=" + filepath.Join(directory, "witness")
	d := &demo{
		Options:  options,
		display:  progress.NewDisplay(output),
		upstream: launcher.NewUpstream(filepath.Join(directory, "upstream"), ports.FormatAddress(reservation.First+ports.BlockSize-1), memoryFlag, watermarkFlag),
		cluster:  launcher.NewCluster(directory, localcluster.Layout{NodeCount: nodeCount, BasePort: reservation.First}, memoryFlag, watermarkFlag),
		dataset:  workload.NewDataset(uint64(time.Now().UnixNano()), options.DatabaseBytes),
	}
	d.ledger = workload.NewLedger(d.dataset)
	defer func() {
		d.display.End(err == nil)
		cleanupContext := context.WithoutCancel(ctx)
		err = errors.Join(err, d.upstream.Kill(cleanupContext), d.cluster.Kill(cleanupContext), os.RemoveAll(directory))
	}()
	for _, step := range []func(context.Context) error{d.startServers, d.populateUpstream, d.takeOverUnderTraffic, d.checkResult} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	d.display.Printf("\nPASS. Takeover time: %.1f s, with one leader crash. Write freeze: %d ms.", d.takeoverTime.Seconds(), d.writeFreeze.Milliseconds())
	return nil
}

func (d *demo) startServers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := d.upstream.Start(ctx); err != nil {
		return err
	}
	if err := errors.Join(d.cluster.Up(ctx), d.upstream.WaitUntilServing(ctx)); err != nil {
		return err
	}
	d.display.Printf("Upstream:    %s\nCluster:     %s\nStatus page: http://%s/", d.upstream.Address, d.cluster.FormatAddresses(), d.cluster.GetHTTPAddress(0))
	return nil
}

func (d *demo) populateUpstream(ctx context.Context) error {
	d.display.Printf("\nFilling the upstream with %s of customers, orders and shipments.", progress.FormatBytes(d.DatabaseBytes))
	var insertedCount atomic.Int64
	return d.dataset.Populate(ctx, d.upstream.Endpoint, func(rowCount int) {
		count := insertedCount.Add(int64(rowCount))
		d.display.Update("filling", float64(count)/float64(d.dataset.RowCount()), humanize.Comma(count)+" rows")
	})
}

func (d *demo) takeOverUnderTraffic(ctx context.Context) error {
	d.display.Printf("\n%d clients start writing %d transactions per second to the upstream.", clientCount, d.Rate)
	password, upstreamPool := rand.Text(), d.upstream.Open("")
	defer upstreamPool.Close()
	err := sqlclient.Execute(ctx, upstreamPool, "CREATE USER "+applicationUser+" IDENTIFIED BY '"+password+"'", "GRANT ALL ON "+workload.Database+".* TO "+applicationUser)
	if err != nil {
		return err
	}
	startClients := func(endpoints ...sqlclient.Endpoint) (stop func()) {
		for index := range endpoints {
			endpoints[index].User, endpoints[index].Password = applicationUser, password
		}
		return d.dataset.Start(ctx, d.ledger, workload.Options{Endpoints: endpoints, ClientCount: clientCount, Rate: d.Rate}).Stop
	}
	stopDirectClients := startClients(d.upstream.Endpoint)
	defer stopDirectClients()
	if err := d.showTraffic(ctx); err != nil {
		return err
	}
	if err := d.migrate(ctx); err != nil {
		return err
	}

	if _, err := admin.SetProxy.Call(ctx, d.cluster.Admin(), migration.ProxyRequest{IsEnabled: true, DrainTimeout: drainTimeout}); err != nil {
		return err
	}
	d.display.Printf("\nThe proxy is on. The clients connect to the cluster, and the upstream still executes their statements.")
	stopDirectClients()
	defer startClients(d.cluster.Endpoints()...)()
	if err := d.showTraffic(ctx); err != nil {
		return err
	}
	return d.cutOver(ctx)
}

func (d *demo) cutOver(ctx context.Context) error {
	d.display.Printf("\nCutting over.")
	d.cutoverStart = time.Now()
	if _, err := admin.CutOver.Call(ctx, d.cluster.Admin(), migration.CutoverRequest{}); err != nil {
		return err
	}
	d.cutoverEnd = time.Now()
	d.display.Printf("The upstream is fenced, and the same connections go on writing to the cluster.")
	err := d.showTraffic(ctx)
	d.writeFreeze = d.ledger.History().FindLongestGap(d.cutoverStart, d.cutoverEnd.Add(freezeMargin))
	return err
}

func (d *demo) showTraffic(ctx context.Context) error {
	for start := time.Now(); time.Since(start) < trafficDuration; {
		if err := poll.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
		d.display.Update("writing", time.Since(start).Seconds()/trafficDuration.Seconds(),
			humanize.Comma(int64(d.ledger.AcknowledgedCount()))+" transactions acknowledged")
	}
	return nil
}

// migrate loads and catches up, killing the leader as soon as the catch-up has begun.
func (d *demo) migrate(ctx context.Context) error {
	d.display.Printf("\nMigrating.")
	client, start := d.cluster.Admin(), time.Now()
	if _, err := admin.StartMigration.Call(ctx, client, migration.StartRequest{SourceURL: d.upstream.FormatURL()}); err != nil {
		return err
	}
	observe := d.display.NewMigrationObserver()
	if _, err := client.WaitForMigration(ctx, observe, func(status migration.Status) bool { return status.Phase == migration.PhaseFollowing }); err != nil {
		return err
	}
	leader, err := d.cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	d.display.Printf("The load is complete. Killing the leader, %s, during the catch-up.", leader.Address)
	if err := leader.Kill(ctx); err != nil {
		return err
	}
	if _, err := client.WaitForCatchUp(ctx, observe); err != nil {
		return err
	}
	d.takeoverTime = time.Since(start)
	d.display.Printf("A new leader has caught up. Restarting %s.", leader.Address)
	if err := d.cluster.Up(ctx); err != nil {
		return fmt.Errorf("restart the old leader: %w", err)
	}
	return nil
}
