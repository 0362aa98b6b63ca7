package replicarules

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// A replica evaluates the expressions of a row in the logged zone. The session's zone need not give the stored values: another session
// may have written the before image, and a cascade evaluates nothing. A replica without time zone tables also stops at a name.

// The offsets of the zones in use are multiples of zoneOffsetStep in this range, in seconds.
const minZoneOffset, maxZoneOffset, zoneOffsetStep = -12 * 3600, 14 * 3600, 15 * 60

// selectTimeZones returns the logged time_zone of each image. They differ only if no zone serves both. An absent image is nil.
func (r *Rules) selectTimeZones(table *catalog.Table, dependencies *ddl.RowDependencies, before, after rowcodec.Row) (beforeZone, afterZone *time.Location) {
	if hasZoneDependentKey(table) {
		// A replica finds an index entry only in the zone that wrote it, so the zone must follow from the row alone.
		findZone := func(row, other rowcodec.Row) *time.Location {
			if row == nil {
				row = other
			}
			return r.searchTimeZones(table, row, r.host.GetGlobalTimeZone())
		}
		return findZone(before, after), findZone(after, before)
	}
	afterZone = r.settings.TimeZone
	mayBeCascade := before != nil && hasCascadingForeignKey(table)
	if isNamed := ddl.HasOffsetTransitions(afterZone); after != nil && (isNamed || mayBeCascade) {
		afterZone = r.findTimeZone(table, after)
	} else if isNamed {
		afterZone = getZoneOfRow(table, nil, afterZone)
	}
	beforeZone = afterZone
	if before != nil && dependencies.EvaluatesBeforeImage && !r.reproducesRow(table, before, afterZone) {
		if beforeZone = r.findTimeZone(table, before); after == nil || r.reproducesRow(table, after, beforeZone) {
			afterZone = beforeZone
		}
	}
	return beforeZone, afterZone
}

func hasCascadingForeignKey(table *catalog.Table) bool {
	return slices.ContainsFunc(table.ForeignKeys, (*catalog.ForeignKey).ChangesChild)
}

// findCascadeSettings returns preferred, or other settings, under which the old source computes the stored values of row and accepts it.
// A cascade evaluates no generated column or check, but the source does for the logged update.
func (r *Rules) findCascadeSettings(table *catalog.Table, row rowcodec.Row, preferred logentry.RowSettings, limits *ddl.SourceLimits) (logentry.RowSettings, error) {
	if zone, isValid := sqlvalue.ParseTimeZone(preferred.TimeZone); !isValid || r.reproducesRow(table, row, zone) {
		return preferred, nil
	}
	if found := r.findWriterSettings(table, row, limits); found != (logentry.RowSettings{}) {
		return found, nil
	}
	return preferred, ddl.NewReplayError("changing a row of %s for which MySQL would then compute another generated value or fail a check", table.QualifiedName())
}

func formatLoggedZone(zone *time.Location) string {
	if ddl.HasOffsetTransitions(zone) {
		return zone.String()
	}
	return ddl.FormatZoneOffset(time.Unix(0, 0).In(zone))
}

// findTimeZone returns a zone that reproduces row, if possible a fixed one, and else the offset of the session's zone.
// It prefers the last one, because each change starts an event, for which a replica may scan the table.
func (r *Rules) findTimeZone(table *catalog.Table, row rowcodec.Row) *time.Location {
	if r.lastOffset != nil && r.reproducesRow(table, row, r.lastOffset) {
		return r.lastOffset
	}
	zone := r.searchTimeZones(table, row, r.settings.TimeZone)
	if !ddl.HasOffsetTransitions(zone) {
		r.lastOffset = zone
	}
	return zone
}

// hasZoneDependentKey reports whether table has keys that depend on the zone and that reproducesRow cannot compare.
func hasZoneDependentKey(table *catalog.Table) bool {
	dependsOnZone := func(index *catalog.Index) bool {
		return slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
			return part.Expression != "" && table.MayDependOnTimeZone(part.Expression)
		})
	}
	return slices.ContainsFunc(table.Indexes, dependsOnZone) || slices.ContainsFunc(table.DeclaredIndexes, dependsOnZone)
}

func (r *Rules) searchTimeZones(table *catalog.Table, row rowcodec.Row, preferredZone *time.Location) *time.Location {
	preferredOffset := getZoneOfRow(table, row, preferredZone)
	if r.reproducesRow(table, row, preferredOffset) {
		return preferredOffset
	}
	globalZone := r.host.GetGlobalTimeZone()
	candidates := []*time.Location{getZoneOfRow(table, row, globalZone)}
	for offset := minZoneOffset; offset <= maxZoneOffset; offset += zoneOffsetStep {
		candidates = append(candidates, time.FixedZone("", offset))
	}
	for _, zone := range append(candidates, preferredZone, globalZone) {
		if r.reproducesRow(table, row, zone) {
			return zone
		}
	}
	return preferredOffset
}

// valueModes are the modes that can change a computed value.
var valueModes = []string{"ALLOW_INVALID_DATES", "NO_ZERO_DATE", "NO_ZERO_IN_DATE", "TIME_TRUNCATE_FRACTIONAL", "NO_UNSIGNED_SUBTRACTION", "PAD_CHAR_TO_FULL_LENGTH"}

const (
	maxWriterSettingsCount = 32
	// After failedSearchLimit consecutive failures in a table, findWriterSettings searches for only one row in that many.
	failedSearchLimit = 64
)

// findWriterSettings returns settings that reproduce row with another sql_mode than the session's, or in any named zone, or else
// the zero value. limits may be nil.
func (r *Rules) findWriterSettings(table *catalog.Table, row rowcodec.Row, limits *ddl.SourceLimits) logentry.RowSettings {
	reproducesRow := func(settings logentry.RowSettings) bool {
		zone, isValid := sqlvalue.ParseTimeZone(settings.TimeZone)
		return isValid && (limits == nil || limits.CheckTimeZone(settings.TimeZone) == nil) && r.reproducesRowInMode(table, row, zone, sqlvalue.ParseMode(settings.SQLMode))
	}
	if index := slices.IndexFunc(r.writerSettings, reproducesRow); index >= 0 {
		return r.writerSettings[index]
	}
	if r.failedSearchTable != table {
		r.failedSearchTable, r.failedSearchCount = table, 0
	}
	if r.failedSearchCount < failedSearchLimit || r.failedSearchCount%failedSearchLimit == 0 {
		candidates := r.listCandidateSettings(table, row)
		if index := slices.IndexFunc(candidates, reproducesRow); index >= 0 {
			zone, _ := sqlvalue.ParseTimeZone(candidates[index].TimeZone)
			found := logentry.RowSettings{TimeZone: formatLoggedZone(zone), SQLMode: candidates[index].SQLMode}
			r.writerSettings = slices.Insert(r.writerSettings[:min(len(r.writerSettings), maxWriterSettingsCount-1)], 0, found)
			r.failedSearchCount = 0
			return found
		}
	}
	r.failedSearchCount++
	return logentry.RowSettings{}
}

// listCandidateSettings returns every combination of valueModes in the session's and the global zone, and then the session's mode in each named zone.
func (r *Rules) listCandidateSettings(table *catalog.Table, row rowcodec.Row) (candidates []logentry.RowSettings) {
	modes := []string{r.loggedMode}
	for _, name := range valueModes {
		for _, mode := range modes {
			toggled := ddl.RemoveModes(mode, name)
			if toggled == mode {
				toggled = strings.TrimPrefix(mode+","+name, ",")
			}
			modes = append(modes, toggled)
		}
	}
	offsets := slices.Compact([]string{
		formatLoggedZone(getZoneOfRow(table, row, r.settings.TimeZone)), formatLoggedZone(getZoneOfRow(table, row, r.host.GetGlobalTimeZone())),
	})
	for _, mode := range modes[1:] {
		for _, offset := range offsets {
			candidates = append(candidates, logentry.RowSettings{TimeZone: offset, SQLMode: mode})
		}
	}
	if slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
		return column.Generated != nil && table.MayDependOnTimeZone(column.Generated.Expression)
	}) {
		for _, name := range sqlvalue.ListTimeZoneNames() {
			candidates = append(candidates, logentry.RowSettings{TimeZone: name, SQLMode: r.loggedMode})
		}
	}
	return candidates
}

// getZoneOfRow returns the offset that zone has at the first TIMESTAMP of row, or else now.
func getZoneOfRow(table *catalog.Table, row rowcodec.Row, zone *time.Location) *time.Location {
	instant := time.Now()
	for columnIndex := len(row) - 1; columnIndex >= 0; columnIndex-- {
		if t := &table.Columns[columnIndex].Type; t.Kind == catalog.KindTimestamp && row[columnIndex] != nil {
			if value := rowcodec.DecodeDateTime(t, row[columnIndex]); !value.IsZero() {
				instant = value.ToTime(time.UTC)
			}
		}
	}
	_, offset := instant.In(zone).Zone()
	return time.FixedZone("", offset-offset%60) // A value of time_zone has no seconds.
}

// reproducesRow reports whether row has its stored generated values, and passes its checks, in zone.
func (r *Rules) reproducesRow(table *catalog.Table, row rowcodec.Row, zone *time.Location) bool {
	return r.reproducesRowInMode(table, row, zone, r.settings.Mode)
}

// checkConvertedZones refuses a row for which CONVERT_TZ gets a zone that the old source lacks.
func (r *Rules) checkConvertedZones(table *catalog.Table, row rowcodec.Row, limits *ddl.SourceLimits) (err error) {
	r.checkTimeZone = func(name string) error {
		err = cmp.Or(err, limits.CheckTimeZone(name))
		return err
	}
	r.reproducesRow(table, row, r.settings.TimeZone)
	r.checkTimeZone = nil
	return err
}

// beginEvaluation returns a context whose Memory the caller must reset.
func (r *Rules) beginEvaluation(zone *time.Location, mode sqlvalue.Mode) *expression.Context {
	if r.evaluator == nil {
		r.evaluator = r.host.NewEvaluator()
	}
	settings := *r.settings
	mode.Strict = false
	settings.TimeZone, settings.Mode = zone, mode
	ctx := r.evaluator.NewContext(settings)
	ctx.CheckTimeZone = r.checkTimeZone
	return ctx
}

func (r *Rules) reproducesRowInMode(table *catalog.Table, row rowcodec.Row, zone *time.Location, mode sqlvalue.Mode) bool {
	ctx := r.beginEvaluation(zone, mode)
	defer ctx.Memory.Reset()
	computed := slices.Clone(row)
	for columnIndex := range table.Columns {
		if table.Columns[columnIndex].Generated == nil {
			continue
		}
		value, err := r.evaluator.ComputeVirtualColumn(ctx, table, columnIndex, computed)
		if computed[columnIndex] = value; table.HasStoredValue(columnIndex) && (err != nil || !rowcodec.Equal(&table.Columns[columnIndex].Type, value, row[columnIndex])) {
			return false
		}
	}
	for _, check := range table.Checks {
		if !check.Enforced {
			continue
		}
		isViolated, err := r.evaluator.CompileExpression(ctx, table, "if(not("+check.Expression+"), 1, null)")
		if err != nil {
			return false
		}
		if violation, _, err := isViolated.Evaluate(ctx, computed); violation != nil || err != nil {
			return false
		}
	}
	return true
}
