// Package enginetest runs a SQL engine in the test's process, on a one-member log.
package enginetest

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/txn"
)

// Engine is an engine without accounts that has the database "test".
type Engine struct {
	*engine.Engine
	*committest.Node
	Transactions *txn.Manager
	lastID       atomic.Uint32
}

// Start returns an engine that stops when the test ends. Each option may change the configuration.
func Start(t testing.TB, options ...func(*engine.Config)) *Engine {
	node := committest.Start(t)
	node.Pipeline.SetAnnotators(comparisonstate.Annotate)
	config := engine.Config{Pipeline: node.Pipeline, Transactions: txn.NewManager(node.Pipeline, 256<<20)}
	for _, option := range options {
		option(&config)
	}
	engine := &Engine{Engine: engine.New(config), Node: node, Transactions: config.Transactions}
	engine.Connect(t).MustExecute("CREATE DATABASE test")
	return engine
}

// Client is a session whose default database is "test".
type Client struct {
	*engine.Session
	t testing.TB
}

// Connect returns a client that is closed when the test ends.
func (e *Engine) Connect(t testing.TB) *Client {
	return e.ConnectWithOptions(t, engine.SessionOptions{})
}

// ConnectWithOptions is Connect with the given options. It sets the connection ID.
func (e *Engine) ConnectWithOptions(t testing.TB, options engine.SessionOptions) *Client {
	options.ConnectionID = e.lastID.Add(1)
	session := e.NewSession(options)
	session.SetCurrentDatabase("test")
	t.Cleanup(session.Close)
	return &Client{Session: session, t: t}
}

// Result is the outcome of a statement. It implements engine.ResultWriter and keeps the last result set.
type Result struct {
	engine.Result
	Fields []*wire.Field
	Rows   [][]wire.Value
}

// WriteFields implements engine.ResultWriter.
func (r *Result) WriteFields(fields []*wire.Field) error {
	r.Fields, r.Rows = fields, nil
	return nil
}

// WriteRow implements engine.ResultWriter.
func (r *Result) WriteRow(row []wire.Value) error {
	copied := make([]wire.Value, len(row))
	for i, value := range row {
		copied[i] = wire.NewValue(value.Type, append([]byte{}, value.Text...))
	}
	r.Rows = append(r.Rows, copied)
	return nil
}

// IsBinary implements engine.ResultWriter.
func (*Result) IsBinary() bool { return false }

// String separates values by commas and rows by semicolons, as in "1,a; 2,NULL".
func (r *Result) String() string {
	rows := make([]string, len(r.Rows))
	for i, row := range r.Rows {
		values := make([]string, len(row))
		for j, value := range row {
			if values[j] = string(value.Text); value.IsNull() {
				values[j] = "NULL"
			}
		}
		rows[i] = strings.Join(values, ",")
	}
	return strings.Join(rows, "; ")
}

// Run executes the statements of text up to the first error, and returns the result of the last one.
func (c *Client) Run(ctx context.Context, text string, parameters ...wire.Value) (result *Result, err error) {
	for text != "" && err == nil {
		var statement *engine.Statement
		result = &Result{}
		if len(parameters) > 0 {
			statement, err = c.Prepare(text)
			text = ""
		} else {
			statement, text, err = c.Parse(text)
		}
		if err == nil {
			result.Result, err = c.Execute(ctx, statement, parameters, result)
		}
	}
	return result, err
}

// MustExecute is Run that fails the test on an error.
func (c *Client) MustExecute(text string, parameters ...wire.Value) *Result {
	c.t.Helper()
	result, err := c.Run(c.t.Context(), text, parameters...)
	require.NoError(c.t, err, text)
	return result
}

// RequireRows requires that text returns expected, in the form of Result.String.
func (c *Client) RequireRows(text, expected string) {
	c.t.Helper()
	require.Equal(c.t, expected, c.MustExecute(text).String(), text)
}

// RequireError requires that text fails with the given MySQL error number.
func (c *Client) RequireError(text string, number uint16) {
	c.t.Helper()
	_, err := c.Run(c.t.Context(), text)
	require.True(c.t, sqlerror.HasNumber(err, number), "%s: expected error %d, actual %v", text, number, err)
}
