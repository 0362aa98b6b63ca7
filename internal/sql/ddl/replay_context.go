package ddl

import (
	"encoding/json"
	"strings"

	"github.com/transload/transload/internal/catalog"
)

const (
	replayCommentPrefix, replayCommentSuffix = "/* replay=", " */ "
	// addedDataAccess is required by a replica without log_bin_trust_function_creators, and has no other effect.
	addedDataAccess = "READS SQL DATA"
)

// replayContext is what a logged statement loses by being written for MySQL replicas. A comment before the statement has it.
type replayContext struct {
	// TimeZone is the session's named zone, of which the Query event may have only the current offset.
	TimeZone      string `json:"time_zone,omitempty"`
	MaxPacketSize int    `json:"max_allowed_packet,omitempty"`
	// EventTimeZone is the name of a schedule's zone, such as SYSTEM, of which the Query event has only the offset.
	EventTimeZone string `json:"event_time_zone,omitempty"`
	// AddsDataAccess tells that the client did not write the addedDataAccess after the function's characteristics.
	AddsDataAccess bool `json:"adds_data_access,omitempty"`
	// IsStrict tells that a new unique index is nullable only because of the client's strict mode, which the Query event may lack.
	IsStrict bool `json:"is_strict,omitempty"`
	// ImplicitIndexes and Defaults, which is by column name, complete a generated definition.
	ImplicitIndexes []string                 `json:"implicit_indexes,omitempty"`
	Defaults        map[string]loggedDefault `json:"defaults,omitempty"`
	// KeyTypes completes it too, and is read by findKeyType.
	KeyTypes KeyTypes `json:"key_types,omitempty"`
	// hasComment is true for a statement that has the comment, or must get it even if it is empty. No earlier release writes one.
	hasComment bool
}

type loggedDefault struct {
	Default  *catalog.Default `json:"default"`
	IsHidden bool             `json:"is_hidden,omitempty"`
}

// describeDefinition adds what formatDefinition cannot express of table.
func (c *replayContext) describeDefinition(table *catalog.Table) {
	for _, index := range table.ListUserIndexes() {
		if index.Implicit {
			c.ImplicitIndexes = append(c.ImplicitIndexes, index.Name)
		}
	}
	c.Defaults, c.KeyTypes = map[string]loggedDefault{}, ListKeyTypes(table)
	for _, column := range table.Columns {
		isDropped := column.Default == nil && column.Nullable && column.Generated == nil
		// The local time of an instant may occur twice.
		isInstant := column.Type.Kind == catalog.KindTimestamp && column.Default != nil && column.Default.Value != nil
		if isDropped || isInstant || column.HasHiddenDefault {
			c.Defaults[column.Name] = loggedDefault{column.Default, column.HasHiddenDefault}
		}
	}
}

// completeDefinition is the inverse of describeDefinition, for a table that no catalog has yet.
func (c *replayContext) completeDefinition(table *catalog.Table) {
	for _, index := range table.Indexes {
		index.Implicit = index.Implicit || containsName(c.ImplicitIndexes, index.Name)
	}
	for columnIndex := range table.Columns {
		column := &table.Columns[columnIndex]
		if logged, exists := c.Defaults[column.Name]; exists {
			column.Default, column.HasHiddenDefault = logged.Default, logged.IsHidden
		}
	}
}

// getClientCharacteristics returns the characteristics of a routine as its client wrote them.
func (c *replayContext) getClientCharacteristics(logged string) string {
	if c.AddsDataAccess {
		return strings.TrimSpace(strings.TrimSuffix(strings.TrimSpace(logged), addedDataAccess))
	}
	return logged
}

// IsFromEarlierRelease reports whether a statement must be repeated as release 96ea947 executed it. Every statement of this release
// on which the two can differ is logged with a replay comment.
func (s *Session) IsFromEarlierRelease() bool { return s.IsFromCluster && !s.replayContext.hasComment }

// selectCurrentSemantics decides a case that release 96ea947 executed differently, and lets a replay of the statement decide alike.
func (p *planner) selectCurrentSemantics() bool {
	p.result.replayContext.hasComment = true
	return !p.session.IsFromEarlierRelease()
}

// formatReplayComment returns "" if the statement of result needs no replayContext.
func (s *Session) formatReplayComment(result *Result) string {
	logged := result.replayContext
	if s.HasOffsetTransitions() && len(result.Change.PutTables) > 0 {
		logged.TimeZone = s.TimeZone.String()
	}
	if result.Work != nil && len(result.Work.ListExpressions()) > 0 {
		logged.MaxPacketSize = s.MaxPacketSize
	}
	logged.hasComment = logged.hasComment || result.Work != nil && len(result.Work.ListExpressions())+len(result.Work.New.ListExpressions()) > 0
	encoded, _ := json.Marshal(logged) // It has no field that can fail.
	// A client's own comment of this form must not be the first.
	if string(encoded) == "{}" && !logged.hasComment && !strings.HasPrefix(result.BinlogSQL, replayCommentPrefix) {
		return ""
	}
	return replayCommentPrefix + strings.ReplaceAll(string(encoded), "*", `\u002a`) + replayCommentSuffix
}

// cutReplayComment returns sql without the result of formatReplayComment, which it gives to s.
func (s *Session) cutReplayComment(sql string) string {
	remainder, hasPrefix := strings.CutPrefix(sql, replayCommentPrefix)
	encoded, remainder, hasSuffix := strings.Cut(remainder, replayCommentSuffix)
	logged := replayContext{hasComment: true}
	if !hasPrefix || !hasSuffix || json.Unmarshal([]byte(encoded), &logged) != nil {
		return sql
	}
	s.replayContext, s.MaxPacketSize = logged, logged.MaxPacketSize
	return remainder
}

// HasModeDependentIndexOrder reports whether a session without strict mode would order the unique indexes of r differently.
func (r *Result) HasModeDependentIndexOrder() bool { return r.replayContext.IsStrict }

// GetLoggedTimeZone returns the name of the zone that CutSettingsComment has found, or "".
func (s *Session) GetLoggedTimeZone() string { return s.replayContext.TimeZone }
