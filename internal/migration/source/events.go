package source

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
)

// EventState is what information_schema.EVENTS tells about an event. Its times are seconds since the Unix epoch, by the source's clock.
type EventState struct {
	Database, Name, Definer, TimeZone string
	Status                            catalog.EventStatus
	// ClientCharacterSet is that of the stored body, and Collation is its collation_connection. Any ALTER EVENT
	// replaces both with the session's, and the event's database collation with the present one.
	ClientCharacterSet, Collation string
	HasPresentDatabaseCollation   bool
	// LastExecuted is 0 if the event has never started.
	CreatedAt, AlteredAt, LastExecuted int64
}

// QualifiedName returns `database`.`event`.
func (s EventState) QualifiedName() string { return catalog.QuoteQualifiedName(s.Database, s.Name) }

// ListEvents returns the events of databases.
func (c *Conn) ListEvents(ctx context.Context, databases []string) (states []EventState, err error) {
	if len(databases) == 0 {
		return nil, nil
	}
	rows, err := c.Query(ctx, "SELECT EVENT_SCHEMA, EVENT_NAME, DEFINER, TIME_ZONE, STATUS, CONCAT_WS(' ', FLOOR(UNIX_TIMESTAMP(CREATED)), "+
		"FLOOR(UNIX_TIMESTAMP(LAST_ALTERED)), COALESCE(FLOOR(UNIX_TIMESTAMP(CONVERT_TZ(LAST_EXECUTED, TIME_ZONE, '+00:00'))), 0)), "+
		"CHARACTER_SET_CLIENT, COLLATION_CONNECTION, DATABASE_COLLATION IN (SELECT DEFAULT_COLLATION_NAME FROM information_schema.SCHEMATA WHERE SCHEMA_NAME = EVENT_SCHEMA) "+
		"FROM information_schema.EVENTS WHERE EVENT_SCHEMA IN ("+FormatStringList(databases)+")")
	for _, row := range rows {
		if !slices.Contains(databases, row[0]) { // MySQL 5.7 compares the names without regard to case.
			continue
		}
		state := EventState{Database: row[0], Name: row[1], Definer: row[2], TimeZone: row[3], Status: catalog.EventStatus(row[4])}
		state.ClientCharacterSet, state.Collation, state.HasPresentDatabaseCollation = row[6], row[7], row[8] == "1"
		if _, err := fmt.Sscan(row[5], &state.CreatedAt, &state.AlteredAt, &state.LastExecuted); err != nil {
			return nil, fmt.Errorf("times %q of event %s: %w", row[5], catalog.QuoteQualifiedName(row[0], row[1]), err)
		}
		states = append(states, state)
	}
	return states, err
}

// ReadEventDefinitions returns a schema with the definitions of states.
func (c *Conn) ReadEventDefinitions(ctx context.Context, states []EventState) (*Schema, error) {
	schema := &Schema{Definitions: make([]Definition, len(states))}
	if len(states) == 0 {
		return schema, nil
	}
	queries := []string{"SET SESSION character_set_results = 'utf8mb4'"} // As in readDefinitions.
	for index, state := range states {
		schema.Definitions[index] = Definition{Kind: string(catalog.ObjectEvent), Database: state.Database, Name: state.Name}
		queries = append(queries, "SHOW CREATE "+schema.Definitions[index].Describe())
	}
	rowSets, err := c.QueryAll(ctx, queries)
	for index := 0; index < len(states) && err == nil; index++ {
		err = c.completeDefinition(ctx, &schema.Definitions[index], rowSets[index+1])
	}
	return schema, cmp.Or(err, c.Execute(ctx, "SET SESSION character_set_results = 'binary'"))
}

// IsSystemTimeZoneUTC reports whether the zone SYSTEM has the same meaning as on the cluster.
func (c *Conn) IsSystemTimeZoneUTC(ctx context.Context) (bool, error) {
	row, err := c.QueryRow(ctx, "SELECT @@system_time_zone", 1)
	return err == nil && slices.Contains(utcZoneNames, row[0]), err
}

// utcZoneNames lacks GMT, which is also the winter time of Europe/London.
var utcZoneNames = []string{"UTC", "Coordinated Universal Time"}
