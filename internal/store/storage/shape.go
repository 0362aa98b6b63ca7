package storage

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Shape is the part of Statistics that changes only with the set of files.
type Shape struct {
	TableBytes        int64
	ReadAmplification int
}

// shapeCache saves most calls of pebble.DB.Metrics, which visits every file while it blocks flushes.
type shapeCache struct {
	changeCount atomic.Uint64
	latest      atomic.Pointer[cachedShape]
}

type cachedShape struct {
	Shape
	changeCount uint64
}

func (c *shapeCache) newEventListener() pebble.EventListener {
	return pebble.EventListener{
		FlushEnd:           func(pebble.FlushInfo) { c.changeCount.Add(1) },
		CompactionEnd:      func(pebble.CompactionInfo) { c.changeCount.Add(1) },
		BlobFileRewriteEnd: func(pebble.BlobFileRewriteInfo) { c.changeCount.Add(1) },
		TableIngested:      func(pebble.TableIngestInfo) { c.changeCount.Add(1) },
	}
}

// GetShape returns the current Shape.
func (d *DB) GetShape() Shape {
	changeCount, cached := d.shapes.changeCount.Load(), d.shapes.latest.Load()
	if cached == nil || cached.changeCount != changeCount {
		statistics := d.GetStatistics()
		cached = &cachedShape{Shape{statistics.TableBytes, statistics.ReadAmplification}, changeCount}
		d.shapes.latest.Store(cached)
	}
	return cached.Shape
}
