package reverse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/ddl"
)

// `transload migrate resend --all` makes the source skip all transactions that it lacks, so it needs no binlog. It then follows
// again, while the leader rebuilds the objects whose definitions it has missed, and replaces the rows that differ.

// SkipGap records that the source will get its missing transactions' GTIDs without their changes, and resends tableIDs.
func (s *Stream) SkipGap(ctx context.Context, current state.Record, tableIDs []uint32) error {
	event := state.ResendRequested{TableIDs: tableIDs}
	if current.Reverse == nil || current.Reverse.HasGap && s.isFollowing() { // The request is a repeated one.
		return s.store.CommitEvent(nil, state.ResendRequested{})
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	switch {
	case !canWriteRows(current, conn.Profile()):
		return errors.New("cannot resend all tables: that needs a MySQL source which the cutover has fenced itself")
	case current.SourceOnlyGTIDSet != "":
		return fmt.Errorf("cannot resend all tables: that would overwrite the source's own transactions %s; name the tables with --tables", current.SourceOnlyGTIDSet)
	}
	applied := s.store.Machine.State()
	event.Skipped = applied.ExecutedGTIDSet().FilterByUUID(applied.ServerUUID)
	return s.store.CommitEvent(nil, event)
}

// isFollowing is false only if the last measurement has found the stream stopped.
func (s *Stream) isFollowing() bool {
	status := s.status.Load()
	return status == nil || status.Running
}

// markMissedDefinitions gives the source the cluster's databases, and makes each object stale that only one side has or that differs.
func (s *Stream) markMissedDefinitions(ctx context.Context, current state.Record) error {
	// DDL that the source applies meanwhile only makes more objects stale.
	applied := s.store.Machine.State()
	if err := WaitUntilSourceHasState(ctx, current, applied); err != nil && !errors.Is(err, ErrApplierFailed) {
		return err
	}
	mismatches, err := verify.CompareSchema(ctx, current.Source, current.Selection, applied.Catalog, func(source.Definition) bool { return true })
	if err != nil {
		return err
	}
	event := state.StaleObjectsFound{GTIDNumber: applied.LastClientGTID().Number + 1, Cause: "it has missed the cluster's DDL"}
	var dropped []string
	for _, mismatch := range mismatches {
		switch {
		case mismatch.Kind == source.KindDatabase:
			dropped = append(dropped, mismatch.Name)
		case applied.Catalog.Database(mismatch.Database) == nil:
		case mismatch.Kind == source.KindTable, mismatch.Kind == string(catalog.ObjectView):
			event.Keys = append(event.Keys, newTableKey(ddl.Name{Database: mismatch.Database, Name: mismatch.Name}))
		default:
			event.Keys = append(event.Keys, catalog.NewObjectKey(catalog.ObjectKind(mismatch.Kind), mismatch.Database, mismatch.Name))
		}
	}
	requestError := s.runOnReverseSession(ctx, func(ctx context.Context, session fence.Session) error {
		rebuild := recreation{session: session, current: current, uuid: getRebuildUUID(applied.ServerUUID)}
		var converted []catalog.ObjectKey
		if converted, err = rebuild.listConvertedTables(ctx, applied.Catalog); err == nil {
			event.Keys, err = append(event.Keys, converted...), rebuild.alignDatabases(ctx, applied.Catalog, dropped)
		}
		return nil
	})
	if err := errors.Join(requestError, err); err != nil {
		return err
	}
	return s.store.CommitEvent(nil, event)
}

// listConvertedTables returns the migrated tables of schema that have another engine on the source, which no comparison reports.
func (r recreation) listConvertedTables(ctx context.Context, schema *catalog.Catalog) (keys []catalog.ObjectKey, err error) {
	if r.current.SourceIsMySQL57 { // The cluster refuses such DDL then.
		return nil, nil
	}
	err = runStep(ctx, func(ctx context.Context) error {
		engines, err := source.ReadNontransactionalEngines(ctx, r.session.Conn, r.current.Selection)
		for _, table := range schema.AllTables() {
			if name := ddl.GetTableName(table); r.current.IncludesTable(name) && !strings.EqualFold(cmp.Or(engines[name], innoDBEngine), cmp.Or(table.Engine, innoDBEngine)) {
				keys = append(keys, newTableKey(name))
			}
		}
		return err
	})
	return keys, err
}

// alignDatabases gives the source the migrated databases of schema with their collations, and drops those of dropped that schema lacks.
func (r recreation) alignDatabases(ctx context.Context, schema *catalog.Catalog, dropped []string) error {
	var texts []string
	err := runStep(ctx, func(ctx context.Context) error {
		rows, err := r.session.Query(ctx, "SELECT SCHEMA_NAME, DEFAULT_COLLATION_NAME FROM information_schema.SCHEMATA")
		for _, database := range schema.Databases() {
			definition := catalog.QuoteIdentifier(database.Name) + " COLLATE " + database.Collation.Name()
			switch index := slices.IndexFunc(rows, func(row []string) bool { return schema.NameCase.FoldName(row[0]) == database.Name }); {
			case !r.current.IncludesDatabase(database.Name):
			case index < 0:
				texts = append(texts, "CREATE DATABASE IF NOT EXISTS "+definition)
			default:
				if collation, _ := catalog.LookupCollation(rows[index][1]); collation != database.Collation {
					texts = append(texts, "ALTER DATABASE "+definition)
				}
			}
		}
		return err
	})
	for _, name := range dropped {
		if schema.Database(name) == nil {
			texts = append(texts, "DROP DATABASE IF EXISTS "+catalog.QuoteIdentifier(name))
		}
	}
	for index := 0; index < len(texts) && err == nil; index++ {
		err = runStep(ctx, func(ctx context.Context) error {
			return r.execute(ctx, definitionStatement{action: texts[index], text: texts[index]})
		})
	}
	return err
}
