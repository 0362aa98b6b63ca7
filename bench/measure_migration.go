package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/transload/transload/internal/sqlclient"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/workload"
)

// origin is the MySQL server that is taken over.
type origin struct {
	*mysqltest.Server
	dataset *workload.Dataset
}

func (b *benchmark) startOrigin(ctx context.Context, populate func(*origin) error) (*origin, error) {
	directory, err := b.newDirectory()
	if err != nil {
		return nil, err
	}
	server, err := b.launchServer(ctx, directory)
	if err != nil {
		return nil, err
	}
	o := &origin{Server: server}
	// The history of the initial rows is of no use, and takes as much disk as they do.
	if err = populate(o); err == nil {
		err = purgeBinlog(ctx, o.Endpoint)
	}
	if err != nil {
		o.close()
		return nil, err
	}
	return o, nil
}

func purgeBinlog(ctx context.Context, endpoint sqlclient.Endpoint) error {
	return execute(ctx, endpoint, "FLUSH BINARY LOGS", "PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY")
}

func (b *benchmark) startFreightOrigin(ctx context.Context) (*origin, error) {
	return b.startOrigin(ctx, func(o *origin) error {
		o.dataset = workload.NewDataset(b.seed, b.freightMegabytes*1e6)
		return o.dataset.Populate(ctx, o.Endpoint, nil)
	})
}

// getIdleOrigin returns the shared freight source, which no measure writes to.
func (b *benchmark) getIdleOrigin(ctx context.Context) (_ *origin, err error) {
	if b.idleOrigin == nil {
		b.idleOrigin, err = b.startFreightOrigin(ctx)
	}
	return b.idleOrigin, err
}

func (o *origin) close() {
	o.Close()
	removeDirectory(o.Directory)
}

func (o *origin) computeMegabytesPerSecond(startTime time.Time) float64 {
	return float64(o.dataset.RowCount()*workload.AverageRowBytes) / 1e6 / time.Since(startTime).Seconds()
}

func takeOver(ctx context.Context, t target, o *origin, database string) error {
	if err := t.startTakeover(ctx, o.Endpoint, database); err != nil {
		return err
	}
	return waitForOrigin(ctx, t, o.Endpoint)
}

// measureLoad times the copy of an idle source until every node serves it with its indexes.
func measureLoad(ctx context.Context, b *benchmark) error {
	o, err := b.getIdleOrigin(ctx)
	if err != nil {
		return err
	}
	return b.alternateOnNewTargets(ctx, b.systems, func(ctx context.Context, name string, t target) error {
		startTime := time.Now()
		if err := takeOver(ctx, t, o, workload.Database); err != nil {
			return err
		}
		throughput := o.computeMegabytesPerSecond(startTime)
		if cluster, isTransload := t.(*transloadTarget); isTransload {
			peak, err := cluster.readPeakMegabytes()
			if err != nil {
				return err
			}
			b.results.add(metric{"load, peak memory of a node", "MB", false}, name, peak)
		}
		if _, err := requireEqualData(ctx, t, o.Endpoint, workload.Database); err != nil {
			return err
		}
		b.results.add(metric{"load", "MB/s", true}, name, throughput)
		return nil
	})
}

// measureDumpLoad times the load of a mysqldump file. The peer reads it with the mysql client.
func measureDumpLoad(ctx context.Context, b *benchmark) error {
	o, err := b.getIdleOrigin(ctx)
	if err != nil {
		return err
	}
	path := filepath.Join(o.Directory, "dump.sql")
	command := newClientCommand(ctx, "mysqldump", o.Server, "--single-transaction", "--result-file="+path, "--databases", workload.Database)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("mysqldump: %w: %s", err, output)
	}
	return b.alternateOnNewTargets(ctx, b.listSystemsExcept(groupPeerName), func(ctx context.Context, name string, t target) error {
		startTime := time.Now()
		if err := t.startDumpLoad(ctx, o.Endpoint, workload.Database, path); err != nil {
			return err
		}
		if err := waitForOrigin(ctx, t, o.Endpoint); err != nil {
			return err
		}
		throughput := o.computeMegabytesPerSecond(startTime)
		if _, err := requireEqualData(ctx, t, o.Endpoint, workload.Database); err != nil {
			return err
		}
		b.results.add(metric{"dump load", "MB/s", true}, name, throughput)
		return nil
	})
}

func measureVerify(ctx context.Context, b *benchmark) error {
	o, err := b.getIdleOrigin(ctx)
	if err != nil {
		return err
	}
	systems := b.listSystemsExcept(groupPeerName)
	targets, err := b.startTargets(ctx, systems, func(ctx context.Context, t target) error { return takeOver(ctx, t, o, workload.Database) })
	defer targets.close()
	if err != nil {
		return err
	}
	return b.alternate(ctx, systems, nil, func(ctx context.Context, s system) error {
		startTime := time.Now()
		if err := targets[s.name].verifyAgainst(ctx, o.Endpoint, workload.Database); err != nil {
			return err
		}
		b.results.add(metric{"verify", "MB/s", true}, s.name, o.computeMegabytesPerSecond(startTime))
		return nil
	})
}

// measureTakeover times from the start of the export until every node is less than a second behind
// a source under load. Transload's leader is killed halfway through the load; the peer gets no fault.
func measureTakeover(ctx context.Context, b *benchmark) error {
	template, err := b.startFreightOrigin(ctx)
	if err != nil {
		return err
	}
	defer template.close()
	template.Shutdown()
	return b.alternateOnNewTargets(ctx, b.listSystemsExcept(singlePeerName), func(ctx context.Context, name string, t target) error {
		// Each run starts from the same data, because the traffic makes the source grow.
		o, err := b.copyOrigin(ctx, template)
		if err != nil {
			return err
		}
		defer o.close()
		ledger := workload.NewLedger(o.dataset)
		traffic := o.dataset.Start(ctx, ledger, workload.Options{Endpoints: []sqlclient.Endpoint{o.Endpoint}, ClientCount: b.threadCount, Rate: b.takeoverRate})
		startTime := time.Now()
		err = runTakeover(ctx, t, o, b.freightMegabytes*1e6/2)
		seconds, acknowledgedCount := time.Since(startTime).Seconds(), ledger.AcknowledgedCount()
		traffic.Stop()
		if err != nil {
			return err
		}
		if _, err := requireEqualData(ctx, t, o.Endpoint, workload.Database); err != nil {
			return err
		}
		b.results.add(metric{"takeover", "s", false}, name, seconds)
		b.results.add(metric{"takeover, rate of the source", "tx/s", true}, name, float64(acknowledgedCount)/seconds)
		return nil
	})
}

func runTakeover(ctx context.Context, t target, o *origin, crashAfterBytes int64) error {
	if err := t.startTakeover(ctx, o.Endpoint, workload.Database); err != nil {
		return err
	}
	if cluster, isTransload := t.(*transloadTarget); isTransload {
		if err := cluster.crashLeaderInLoad(ctx, crashAfterBytes); err != nil {
			return err
		}
	}
	for {
		sampleTime := time.Now()
		if err := waitForOrigin(ctx, t, o.Endpoint); err != nil || time.Since(sampleTime) < time.Second {
			return err
		}
	}
}

// copyOrigin starts a server on a copy of the stopped template, with its rows in the buffer pool.
func (b *benchmark) copyOrigin(ctx context.Context, template *origin) (*origin, error) {
	directory, err := b.newDirectory()
	if err != nil {
		return nil, err
	}
	if err := os.CopyFS(filepath.Join(directory, filepath.Base(template.DataDirectory())), os.DirFS(template.DataDirectory())); err != nil {
		return nil, err
	}
	syscall.Sync()
	server, err := b.launchServer(ctx, directory)
	if err != nil {
		return nil, err
	}
	o := &origin{Server: server, dataset: template.dataset}
	if err := (&peerTarget{servers: []*mysqltest.Server{server}}).verifyAgainst(ctx, o.Endpoint, workload.Database); err != nil {
		o.close()
		return nil, err
	}
	return o, nil
}

func measureSysbenchCatchUp(ctx context.Context, b *benchmark) error {
	o, err := b.startOrigin(ctx, func(o *origin) error { return b.prepareSysbench(ctx, o.Endpoint) })
	if err != nil {
		return err
	}
	defer o.close()
	var backlogs []backlog
	for _, distribution := range b.distributions {
		backlogs = append(backlogs, backlog{"catch-up, sysbench " + distribution, func() (int64, error) {
			report, err := b.runSysbench(ctx, []sqlclient.Endpoint{o.Endpoint}, "oltp_write_only", distribution, b.threadCount,
				"--time=0", "--events="+strconv.Itoa(b.backlog))
			return report.transactionCount, err
		}})
	}
	return b.measureCatchUp(ctx, o, sysbenchDatabase, backlogs)
}

func measureFreightCatchUp(ctx context.Context, b *benchmark) error {
	o, err := b.startFreightOrigin(ctx)
	if err != nil {
		return err
	}
	defer o.close()
	ledger := workload.NewLedger(o.dataset)
	return b.measureCatchUp(ctx, o, workload.Database, []backlog{{"catch-up, freight", func() (int64, error) {
		countBefore := ledger.AcknowledgedCount()
		o.dataset.Start(ctx, ledger, workload.Options{Endpoints: []sqlclient.Endpoint{o.Endpoint}, ClientCount: b.threadCount, TransactionCount: int64(b.backlog)}).Wait()
		return int64(ledger.AcknowledgedCount() - countBefore), context.Cause(ctx)
	}}})
}

// backlog writes transactions to the source and returns their number.
type backlog struct {
	name  string
	write func() (int64, error)
}

// measureCatchUp has every system apply the same new backlog in each round, until all its nodes have it.
func (b *benchmark) measureCatchUp(ctx context.Context, o *origin, database string, backlogs []backlog) error {
	targets, err := b.startTargets(ctx, b.systems, func(ctx context.Context, t target) error {
		if err := takeOver(ctx, t, o, database); err != nil {
			return err
		}
		return t.setFollowing(ctx, false)
	})
	defer targets.close()
	if err != nil {
		return err
	}
	for _, backlog := range backlogs {
		var transactionCount int64
		writeBacklog := func() error {
			err := purgeBinlog(ctx, o.Endpoint)
			if err == nil {
				transactionCount, err = backlog.write()
			}
			log.Printf("%s: the source has %d new transactions", backlog.name, transactionCount)
			return err
		}
		err := b.alternate(ctx, b.systems, writeBacklog, func(ctx context.Context, s system) error {
			t, startTime := targets[s.name], time.Now()
			if err := t.setFollowing(ctx, true); err != nil {
				return err
			}
			if err := waitForOrigin(ctx, t, o.Endpoint); err != nil {
				return err
			}
			seconds := time.Since(startTime).Seconds()
			if _, err := requireEqualData(ctx, t, o.Endpoint, database); err != nil {
				return err
			}
			b.results.add(metric{backlog.name, "tx/s", true}, s.name, float64(transactionCount)/seconds)
			return t.setFollowing(ctx, false)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
