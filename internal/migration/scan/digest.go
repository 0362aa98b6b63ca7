package scan

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A hash is the first 64 bits of SHA-256. A row is encoded as these fields, joined by commas:
//
//	nullable column   1 for NULL, which ends the column; otherwise 0 and then the value
//	string, geometry  the length in bytes, and the bytes; or their SHA-256 in hex, if the first row has a large value
//	FLOAT, DOUBLE     a point that holds the IEEE 754 bits, because MySQL shortens their text
//	JSON              the text, the types that the text does not show, and a semicolon
//	other types       a number or a time, which has no comma
//
// Different rows have different encodings. Equal rows need not: a mismatch only means that the rows are read.
const (
	// The explicit collation makes the result binary, so no argument is converted. A CAST copies each bytewise.
	rowEncodingFormat = "CONCAT_WS(_binary',' COLLATE `binary`, %s)"
	hashFormat        = "CAST(CONV(LEFT(SHA2(%s, 256), 16), 16, 10) AS UNSIGNED)"
	// Each call of SHA2 costs MySQL about 2 µs, so rows up to maximumJoinedRowBytes are joined and hashed
	// together. maximumJoinedBytes bounds the memory that this takes on the source.
	maximumJoinedRowBytes = 1 << 10
	maximumJoinedBytes    = 4 << 20
	// From largeValueBytes, that call is cheaper than copying a value into the encoding.
	largeValueBytes = 16 << 10
	// pointHeader is SRID 0 and the start of a little-endian WKB point.
	pointHeader = "\x00\x00\x00\x00\x01\x01\x00\x00\x00"
	// minimumHashedValueBytes is the mean size of a value below which hashing rows costs the source more than
	// sending them. That does not matter for a table below minimumSentTableBytes. See journal/source-cpu.md.
	minimumHashedValueBytes = 48
	minimumSentTableBytes   = 8 << 20
	// A digest that times out is repeated for 1/digestShrinkDivisor of its rows, up to maximumDigestTimeoutCount times.
	digestShrinkDivisor       = 8
	maximumDigestTimeoutCount = 2
)

// Digest summarizes some of the cluster's rows of one table, for comparison with the source.
type Digest struct {
	table         *catalog.Table
	columnIndexes []int
	isOrdered     bool
	// canJoin is false unless the source aggregates a range in key order.
	canJoin            bool
	rowLimit, rowCount int64
	byteCount          int64
	// combined is the XOR of the hashes in an ordered table, and their sum in others, which may have equal rows.
	combined uint64
	// isInvalid is set if a value could not be encoded, and lacksPath if the cause is a document with an unknown path.
	isInvalid, lacksPath bool
	hasTimedOut          bool
	// isJoined means that hasher receives all rows, separated by commas. The size of the first row decides that.
	isJoined bool
	hasher   hash.Hash
	encoded  []byte
	samplers samplersByColumn
	// isHashedAlone is indexed by column position.
	isHashedAlone []bool
}

// NewDigest returns an empty digest for the table of p, or nil if its rows are to be read.
func (p *RangeQuery) NewDigest() *Digest {
	isOrdered := IsOrdered(p.Table)
	// The source reads a whole table for the hashes before the throttle could hold it back.
	if !isOrdered && p.limiter != nil && p.limiter.Limit() != rate.Inf {
		return nil
	}
	if !p.isAlwaysHashed() && (!isOrdered || p.estimatedValueBytes < minimumHashedValueBytes) {
		return nil
	}
	// A digest would have the values that the source computes, not those of its indexes.
	if isOrdered && len(listSettingDependentIndexes(p.Table)) > 0 {
		return nil
	}
	server := p.snapshot.Connections[0].Profile()
	if server.HasLegacyJSON && slices.ContainsFunc(p.Table.Columns, isJSON) {
		return nil
	}
	if server.IsCluster && slices.ContainsFunc(p.Table.Columns, func(column catalog.Column) bool {
		return slices.Contains([]catalog.Kind{catalog.KindFloat, catalog.KindDouble, catalog.KindJSON}, column.Type.Kind)
	}) {
		return nil
	}
	p.hasDigest = true
	return &Digest{table: p.Table, hasher: sha256.New(), columnIndexes: ListComparableColumns(p.Table), samplers: p.newSamplers(), isHashedAlone: make([]bool, len(p.Table.Columns)),
		isOrdered: isOrdered, canJoin: isOrdered && server.AggregatesInKeyOrder && p.Table.Partitioning == nil, rowLimit: int64(p.rowLimit)}
}

func (p *RangeQuery) isAlwaysHashed() bool {
	return p.snapshot.HasSlowLink || p.estimatedTableBytes < minimumSentTableBytes
}

// NewFallbackDigest is NewDigest after previous did not match. It has fewer rows if previous timed out, and lists
// all types of documents for which previous lacked a path.
func (p *RangeQuery) NewFallbackDigest(previous *Digest) *Digest {
	if previous.hasTimedOut && previous.isOrdered && p.digestTimeoutCount < maximumDigestTimeoutCount {
		p.digestTimeoutCount++
		p.rowLimit = max(1, int(previous.rowCount/digestShrinkDivisor))
		return p.NewDigest()
	}
	if !previous.lacksPath || !p.isAlwaysHashed() {
		return nil
	}
	p.paths = nil
	return p.NewDigest()
}

// IsFull reports whether the range query should end before the next row.
func (d *Digest) IsFull() bool {
	return d.isOrdered && (d.rowCount >= d.rowLimit || d.isInvalid || (d.isJoined && d.byteCount >= maximumJoinedBytes))
}

// AddRow adds a row of the cluster.
func (d *Digest) AddRow(row rowcodec.Row) {
	// The encoding is parts and then encoded, so that a large value is not copied.
	parts, encoded := make([][]byte, 0, 1), d.encoded[:0]
	for _, columnIndex := range d.columnIndexes {
		column, value := &d.table.Columns[columnIndex], row[columnIndex]
		if value == nil {
			encoded, d.isInvalid = append(encoded, ",1"...), d.isInvalid || !column.Nullable
			continue
		}
		if column.Nullable {
			encoded = append(encoded, ",0"...)
		}
		var err error
		isComplete := true
		if column.Type.Kind == catalog.KindJSON && len(value) > maximumListedJSONBytes && !d.samplers[columnIndex].known.isUsed() {
			d.isInvalid, d.lacksPath = true, false
			return
		}
		if column.Type.Kind == catalog.KindJSON {
			encoded, isComplete, err = appendJSONEncoding(append(encoded, ','), value, d.samplers[columnIndex])
		} else if d.isHashedAlone[columnIndex] || (d.rowCount == 0 && column.Type.Kind.IsString() && len(value) >= largeValueBytes) {
			sum := sha256.Sum256(value)
			encoded = hex.AppendEncode(append(encoded, ','), sum[:])
			d.isHashedAlone[columnIndex], d.canJoin, d.byteCount = true, false, d.byteCount+int64(len(value))
		} else if hasRawBytes(column.Type.Kind) && len(value) >= largeValueBytes {
			parts, encoded = append(parts, fmt.Appendf(encoded, ",%d,", len(value)), value), nil
		} else {
			encoded, err = appendFields(append(encoded, ','), &column.Type, value)
		}
		if err != nil || !isComplete {
			d.isInvalid, d.lacksPath = true, err == nil
			return
		}
	}
	d.encoded, parts = encoded, append(parts, encoded)
	for _, part := range parts {
		d.byteCount += int64(len(part))
	}
	if d.rowCount == 0 {
		d.isJoined = d.canJoin && d.byteCount <= maximumJoinedRowBytes
	}
	if d.rowCount == 0 || !d.isJoined {
		parts[0] = parts[0][len(","):]
		d.hasher.Reset()
	}
	for _, part := range parts {
		d.hasher.Write(part)
	}
	if d.isJoined {
		d.rowCount++
	} else {
		d.addHash(d.computeHash())
	}
}

func (d *Digest) computeHash() uint64 { return binary.BigEndian.Uint64(d.hasher.Sum(d.encoded[:0])) }

func (d *Digest) getCombinedHash() uint64 {
	if d.isJoined {
		return d.computeHash()
	}
	return d.combined
}

func (d *Digest) addHash(rowHash uint64) {
	if d.rowCount++; d.isOrdered {
		d.combined ^= rowHash
	} else {
		d.combined += rowHash
	}
}

func hasRawBytes(kind catalog.Kind) bool {
	return kind.IsString() || kind == catalog.KindGeometry || kind == catalog.KindVector
}

func isSelectedAsNumber(kind catalog.Kind) bool {
	return kind.HasLabels() || kind == catalog.KindBit || kind == catalog.KindYear
}

func appendFields(dst []byte, t *catalog.Type, value rowcodec.Value) ([]byte, error) {
	if err := rowcodec.Validate(t, value); err != nil {
		return nil, err
	}
	switch kind := t.Kind; {
	case hasRawBytes(kind):
		return append(append(strconv.AppendInt(dst, int64(len(value)), 10), ','), value...), nil
	case isSelectedAsNumber(kind):
		return strconv.AppendUint(dst, rowcodec.DecodeUint(t, value), 10), nil
	case kind == catalog.KindFloat || kind == catalog.KindDouble:
		dst = binary.LittleEndian.AppendUint64(append(dst, pointHeader...), math.Float64bits(rowcodec.DecodeFloat(value)))
		return binary.LittleEndian.AppendUint64(dst, 0), nil
	default:
		return rowcodec.AppendText(dst, t, value)
	}
}

// formatRowEncoding returns the SQL that corresponds to Digest.AddRow. CONCAT_WS omits NULL arguments.
func (d *Digest) formatRowEncoding() string {
	var fields []string
	for _, columnIndex := range d.columnIndexes {
		column := &d.table.Columns[columnIndex]
		name := formatColumn(column)
		if column.Nullable {
			fields = append(fields, "ISNULL("+name+")")
		}
		switch kind := column.Type.Kind; {
		case d.isHashedAlone[columnIndex]:
			fields = append(fields, "SHA2("+name+", 256)")
		case kind == catalog.KindVector:
			// CONCAT_WS refuses a VECTOR.
			fields = append(fields, "LENGTH("+name+")", "CAST("+name+" AS BINARY)")
		case hasRawBytes(kind):
			fields = append(fields, "LENGTH("+name+")", name)
		case isSelectedAsNumber(kind):
			fields = append(fields, "CAST("+name+" AS UNSIGNED)")
		case kind == catalog.KindFloat || kind == catalog.KindDouble:
			fields = append(fields, "POINT("+name+", 0)")
		case kind == catalog.KindJSON:
			fields = append(fields, formatJSONEncoding(name, d.samplers[columnIndex].known)...)
		default:
			fields = append(fields, name)
		}
	}
	return fmt.Sprintf(rowEncodingFormat, strings.Join(fields, ", "))
}

// MatchDigest reports whether the source's rows from the start of the range query up to upper are those of
// expected. A nil upper is the end of the range query. If so, the call takes the place of Read.
func (p *RangeQuery) MatchDigest(ctx context.Context, expected *Digest, upper Bound) (bool, error) {
	if expected.isInvalid {
		return false, nil
	}
	keys := p.Range
	if upper != nil {
		keys.Upper = upper
	}
	var actual *Digest
	err := p.conns.use(ctx, p.Table, func(conn *source.Conn) (err error) {
		actual, err = p.readDigest(ctx, conn, keys, expected)
		// If the source refuses the query, the rows are read instead, and that reports a lasting cause.
		if source.IsQueryTimeout(err) || (source.GetErrorNumber(err) != 0 && !source.IsTransient(err)) {
			actual.isInvalid, expected.hasTimedOut = true, source.IsQueryTimeout(err)
		} else if err != nil {
			return err
		}
		return p.ddlCheck.FinishRead(ctx, conn)
	})
	if err != nil || actual.isInvalid || actual.rowCount != expected.rowCount || actual.combined != expected.getCombinedHash() {
		return false, err
	}
	if upper != nil {
		p.remainder = &Range{Lower: upper, Upper: p.Range.Upper}
	}
	p.Range, p.rowCount, p.byteCount, p.samplers = keys, expected.rowCount, expected.byteCount, expected.samplers
	return true, nil
}

// readDigest lets the source combine the hashes of a key range. Those of a whole table are streamed,
// so that the source notices a closed connection.
func (p *RangeQuery) readDigest(ctx context.Context, conn *source.Conn, keys Range, expected *Digest) (*Digest, error) {
	digest := &Digest{isOrdered: IsOrdered(p.Table)}
	clauses, err := formatRange(p.Table, keys)
	if err != nil {
		return nil, err
	}
	// A row that exceeds max_allowed_packet has no hash.
	parseNumber := func(cell []byte) uint64 {
		number, err := strconv.ParseUint(string(cell), 10, 64)
		digest.isInvalid = digest.isInvalid || err != nil
		return number
	}
	encoding := expected.formatRowEncoding()
	rowHash := fmt.Sprintf(hashFormat, encoding)
	query := p.newQuery(rowHash + clauses)
	query.SummarizedBytes = expected.byteCount
	if expected.isJoined {
		// The limit exceeds the expected length by at least one byte, so a result that it cuts cannot match.
		query.Hints = fmt.Sprintf("SET_VAR(group_concat_max_len = %d)", max(expected.byteCount, maximumJoinedRowBytes))
		query.Text = "COUNT(*), " + fmt.Sprintf(hashFormat, "GROUP_CONCAT("+encoding+")") + clauses
	} else if digest.isOrdered {
		query.Text = "COUNT(*), BIT_XOR(" + rowHash + ")" + clauses
	}
	duration, err := p.snapshot.Read(ctx, conn, query, func(cells [][]byte) error {
		if digest.isOrdered {
			digest.rowCount, digest.combined = int64(parseNumber(cells[0])), parseNumber(cells[1])
		} else {
			digest.addHash(parseNumber(cells[0]))
		}
		return nil
	})
	p.readDuration += duration
	return digest, err
}
