package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/base/generic"
)

const (
	// poolPrefixSize is the length of the prefix that the keys of one index share.
	poolPrefixSize = 5
	// maxIdleIterators bounds the blocks that a pool keeps in memory.
	maxIdleIterators = 16
	// maxCachedReadCount keeps the lookups of a report from replacing the row cache.
	maxCachedReadCount = 1024
)

// IteratorPool is a Reader for many short reads. It keeps Pebble's iterators open, so that the next read of the same index finds
// its sstables and index blocks in place. It is not safe for concurrent use, and its reader must stay open until Close.
type IteratorPool struct {
	// Statement, if set, is the context of the statement whose time slices exclude the waits for the disk.
	Statement context.Context

	reader Reader
	// snapshot is nil if reader is no Snapshot, and after Close. The pool then only passes the calls on.
	snapshot  *Snapshot
	idle      []*pooledIterator
	readCount int
	// searchedPrefixHashes has the hash of the last row key and large cell key that the row cache lacked, without the last byte.
	searchedPrefixHashes [2]uint64
}

// NewIteratorPool returns an empty pool.
func NewIteratorPool(reader Reader) *IteratorPool {
	snapshot, _ := reader.(*Snapshot)
	return &IteratorPool{reader: reader, snapshot: snapshot}
}

type pooledIterator struct {
	pebbleIterator
	pool   *IteratorPool
	prefix [poolPrefixSize]byte
	// isBounded is false for an iterator that serves Get.
	isBounded bool
}

func (p *IteratorPool) acquire(key []byte, isBounded bool) (*pooledIterator, error) {
	var prefix [poolPrefixSize]byte
	copy(prefix[:], key)
	for i, idle := range p.idle {
		if idle.prefix == prefix && idle.isBounded == isBounded {
			p.idle = slices.Delete(p.idle, i, i+1)
			idle.renewIfOld()
			return idle, nil
		}
	}
	iterator, err := p.snapshot.reader.NewIter(nil)
	return &pooledIterator{pebbleIterator: pebbleIterator{iterator: iterator, snapshot: p.snapshot.reader, statement: p.Statement}, pool: p, prefix: prefix, isBounded: isBounded}, err
}

// Close must be called once.
func (i *pooledIterator) Close() error {
	if p := i.pool; i.err == nil && p.snapshot != nil && len(p.idle) < maxIdleIterators {
		p.idle = append(p.idle, i)
		return nil
	}
	return i.pebbleIterator.Close()
}

// Get implements Reader.
func (p *IteratorPool) Get(dst, key []byte) ([]byte, bool, error) {
	return readRow(p.GetUnjoined, dst, key)
}

// GetUnjoined implements UnjoinedReader.
func (p *IteratorPool) GetUnjoined(dst, key []byte) ([]byte, bool, error) {
	switch p.readCount++; {
	case p.snapshot == nil:
		return GetUnjoined(p.reader, dst, key)
	case p.readCount > maxCachedReadCount:
		return p.seekKey(dst, key)
	}
	return p.snapshot.rows.Load().readKey(p.snapshot.pebbleReader, p.searchKey, dst, key)
}

// searchKey uses an iterator only for a key near the previous one, whose blocks it then has in place. An iterator reads every
// sorted run, whereas Pebble's Get ends at the first one that has the key.
func (p *IteratorPool) searchKey(dst, key []byte) ([]byte, bool, error) {
	hash := &p.searchedPrefixHashes[generic.IfElse(isLargeCellKey(key), 1, 0)]
	previousHash := *hash
	if *hash = xxhash.Sum64(key[:max(len(key)-1, 0)]); *hash == previousHash {
		return p.seekKey(dst, key)
	}
	if isDiskActive() {
		defer func(startTime time.Time) { excludeDiskWait(p.Statement, time.Since(startTime)) }(time.Now())
	}
	return p.snapshot.pebbleReader.GetUnjoined(dst, key)
}

func (p *IteratorPool) seekKey(dst, key []byte) (_ []byte, found bool, err error) {
	i, err := p.acquire(key, false)
	if err != nil {
		return dst, false, err
	}
	// A key is its own prefix, so this finds exactly key or nothing.
	if found = i.checkMove(i.iterator.SeekPrefixGE(key)); found {
		if stored := i.StoredValue(); i.err == nil {
			dst, i.err = appendDecompressed(dst, key, stored)
		}
	}
	if isDiskActive() {
		i.updateStatistics()
	}
	err = i.Close()
	return dst, found && err == nil, err
}

// NewIterator implements Reader.
func (p *IteratorPool) NewIterator(lower, upper []byte) (Iterator, error) {
	return p.openCachedIterator(lower, upper, false)
}

// NewReverseIterator implements Reader.
func (p *IteratorPool) NewReverseIterator(lower, upper []byte) (Iterator, error) {
	return p.openCachedIterator(lower, upper, true)
}

func (p *IteratorPool) openCachedIterator(lower, upper []byte, reverse bool) (Iterator, error) {
	if p.readCount++; p.snapshot == nil || p.readCount > maxCachedReadCount {
		return p.openIterator(lower, upper, reverse)
	}
	return p.snapshot.rows.Load().openIterator(p, p.snapshot.version, lower, upper, reverse)
}

func (p *IteratorPool) openIterator(lower, upper []byte, reverse bool) (Iterator, error) {
	if p.snapshot == nil || bytes.Compare(lower, upper) >= 0 {
		return OpenIterator(p.reader, lower, upper, reverse)
	}
	i, err := p.acquire(lower, true)
	if err != nil {
		return nil, err
	}
	i.iterator.SetBounds(lower, upper)
	i.reset(p.snapshot.pebbleReader, lower, upper, reverse)
	return i, nil
}

// Close closes the idle iterators. The others are released when their users close them.
func (p *IteratorPool) Close() (err error) {
	for _, idle := range p.idle {
		err = errors.Join(err, idle.pebbleIterator.Close())
	}
	p.snapshot, p.idle = nil, nil
	return err
}
