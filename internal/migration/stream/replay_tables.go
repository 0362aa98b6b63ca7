package stream

import (
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/sql/ddl"
)

// A replay of Options.RestoredTables executes all DDL, and leaves the other tables empty.

func (o *Options) omitsRows(name ddl.Name) bool {
	return len(o.RestoredTables) > 0 && !o.RestoredTables.Contains(name)
}

// rejectOmittedRows fails if plan would give a restored table the rows of another one.
func (r *resolver) rejectOmittedRows(statement *statement.Classified, plan *ddl.Result) error {
	if len(r.options.RestoredTables) == 0 || plan.Change == nil {
		return nil
	}
	isOmitted := func(table *catalog.Table) bool { return table != nil && r.options.omitsRows(ddl.GetTableName(table)) }
	for _, table := range plan.Change.PutTables {
		origins := []*catalog.Table{r.epoch.State().Catalog.TableByID(table.ID)}
		if statement.Classification.IsExchange {
			origins = plan.Change.PutTables
		} else if plan.Work != nil && plan.Work.New != nil && plan.Work.New.ID == table.ID {
			origins = append(origins, plan.Work.Old)
		}
		if index := slices.IndexFunc(origins, isOmitted); index >= 0 && !isOmitted(table) {
			return fmt.Errorf("%s gets the rows of %s, so --tables must name both", table.QualifiedName(), origins[index].QualifiedName())
		}
	}
	return nil
}
