package preflight

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/dump"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/commit"
)

// shortRetention is a plausible outage.
const shortRetention = time.Hour

// A node's measured bytes for each byte of InnoDB's rows and indexes, and the peak during compaction. See journal/one-pass-check.md.
const storedRowRatio, storedIndexRatio, compactionRatio = 0.45, 0.95, 1.18

func (c *checker) checkSize(ctx context.Context, schema *source.Schema, planned *catalog.Catalog) error {
	retention, err := c.conn.ReadRetention(ctx)
	if err != nil {
		return err
	}
	const raiseRetention = "raise binlog_expire_logs_seconds"
	var indexBytes int64
	for _, summary := range schema.Tables {
		table := planned.Table(summary.Database, summary.Name)
		if table == nil {
			continue
		}
		c.report.TableCount++
		c.report.EstimatedRows += summary.RowCount
		c.report.EstimatedBytes += summary.DataBytes
		indexBytes += summary.IndexBytes
		c.targets = append(c.targets, &scan.Target{Table: table, Ranges: []scan.Range{{}}, EstimatedRows: summary.RowCount, EstimatedBytes: summary.DataBytes})
		duration := c.estimateDuration(summary.DataBytes, assumedBytesPerSecondPerConnection)
		if retention > 0 && duration > retention && load.NeedsSingleSnapshot(planned, table) {
			c.addWarning("TABLE "+table.QualifiedName(), fmt.Sprintf("it has no key to resume from, or is in a cycle of cascades, so one snapshot "+
				"must copy it; that takes about %s, and the source purges its binlog after %s, so the leader keeps the table's changes on its disk meanwhile",
				duration.Round(time.Second), retention), "leave room for them, add a primary key, or "+raiseRetention)
		}
	}
	duration := estimateLoadDuration(c.targets, c.assumeReadDuration(c.targets))
	c.report.RetentionSeconds = retention.Seconds()
	if retention > 0 && retention < shortRetention {
		c.addWarning("binlog_expire_logs_seconds", fmt.Sprintf("a pause or an outage of more than %s forces a new load", retention), raiseRetention)
	}
	if retention > 0 && c.options.DumpPath != "" && duration > retention/2 {
		c.addWarning("binlog_expire_logs_seconds", fmt.Sprintf("the dump takes about %s to load, and the source must keep its binlog since the dump "+
			"until then, but purges after %s", duration.Round(time.Second), retention), raiseRetention+", or load without --dump")
	}
	c.checkFreeSpace(ctx, c.report.EstimatedBytes, indexBytes)
	return c.checkSchemaSize(planned)
}

// checkSchemaSize requires room in the log entry that sets the load position. It has the accounts and the progress record of each table,
// and after a dump it may have every definition.
func (c *checker) checkSchemaSize(planned *catalog.Catalog) error {
	const recordBytes, lastBatchBytes, otherBytes = 200, 4 << 20, 1 << 20
	size := c.accountsSize + planned.TableCount()*recordBytes + lastBatchBytes
	hint := "migrate fewer tables with --databases or --exclude-tables, or drop unused accounts"
	if c.options.DumpPath != "" {
		encoded, err := catalog.Diff(catalog.New(), planned).AppendBinary(nil)
		if err != nil {
			return err
		}
		size, hint = size-lastBatchBytes+len(encoded), "load without --dump"
	}
	if limit := commit.MaxTransactionSize - otherBytes; size > limit {
		c.addError("schema", fmt.Sprintf("its tables and accounts take %d MiB, and the limit is %d MiB", size>>20, limit>>20), hint)
	}
	return nil
}

func (c *checker) checkFreeSpace(ctx context.Context, rowBytes, indexBytes int64) {
	if c.options.ListFreeBytes == nil {
		return
	}
	sourceBytes := float64(rowBytes + indexBytes)
	requiredBytes := (storedRowRatio*float64(rowBytes) + storedIndexRatio*float64(indexBytes)) * compactionRatio
	freeBytesByNode := c.options.ListFreeBytes(ctx)
	for _, address := range slices.Sorted(maps.Keys(freeBytesByNode)) {
		freeBytes := float64(freeBytesByNode[address])
		problem := fmt.Sprintf("the source has %.1f GB of rows and indexes, which need about %.1f GB, and this node has %.1f GB free", sourceBytes/1e9, requiredBytes/1e9, freeBytes/1e9)
		const hint = "give every node at least 1.5 times the size of the data"
		if freeBytes < requiredBytes {
			c.addError("disk of "+address, problem, hint)
		} else if freeBytes < sourceBytes*1.5 {
			c.addWarning("disk of "+address, problem+", which suffices only if the data compresses", hint)
		}
	}
}

func (c *checker) checkDump(ctx context.Context) error {
	if c.options.DumpPath == "" {
		return nil
	}
	const hint = "make a new dump of this source, or load without --dump"
	content, err := dump.Open(ctx, c.options.DumpPath)
	if err != nil {
		c.addError("dump", err.Error(), hint)
		return nil
	}
	mode, err := c.conn.ReadVariable(ctx, "sql_mode")
	if err != nil {
		return err
	}
	if info, err := os.Stat(c.options.DumpPath); err == nil && info.IsDir() && strings.Contains(mode, "NO_BACKSLASH_ESCAPES") {
		c.addError("dump", "the source's sql_mode has NO_BACKSLASH_ESCAPES, and mydumper does not record how it has escaped text", "use mysqldump, or load without --dump")
	}
	executed, err := c.conn.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	purged, err := c.conn.ReadPurgedGTIDSet(ctx)
	if err != nil {
		return err
	}
	if unknown := content.GTIDSet.Subtract(executed); !unknown.IsEmpty() {
		c.addError("dump", "it contains the transactions "+unknown.String()+", which the source has not executed", hint)
	} else if missing := purged.Subtract(content.GTIDSet); !missing.IsEmpty() {
		c.addError("dump", "the source has purged the transactions "+missing.String()+", which came after it", hint)
	}
	return nil
}
