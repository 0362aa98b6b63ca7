package storage

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/scale"
)

// Flushes and compactions move large cells to blob files, which later compactions only refer to. Rows and index entries stay in their
// sstables, so their scans and lookups read no blob file. See journal/large-cell-keys.md.

// blobRewriteCategory is the category with which Pebble creates a blob file that replaces one with garbage.
const blobRewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

const (
	minBlobValueSize = 512
	// maxBlobReferenceDepth bounds the blob files among which a scan of large cells alternates.
	maxBlobReferenceDepth = 100
	// Blob files are rewritten while more than this share of their values is garbage. For reclaimPeriod after ReclaimSpace, the second applies.
	targetGarbageRatio, reclaimedGarbageRatio = 0.2, 0.01
	reclaimPeriod                             = 10 * time.Second
	// minBlobRewriteAge, in milliseconds, keeps Pebble from rewriting one file over and over if it overestimates that file's garbage.
	minBlobRewriteAge = 2000
)

// blobPolicy decides when blob files are rewritten.
type blobPolicy struct {
	canRewrite func() bool
	// reclaimEnd is in Unix nanoseconds.
	reclaimEnd atomic.Int64
}

func (p *blobPolicy) getPolicy() pebble.ValueSeparationPolicy {
	policy := pebble.ValueSeparationPolicy{
		Enabled: true, MinimumSize: minBlobValueSize, MaxBlobReferenceDepth: maxBlobReferenceDepth,
		RewriteMinimumAge: time.Duration(scale.Divide(minBlobRewriteAge)) * time.Millisecond, TargetGarbageRatio: targetGarbageRatio,
	}
	switch {
	case !p.canRewrite():
		policy.TargetGarbageRatio = 1
	case time.Now().UnixNano() < p.reclaimEnd.Load():
		policy.TargetGarbageRatio = reclaimedGarbageRatio
	}
	return policy
}

// isCompactionFailure reports whether err is neither nil nor the end of a compaction that Pebble will try again.
func isCompactionFailure(err error) bool {
	return err != nil && !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, errCompactionAbandoned)
}
