package server

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/transload/transload/internal/sql/plancache"
	"github.com/transload/transload/internal/sql/systemtable"
)

// A digest has digestShardCount summaries, so that connections that run the same statement rarely share a mutex.
const maxDigestCount, digestShardCount = 4096, 8

// digestKey is the zero value for the statements that arrive when the table is full.
type digestKey struct{ database, text string }

type digestShards [digestShardCount]struct {
	mutex   sync.Mutex
	summary systemtable.DigestSummary
}

// A sample is replaced by a slower execution, or by any after maxSampleAge. Both limits are MySQL's defaults.
const maxSampleSize, maxSampleAge = 1024, time.Minute

// sampledKeywords excludes the statements that can hold the password of an account or a source.
var sampledKeywords = []string{"SELECT", "INSERT", "UPDATE", "DELETE", "REPLACE", "WITH", "("}

type digestEntry struct {
	sample atomic.Pointer[systemtable.DigestSample]
	shards digestShards
}

func (e *digestEntry) updateSample(parsed *statement, finished *execution) {
	previous := e.sample.Load()
	if previous != nil && finished.duration <= previous.Duration && finished.endedAt.Sub(previous.SeenAt) < maxSampleAge ||
		!slices.ContainsFunc(sampledKeywords, parsed.keyword.Is) {
		return
	}
	text := parsed.text
	if len(text) > maxSampleSize {
		text = text[:maxSampleSize-len("...")] + "..."
	}
	e.sample.CompareAndSwap(previous, &systemtable.DigestSample{Text: strings.Clone(strings.ToValidUTF8(text, "?")), SeenAt: finished.endedAt, Duration: finished.duration})
}

// digestTable sums the statements of a node's clients. Concurrent insertions may each exceed maxDigestCount by one.
type digestTable struct {
	// entries maps a digestKey to *digestEntry.
	entries    sync.Map
	entryCount atomic.Int64
	// recent is indexed by the address of a digest text. The executions of a cached or prepared statement share it, so they find
	// their entry without reading the text.
	recent [recentDigestCount]atomic.Pointer[recentDigest]
}

// recentDigestCount is prime, because addresses are aligned.
const recentDigestCount = 4093

type recentDigest struct {
	key   digestKey
	entry *digestEntry
}

func (s *statement) getDigestText() string {
	switch {
	case s.digestText != "":
		return s.digestText
	case s.engine != nil && s.engine.GetDigestText() != "":
		return s.engine.GetDigestText()
	}
	return plancache.FormatDigestText(s.text, s.mode)
}

func (t *digestTable) getEntry(key digestKey) *digestEntry {
	slot := &t.recent[uintptr(unsafe.Pointer(unsafe.StringData(key.text)))%recentDigestCount]
	recent := slot.Load()
	if recent == nil || recent.key != key {
		recent = &recentDigest{digestKey{strings.Clone(key.database), key.text}, t.findOrAddEntry(key)}
		slot.Store(recent)
	}
	return recent.entry
}

func (t *digestTable) findOrAddEntry(key digestKey) *digestEntry {
	entry, exists := t.entries.Load(key)
	if !exists && t.entryCount.Load() >= maxDigestCount {
		key = digestKey{}
		entry, exists = t.entries.Load(key)
	}
	if !exists {
		// A substring would retain the whole text of its statement.
		if entry, exists = t.entries.LoadOrStore(digestKey{strings.Clone(key.database), strings.Clone(key.text)}, new(digestEntry)); !exists {
			t.entryCount.Add(1)
		}
	}
	return entry.(*digestEntry)
}

func (t *digestTable) recordExecution(digestText string, finished *execution) *digestEntry {
	addend := systemtable.DigestSummary{
		ExecutionCount: 1, ErrorCount: uint64(min(finished.errorNumber, 1)), AffectedRowCount: finished.affectedRowCount, SentRowCount: finished.sentRowCount,
		TotalDuration: finished.duration, MinDuration: finished.duration, MaxDuration: finished.duration, FirstSeenAt: finished.endedAt, LastSeenAt: finished.endedAt,
		ExaminedRowCount: finished.cost.ExaminedRowCount, LockWaitDuration: finished.cost.LockWaitDuration,
	}
	entry := t.getEntry(digestKey{finished.database, digestText})
	shard := &entry.shards[finished.client.ConnectionID%digestShardCount]
	shard.mutex.Lock()
	addSummary(&shard.summary, &addend)
	shard.mutex.Unlock()
	return entry
}

func addSummary(total, addend *systemtable.DigestSummary) {
	if addend.ExecutionCount == 0 {
		return
	}
	if total.ExecutionCount == 0 || addend.MinDuration < total.MinDuration {
		total.MinDuration = addend.MinDuration
	}
	if total.ExecutionCount == 0 || addend.FirstSeenAt.Before(total.FirstSeenAt) {
		total.FirstSeenAt = addend.FirstSeenAt
	}
	if addend.LastSeenAt.After(total.LastSeenAt) {
		total.LastSeenAt = addend.LastSeenAt
	}
	total.MaxDuration = max(total.MaxDuration, addend.MaxDuration)
	total.ExecutionCount += addend.ExecutionCount
	total.ErrorCount += addend.ErrorCount
	total.AffectedRowCount += addend.AffectedRowCount
	total.SentRowCount += addend.SentRowCount
	total.ExaminedRowCount += addend.ExaminedRowCount
	total.LockWaitDuration += addend.LockWaitDuration
	total.TotalDuration += addend.TotalDuration
}

func (t *digestTable) listSummaries() (summaries []systemtable.DigestSummary) {
	for key, entry := range t.entries.Range {
		total, shards := systemtable.DigestSummary{Database: key.(digestKey).database, Text: key.(digestKey).text}, &entry.(*digestEntry).shards
		if sample := entry.(*digestEntry).sample.Load(); sample != nil {
			total.Sample = *sample
		}
		for i := range shards {
			shards[i].mutex.Lock()
			addSummary(&total, &shards[i].summary)
			shards[i].mutex.Unlock()
		}
		if total.ExecutionCount > 0 {
			summaries = append(summaries, total)
		}
	}
	return summaries
}

// ListDigestSummaries implements systemtable.Monitor.
func (s *session) ListDigestSummaries() []systemtable.DigestSummary {
	return s.server.digests.listSummaries()
}
