package engine

import (
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// procedureWriter is a ResultWriter that can return several result sets, and the OUT parameters of a prepared CALL.
type procedureWriter interface {
	ResultWriter
	// EndResultSet completes the current result set, if any, so that a later error is not taken for a part of it.
	EndResultSet() error
	AcceptsOutputParameters() bool
	// BeginOutputParameters marks the next result set, which is the last one.
	BeginOutputParameters() error
}

func (f *frame) endResultSet() error {
	if writer, isSupported := f.writer.(procedureWriter); isSupported {
		return wrapWriterError(writer.EndResultSet())
	}
	return nil
}

// returnsToClient reports whether argument is a placeholder of the binary protocol, whose OUT value goes into a result set.
func (f *frame) returnsToClient(argument ast.Argument) bool {
	_, isSupported := f.writer.(procedureWriter)
	return isSupported && argument.IsPlaceholder && f.parameterSources == nil && !f.hasLiteralParameters
}

// outputParameters is the one row of that result set.
type outputParameters struct {
	schema []binder.Column
	row    expression.Row
}

func (o *outputParameters) addValue(name string, value sqlvalue.Value) {
	o.schema, o.row = append(o.schema, binder.Column{Name: name, Type: value.Type, IsNullable: true}), append(o.row, value.Datum)
}

func (s *Session) sendOutputParameters(f *frame, output outputParameters) error {
	if err := f.writer.(procedureWriter).BeginOutputParameters(); err != nil {
		return writerError{err}
	}
	columns := s.newResultColumns(output.schema)
	return s.writeRow(f.writer, &columns, output.row, true)
}
