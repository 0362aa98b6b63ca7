package takeover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/testenv/workload"
)

// dataToBufferPoolRatio keeps most of a takeover's data out of the source's cache.
const dataToBufferPoolRatio = 10

// templateOptions speed up a server that is shut down cleanly before its data is used.
var templateOptions = []string{"--sync-binlog=0", "--innodb-flush-log-at-trx-commit=0", "--innodb-doublewrite=OFF", "--innodb-flush-method=fsync"}

// getTemplatePath returns the directory from which copyOrigin starts the sources of the current schema.
func (b *benchmark) getTemplatePath() string {
	return filepath.Join(cmp.Or(b.templateDirectory, b.Root), fmt.Sprintf("%s-%dMB-seed%d", b.schema, b.SourceMegabytes, b.Seed))
}

func (b *benchmark) createTemplateIfMissing(ctx context.Context) error {
	if _, err := os.Stat(b.getTemplatePath()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	o, err := b.launchOrigin(ctx, fmt.Sprint(b.getTemplatePath(), ".", os.Getpid()), templateOptions...)
	if err != nil {
		return err
	}
	defer o.close()
	if err := newDataset(b.schema, b.Seed, b.SourceMegabytes*1e6).Populate(ctx, o.Endpoint, nil); err != nil {
		return err
	}
	if err := purgeBinlog(ctx, o.Endpoint); err != nil {
		return err
	}
	o.server.Shutdown()
	return os.Rename(o.server.Directory, b.getTemplatePath())
}

// copyTemplate sets templateCopy, unless that is set.
func (b *benchmark) copyTemplate(ctx context.Context) (err error) {
	if b.runningOrigin != nil || b.templateCopy != "" {
		return nil
	}
	if err := b.createTemplateIfMissing(ctx); err != nil {
		return err
	}
	if b.templateCopy, err = os.MkdirTemp(filepath.Dir(b.getTemplatePath()), "source-"); err != nil {
		return err
	}
	if err := os.CopyFS(b.templateCopy, os.DirFS(b.getTemplatePath())); err != nil {
		return err
	}
	// Otherwise the source's direct reads would first have to write the copy.
	return filepath.WalkDir(b.templateCopy, func(path string, _ fs.DirEntry, walkError error) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(walkError, file.Sync(), file.Close())
	})
}

func (b *benchmark) removeTemplate() {
	harness.RemoveDirectory(b.templateCopy)
	if b.templateCopy = ""; b.templateDirectory == "" {
		harness.RemoveDirectory(b.getTemplatePath())
	}
}

// startLargeOrigin is copyOrigin that saves the disk space of a copy, unless --template-directory keeps the template.
func (b *benchmark) startLargeOrigin(ctx context.Context) (*origin, error) {
	if b.templateDirectory == "" {
		if err := b.createTemplateIfMissing(ctx); err != nil {
			return nil, err
		}
		b.templateCopy = b.getTemplatePath()
	}
	return b.copyOrigin(ctx)
}

// copyOrigin starts a source that has the initial data of the current schema. A running source cannot be copied, so its runs share it.
func (b *benchmark) copyOrigin(ctx context.Context) (*origin, error) {
	if b.runningOrigin != nil {
		o, err := b.startSchemaOrigin(ctx)
		return o, cmp.Or(err, purgeBinlog(ctx, b.runningOrigin.Endpoint))
	}
	if err := b.copyTemplate(ctx); err != nil {
		return nil, err
	}
	o, err := b.launchOrigin(ctx, b.templateCopy, "--innodb-buffer-pool-chunk-size=8M", "--innodb-buffer-pool-load-at-startup=OFF",
		fmt.Sprint("--innodb-buffer-pool-size=", max(b.SourceMegabytes*1e6/dataToBufferPoolRatio&^(8<<20-1), 24<<20)))
	if err != nil {
		return nil, err
	}
	b.templateCopy = ""
	o.dataset = newDataset(b.schema, b.Seed, b.SourceMegabytes*1e6)
	o.ledger = workload.NewLedger(o.dataset)
	if err := b.prepareOrigin(ctx, o); err != nil {
		o.close()
		return nil, err
	}
	return o, nil
}
