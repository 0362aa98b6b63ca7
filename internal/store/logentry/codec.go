package logentry

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

// The first byte of Entry.Data is its format version. A header and a body for each transaction follow.
// The log that stores the entry provides its checksum.
//
// The body, Rows and Writes, is encoded apart from the header so that the leader can do it before
// the transaction takes its position in the commit order.
//
// All versions have one layout, with optional fields. These are the versions on which the rules for stored entries depend.
const (
	// FirstFormatVersion is the lowest version that a Decoder accepts.
	FirstFormatVersion = 1
	// From IncrementalCatalogFormatVersion on, a catalog change is stored without rewriting the whole catalog.
	IncrementalCatalogFormatVersion = 4
	// From the first entry with at least CompressedRowsFormatVersion on, members store large rows compressed, and so do the
	// files of later entries.
	CompressedRowsFormatVersion = 6
)

// settingsNumberShift places RowChange.SettingsNumber above the table ID and KeyChanged.
const settingsNumberShift = 33

// ErrMalformed means that encoded data is truncated or has an unknown version.
var ErrMalformed = errors.New("malformed log entry")

// Bits of the header that tell which optional fields follow.
const (
	hasGTIDs = 1 << iota
	hasResetGTIDs
	hasSourceCondition
	hasCatalogCondition
	hasNoTablesCondition
	hasCatalog
	hasStatement
	hasAccessPolicy
	hasIdentity
	hasHashRequest
	hasRowFiles
	hasBinlogDetails
	hasReceipt
	hasSourceDigestCondition
	// Release 89daf07a ignores this bit, which has no field.
	hasExactBeforeImages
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
		selectFlag(t.Conditions.SourceGTIDs != nil, hasSourceCondition) |
		selectFlag(t.Conditions.CatalogVersion != nil, hasCatalogCondition) |
		selectFlag(t.Conditions.SourceGTIDsDigest != nil, hasSourceDigestCondition) |
		selectFlag(t.Conditions.NoTables, hasNoTablesCondition) |
		selectFlag(t.Catalog != nil, hasCatalog) |
		selectFlag(t.Statement != nil, hasStatement) |
		selectFlag(t.AccessPolicy != nil, hasAccessPolicy) |
		selectFlag(t.Identity != nil, hasIdentity) |
		selectFlag(t.RequestHash, hasHashRequest) |
		selectFlag(t.RowFiles != nil, hasRowFiles) |
		selectFlag(t.Receipt.Sequence != 0, hasReceipt) |
		selectFlag(t.HasExactBeforeImages, hasExactBeforeImages) |
		selectFlag(t.Binlog != nil, hasBinlogDetails)
	dst = binary.AppendUvarint(dst, uint64(t.Origin))
	dst = binary.AppendUvarint(dst, flags)
	dst = binary.AppendUvarint(dst, uint64(t.CommitTime.UnixMicro()))
	if flags&hasGTIDs != 0 {
		dst = appendBytes(dst, t.GTIDs.AppendBinary(nil))
	}
	if t.ResetGTIDs != nil {
		dst = appendBytes(dst, t.ResetGTIDs.AppendBinary(nil))
	}
	if t.Conditions.SourceGTIDs != nil {
		dst = appendBytes(dst, t.Conditions.SourceGTIDs.AppendBinary(nil))
	}
	if t.Conditions.SourceGTIDsDigest != nil {
		dst = appendBytes(dst, t.Conditions.SourceGTIDsDigest)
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
	if t.AccessPolicy != nil {
		dst = binary.AppendUvarint(dst, uint64(t.AccessPolicy.Mode))
		dst = appendList(dst, t.AccessPolicy.Databases, appendBytes)
	}
	if t.Identity != nil {
		dst = appendBytes(appendBytes(dst, t.Identity.ClusterID), t.Identity.ServerUUID[:])
	}
	if t.RowFiles != nil {
		dst = binary.AppendUvarint(dst, uint64(t.RowFiles.FileCount))
		dst = appendList(dst, t.RowFiles.TableIDs, func(dst []byte, id uint32) []byte { return binary.AppendUvarint(dst, uint64(id)) })
	}
	if t.Binlog != nil {
		dst = appendBinlogDetails(dst, t.Binlog)
	}
	if flags&hasReceipt != 0 {
		dst = appendReceipt(dst, &t.Receipt)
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
		dst = binary.AppendUvarint(dst, uint64(row.SettingsNumber)<<settingsNumberShift|uint64(row.TableID)<<1|selectFlag(row.KeyChanged, 1))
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
