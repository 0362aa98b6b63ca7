package takeover

import (
	"context"
	"fmt"
	"log"
	"path/filepath"
	"strconv"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

func takeOver(ctx context.Context, t harness.Target, o *origin, database string) error {
	if err := t.StartTakeover(ctx, o.Endpoint, database); err != nil {
		return err
	}
	return harness.WaitForOrigin(ctx, t, o.Endpoint)
}

func (b *benchmark) addSchemaResult(m harness.Metric, system string, value float64) {
	m.Name = b.schema + ": " + m.Name
	b.Results.Add(m, system, value)
}

func (b *benchmark) addSourceCost(step, system string, o *origin, cpuSeconds float64) {
	b.addSchemaResult(harness.NewCost(step+", source's CPU", "s/GB"), system, cpuSeconds*1e9/float64(o.sizeBytes))
	b.addSchemaResult(harness.NewCost(step+", source's CPU", "times a plain SELECT"), system, cpuSeconds/o.selectCPUSeconds)
}

// measureLoad times the copy of an idle source until every node serves it with its indexes.
func measureLoad(ctx context.Context, b *benchmark) error {
	o, err := b.getIdleOrigin(ctx)
	if err != nil {
		return err
	}
	return b.AlternateOnNewTargets(ctx, b.Systems, func(ctx context.Context, name string, t harness.Target) error {
		startTime := time.Now()
		cpuSeconds, err := o.measureCPU(ctx, func() error { return takeOver(ctx, t, o, workload.Database) })
		if err != nil {
			return err
		}
		throughput := o.computeMegabytesPerSecond(startTime)
		if err := b.AddPeakMemory(b.schema+": load", name, t); err != nil {
			return err
		}
		if _, err := b.RequireEqualData(ctx, t, o.Endpoint, workload.Database); err != nil {
			return err
		}
		b.addSchemaResult(harness.NewRate("load", "MB/s"), name, throughput)
		b.addSourceCost("load", name, o, cpuSeconds)
		return nil
	})
}

// measureDumpLoad times the load of a mysqldump file. The peer reads it with the mysql client.
func measureDumpLoad(ctx context.Context, b *benchmark) error {
	o, err := b.getIdleOrigin(ctx)
	if err != nil {
		return err
	}
	path := filepath.Join(b.Root, "dump.sql")
	defer harness.RemoveDirectory(path)
	command := harness.NewClientCommand(ctx, "mysqldump", o.Endpoint, "--single-transaction", "--result-file="+path, "--databases", workload.Database)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("mysqldump: %w: %s", err, output)
	}
	return b.AlternateOnNewTargets(ctx, b.ListSystemsExcept(harness.ReplicasPeerName, harness.ClonePeerName, harness.GroupPeerName), func(ctx context.Context, name string, t harness.Target) error {
		startTime := time.Now()
		if err := t.StartDumpLoad(ctx, o.Endpoint, workload.Database, path); err != nil {
			return err
		}
		if err := harness.WaitForOrigin(ctx, t, o.Endpoint); err != nil {
			return err
		}
		throughput := o.computeMegabytesPerSecond(startTime)
		if _, err := b.RequireEqualData(ctx, t, o.Endpoint, workload.Database); err != nil {
			return err
		}
		b.addSchemaResult(harness.NewRate("dump load", "MB/s"), name, throughput)
		return nil
	})
}

func measureVerify(ctx context.Context, b *benchmark) error {
	o, err := b.getIdleOrigin(ctx)
	if err != nil {
		return err
	}
	systems := b.ListSystemsExcept(harness.ReplicasPeerName, harness.ClonePeerName, harness.GroupPeerName)
	targets, err := b.StartTargets(ctx, systems, func(ctx context.Context, t harness.Target) error { return takeOver(ctx, t, o, workload.Database) })
	if err != nil {
		return err
	}
	defer targets.Close()
	return b.Alternate(ctx, systems, nil, func(ctx context.Context, s harness.System) error {
		startTime := time.Now()
		cpuSeconds, err := o.measureCPU(ctx, func() error { return targets[s.Name].VerifyAgainst(ctx, o.Endpoint, workload.Database) })
		if err != nil {
			return err
		}
		b.addSchemaResult(harness.NewRate("verify", "MB/s"), s.Name, o.computeMegabytesPerSecond(startTime))
		b.addSourceCost("verify", s.Name, o, cpuSeconds)
		return nil
	})
}

func measureSysbenchCatchUp(ctx context.Context, b *benchmark) error {
	o, err := b.startOrigin(ctx, func(o *origin) error { return b.PrepareSysbench(ctx, o.Endpoint) })
	if err != nil {
		return err
	}
	defer o.close()
	var backlogs []backlog
	for _, distribution := range b.Distributions {
		backlogs = append(backlogs, backlog{"catch-up, sysbench " + distribution, func() (int64, error) {
			report, err := b.RunSysbench(ctx, []sqlclient.Endpoint{o.Endpoint}, "oltp_write_only", distribution, b.ThreadCount,
				"--time=0", "--events="+strconv.Itoa(b.backlog))
			return report.TransactionCount, err
		}})
	}
	return b.measureCatchUp(ctx, o, harness.SysbenchDatabase, backlogs)
}

func measureSchemaCatchUp(ctx context.Context, b *benchmark) error {
	o, err := b.startSchemaOrigin(ctx)
	if err != nil {
		return err
	}
	defer o.close()
	return b.measureCatchUp(ctx, o, workload.Database, []backlog{{b.schema + ": catch-up", func() (int64, error) {
		countBefore := o.ledger.AcknowledgedCount()
		b.startTraffic(ctx, o, workload.Options{TransactionCount: int64(b.backlog)}).Wait()
		return int64(o.ledger.AcknowledgedCount() - countBefore), context.Cause(ctx)
	}}})
}

// backlog writes transactions to the source and returns their number.
type backlog struct {
	name  string
	write func() (int64, error)
}

// measureCatchUp has every system apply the same new backlog in each round, until all its nodes have it.
func (b *benchmark) measureCatchUp(ctx context.Context, o *origin, database string, backlogs []backlog) error {
	targets, err := b.StartTargets(ctx, b.Systems, func(ctx context.Context, t harness.Target) error {
		if err := takeOver(ctx, t, o, database); err != nil {
			return err
		}
		return t.SetFollowing(ctx, false)
	})
	if err != nil {
		return err
	}
	defer targets.Close()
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
		err := b.Alternate(ctx, b.Systems, writeBacklog, func(ctx context.Context, s harness.System) error {
			t, startTime := targets[s.Name], time.Now()
			if err := t.SetFollowing(ctx, true); err != nil {
				return err
			}
			if err := harness.WaitForOrigin(ctx, t, o.Endpoint); err != nil {
				return err
			}
			seconds := time.Since(startTime).Seconds()
			if _, err := b.RequireEqualData(ctx, t, o.Endpoint, database); err != nil {
				return err
			}
			b.Results.Add(harness.NewRate(backlog.name, "tx/s"), s.Name, float64(transactionCount)/seconds)
			if err := b.AddPeakMemory(backlog.name, s.Name, t); err != nil {
				return err
			}
			return t.SetFollowing(ctx, false)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
