package stream

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const secondsPerDay = 24 * 60 * 60

// systemZoneRecordName has a systemZone.
const systemZoneRecordName = "migration/system_time_zone"

// systemZone describes the zone that the source's binlog calls SYSTEM.
type systemZone struct {
	// Name is system_time_zone of the process with ServerStartTime.
	Name            string `json:"name"`
	ServerStartTime int64  `json:"server_start_time"`
	// ChangeTime is the start time of the last process whose Name differed from that of the previous one, or 0.
	ChangeTime int64 `json:"change_time,omitempty"`
}

// recordSystemZone updates the record for the process of conn, and returns its ChangeTime.
func (f *Follower) recordSystemZone(ctx context.Context, conn *source.Conn, startTime int64) (changeTime int64, err error) {
	var recorded systemZone
	if err := decodeRecord(f.epoch.State(), systemZoneRecordName, &recorded); err != nil || recorded.ServerStartTime == startTime {
		return recorded.ChangeTime, err
	}
	current := systemZone{ServerStartTime: startTime, ChangeTime: recorded.ChangeTime}
	if current.Name, err = conn.ReadVariable(ctx, "system_time_zone"); err != nil {
		return 0, err
	}
	if recorded.Name != "" && recorded.Name != current.Name {
		current.ChangeTime = startTime
	}
	return current.ChangeTime, f.updateRecord(ctx, systemZoneRecordName, current)
}

// getTimeZone returns the zone of a statement, which decides the values that its DDL writes.
func (f *Follower) getTimeZone(ctx context.Context, name string) (*time.Location, error) {
	if name == "" {
		return time.UTC, nil
	}
	if zone, isOffset := sqlvalue.ParseZoneOffset(name, false); isOffset {
		return zone, nil
	}
	if zone := f.timeZones[name]; zone != nil {
		return zone, nil
	}
	zone, isValid := sqlvalue.ParseTimeZone(name)
	if f.options.Files != nil {
		if !isValid {
			return nil, fmt.Errorf("unknown time zone %q", name)
		}
		return zone, nil
	}
	conn, err := source.Connect(ctx, f.options.Source)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if conn.Profile().HasOwnTimeZones || !isValid {
		zone, err = readTimeZone(ctx, conn, name)
	}
	f.timeZones[name] = zone
	return zone, err
}

// readTimeZone measures a zone on the source over the range of TIMESTAMP. The binlog calls the default
// zone SYSTEM, and the source knows it only by an ambiguous abbreviation.
func readTimeZone(ctx context.Context, conn *source.Conn, name string) (*time.Location, error) {
	const first, dayCount = secondsPerDay, math.MaxInt32/secondsPerDay - 1
	probe := zoneProbe{conn: conn, name: name}
	if err := probe.findTransitions(ctx, first, []int{secondsPerDay, 30 * 60, 60, 1}, dayCount); err != nil {
		return nil, fmt.Errorf("read time zone %q of the source: %w", name, err)
	}
	return time.LoadLocationFromTZData(name, probe.encode())
}

type zoneProbe struct {
	conn *source.Conn
	name string
	// The zone has offsets[i] from times[i] on, in ascending order.
	times, offsets []int
}

// findTransitions samples count steps of steps[0] seconds, and each one that changes the offset with the finer steps.
func (p *zoneProbe) findTransitions(ctx context.Context, start int, steps []int, count int) error {
	radix := int(math.Sqrt(float64(count))) + 1
	sampleIndex := fmt.Sprintf("(a.%s * %d + b.%[1]s)", source.SequenceColumn, radix)
	rows, err := p.conn.Query(ctx, fmt.Sprintf("SELECT TIMESTAMPDIFF(SECOND, t, CONVERT_TZ(t, '+00:00', %s)) "+
		"FROM (SELECT %s AS i, FROM_UNIXTIME(%d + %[2]s * %[4]d) t FROM %s a, %[5]s b) s WHERE i <= %d ORDER BY i",
		catalog.QuoteString(p.name), sampleIndex, start, steps[0], source.FormatSequence(radix), count))
	if err != nil {
		return err
	}
	for index, row := range rows {
		offset, err := strconv.Atoi(row[0])
		switch {
		case err != nil:
		case len(p.offsets) == 0:
			p.times, p.offsets = []int{math.MinInt32}, []int{offset}
		case offset == p.offsets[len(p.offsets)-1]:
		case len(steps) > 1:
			err = p.findTransitions(ctx, start+(index-1)*steps[0], steps[1:], steps[0]/steps[1])
		default:
			p.times, p.offsets = append(p.times, start+index*steps[0]), append(p.offsets, offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// encode returns the zone in version 1 of the TZif format (RFC 8536), the only way to build a time.Location.
func (p *zoneProbe) encode() []byte {
	types := slices.Compact(slices.Sorted(slices.Values(p.offsets)))
	// The magic, the version, the reserved bytes, and three counts that are zero.
	data := append([]byte("TZif"), make([]byte, 16+3*4)...)
	for _, number := range slices.Concat([]int{len(p.times), len(types), 1}, p.times) {
		data = binary.BigEndian.AppendUint32(data, uint32(number))
	}
	for _, offset := range p.offsets {
		data = append(data, byte(slices.Index(types, offset)))
	}
	for _, offset := range types {
		data = append(binary.BigEndian.AppendUint32(data, uint32(offset)), 0, 0)
	}
	// The one abbreviation is empty.
	return append(data, 0)
}
