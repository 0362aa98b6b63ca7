package scan

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// temporalTokenPattern matches the words whose result may depend on the date modes or the time zone.
var temporalTokenPattern = regexp.MustCompile(`(?i)date|time|day|week|month|quarter|year|hour|minute|second|convert_tz`)

// settingTokenPattern matches the words and operators whose result may depend on a session variable.
var settingTokenPattern = regexp.MustCompile(temporalTokenPattern.String() + `|aes_|^/$|^div$`)

// nullTestPattern matches a test of one column for NULL, which no setting affects.
var nullTestPattern = regexp.MustCompile("\\(`[^`]+` is (not )?null\\)|isnull\\(`[^`]+`\\)")

// dependsOnSettings reports whether the column at columnIndex is virtual, and two sessions may compute different values for it.
func dependsOnSettings(table *catalog.Table, columnIndex int) bool {
	return table.Columns[columnIndex].IsVirtual() && slices.ContainsFunc(table.AddVirtualInputs([]int{columnIndex}), func(virtualIndex int) bool {
		return hasTokenOrTemporalType(table, virtualIndex, settingTokenPattern)
	})
}

// hasTokenOrTemporalType reports whether the generated column at columnIndex has a token that matches tokenPattern, or a temporal type or input.
func hasTokenOrTemporalType(table *catalog.Table, columnIndex int, tokenPattern *regexp.Regexp) bool {
	column := &table.Columns[columnIndex]
	for cursor := lexer.NewCursor(column.Generated.Expression, lexer.Mode{}); cursor.Token.Kind != lexer.End; cursor.Advance() {
		if token := cursor.Token; token.Kind != lexer.String && token.Kind != lexer.QuotedIdentifier && tokenPattern.MatchString(token.Text) {
			return true
		}
	}
	return column.Type.Kind.IsTemporal() || slices.ContainsFunc(table.Columns, func(input catalog.Column) bool {
		return input.Type.Kind.IsTemporal() && input.MayBeReadBy(nullTestPattern.ReplaceAllString(column.Generated.Expression, ""))
	})
}

// writerSettings computes some virtual columns as one possible session of the source would have.
type writerSettings struct {
	// session has a TimeZone only if nothing else distinguishes it.
	session ddl.Session
	// changesDateModes means that session differs in the dates that it accepts.
	changesDateModes bool
	// expressions has the compiled ones by column index. A nil element is an expression that the cluster does not support.
	expressions map[int]func(rowcodec.Row) (rowcodec.Value, error)
}

// listWriterSettings returns the settings that may give the virtual columns at columnIndexes other values than a source.Conn does.
func listWriterSettings(table *catalog.Table, columnIndexes []int, server *profile.Profile) (candidates []*writerSettings) {
	const weekFormatCount, maxDivisionScaleIncrement = 8, 30
	hasExpression := func(matches func(expression string) bool) bool {
		return slices.ContainsFunc(columnIndexes, func(columnIndex int) bool { return matches(table.Columns[columnIndex].Generated.Expression) })
	}
	addSession := func(session ddl.Session) { candidates = append(candidates, &writerSettings{session: session}) }
	addDateModes := func(sqlMode string) {
		candidates = append(candidates, &writerSettings{session: ddl.Session{SQLMode: sqlMode}, changesDateModes: true})
	}
	// Without temporal values, this candidate gives the same values as the next three.
	addDateModes("ALLOW_INVALID_DATES")
	if slices.ContainsFunc(columnIndexes, func(columnIndex int) bool { return hasTokenOrTemporalType(table, columnIndex, temporalTokenPattern) }) {
		addDateModes("")
		addDateModes("NO_ZERO_DATE,NO_ZERO_IN_DATE")
		addSession(ddl.Session{SQLMode: "TIME_TRUNCATE_FRACTIONAL"})
	}
	if hasExpression(catalog.ExtractsWeek) {
		for weekFormat := range weekFormatCount {
			addSession(ddl.Session{DefaultWeekFormat: weekFormat})
		}
	}
	if hasExpression(func(expression string) bool { return strings.Contains(expression, "/") }) {
		// A quotient with fewer digits is more likely to be that of another row.
		for increment := maxDivisionScaleIncrement; increment >= 0; increment-- {
			addSession(ddl.Session{DivisionScaleIncrement: &increment})
		}
	}
	maxOffset := maxZoneOffset
	if !server.HasAllZoneOffsets {
		maxOffset = 13 * time.Hour
	}
	for _, zone := range listWriterZones(table, columnIndexes, maxOffset) {
		addSession(ddl.Session{TimeZone: zone})
	}
	return candidates
}

const maxZoneOffset = 14 * time.Hour

// listWriterZones returns the likely zones of a session, or nil if the generated columns at columnIndexes do not depend on it.
func listWriterZones(table *catalog.Table, columnIndexes []int, maxOffset time.Duration) (zones []*time.Location) {
	if slices.ContainsFunc(columnIndexes, table.DependsOnTimeZone) {
		for offset := -12 * time.Hour; offset <= maxOffset; offset += 15 * time.Minute {
			zones = append(zones, time.FixedZone("", int(offset.Seconds())))
		}
	}
	return zones
}

// ListCandidateZones returns the zones that stand for all in which a session may have computed the generated columns at columnIndexes.
// The first is UTC. It returns nil if they depend on no session variable.
func ListCandidateZones(table *catalog.Table, columnIndexes []int) []*time.Location {
	if !slices.ContainsFunc(columnIndexes, func(columnIndex int) bool { return dependsOnSettings(table, columnIndex) }) {
		return nil
	}
	return append([]*time.Location{time.UTC}, listWriterZones(table, columnIndexes, maxZoneOffset)...)
}

// computeRow returns a copy of row with the columns at columnIndexes, which are in the order of evaluation, computed under s.
// A column whose expression fails keeps its value.
func (s *writerSettings) computeRow(ctx context.Context, evaluator schemachange.Evaluator, table *catalog.Table, columnIndexes []int, row rowcodec.Row) rowcodec.Row {
	if s.expressions == nil {
		s.expressions = map[int]func(rowcodec.Row) (rowcodec.Value, error){}
		s.session.Origin, s.session.Database = ddl.OriginStream, table.Database
		for _, columnIndex := range columnIndexes {
			column := &table.Columns[columnIndex]
			s.expressions[columnIndex], _ = evaluator.Compile(ctx, s.session, table, column.Generated.Expression, column)
		}
	}
	computed := slices.Clone(row)
	for _, columnIndex := range columnIndexes {
		if evaluate := s.expressions[columnIndex]; evaluate != nil {
			if value, err := evaluate(computed); err == nil && (value != nil || table.Columns[columnIndex].Nullable) {
				computed[columnIndex] = bytes.Clone(value)
			}
		}
	}
	return computed
}

// readGlobalTimeZone returns UTC for a zone that the cluster does not adopt.
func readGlobalTimeZone(ctx context.Context, snapshot *source.Snapshot) (*time.Location, error) {
	conn, err := snapshot.ConnectOutside(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	settings, err := conn.ReadSettings(ctx)
	zone, _ := sqlvalue.ParseTimeZone(settings["time_zone"])
	return zone, err
}
