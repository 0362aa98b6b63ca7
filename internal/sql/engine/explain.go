package engine

import (
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/txn"
)

const explainColumns = "id-,select_type,table,partitions,type,possible_keys,key,key_len,ref,rows-,filtered-,Extra"

func validateExplain(command *ast.Explain) error {
	if query := command.Query; command.Analyzes && (query.Writes || query.Locks || query.Into != nil) {
		return sqlerror.NewUnsupported("EXPLAIN ANALYZE of a statement that writes, locks or has INTO")
	}
	return nil
}

func (s *Session) executeExplain(ctx *expression.Context, f *frame, command *ast.Explain) (err error) {
	query := command.Query
	if err := validateExplain(command); err != nil {
		return err
	}
	// The plan stays out of the cache, because Instrument modifies it.
	inner := *f
	inner.reusesPlans, inner.isExplained = false, true
	columns, rows := "EXPLAIN", []expression.Row(nil)
	isReadOnly := s.isReadOnly()
	explainPlan := func(planned *queryPlan) error {
		if isReadOnly && (planned.listsWrittenTable || s.writesStoredTable(planned.programUses)) {
			return txn.ErrReadOnly
		}
		if planned.hidesTrees {
			return sqlerror.New(sqlerror.ViewNoExplain, "EXPLAIN/SHOW can not be issued; lacking privileges for underlying table")
		}
		trees := planned.trees
		if command.Analyzes {
			executor.Instrument(&planned.root.Root)
			if _, err := planned.root.Run(ctx, false, func(expression.Row) error { return nil }); err != nil {
				return err
			}
			trees = []executor.Operator{planned.root.Root}
		}
		if command.IsTree {
			rows = []expression.Row{{executor.Explain(planned.rowEstimates, trees...)}}
		} else {
			columns, rows = explainColumns, executor.ExplainTables(planned.rowEstimates, trees...)
		}
		return nil
	}
	if command.Analyzes {
		// READ ONLY refuses the writes of a stored function.
		err = s.runInSeparateTransaction(ctx, characteristics{ReadOnly: new(true)}, func() error { return s.runPlan(ctx, &inner, query, explainPlan) })
	} else {
		err = s.runWithoutTransaction(ctx, func() error {
			planned, err := s.getPlan(ctx, &inner, query)
			if err != nil {
				return err
			}
			return explainPlan(planned)
		})
	}
	if err != nil {
		return err
	}
	return s.sendListing(f, columns, rows...)
}
