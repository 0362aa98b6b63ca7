package load

import (
	"context"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

// The files of one entry stay within half of what the log retains by default for a member that is behind.
// Otherwise a member that lacks one file of the last entry would need a snapshot.
const (
	minimumEntryFileBytes = 1 << 30
	entryFileDivisor      = 8
)

// maximumEntryFileCount leaves room below the log's limit of 15,000 for indexes whose runs are merged into several files.
const maximumEntryFileCount = 10000

// commitGroups commits chunks in order, in as few groups as the size of an entry allows.
func (l *loader) commitGroups(ctx context.Context, chunks []*chunk, gtidSet *gtid.Set) error {
	for _, c := range chunks {
		if c.replication.Wait(); c.replicationError != nil {
			return c.replicationError
		}
	}
	for len(chunks) > 0 {
		count := countChunksWithin(chunks, max(minimumEntryFileBytes, l.epoch.Machine().Size()/entryFileDivisor))
		if err := l.commitChunks(ctx, chunks[:count], gtidSet); err != nil {
			return err
		}
		chunks = chunks[count:]
	}
	return nil
}

// countChunksWithin returns how many of the first chunks have at most limit bytes of files and runs together, and at least one.
// It also bounds their files, of which each index has one or more.
func countChunksWithin(chunks []*chunk, limit int64) int {
	fileCount := 0
	for i, c := range chunks {
		limit, fileCount = limit-int64(c.runBytes), fileCount+len(c.files)+len(c.runs)
		for _, file := range c.files {
			limit -= file.Size
		}
		if limit < 0 || fileCount > maximumEntryFileCount {
			return max(i, 1)
		}
	}
	return len(chunks)
}

// waitWhileBlocked lets a test keep a load from committing chunks, and from ending.
func waitWhileBlocked(ctx context.Context) (err error) {
	for err == nil && failpoint.IsArmed("load-block-chunks") {
		err = poll.Sleep(ctx, time.Millisecond)
	}
	return err
}

// commitChunks commits finished chunks together with the progress that they make, and with one sorted run for each index.
// Apply refuses them unless the load position is position.
func (l *loader) commitChunks(ctx context.Context, chunks []*chunk, gtidSet *gtid.Set) error {
	if err := waitWhileBlocked(ctx); err != nil {
		return err
	}
	startTime := time.Now()
	var futures []*commit.Future
	var covering []*chunk
	for _, c := range chunks {
		if (c.covered != nil || c.prefix != nil) && !c.isInline() {
			covering = append(covering, c)
			continue
		}
		// An entry has either writes or files, and its files must not overlap, which only a covered range or row IDs guarantee.
		// Other rows need no index entries yet, because a load that resumes deletes them.
		future, err := l.submitChunks(ctx, []*chunk{c}, nil, nil, gtidSet)
		if err != nil {
			return err
		}
		futures = append(futures, future)
	}
	staged, err := l.planStagedRuns(chunks)
	if err != nil {
		return err
	}
	indexFiles, err := replicateIndexFiles(ctx, l.epoch, chunks, staged)
	defer l.epoch.DiscardFiles(indexFiles...)
	if err != nil {
		return err
	}
	mergeDuration := time.Since(startTime)
	if len(covering)+len(indexFiles) > 0 {
		future, err := l.submitChunks(ctx, covering, indexFiles, staged, gtidSet)
		if err != nil {
			return err
		}
		futures = append(futures, future)
	}
	for _, future := range futures {
		if err := future.Wait(ctx); err != nil {
			return err
		}
	}
	l.options.Logger.Debug("load chunks committed", "chunk_count", len(chunks), "index_file_count", len(indexFiles),
		"merge_duration", mergeDuration, "duration", time.Since(startTime))
	failpoint.Trigger("load-after-chunk")
	return nil
}

// submitChunks submits one transaction with the rows and the progress of chunks, and with indexFiles, whose staged runs staged counts.
func (l *loader) submitChunks(ctx context.Context, chunks []*chunk, indexFiles []logentry.FileReference, staged stagedRecords, gtidSet *gtid.Set) (*commit.Future, error) {
	transaction := &logentry.Transaction{Conditions: logentry.Conditions{SourceGTIDs: gtidSet}}
	records := map[*catalog.Table]*tableRecord{}
	for _, c := range chunks {
		if records[c.table] == nil {
			record, err := readTableRecord(l.epoch.State(), c.table)
			if err != nil {
				return nil, err
			}
			records[c.table] = &record
		}
		record := records[c.table]
		record.CopiedRows += c.rowCount
		record.CopiedBytes += c.byteCount
		if l.spool.Contains(c.table) {
			record.Prefix = nil // The rows belong to an earlier position.
		} else if record.Prefix = c.prefix; c.covered != nil {
			record.Copied = record.Copied.Add(c.table, *c.covered)
			l.hasCopiedRange.Store(true)
		}
		transaction.Writes, transaction.Files = append(transaction.Writes, c.inlineWrites...), append(transaction.Files, c.files...)
		transaction.Counters = c.appendCounters(transaction.Counters)
	}
	for table, record := range records {
		transaction.Records = append(transaction.Records, record.encode(table))
	}
	for indexID, record := range staged {
		transaction.Records = append(transaction.Records, record.encode(indexID))
	}
	transaction.Files = append(transaction.Files, indexFiles...)
	return l.epoch.Submit(ctx, transaction)
}
