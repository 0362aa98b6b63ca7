package sqlengine

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/transload/transload/internal/accounts"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysqlcompat"
	"github.com/transload/transload/internal/sqlengine/syntax"
	"github.com/transload/transload/internal/sqlerror"
)

// The privileges of a query are checked once for each plan. The check starts from the names that the binder resolved, so no
// table can enter a plan unchecked, in whatever clause it appears.

// tableReference is one resolution of a table or view name.
type tableReference struct {
	database, name string
	// table is nil for a view.
	table   *catalog.Table
	options mysqlcompat.TableOptions
	// enclosingViews are the views whose definitions hold the reference, outermost first.
	enclosingViews []*catalog.Object
}

// recordReference is called for every name before it is resolved. view is nil unless the binder now expands one.
func (s *Session) recordReference(databaseName, name string, view *catalog.Object) error {
	b := &s.binding
	b.references = append(b.references, tableReference{database: databaseName, name: name, enclosingViews: b.openViews})
	isTopLevel := len(b.openViews) == 0
	if view != nil {
		b.openViews = append(slices.Clip(b.openViews), view)
	}
	// An account without any privilege on a table learns neither its columns nor whether it exists.
	return s.checkAccess(func(access *accounts.Access) error {
		if isTopLevel && !access.CanSeeTable(databaseName, name) {
			return access.CheckTable(accounts.Select, databaseName, name)
		}
		return nil
	})
}

// recordTable completes the reference that the binder has just looked up as a view, or adds one.
func (s *Session) recordTable(table *catalog.Table, options mysqlcompat.TableOptions) (err error) {
	if table.IsTemporary() {
		return nil
	}
	b := &s.binding
	if last := len(b.references) - 1; last < 0 || b.references[last].table != nil || b.references[last].database != table.Database || b.references[last].name != table.Name {
		err = s.recordReference(table.Database, table.Name, nil)
	}
	b.references[len(b.references)-1].table, b.references[len(b.references)-1].options = table, options
	return err
}

// SetPrivilegeSet implements sql.Session. The binder sets a substitute while it expands a view and restores nil afterwards,
// which is the only notice of the end of a view.
func (s *Session) SetPrivilegeSet(substitute sql.PrivilegeSet, _ uint64) {
	if views := s.binding.openViews; substitute == nil && len(views) > 0 {
		s.binding.openViews = views[:len(views)-1]
	}
}

// checkQueryPrivileges checks the references of the query that was just bound, against the accounts of its plan key.
func (s *Session) checkQueryPrivileges(query *syntax.Query, tree sqlparser.Statement, access *accounts.Access) error {
	if access == nil {
		return nil
	}
	checker := queryChecker{access: access, query: query}
	insert, _ := tree.(*sqlparser.Insert)
	for _, reference := range s.binding.references {
		var err error
		switch {
		case len(reference.enclosingViews) > 0:
			err = checkViewReference(s.privileges.set, access, reference)
		case insert != nil && s.isDestination(insert, reference):
			err, insert = checker.checkInsert(insert, reference), nil
		default:
			err = checker.checkReference(reference)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) isDestination(insert *sqlparser.Insert, reference tableReference) bool {
	name, err := s.qualify(syntax.Name{Database: insert.Table.DbQualifier.String(), Name: insert.Table.Name.String()})
	return err == nil && name == syntax.Name{Database: reference.database, Name: reference.name}
}

// checkViewReference requires SELECT on the whole table from the innermost definer, or else from the invoker.
func checkViewReference(set *accounts.Set, access *accounts.Access, reference tableReference) error {
	for _, view := range reference.enclosingViews {
		if !view.SecurityInvoker {
			definer, err := set.ResolveDefiner(accounts.Name{User: view.DefinerUser, Host: view.DefinerHost})
			if err != nil {
				return err
			}
			access = set.GetAccess(definer)
		}
	}
	if view := reference.enclosingViews[0]; access.CheckTable(accounts.Select, reference.database, reference.name) != nil {
		return sqlerror.New(1356, "View '%s.%s' references invalid table(s) or column(s) or function(s) or definer/invoker of view lack rights to use them",
			view.Database, view.Name)
	}
	return nil
}

// queryChecker checks the references that a query's own text makes.
type queryChecker struct {
	access *accounts.Access
	query  *syntax.Query
}

func (c queryChecker) checkReference(reference tableReference) error {
	options := reference.options
	if options.Exclusive && !options.IsTarget && !c.hasAnyOf(reference, accounts.Update, accounts.Delete) &&
		c.access.CheckDatabase(accounts.LockTables, reference.database) != nil {
		return sqlerror.New(1142, "SELECT with locking clause command denied to user %s for table '%s'", c.access.Name(), reference.name)
	}
	required := accounts.Select
	if options.IsUpdated {
		required |= accounts.Update
	} else if options.IsTarget {
		if err := c.access.CheckTable(accounts.Delete, reference.database, reference.name); err != nil {
			return err
		}
	}
	if err := c.access.CheckTable(required, reference.database, reference.name); err == nil || reference.table == nil {
		return err
	}
	tree, err := c.query.TakeTree()
	if err != nil {
		return err
	}
	used := mysqlcompat.FindColumnUse(tree, reference.table)
	isChanged := options.IsTarget && (!options.IsUpdated || len(used.Assigned) > 0)
	if options.IsUpdated && isChanged {
		if err := c.checkColumns(accounts.Update, reference, used.Assigned); err != nil {
			return err
		}
	}
	if isChanged && len(used.Read) == 0 {
		return nil
	}
	return c.checkColumns(accounts.Select, reference, used.Read)
}

func (c queryChecker) checkInsert(insert *sqlparser.Insert, reference tableReference) error {
	if err := c.access.CheckTable(accounts.Delete, reference.database, reference.name); err != nil && insert.Action == sqlparser.ReplaceStr {
		return err
	}
	if err := c.access.CheckTable(accounts.Insert|accounts.Update|accounts.Select, reference.database, reference.name); err == nil || reference.table == nil {
		return err
	}
	var columns []string
	for _, column := range insert.Columns {
		columns = append(columns, column.String())
	}
	for position := 0; len(insert.Columns) == 0 && position < len(reference.table.Columns); position++ {
		columns = append(columns, reference.table.Columns[position].Name)
	}
	if err := c.checkColumns(accounts.Insert, reference, columns); err != nil || len(insert.OnDup) == 0 {
		return err
	}
	tree, err := c.query.TakeTree()
	if err != nil {
		return err
	}
	used := mysqlcompat.FindColumnUse(tree.(*sqlparser.Insert).OnDup, reference.table)
	if err := c.checkColumns(accounts.Update, reference, used.Assigned); err != nil || len(used.Read) == 0 {
		return err
	}
	return c.checkColumns(accounts.Select, reference, used.Read)
}

func (c queryChecker) checkColumns(required accounts.Privilege, reference tableReference, columns []string) error {
	return c.access.CheckColumns(required, reference.database, reference.name, columns...)
}

func (c queryChecker) hasAnyOf(reference tableReference, privileges ...accounts.Privilege) bool {
	return slices.ContainsFunc(privileges, func(privilege accounts.Privilege) bool { return c.checkColumns(privilege, reference, nil) == nil })
}
