package binlog

import (
	"encoding/base64"
	"encoding/binary"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/types/rowcodec"
)

// FormatRowReplacement returns the BINLOG statements that delete the keys of deleted from table, and then insert inserted.
// Like a replica, MySQL runs no trigger and checks no foreign key for them. convertEvent, unless nil, changes each event in place.
func FormatRowReplacement(table *catalog.Table, deleted, inserted []rowcodec.Row, convertEvent func([]byte) error) (description, rows string, err error) {
	encoder := NewEncoder(1)
	encoder.Begin(gtid.GTID{Number: 1}, time.Now())
	for _, row := range deleted {
		encoder.AddRow(table, row, nil)
	}
	for _, row := range inserted {
		encoder.AddRow(table, nil, row)
	}
	description, err = formatEvents(encoder.EncodeFileHeader(gtid.Set{})[len(FileMagic):], convertEvent)
	if err == nil {
		rows, err = formatEvents(encoder.Commit(LogicalClock{}, 0), convertEvent)
	}
	return description, rows, err
}

// formatEvents returns a BINLOG statement with those of events that it accepts.
func formatEvents(events []byte, convertEvent func([]byte) error) (string, error) {
	const typeOffset, sizeOffset = 4, 9
	var accepted []byte
	for len(events) > 0 {
		event := events[:binary.LittleEndian.Uint32(events[sizeOffset:])]
		events = events[len(event):]
		if eventType := EventType(event[typeOffset]); eventType != EventFormatDescription && eventType != EventTableMap && eventType != EventWriteRows && eventType != EventDeleteRows {
			continue
		}
		if convertEvent != nil {
			if err := convertEvent(event); err != nil {
				return "", err
			}
		}
		accepted = append(accepted, event...)
	}
	return "BINLOG '" + base64.StdEncoding.EncodeToString(accepted) + "'", nil
}
