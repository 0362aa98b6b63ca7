package ddlexec

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/store/commit"
)

// FindParserError is ddl.FindParserError on the applied catalog.
func (e *Executor) FindParserError(ctx *expression.Context, session ddl.Session, text string) error {
	current := e.getAppliedCatalog()
	return ddl.FindParserError(current, session, text, func(result *ddl.Result) error { return e.Host.ValidateTables(ctx, current, result) })
}

// validateSyntax returns an error that must leave the open transaction uncommitted.
func (e *Executor) validateSyntax(ctx *expression.Context, session ddl.Session, statement *ast.DDL, classification *ddl.Classification) error {
	if e.Host.InTransaction() {
		if err := e.FindParserError(ctx, session, statement.Text); err != nil {
			return err
		}
		if classification.Select != "" {
			if err := e.Host.ValidateQuery(ctx, classification.Select); err != nil {
				return err
			}
		}
	}
	if statement.Program != nil {
		return e.Host.ValidateProgram(ctx, statement.Program)
	}
	return nil
}

// newSourceSyntaxCheck returns a check that asks the old source only once, since later plans are made under locks.
func (e *Executor) newSourceSyntaxCheck(ctx context.Context, epoch *commit.Epoch, session ddl.Session, statement *ddl.Classification) func(*ddl.Result) error {
	check, isChecked := e.CheckSourceSyntax, false
	return func(result *ddl.Result) error {
		if check == nil || !result.IsReplayed || isChecked || result.IsUnlogged || len(result.Change.PutTables) == 0 && statement.Object != catalog.ObjectView && !statement.Object.IsStoredProgram() {
			return nil
		}
		isChecked = true
		state := epoch.State()
		return check(ctx, state, ddl.NewDryRun(state.Catalog, &session, statement, result))
	}
}

// checkPrimaryKeys enforces sql_require_primary_key on the table that statement creates or alters. As in MySQL, a table without
// a primary key can still be renamed, truncated and dropped.
func (e *Executor) checkPrimaryKeys(statement *ddl.Classification, current *catalog.Catalog, result *ddl.Result) error {
	isDefinition := statement.Object == ddl.ObjectIndex ||
		statement.Object == ddl.ObjectTable && (statement.Action == ddl.ActionCreate || statement.Action == ddl.ActionAlter)
	if !isDefinition || !e.RequiresPrimaryKey {
		return nil
	}
	for _, table := range result.Change.PutTables {
		targetIndex := slices.Index(statement.Targets, ddl.Name{Database: table.Database, Name: table.Name})
		previous := current.TableByID(table.ID)
		isRenamed := targetIndex > 0 && previous != nil && previous.Primary.Name != catalog.PrimaryKeyName
		if targetIndex >= 0 && !isRenamed && table.Primary.Name != catalog.PrimaryKeyName {
			return sqlerror.New(sqlerror.TableWithoutPrimaryKey, "Unable to create or change a table without a primary key, when the system variable "+
				"'sql_require_primary_key' is set. Add a primary key to the table or unset this variable to avoid this message.")
		}
	}
	return nil
}
