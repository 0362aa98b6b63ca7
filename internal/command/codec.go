package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/gtid"
)

// FormatVersion is the first byte of Entry.Data. A header and a body for each transaction follow.
// The log that stores the entry provides its checksum.
//
// The body, Rows and Writes, is encoded apart from the header so that the leader can do it before
// the transaction takes its position in the commit order.
const FormatVersion = 1

// RowFilesFormatVersion replaces FormatVersion in an entry whose transaction has RowFiles, so that a release that would
// ingest those files refuses the entry.
const RowFilesFormatVersion = 2

// NewestFormatVersion is the highest version that a Decoder accepts.
const NewestFormatVersion = RowFilesFormatVersion

// ErrMalformed means that encoded data is truncated or has an unknown version.
var ErrMalformed = errors.New("malformed log entry")

// Bits of the header that tell which optional fields follow.
const (
	hasGTIDs = 1 << iota
	hasResetGTIDs
	hasUpstreamCondition
	hasCatalogCondition
	hasNoTablesCondition
	hasCatalog
	hasStatement
	hasGate
	hasIdentity
	hasHashRequest
	hasRowFiles
)

func selectFlag(condition bool, flag uint64) uint64 {
	if condition {
		return flag
	}
	return 0
}

// AppendHeader appends every field of t except Rows and Writes.
func AppendHeader(dst []byte, t *Transaction) ([]byte, error) {
	flags := selectFlag(!t.GTIDs.IsEmpty(), hasGTIDs) |
		selectFlag(t.ResetGTIDs != nil, hasResetGTIDs) |
		selectFlag(t.Conditions.UpstreamGTIDs != nil, hasUpstreamCondition) |
		selectFlag(t.Conditions.CatalogVersion != nil, hasCatalogCondition) |
		selectFlag(t.Conditions.NoTables, hasNoTablesCondition) |
		selectFlag(t.Catalog != nil, hasCatalog) |
		selectFlag(t.Statement != nil, hasStatement) |
		selectFlag(t.Gate != nil, hasGate) |
		selectFlag(t.Identity != nil, hasIdentity) |
		selectFlag(t.RequestHash, hasHashRequest) |
		selectFlag(t.RowFiles != nil, hasRowFiles)
	dst = binary.AppendUvarint(dst, uint64(t.Origin))
	dst = binary.AppendUvarint(dst, flags)
	dst = binary.AppendUvarint(dst, uint64(t.CommitTime.UnixMicro()))
	if flags&hasGTIDs != 0 {
		dst = appendBytes(dst, t.GTIDs.AppendBinary(nil))
	}
	if t.ResetGTIDs != nil {
		dst = appendBytes(dst, t.ResetGTIDs.AppendBinary(nil))
	}
	if t.Conditions.UpstreamGTIDs != nil {
		dst = appendBytes(dst, t.Conditions.UpstreamGTIDs.AppendBinary(nil))
	}
	if t.Conditions.CatalogVersion != nil {
		dst = binary.AppendUvarint(dst, *t.Conditions.CatalogVersion)
	}
	if t.Catalog != nil {
		change, err := t.Catalog.AppendBinary(nil)
		if err != nil {
			return nil, fmt.Errorf("encode catalog change: %w", err)
		}
		dst = appendBytes(dst, change)
	}
	if s := t.Statement; s != nil {
		for _, text := range []string{s.SQL, s.Database, s.SQLMode, s.TimeZone} {
			dst = appendBytes(dst, text)
		}
		dst = binary.AppendUvarint(dst, uint64(s.Collation))
		dst = binary.AppendUvarint(dst, uint64(s.ServerCollation))
		dst = binary.AppendUvarint(dst, selectFlag(s.DisableForeignKeyChecks, 1))
		dst = binary.AppendUvarint(dst, selectFlag(s.LegacyTimestampDefaults, 1))
		dst = binary.AppendUvarint(dst, uint64(s.AutoIncrementIncrement))
		dst = binary.AppendUvarint(dst, uint64(s.AutoIncrementOffset))
	}
	if t.Gate != nil {
		dst = binary.AppendUvarint(dst, uint64(t.Gate.Mode))
		dst = appendList(dst, t.Gate.Databases, appendBytes)
	}
	if t.Identity != nil {
		dst = appendBytes(appendBytes(dst, t.Identity.ClusterID), t.Identity.ServerUUID[:])
	}
	if t.RowFiles != nil {
		dst = binary.AppendUvarint(dst, uint64(t.RowFiles.FileCount))
		dst = appendList(dst, t.RowFiles.TableIDs, func(dst []byte, id uint32) []byte { return binary.AppendUvarint(dst, uint64(id)) })
	}
	dst = appendList(dst, t.Conditions.Records, appendRecord)
	dst = appendList(dst, t.Records, appendRecord)
	dst = appendList(dst, t.Counters, func(dst []byte, counter CounterAdvance) []byte {
		return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(counter.ID)), counter.Value)
	})
	dst = appendList(dst, t.DeleteSpans, func(dst []byte, span Span) []byte {
		return appendBytes(appendBytes(dst, span.Start), span.End)
	})
	return appendList(dst, t.Files, func(dst []byte, file FileReference) []byte {
		dst = binary.AppendUvarint(appendBytes(dst, file.ID), uint64(file.Size))
		return binary.AppendUvarint(dst, file.Checksum)
	}), nil
}

// AppendBody appends the Rows and Writes of a transaction.
func AppendBody(dst []byte, rows []RowChange, writes []Write) []byte {
	dst = appendList(dst, rows, func(dst []byte, row RowChange) []byte {
		dst = binary.AppendUvarint(dst, uint64(row.TableID)<<1|selectFlag(row.KeyChanged, 1))
		dst = appendBytes(dst, row.Key)
		dst = appendOptionalBytes(dst, row.After, row.After != nil)
		return appendDifference(dst, row.Before, row.After)
	})
	return appendList(dst, writes, func(dst []byte, write Write) []byte {
		return appendOptionalBytes(appendBytes(dst, write.Key), write.Value, !write.Delete)
	})
}

// EstimateBodySize returns a capacity that almost always suffices for AppendBody.
func EstimateBodySize(rows []RowChange, writes []Write) int {
	size := 2 * binary.MaxVarintLen32
	for i := range rows {
		size += len(rows[i].Key) + len(rows[i].Before) + len(rows[i].After) + 16
	}
	for i := range writes {
		size += len(writes[i].Key) + len(writes[i].Value) + 5
	}
	return size
}

func appendBytes[T ~string | ~[]byte](dst []byte, value T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(value))), value...)
}

func appendOptionalBytes(dst, value []byte, present bool) []byte {
	if !present {
		return append(dst, 0)
	}
	return append(binary.AppendUvarint(dst, uint64(len(value))+1), value...)
}

// appendDifference appends value, which may be nil, without the prefix and the suffix that it shares
// with base. Most updates change a small part of their row.
func appendDifference(dst, value, base []byte) []byte {
	const step = 32
	limit, prefix, suffix := min(len(value), len(base)), 0, 0
	for prefix+step <= limit && bytes.Equal(value[prefix:][:step], base[prefix:][:step]) {
		prefix += step
	}
	for prefix+suffix+step <= limit && bytes.Equal(value[len(value)-suffix-step:][:step], base[len(base)-suffix-step:][:step]) {
		suffix += step
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(prefix)), uint64(suffix))
	return appendOptionalBytes(dst, value[prefix:len(value)-suffix], value != nil)
}

func appendRecord(dst []byte, record RecordWrite) []byte {
	return appendOptionalBytes(appendBytes(dst, record.Name), record.Value, record.Value != nil)
}

func appendList[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(items)))
	for _, item := range items {
		dst = appendItem(dst, item)
	}
	return dst
}

// Decoder reads the transactions of one entry. The zero value has none.
type Decoder struct {
	data []byte
	// images holds the before images of the last transaction.
	images []byte
	err    error
}

// Reset makes d read data, an Entry.Data.
func (d *Decoder) Reset(data []byte) {
	if d.data, d.err = nil, nil; cap(d.images) > 1<<20 {
		d.images = nil
	}
	if len(data) > 0 && data[0] != FormatVersion && data[0] != RowFilesFormatVersion {
		d.setError(fmt.Errorf("format version %d, expected %d or %d", data[0], FormatVersion, RowFilesFormatVersion))
	} else if len(data) > 0 {
		d.data = data[1:]
	}
}

// Err returns the error that ended Next, if any.
func (d *Decoder) Err() error { return d.err }

// Next decodes the next transaction into t and reports whether there was one. It reuses the slices
// of t. Byte slices in t alias the entry, except that Before is valid only until the next call.
func (d *Decoder) Next(t *Transaction) bool {
	if d.err != nil || len(d.data) == 0 {
		return false
	}
	*t = Transaction{Rows: t.Rows[:0], Writes: t.Writes[:0], Counters: t.Counters[:0]}
	d.images = d.images[:0]
	d.readHeader(t)
	d.readBody(t)
	return d.err == nil
}

// DecodeRows returns the rows of a body that AppendBody encoded. They alias it.
func DecodeRows(body []byte) ([]RowChange, error) {
	var t Transaction
	decoder := Decoder{data: body}
	decoder.readBody(&t)
	return t.Rows, decoder.err
}

func (d *Decoder) readBody(t *Transaction) {
	for range d.readCount() {
		tableID := d.readNumber()
		row := RowChange{TableID: uint32(tableID >> 1), KeyChanged: tableID&1 != 0, Key: d.readBytes(), After: d.readOptionalBytes()}
		row.Before = d.readDifference(row.After)
		t.Rows = append(t.Rows, row)
	}
	for range d.readCount() {
		key, value := d.readBytes(), d.readOptionalBytes()
		t.Writes = append(t.Writes, Write{Key: key, Value: value, Delete: value == nil})
	}
}

func (d *Decoder) readHeader(t *Transaction) {
	t.Origin = Origin(d.readNumber())
	flags := d.readNumber()
	t.CommitTime = time.UnixMicro(int64(d.readNumber()))
	t.Conditions.NoTables = flags&hasNoTablesCondition != 0
	t.RequestHash = flags&hasHashRequest != 0
	if flags&hasGTIDs != 0 {
		t.GTIDs = *d.readGTIDSet()
	}
	if flags&hasResetGTIDs != 0 {
		t.ResetGTIDs = d.readGTIDSet()
	}
	if flags&hasUpstreamCondition != 0 {
		t.Conditions.UpstreamGTIDs = d.readGTIDSet()
	}
	if flags&hasCatalogCondition != 0 {
		t.Conditions.CatalogVersion = new(d.readNumber())
	}
	if flags&hasCatalog != 0 {
		change, err := catalog.DecodeChange(d.readBytes())
		d.setError(err)
		t.Catalog = change
	}
	if flags&hasStatement != 0 {
		t.Statement = &Statement{
			SQL: string(d.readBytes()), Database: string(d.readBytes()),
			SQLMode: string(d.readBytes()), TimeZone: string(d.readBytes()),
			Collation: catalog.Collation(d.readNumber()), ServerCollation: catalog.Collation(d.readNumber()),
			DisableForeignKeyChecks: d.readNumber() != 0, LegacyTimestampDefaults: d.readNumber() != 0,
			AutoIncrementIncrement: uint16(d.readNumber()), AutoIncrementOffset: uint16(d.readNumber()),
		}
	}
	if flags&hasGate != 0 {
		t.Gate = &Gate{Mode: GateMode(d.readNumber())}
		for range d.readCount() {
			t.Gate.Databases = append(t.Gate.Databases, string(d.readBytes()))
		}
	}
	if flags&hasIdentity != 0 {
		t.Identity = &Identity{ClusterID: string(d.readBytes())}
		copy(t.Identity.ServerUUID[:], d.readBytes())
	}
	if flags&hasRowFiles != 0 {
		t.RowFiles = &RowFiles{FileCount: d.readCount()}
		for range d.readCount() {
			t.RowFiles.TableIDs = append(t.RowFiles.TableIDs, uint32(d.readNumber()))
		}
	}
	t.Conditions.Records = d.readRecords()
	t.Records = d.readRecords()
	for range d.readCount() {
		t.Counters = append(t.Counters, CounterAdvance{ID: uint32(d.readNumber()), Value: d.readNumber()})
	}
	for range d.readCount() {
		t.DeleteSpans = append(t.DeleteSpans, Span{Start: d.readBytes(), End: d.readBytes()})
	}
	for range d.readCount() {
		t.Files = append(t.Files, FileReference{ID: string(d.readBytes()), Size: int64(d.readNumber()), Checksum: d.readNumber()})
	}
}

// setError keeps the first error and makes every later read return a zero value.
func (d *Decoder) setError(err error) {
	if err != nil && d.err == nil {
		d.data, d.err = nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
}

var errTruncated = errors.New("data is truncated")

func (d *Decoder) readNumber() uint64 {
	number, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.setError(errTruncated)
		return 0
	}
	d.data = d.data[size:]
	return number
}

// readCount reads the length of a list. Every item takes at least one byte, which bounds it.
func (d *Decoder) readCount() int {
	count := d.readNumber()
	if count > uint64(len(d.data)) {
		d.setError(errTruncated)
		return 0
	}
	return int(count)
}

func (d *Decoder) readSlice(size uint64) []byte {
	if size > uint64(len(d.data)) {
		d.setError(errTruncated)
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

func (d *Decoder) readBytes() []byte { return d.readSlice(d.readNumber()) }

func (d *Decoder) readOptionalBytes() []byte {
	if size := d.readNumber(); size > 0 {
		return d.readSlice(size - 1)
	}
	return nil
}

func (d *Decoder) readDifference(base []byte) []byte {
	prefix, suffix, middle := d.readNumber(), d.readNumber(), d.readOptionalBytes()
	if prefix == 0 && suffix == 0 {
		return middle
	}
	if baseSize := uint64(len(base)); prefix > baseSize || suffix > baseSize {
		d.setError(errTruncated)
		return nil
	}
	start := len(d.images)
	d.images = append(append(append(d.images, base[:prefix]...), middle...), base[uint64(len(base))-suffix:]...)
	return slices.Clip(d.images[start:])
}

func (d *Decoder) readGTIDSet() *gtid.Set {
	set, err := gtid.DecodeBinary(d.readBytes())
	d.setError(err)
	return &set
}

func (d *Decoder) readRecords() (records []RecordWrite) {
	for range d.readCount() {
		records = append(records, RecordWrite{Name: string(d.readBytes()), Value: d.readOptionalBytes()})
	}
	return records
}
