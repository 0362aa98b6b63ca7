package engine

import (
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const (
	// maxUserVariableBytes bounds the user variables of a session.
	maxUserVariableBytes = 64 << 20
	// guaranteedUserVariableBytes is what a session may have although others have used up the node's share.
	guaranteedUserVariableBytes = 16 << 10
)

// GetUserVariable implements expression.Session.
func (s *Session) GetUserVariable(name string) sqlvalue.Value {
	if variable, isSet := s.userVariables[name]; isSet {
		return variable
	}
	return nullValue
}

// SetUserVariable implements expression.Session. As in MySQL, the variable holds an integer, DECIMAL, DOUBLE or string.
func (s *Session) SetUserVariable(ctx *expression.Context, originalName string, value sqlvalue.Value) error {
	name := strings.ToLower(originalName)
	parameter, err := expression.ToParameter(ctx, value.Datum, value.Type)
	if err != nil {
		return err
	}
	variable, err := expression.NewUserVariable(ctx, parameter, expression.GetUserVariableCollation(value.Type))
	if err != nil {
		return err
	}
	size := int64(len(parameter.Text))
	for otherName, other := range s.userVariables {
		if otherName != name {
			size += getUserVariableSize(otherName, other)
		}
	}
	if size > maxUserVariableBytes {
		return sqlerror.New(sqlerror.CapacityExceeded, "Memory capacity of %d bytes for the user variables of a session exceeded", maxUserVariableBytes)
	}
	nodeLimit := max(s.engine.memory.Limit, maxUserVariableBytes)
	if size <= max(s.userVariableSize, guaranteedUserVariableBytes) {
		s.setUserVariableSize(size)
	} else if s.engine.userVariableMemory.TryAdd(size-s.userVariableSize, nodeLimit) {
		s.userVariableSize = size
	} else {
		return sqlerror.New(sqlerror.CapacityExceeded, "Memory capacity of %d bytes for the user variables of this node's sessions exceeded", nodeLimit)
	}
	if _, exists := s.userVariables[name]; !exists {
		if delete(s.originalVariableNames, name); originalName != name {
			s.originalVariableNames[name] = strings.Clone(originalName)
		}
	}
	s.undo.saveUserVariable(name, s.userVariables[name])
	s.userVariables[name] = variable
	s.stateVersion++
	s.recordEvents(eventStateChange)
	return nil
}

func getUserVariableSize(name string, variable sqlvalue.Value) int64 {
	return int64(len(name) + expression.EstimateRowSize(expression.Row{variable.Datum}))
}

// setUserVariableSize replaces the session's part of Engine.userVariableMemory.
func (s *Session) setUserVariableSize(size int64) {
	if size != s.userVariableSize {
		s.engine.userVariableMemory.Add(size - s.userVariableSize)
		s.userVariableSize = size
	}
}

func (s *Session) recountUserVariables() {
	var size int64
	for name, variable := range s.userVariables {
		size += getUserVariableSize(name, variable)
	}
	s.setUserVariableSize(size)
}
