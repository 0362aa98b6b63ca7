package schemachange

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
)

// qualifyDependentViews adds to change the views on its tables and views, with their column names qualified as they resolve in base.
// Release 637b8e9 stored views without qualifiers, so a column that change adds could capture one of their names.
func (e *execution) qualifyDependentViews(ctx context.Context, base *catalog.Catalog, change *catalog.Change) {
	changedNames, changedObjects := map[string]bool{}, map[catalog.ObjectKey]bool{}
	tableIDs, objectKeys := slices.Clone(change.DropTables), slices.Clone(change.DropObjects)
	for _, table := range change.PutTables {
		tableIDs = append(tableIDs, table.ID)
	}
	for _, object := range change.PutObjects {
		objectKeys = append(objectKeys, object.Key())
	}
	for _, id := range tableIDs {
		if table := base.TableByID(id); table != nil {
			changedNames[strings.ToLower(table.Name)] = true
		}
	}
	for _, key := range objectKeys {
		if key.Kind == catalog.ObjectView && base.Object(key.Kind, key.Database, key.Name) != nil {
			changedNames[strings.ToLower(key.Name)], changedObjects[key] = true, true
		}
	}
	if len(changedNames) == 0 {
		return
	}
	change.PutObjects = slices.Clone(change.PutObjects)
	for _, view := range base.AllObjects() {
		if view.Kind != catalog.ObjectView || changedObjects[view.Key()] || !containsAnyName(view, changedNames) {
			continue
		}
		if body := e.Evaluator.ExpandWildcards(ctx, base, view); body != view.Body {
			change.PutObjects = append(change.PutObjects, view.WithBody(body))
		}
	}
}

func containsAnyName(view *catalog.Object, lowerCaseNames map[string]bool) bool {
	mode := lexer.ParseMode(view.SQLMode)
	for cursor := lexer.NewCursor(view.Body, mode); cursor.Token.Kind != lexer.End; cursor.Advance() {
		if lowerCaseNames[strings.ToLower(cursor.Token.Unquote(mode))] {
			return true
		}
	}
	return false
}
