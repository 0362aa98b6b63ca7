package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// executeSet evaluates and checks all values before it assigns any, as MySQL does.
func (s *Session) executeSet(ctx *expression.Context, f *frame, command *ast.Set) error {
	// A stored program runs each assignment of a value as a statement.
	if first := command.Assignments[0]; first.Scope == ast.ScopeBare && first.Value != nil {
		if target := f.program.FindVariable(first.Variable); target != nil {
			return s.assignVariable(ctx, f, target, first.Value)
		}
	}
	values, pending := make([]*ast.Query, len(command.Assignments)), make([]func() error, len(command.Assignments))
	for i, assignment := range command.Assignments {
		values[i] = assignment.Value
	}
	err := s.runAssignment(ctx, values, func() (err error) {
		for i := 0; i < len(pending) && err == nil; i++ {
			pending[i], err = s.prepareAssignment(ctx, f, command.Assignments[i])
		}
		return err
	})
	for i := 0; i < len(pending) && err == nil; i++ {
		err = pending[i]()
	}
	return err
}

func (s *Session) prepareAssignment(ctx *expression.Context, f *frame, assignment ast.Assignment) (assign func() error, err error) {
	target := assignment.Variable
	isSystem := target.Scope != ast.ScopeUser && (target.Scope != ast.ScopeBare || f.program.FindVariable(target) == nil)
	value := sqlvalue.Value{Datum: assignment.Word, Type: expression.GetTextType(catalog.CollationDefault, sqlvalue.CoercibilityLiteral)}
	isWord := assignment.Value == nil || isSystem && assignment.Word != "" && !strings.EqualFold(assignment.Word, "NULL") &&
		f.program.FindVariable(ast.Variable{Name: strings.ToLower(assignment.Word)}) == nil
	if !isWord {
		if value, err = s.evaluate(ctx, f, assignment.Value); err != nil {
			return nil, err
		}
	}
	if !isSystem {
		return func() error { return s.assign(ctx, f, target, value) }, nil
	}
	if suffix, isAlias := strings.CutPrefix(target.Name, "tx_"); isAlias {
		target.Name = "transaction_" + suffix
	}
	definition, isGlobal := sysvar.Lookup(target.Name), target.Scope == ast.ScopeGlobal
	switch {
	case definition == nil || target.Qualifier != "":
		return nil, sqlerror.New(sqlerror.UnknownVariable, "Unknown system variable '%s'", target.Name)
	case definition.IsRejected:
		return nil, sqlerror.NewUnsupported("the variable %s", target.Name)
	case definition.IsReadOnly:
		return nil, sqlerror.New(sqlerror.IncorrectGlobalLocalVariable, "Variable '%s' is a read only variable", target.Name)
	case definition.Scope == sysvar.ScopeGlobal && !isGlobal:
		return nil, sqlerror.New(sqlerror.GlobalVariable, "Variable '%s' is a GLOBAL variable and should be set with SET GLOBAL", target.Name)
	case definition.Scope == sysvar.ScopeSession && isGlobal:
		return nil, sqlerror.New(sqlerror.LocalVariable, "Variable '%s' is a SESSION variable and can't be used with SET GLOBAL", target.Name)
	case definition.Name == "session_track_gtids" && s.InTransaction():
		return nil, sqlerror.New(sqlerror.VariableNotSettableInTransaction, "The system variable %s cannot be set when there is an ongoing transaction.", target.Name)
	}
	definition, value = sessionvar.ResolveCollationID(definition, value)
	target.Name = definition.Name
	normalized := s.engine.getGlobals().GetDefault(definition)
	if !isWord || !strings.EqualFold(assignment.Word, "DEFAULT") {
		normalized, err = sessionvar.ConvertValue(ctx, definition, value)
	} else if !isGlobal {
		normalized, err = s.readSessionDefault(ctx, definition)
	}
	if isGlobal {
		return func() error { return s.setGlobalVariable(ctx, definition, normalized) }, err
	}
	return func() error { return s.setSessionVariable(ctx, target, normalized) }, cmp.Or(s.checkSessionVariableAccess(target.Name), err)
}

func (s *Session) assignAll(ctx *expression.Context, f *frame, targets []ast.Variable, values []sqlvalue.Value) error {
	for i, target := range targets {
		if err := s.assign(ctx, f, target, values[i]); err != nil {
			return err
		}
	}
	return nil
}

// assign sets a user variable or a variable of a stored program.
func (s *Session) assign(ctx *expression.Context, f *frame, target ast.Variable, value sqlvalue.Value) error {
	if target.Scope == ast.ScopeUser {
		return s.SetUserVariable(ctx, cmp.Or(target.OriginalName, target.Name), value)
	}
	if variable := f.program.FindVariable(target); variable != nil {
		return s.storeProgramVariable(ctx, variable, value)
	}
	return sqlerror.New(sqlerror.RoutineUndeclaredVariable, "Undeclared variable: %s", target.Name)
}

func (s *Session) setSessionVariable(ctx *expression.Context, target ast.Variable, value any) error {
	number, _ := expression.ToUnsigned(value)
	switch name := target.Name; {
	case target.Scope == ast.ScopeUnspecified && (name == "transaction_isolation" || name == "transaction_read_only"):
		if s.InTransaction() {
			return sqlerror.New(sqlerror.CannotChangeTransactionCharacteristics, "Transaction characteristics can't be changed while a transaction is in progress")
		}
		if s.stateVersion++; name == "transaction_read_only" {
			s.next.ReadOnly = new(number != 0)
		} else {
			s.next.Isolation = new(sessionvar.IsolationLevels[fmt.Sprint(value)])
		}
		return nil
	case name == "last_insert_id", name == "identity":
		s.counters.LastInsertID = int64(number)
		return nil
	case name == "autocommit" && s.statement.isRunning:
		return sqlerror.New(sqlerror.RoutineCannotSetAutocommit, "Not allowed to set autocommit from a stored function or trigger")
	case name == "autocommit" && number != 0 && !s.settings.Autocommit:
		if err := s.commitKeepingCharacteristics(ctx); err != nil {
			return err
		}
	case name == "transaction_isolation":
		s.next.Isolation = nil
	case name == "transaction_read_only":
		s.next.ReadOnly = nil
	}
	if s.storeVariable(target.Name, value); target.Name != "session_track_state_change" {
		s.recordEvents(eventStateChange)
	}
	if dependentVariable, dependentValue := sessionvar.GetDependentVariable(target.Name, value); dependentVariable != "" {
		s.storeVariable(dependentVariable, dependentValue)
	}
	s.refreshSettings()
	return nil
}

// setGlobalVariable replicates a value, which sessions that start afterward inherit. It survives restarts.
func (s *Session) setGlobalVariable(ctx *expression.Context, definition *sysvar.Definition, value any) error {
	if err := s.checkAccess(func(access *accounts.Access) error {
		return access.CheckGlobal(accounts.Super, "SYSTEM_VARIABLES_ADMIN")
	}); err != nil {
		return err
	}
	name := definition.Name
	if name == "read_only" || name == "super_read_only" {
		isOn, _ := expression.ToUnsigned(value)
		return s.setReadOnly(ctx, name, isOn != 0)
	}
	if definition.IsFixed() {
		return nil // ConvertValue accepts only the value that is in effect.
	}
	if name == "event_scheduler" && value == "DISABLED" { // Only a source that was started so has that value.
		return sysvar.NewWrongValueError(name, "DISABLED")
	}
	if !sessionvar.HasGlobalEffect(name) {
		return sessionvar.ValidateGlobal(definition)
	}
	epoch, err := s.engine.config.Pipeline.Epoch()
	if err != nil {
		return err
	}
	records := []logentry.RecordWrite{sessionvar.NewRecord(name, value)}
	if dependentVariable, dependentValue := sessionvar.GetDependentVariable(name, value); dependentVariable != "" {
		records = append(records, sessionvar.NewRecord(dependentVariable, dependentValue))
	}
	err = epoch.Commit(ctx, &logentry.Transaction{Records: records})
	s.hasCommitted = s.hasCommitted || err == nil
	return err
}

// setReadOnly fences or unfences the cluster. The gate is ordered after every commit in flight, so when it returns, those are
// in gtid_executed and no later one can be.
func (s *Session) setReadOnly(ctx *expression.Context, name string, isOn bool) error {
	if isOn && name == "read_only" {
		return sqlerror.NewUnsupported("read_only without super_read_only")
	}
	epoch, err := s.engine.config.Pipeline.Epoch()
	if err != nil {
		return err
	}
	if isOn {
		pause, resume := context.WithCancel(ctx)
		defer resume()
		if err := s.pauseEventsForCutover(pause); err != nil {
			return err
		}
	}
	state := epoch.State()
	if mode := state.AccessPolicy.Mode; mode != logentry.AccessOpen && mode != logentry.AccessReadOnly {
		return sqlerror.New(sqlerror.OptionPrevents, "A migration is in progress, so %s cannot be changed", name)
	}
	accessPolicy := logentry.AccessPolicy{Mode: logentry.AccessOpen}
	if isOn {
		accessPolicy.Mode = logentry.AccessReadOnly
	}
	transaction := logentry.Transaction{AccessPolicy: &accessPolicy}
	if check := s.engine.config.CheckReadOnlyChange; check != nil {
		if transaction.Conditions, err = check(state); err != nil {
			return err
		}
	}
	if mayCommit, err := s.recordFenceOwner(&transaction, state); !mayCommit {
		return err
	}
	if err := epoch.Commit(ctx, &transaction); !errors.Is(err, statemachine.ErrConditionFailed) {
		s.hasCommitted = s.hasCommitted || err == nil
		return err
	}
	return sqlerror.New(sqlerror.OptionPrevents, "The migration or the fence changed during the statement, so %s was not changed", name)
}
