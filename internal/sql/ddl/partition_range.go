package ddl

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
)

// This file derives ranges of the partitioning column that contain all rows of some partitions. They may contain other rows too,
// so formatPartitionCondition still decides for each row.

const (
	secondsPerDay, daysBeforeUnixEpoch = 86400, 719528
	maxYear                            = 9999
	// maxZoneOffset bounds the difference between UTC and a session's local time.
	maxZoneOffset = 15 * time.Hour
)

// columnRange has SQL literals as bounds. An empty one is unlimited. lower is inclusive, and only an unlimited one includes NULL.
type columnRange struct {
	lower, upper  string
	includesUpper bool
}

// rangeFinder inverts the partitioning function of one table.
type rangeFinder struct {
	partitioning *catalog.Partitioning
	column       *catalog.Column
	// function is the partitioning expression with ? for the column.
	function string
	// timestampMargin widens the ranges of a TIMESTAMP column, whose literals are in UTC.
	timestampMargin time.Duration
}

// listColumnRanges returns nil if the selected partitions may have any value of findPartitionColumn.
func listColumnRanges(table *catalog.Table, isSelected func(catalog.Partition) bool, timestampMargin time.Duration) (ranges []columnRange) {
	columnIndex, partitioning := findPartitionColumn(table), table.Partitioning
	if columnIndex < 0 || isHashed(partitioning) {
		return nil
	}
	f := rangeFinder{partitioning: partitioning, column: &table.Columns[columnIndex], timestampMargin: timestampMargin}
	f.function = strings.ReplaceAll(strings.ToLower(listPartitionOperands(partitioning)[0]), strings.ToLower(catalog.QuoteIdentifier(f.column.Name)), "?")
	for i, partition := range partitioning.Partitions {
		if !isSelected(partition) {
			continue
		}
		for _, tuple := range partition.Values {
			switch {
			case partitioning.Method == "LIST":
				ranges = append(ranges, f.invertRange(columnRange{tuple[0], tuple[0], true}))
			case i > 0:
				ranges = append(ranges, f.invertRange(columnRange{partitioning.Partitions[i-1].Values[0][0], tuple[0], len(tuple) > 1}))
			default:
				ranges = append([]columnRange{f.invertRange(columnRange{"", tuple[0], len(tuple) > 1})}, f.listIncompleteDates()...)
			}
		}
	}
	if slices.ContainsFunc(ranges, func(r columnRange) bool { return r.lower == "" && r.upper == "" }) {
		return nil
	}
	return ranges
}

// invertRange returns a range with all values of the column for which the function is in results.
func (f *rangeFinder) invertRange(results columnRange) (inverted columnRange) {
	if f.function == "?" {
		return columnRange{f.normalizeBound(results.lower), f.normalizeBound(results.upper), results.includesUpper}
	}
	if first, isKnown := f.findFirstTime(results.lower, false); isKnown {
		// 2021-00-00 has the year of 2021-01-01, and 2021-02-31 the day number of 2021-03-03.
		const maxOverflowDays = 3
		if f.column.Type.Kind != catalog.KindTimestamp && first.Day() <= maxOverflowDays {
			first = getMonthStart(first)
		}
		inverted.lower = f.formatTime(first.Add(-time.Second), -f.timestampMargin)
	}
	if end, isKnown := f.findFirstTime(results.upper, results.includesUpper); isKnown {
		inverted.upper, inverted.includesUpper = f.formatTime(end, f.timestampMargin), end.Unix()%secondsPerDay != 0
	}
	return inverted
}

func getMonthStart(t time.Time) time.Time {
	return time.Date(t.Year(), t.Month(), 1, 0, 0, 0, 0, time.UTC)
}

var (
	integerLiteral     = regexp.MustCompile(`^-?\d+$`)
	plainStringLiteral = regexp.MustCompile(`^'[\w.-]+'$`)
)

// normalizeBound returns "" unless the column compares with bound as with a value of its own type.
func (f *rangeFinder) normalizeBound(bound string) string {
	switch kind := f.column.Type.Kind; {
	case kind.IsInteger() && integerLiteral.MatchString(bound), (kind == catalog.KindChar || kind == catalog.KindVarChar) && plainStringLiteral.MatchString(bound):
		return bound
	case kind == catalog.KindDate || kind == catalog.KindDateTime:
		d, err := scalar.ParseDateTime([]byte(strings.Trim(bound, "'")))
		if err == nil && d.Microsecond == 0 && isCommonBound(f.partitioning, &f.column.Type, bound) {
			return f.formatTime(d.ToTime(time.UTC), 0)
		}
	}
	return ""
}

// findFirstTime returns the earliest valid time for which the function is result, or with isAfter exceeds it.
func (f *rangeFinder) findFirstTime(result string, isAfter bool) (_ time.Time, isKnown bool) {
	// 40 bits hold the seconds of maxYear years, and no product below overflows.
	number, err := strconv.ParseInt(result, 10, 40)
	if isAfter {
		number++
	}
	switch kind := f.column.Type.Kind; {
	case err != nil || number <= 0:
	case kind == catalog.KindTimestamp:
		return time.Unix(number, 0).UTC(), f.function == "unix_timestamp(?)" || f.function == "floor(unix_timestamp(?))"
	case kind != catalog.KindDate && kind != catalog.KindDateTime:
	case f.function == "year(?)" && number <= maxYear:
		return time.Date(int(number), time.January, 1, 0, 0, 0, 0, time.UTC), true
	case f.function == "to_days(?)":
		return time.Unix((number-daysBeforeUnixEpoch)*secondsPerDay, 0).UTC(), true
	case f.function == "to_seconds(?)":
		return time.Unix(number-daysBeforeUnixEpoch*secondsPerDay, 0).UTC(), true
	}
	return time.Time{}, false
}

// formatTime returns "" if the column cannot hold t.
func (f *rangeFinder) formatTime(t time.Time, timestampOffset time.Duration) string {
	layout, firstYear, lastYear := time.DateTime, 1000, maxYear
	if kind := f.column.Type.Kind; kind == catalog.KindDate {
		layout = time.DateOnly
	} else if kind == catalog.KindTimestamp {
		t, firstYear, lastYear = t.Add(timestampOffset), 1971, 2037
	}
	if t.Year() < firstYear || t.Year() > lastYear {
		return ""
	}
	return catalog.QuoteString(t.Format(layout))
}

// listIncompleteDates covers the dates with a zero day or month above the first RANGE bound. TO_DAYS and TO_SECONDS are NULL for them,
// so they belong to the first partition. Each sorts between two months. A last range covers the months long after all bounds.
func (f *rangeFinder) listIncompleteDates() (ranges []columnRange) {
	const maxMonthCount, extraYearCount = 360, 2
	if !strings.HasPrefix(f.function, "to_") {
		return nil
	}
	partitions := f.partitioning.Partitions
	month, _ := f.findFirstTime(partitions[0].Values[0][0], false)
	last, _ := f.findFirstTime(partitions[max(len(partitions)-2, 0)].Values[0][0], false)
	for len(ranges) == 0 || len(ranges) < maxMonthCount && month.Before(last.AddDate(extraYearCount, 0, 0)) {
		month = getMonthStart(month).AddDate(0, 1, 0)
		ranges = append(ranges, columnRange{lower: f.formatTime(month.Add(-time.Second), 0), upper: f.formatTime(month, 0)})
	}
	ranges[len(ranges)-1].upper = ""
	return ranges
}

// formatCondition returns the range as a condition on the column with quotedName.
func (r columnRange) formatCondition(quotedName string) string {
	above, below := quotedName+" >= "+r.lower, quotedName+" < "+r.upper
	if r.includesUpper {
		below = quotedName + " <= " + r.upper
	}
	switch {
	case r.lower == "":
		return below + " or " + quotedName + " is null"
	case r.upper == "":
		return above
	}
	return above + " and " + below
}

// encodeSpan returns the keys of the range in index. A bound that the column cannot hold is unlimited.
func (r columnRange) encodeSpan(table *catalog.Table, index *catalog.Index) (span logentry.Span) {
	encodeBound := func(literal string) []byte {
		t, text := table.GetPartType(&index.Parts[0]), []byte(strings.Trim(literal, "'"))
		if t.Kind.IsString() {
			text, _ = rowcodec.Transcode(nil, t.Collation, catalog.CollationDefault, text) // It matches plainStringLiteral.
		}
		value, err := rowcodec.ParseText(nil, t, text)
		if literal == "" || err != nil {
			return nil
		}
		return rowcodec.AppendIndexPrefix(nil, table, index, value)
	}
	span.Start, span.End = rowcodec.IndexBounds(index.ID)
	if key := encodeBound(r.lower); key != nil {
		span.Start = key
	}
	if key := encodeBound(r.upper); key != nil && r.includesUpper {
		span.End = rowcodec.AppendPrefixEnd(nil, key)
	} else if key != nil {
		span.End = key
	}
	return span
}
