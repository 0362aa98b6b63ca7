package scan

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A resynchronization needs the rows in which two copies of a key range differ. The source sends only as much as the differences require:
//
//  1. The digest of the range, unless the previous range had differences.
//  2. The hash of each row, in key order. A hash that the cluster lacks lies in the gap between two rows that both sides have.
//  3. The rows in those gaps. If those are over a quarter of the range, or any step fails, it sends the whole range.
//
// See journal/resynchronization.md.

const (
	rowHashSize = 8
	// minimumHashedRowBytes is the mean size of a row below which its hash would save little.
	minimumHashedRowBytes = 64
	maximumFetchedDivisor = 4
	maximumFetchedBytes   = 32 << 20
)

// RowPair is the rows of one key. Stored or Source is nil if that side lacks the key. It is valid only during the call that gets it.
type RowPair struct {
	Key            []byte
	Stored, Source rowcodec.Row
	IsEqual        bool
}

// ChangeReader compares range queries of ordered tables with the cluster's rows. It is safe for concurrent use.
type ChangeReader struct {
	// hasRecentChange is true if the last range query had a difference.
	hasRecentChange atomic.Bool
}

// storedRange has the hash and the position of each of the cluster's first rows of a range query.
type storedRange struct {
	digest *Digest
	hashes []uint64
	bounds []Bound
	// upper ends those rows. It is nil if the range query has no more.
	upper Bound
}

// fetchedRow is a row of the source whose hash the cluster lacks.
type fetchedRow struct {
	key []byte
	row rowcodec.Row
}

// Read takes the place of p.Read. It visits each key of p that reader or the source has, in order.
func (r *ChangeReader) Read(ctx context.Context, p *RangeQuery, reader storage.Reader, visit func(RowPair) error) error {
	stored, err := p.hashStoredRows(ctx, reader)
	if err != nil {
		return err
	}
	merger := pairMerger{table: p.Table, visit: visit}
	var fetched []fetchedRow
	if stored != nil {
		if merger.isMatched, fetched, err = r.findChanges(ctx, p, stored); err != nil {
			return err
		}
	}
	if merger.iterator, err = reader.NewIterator(p.Range.EncodeKeys(p.Table)); err != nil {
		return err
	}
	if merger.hasRow = merger.iterator.Next(); merger.isMatched == nil {
		err = p.Read(ctx, merger.addSourceRow)
	}
	for index := 0; index < len(fetched) && err == nil; index++ {
		err = merger.addSourceRow(fetched[index].key, fetched[index].row)
	}
	if _, upperKey := p.Range.EncodeKeys(p.Table); err == nil {
		err = merger.visitStoredBefore(upperKey)
	}
	r.hasRecentChange.Store(merger.hasDifference)
	return cmp.Or(merger.iterator.Close(), err)
}

// hashStoredRows returns nil if the hashes would not show the first rows of p equal, or would save nothing.
func (p *RangeQuery) hashStoredRows(ctx context.Context, reader storage.Reader) (*storedRange, error) {
	comparable := ListComparableColumns(p.Table)
	for columnIndex := range p.Table.Columns {
		if p.Table.HasStoredValue(columnIndex) && !slices.Contains(comparable, columnIndex) {
			return nil, nil
		}
	}
	if p.estimatedRowBytes < minimumHashedRowBytes {
		return nil, nil
	}
	p.estimatedValueBytes = math.Inf(1) // NewDigest would otherwise prefer the transfer of narrow values.
	stored, err := p.hashStoredRowsWith(ctx, reader, p.NewDigest())
	if stored != nil && stored.digest.lacksPath {
		p.paths = nil
		stored, err = p.hashStoredRowsWith(ctx, reader, p.NewDigest())
	}
	if stored == nil || stored.digest.isInvalid || len(stored.hashes) == 0 {
		return nil, err
	}
	return stored, err
}

func (p *RangeQuery) hashStoredRowsWith(ctx context.Context, reader storage.Reader, digest *Digest) (_ *storedRange, err error) {
	if digest == nil {
		return nil, nil
	}
	iterator, err := reader.NewIterator(p.Range.EncodeKeys(p.Table))
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(iterator.Close(), err, context.Cause(ctx)) }()
	digest.canJoin = false
	stored := &storedRange{digest: digest}
	var row rowcodec.Row
	var key []byte
	for ctx.Err() == nil && iterator.Next() {
		if row, err = rowcodec.DecodeRow(row, p.Table, iterator.Value()); err != nil {
			return nil, err
		}
		if key = rowcodec.AppendPrimaryKey(key[:0], p.Table, row); !bytes.Equal(key, iterator.Key()) {
			return nil, nil
		}
		if digest.IsFull() {
			stored.upper = NewBound(p.Table, row)
			break
		}
		previous := digest.combined
		digest.AddRow(row)
		stored.hashes, stored.bounds = append(stored.hashes, previous^digest.combined), append(stored.bounds, NewBound(p.Table, row))
	}
	return stored, nil
}

// findChanges returns which rows of stored the source has, and its other rows. Unless isMatched is nil, the call takes the place of p.Read.
func (r *ChangeReader) findChanges(ctx context.Context, p *RangeQuery, stored *storedRange) (isMatched []bool, fetched []fetchedRow, err error) {
	if !r.hasRecentChange.Load() {
		if isEqual, err := p.MatchDigest(ctx, stored.digest, stored.upper); isEqual || err != nil {
			return slices.Repeat([]bool{true}, len(stored.hashes)), nil, err
		}
	}
	part := *p
	if stored.upper != nil {
		part.Range.Upper = stored.upper
	}
	maximumFetchedCount := len(stored.hashes)/maximumFetchedDivisor + 1
	hashes, isComplete, err := part.readRowHashes(ctx, stored.digest, len(stored.hashes)+maximumFetchedCount)
	if !isComplete || err != nil {
		return nil, nil, err
	}
	isMatched, gaps, fetchedCount := matchHashes(stored.hashes, hashes)
	if fetchedCount > maximumFetchedCount {
		return nil, nil, nil
	}
	if fetched, err = part.readGaps(ctx, stored.bounds, gaps, fetchedCount); len(fetched) != fetchedCount || err != nil {
		return nil, nil, err
	}
	if stored.upper != nil {
		p.remainder, p.Range.Upper = &Range{Lower: stored.upper, Upper: p.Range.Upper}, stored.upper
	}
	p.rowCount, p.byteCount, p.samplers, p.readDuration = stored.digest.rowCount, stored.digest.byteCount, stored.digest.samplers, part.readDuration
	return isMatched, fetched, nil
}

// readRowHashes returns the hashes of the source's rows in key order. isComplete is false if it has over limit rows, or cannot hash one in time.
func (p *RangeQuery) readRowHashes(ctx context.Context, expected *Digest, limit int) (hashes []uint64, isComplete bool, err error) {
	isComplete = true
	err = p.conns.use(ctx, p.Table, func(conn *source.Conn) error {
		indexRanges, err := formatQueries(p.Table, p.Range, false, conn.Profile().MayEndScansEarly)
		for index := 0; index < len(indexRanges) && err == nil && isComplete; index++ {
			previousCount := len(hashes)
			query := p.newQuery(fmt.Sprintf("UNHEX(LEFT(SHA2(%s, 256), %d))%s LIMIT %d", expected.formatRowEncoding(), 2*rowHashSize, indexRanges[index], limit+1-len(hashes)))
			query.SummarizedBytes = expected.byteCount
			duration, readError := p.snapshot.Read(ctx, conn, query, func(cells [][]byte) error {
				if isComplete = isComplete && len(cells[0]) == rowHashSize && len(hashes) < limit; isComplete {
					hashes = append(hashes, binary.BigEndian.Uint64(cells[0]))
				}
				return nil
			})
			// If the source refuses the query, the rows are read instead, and that reports a lasting cause.
			if p.readDuration += duration; source.IsQueryTimeout(readError) || source.GetErrorNumber(readError) != 0 && !source.IsTransient(readError) {
				isComplete = false
			} else if err = readError; err == nil && isComplete {
				var isTruncated bool
				isTruncated, err = p.isTruncated(ctx, conn, indexRanges[index], 0, int64(len(hashes)-previousCount))
				isComplete = !isTruncated
			}
		}
		if err != nil {
			return err
		}
		return p.ddlCheck.FinishRead(ctx, conn)
	})
	return hashes, isComplete, err
}

// rowGap is the keys strictly between two stored rows, by their indexes. Those are -1 before the first row, and the row count after the last.
type rowGap struct{ previousIndex, nextIndex int }

// matchHashes returns which of storedHashes are in sourceHashes, and the gaps that have the unmatchedCount others.
func matchHashes(storedHashes, sourceHashes []uint64) (isMatched []bool, gaps []rowGap, unmatchedCount int) {
	indexes := make(map[uint64]int, len(storedHashes))
	for index, hash := range storedHashes {
		indexes[hash] = index
	}
	isMatched = make([]bool, len(storedHashes))
	previousIndex, isInGap := -1, false
	for _, hash := range sourceHashes {
		index, isFound := indexes[hash]
		if !isFound || index <= previousIndex {
			unmatchedCount, isInGap = unmatchedCount+1, true
			continue
		}
		if isInGap {
			gaps = append(gaps, rowGap{previousIndex, index})
		}
		isMatched[index], previousIndex, isInGap = true, index, false
	}
	if isInGap {
		gaps = append(gaps, rowGap{previousIndex, len(storedHashes)})
	}
	return isMatched, gaps, unmatchedCount
}

// readGaps returns the rows in gaps, or another number than expectedCount if it cannot.
func (p *RangeQuery) readGaps(ctx context.Context, bounds []Bound, gaps []rowGap, expectedCount int) (fetched []fetchedRow, err error) {
	if len(gaps) == 0 {
		return nil, nil
	}
	for batch := range slices.Chunk(gaps, rereadBatchSize) {
		conditions := make([]string, len(batch))
		for index, gap := range batch {
			if conditions[index], err = p.formatGap(bounds, gap); err != nil {
				return nil, err
			}
		}
		p.restrictedClauses = append(p.restrictedClauses, formatFrom(p.Table)+" WHERE "+strings.Join(conditions, " OR ")+formatOrder(p.Table, p.Table.Primary, false))
	}
	p.rowLimit = expectedCount
	err = p.Read(ctx, func(key []byte, row rowcodec.Row) error {
		// The query must end normally, or its connection would be closed.
		if p.byteCount <= maximumFetchedBytes {
			fetched = append(fetched, fetchedRow{bytes.Clone(key), row.Clone()})
		}
		return nil
	})
	if p.remainder != nil || errors.Is(err, errTruncatedScan) {
		return nil, nil
	}
	return fetched, err
}

func (p *RangeQuery) formatGap(bounds []Bound, gap rowGap) (string, error) {
	keys, exclusion := p.Range, "TRUE"
	if gap.nextIndex < len(bounds) {
		keys.Upper = bounds[gap.nextIndex]
	}
	if gap.previousIndex >= 0 {
		keys.Lower = bounds[gap.previousIndex]
		equalities, err := formatKeyEqualities(p.Table, keys.Lower)
		if exclusion = "NOT (" + equalities + ")"; err != nil {
			return "", err
		}
	}
	condition, err := formatRangeCondition(p.Table, keys)
	return "(" + cmp.Or(condition, "TRUE") + " AND " + exclusion + ")", err
}

// pairMerger merges the source's rows with the cluster's.
type pairMerger struct {
	table    *catalog.Table
	visit    func(RowPair) error
	iterator storage.Iterator
	hasRow   bool
	// isMatched says of each remaining stored row whether the source has it, although addSourceRow does not get it.
	isMatched     []bool
	hasDifference bool
	row           rowcodec.Row
}

func (m *pairMerger) addSourceRow(key []byte, row rowcodec.Row) error {
	if err := m.visitStoredBefore(key); err != nil {
		return err
	}
	if m.hasRow && bytes.Equal(m.iterator.Key(), key) {
		return m.visitStoredRow(row)
	}
	m.hasDifference = true
	return m.visit(RowPair{Key: key, Source: row})
}

func (m *pairMerger) visitStoredBefore(key []byte) (err error) {
	for err == nil && m.hasRow && bytes.Compare(m.iterator.Key(), key) < 0 {
		err = m.visitStoredRow(nil)
	}
	return cmp.Or(m.iterator.Err(), err)
}

// visitStoredRow pairs the iterator's row with sourceRow, which may be nil, and advances.
func (m *pairMerger) visitStoredRow(sourceRow rowcodec.Row) (err error) {
	if m.row, err = rowcodec.DecodeRow(m.row, m.table, m.iterator.Value()); err != nil {
		return cmp.Or(m.iterator.Err(), err)
	}
	pair := RowPair{Key: m.iterator.Key(), Stored: m.row, Source: sourceRow}
	if len(m.isMatched) > 0 {
		if m.isMatched[0] && sourceRow == nil {
			pair.Source = m.row
		}
		m.isMatched = m.isMatched[1:]
	}
	pair.IsEqual = slices.EqualFunc(pair.Stored, pair.Source, func(a, b rowcodec.Value) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) })
	m.hasDifference = m.hasDifference || !pair.IsEqual
	err = m.visit(pair)
	m.hasRow = m.iterator.Next()
	return err
}
