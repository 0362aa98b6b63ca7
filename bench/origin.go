package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/transload/transload/internal/sqlclient"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/workload"
)

// origin is the MySQL server that is taken over.
type origin struct {
	sqlclient.Endpoint
	// server is nil if the source was already running.
	server  *mysqltest.Server
	dataset *workload.Dataset
	ledger  *workload.Ledger
}

func (b *benchmark) startOrigin(ctx context.Context, populate func(*origin) error) (*origin, error) {
	o := b.runningOrigin
	if !b.usesRunningServers() {
		directory, err := b.newDirectory()
		if err != nil {
			return nil, err
		}
		server, err := b.launchServer(ctx, directory)
		if err != nil {
			return nil, err
		}
		o = &origin{Endpoint: server.Endpoint, server: server}
	} else if o == nil {
		return nil, errors.New("expected --running source=ADDRESS")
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

func purgeBinlog(ctx context.Context, endpoint sqlclient.Endpoint) error {
	return execute(ctx, endpoint, "FLUSH BINARY LOGS", "PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY")
}

func (b *benchmark) startFreightOrigin(ctx context.Context) (*origin, error) {
	if o := b.runningOrigin; o != nil && o.dataset != nil {
		return o, nil
	}
	return b.startOrigin(ctx, func(o *origin) error {
		o.dataset = workload.NewDataset(b.seed, b.freightMegabytes*1e6)
		o.ledger = workload.NewLedger(o.dataset)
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

// copyOrigin stops template and starts a server on a copy of it, with its rows in the buffer pool.
// A running source cannot be copied, so its runs share it.
func (b *benchmark) copyOrigin(ctx context.Context, template *origin) (*origin, error) {
	if template.server == nil {
		return template, nil
	}
	template.server.Shutdown()
	directory, err := b.newDirectory()
	if err != nil {
		return nil, err
	}
	dataDirectory := template.server.DataDirectory()
	if err := os.CopyFS(filepath.Join(directory, filepath.Base(dataDirectory)), os.DirFS(dataDirectory)); err != nil {
		return nil, err
	}
	syscall.Sync()
	server, err := b.launchServer(ctx, directory)
	if err != nil {
		return nil, err
	}
	o := &origin{server.Endpoint, server, template.dataset, workload.NewLedger(template.dataset)}
	if err := (&peerTarget{endpoints: []sqlclient.Endpoint{o.Endpoint}}).verifyAgainst(ctx, o.Endpoint, workload.Database); err != nil {
		o.close()
		return nil, err
	}
	return o, nil
}

func (o *origin) close() {
	if o.server != nil {
		o.server.Close()
		removeDirectory(o.server.Directory)
	}
}

func (o *origin) computeMegabytesPerSecond(startTime time.Time) float64 {
	return float64(o.dataset.RowCount()*workload.AverageRowBytes) / 1e6 / time.Since(startTime).Seconds()
}
