package takeover

import (
	"context"
	"errors"
	"log"
	"net"
	"strconv"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/workload"
)

// origin is the MySQL server that is taken over.
type origin struct {
	sqlclient.Endpoint
	// server is nil if the source was already running.
	server  *mysqltest.Server
	dataset dataset
	ledger  *workload.Ledger
	// sizeBytes is the size of all values as text, and selectCPUSeconds what sending them costs the source.
	sizeBytes        int64
	selectCPUSeconds float64
}

func (b *benchmark) startOrigin(ctx context.Context, populate func(*origin) error, options ...string) (*origin, error) {
	o := b.runningOrigin
	if o == nil {
		directory, err := b.NewDirectory()
		if err != nil {
			return nil, err
		}
		if o, err = b.launchOrigin(ctx, directory, options...); err != nil {
			return nil, err
		}
	}
	err := populate(o)
	if err == nil {
		// The history of the initial rows is of no use, and takes as much disk as they do.
		err = purgeBinlog(ctx, o.Endpoint)
	}
	if err != nil {
		o.close()
		return nil, err
	}
	return o, nil
}

// launchOrigin starts a source in directory that the servers of --running can reach.
func (b *benchmark) launchOrigin(ctx context.Context, directory string, options ...string) (*origin, error) {
	if b.sourceHost != "" {
		options = append(options, "--bind-address=127.0.0.1,"+b.sourceHost)
	}
	server, err := b.LaunchServer(ctx, directory, append(options, b.sourceOptions...)...)
	if err != nil {
		return nil, err
	}
	o := &origin{Endpoint: server.Endpoint, server: server}
	if b.sourceHost != "" {
		o.Address = net.JoinHostPort(b.sourceHost, strconv.Itoa(server.Port))
	}
	return o, nil
}

func purgeBinlog(ctx context.Context, endpoint sqlclient.Endpoint) error {
	return harness.Execute(ctx, endpoint, "FLUSH BINARY LOGS", "PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY")
}

// startSchemaOrigin returns a source that has the current schema and its own cores.
func (b *benchmark) startSchemaOrigin(ctx context.Context) (*origin, error) {
	if o := b.runningOrigin; o != nil && o.dataset != nil {
		return o, b.prepareOrigin(ctx, o)
	}
	return b.startOrigin(ctx, func(o *origin) error {
		o.dataset = newDataset(b.schema, b.Seed, b.SourceMegabytes*1e6)
		o.ledger = workload.NewLedger(o.dataset)
		if err := o.dataset.Populate(ctx, o.Endpoint, nil); err != nil {
			return err
		}
		return b.prepareOrigin(ctx, o)
	})
}

func (b *benchmark) prepareOrigin(ctx context.Context, o *origin) error {
	if err := errors.Join(o.reserveCores(ctx, b.sourceCoreCount), o.scanTables(ctx)); err != nil {
		return err
	}
	log.Printf("%s: the source has %d MB, and a plain SELECT costs it %.1f CPU-seconds", b.schema, o.sizeBytes/1e6, o.selectCPUSeconds)
	return nil
}

// getIdleOrigin returns the shared source, which no measure writes to.
func (b *benchmark) getIdleOrigin(ctx context.Context) (_ *origin, err error) {
	if b.idleOrigin == nil {
		b.idleOrigin, err = b.startSchemaOrigin(ctx)
	}
	return b.idleOrigin, err
}

func (o *origin) close() {
	if o.server != nil {
		o.server.Close()
		harness.RemoveDirectory(o.server.Directory)
	}
}

func (o *origin) computeMegabytesPerSecond(startTime time.Time) float64 {
	return float64(o.sizeBytes) / 1e6 / time.Since(startTime).Seconds()
}
