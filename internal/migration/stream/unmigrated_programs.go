package stream

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
)

// keyCheckProgramsRecordName has the hashes of the unmigrated programs for which mayMisleadStream is true, if there are any.
const keyCheckProgramsRecordName = "migration/key_check_programs"

// UnmigratedPrograms has the views, triggers and routines that the catalog lacks because Options.Selection omits them.
// They are read from the source once, and then follow the stream. The zero value is ready for use by successive Followers.
type UnmigratedPrograms struct {
	objects map[catalog.ObjectKey]*catalog.Object
	isRead  bool
	// access is nil unless the programs were read from MySQL.
	access *source.OwnAccess
}

// listObjects reads the source only if something is omitted. A nil p has no objects.
func (p *UnmigratedPrograms) listObjects(ctx context.Context, options *Options, schema *catalog.Catalog) ([]*catalog.Object, error) {
	if p == nil {
		return nil, nil
	}
	if !p.isRead && len(options.Databases)+len(options.ExcludedTables) > 0 {
		objects, err := readSourcePrograms(ctx, options.Source, triggersQuery, routinesQuery)
		// MySQL 5.7 opens the definition of every table to list the views.
		var views []*catalog.Object
		if err == nil && slices.ContainsFunc(objects, mayMisleadStream) {
			views, err = readSourcePrograms(ctx, options.Source, viewsQuery)
		}
		if err != nil {
			return nil, err
		}
		for _, object := range append(objects, views...) {
			if p.objects[object.Key()] == nil {
				p.addObject(object, options, schema.NameCase)
			}
		}
		if p.access, err = readMySQLAccess(ctx, options.Source); err != nil {
			return nil, err
		}
		p.isRead = true
	}
	return slices.Collect(maps.Values(p.objects)), nil
}

func (p *UnmigratedPrograms) addObject(object *catalog.Object, options *Options, nameCase catalog.NameCase) {
	if options.IncludesTable(ddl.Name{Database: object.Database, Name: cmp.Or(object.Table, object.Name)}.FoldCase(nameCase)) {
		return
	}
	if p.objects == nil {
		p.objects = map[catalog.ObjectKey]*catalog.Object{}
	}
	p.objects[object.Key()] = object
}

// trackUnmigratedProgram applies a statement that changes nothing in the catalog to Options.UnmigratedPrograms.
func (r *resolver) trackUnmigratedProgram(statement *statement.Classified, text string) {
	programs, classification := r.options.UnmigratedPrograms, statement.Classification
	if programs == nil || !slices.Contains([]catalog.ObjectKind{catalog.ObjectView, catalog.ObjectTrigger, catalog.ObjectFunction, catalog.ObjectProcedure}, classification.Object) {
		return
	}
	r.rows.programEffects = nil
	for _, name := range classification.Targets {
		object := &catalog.Object{Kind: classification.Object, Database: name.Database, Name: name.Name, SQL: text, SQLMode: statement.Session.SQLMode}
		if object.Kind == catalog.ObjectView {
			object.DefaultDatabase = statement.Database
		} else if len(classification.References) > 0 {
			object.Table = classification.References[0].Name
		}
		switch {
		case classification.Action == ddl.ActionDrop:
			delete(programs.objects, object.Key())
		case classification.IsConditional && programs.objects[object.Key()] != nil:
		case classification.Action == ddl.ActionCreate || object.Kind == catalog.ObjectView:
			programs.addObject(object, &r.options, r.getNameCase())
		}
	}
}

// recordKeyCheckPrograms updates its record. A change at the start of a connection has the tables compared again,
// because the backlog may have the rows of a program that the source no longer has.
func (r *resolver) recordKeyCheckPrograms(ctx context.Context, isStart bool) error {
	objects, err := r.options.UnmigratedPrograms.listObjects(ctx, &r.options, r.rows.catalog)
	if err != nil || r.options.UnmigratedPrograms == nil {
		return err
	}
	var hashes []string
	for _, object := range objects {
		if mayMisleadStream(object) {
			hashes = append(hashes, fmt.Sprintf("%016x", xxhash.Sum64String(statement.GetProgramText(object).Sql)))
		}
	}
	slices.Sort(hashes)
	value, previous := strings.Join(hashes, ""), r.epoch.State().Record(keyCheckProgramsRecordName)
	if value == string(previous) {
		return nil
	}
	if err := r.drain(ctx); err != nil {
		return err
	}
	records := []logentry.RecordWrite{{Name: keyCheckProgramsRecordName, Value: append([]byte(nil), value...)}}
	if isStart && len(previous) > 0 {
		records = append(records, comparisonstate.RequestFullComparison("a program that sets foreign_key_checks has changed while the stream was not connected"))
	}
	return r.epoch.Commit(ctx, &logentry.Transaction{Records: records})
}
