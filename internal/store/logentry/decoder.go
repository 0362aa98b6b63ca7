package logentry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
)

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
	if len(data) > 0 && (data[0] < FirstFormatVersion || data[0] > NewestFormatVersion) {
		d.setError(fmt.Errorf("format version %d, expected %d to %d", data[0], FirstFormatVersion, NewestFormatVersion))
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
		row.Before, row.SettingsNumber = d.readDifference(row.After), uint32(tableID>>settingsNumberShift)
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
	t.HasExactBeforeImages = flags&hasExactBeforeImages != 0
	t.RequestHash = flags&hasHashRequest != 0
	if flags&hasGTIDs != 0 {
		t.GTIDs = *d.readGTIDSet()
	}
	if flags&hasResetGTIDs != 0 {
		t.ResetGTIDs = d.readGTIDSet()
	}
	if flags&hasSourceCondition != 0 {
		t.Conditions.SourceGTIDs = d.readGTIDSet()
	}
	if flags&hasSourceDigestCondition != 0 {
		t.Conditions.SourceGTIDsDigest = d.readBytes()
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
			StatementSettings: catalog.StatementSettings{
				Collation: catalog.Collation(d.readNumber()), ServerCollation: catalog.Collation(d.readNumber()),
				DisableForeignKeyChecks: d.readNumber() != 0, LegacyTimestampDefaults: d.readNumber() != 0,
				AutoIncrementIncrement: uint16(d.readNumber()), AutoIncrementOffset: uint16(d.readNumber()),
			},
		}
	}
	if flags&hasAccessPolicy != 0 {
		t.AccessPolicy = &AccessPolicy{Mode: AccessMode(d.readNumber())}
		for range d.readCount() {
			t.AccessPolicy.Databases = append(t.AccessPolicy.Databases, string(d.readBytes()))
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
	if flags&hasBinlogDetails != 0 {
		t.Binlog = d.readBinlogDetails()
	}
	if flags&hasReceipt != 0 {
		t.Receipt = d.readReceipt()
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
