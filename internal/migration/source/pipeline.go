package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// QueryResult is the response to one statement of QueryPipelined.
type QueryResult struct {
	Rows [][]string
	// Err is the server's error.
	Err error
}

// QueryPipelined runs queries in one round trip. The server runs each of them even if an earlier one fails.
// The returned error means that the connection is closed. c must not be compressed.
func (c *Conn) QueryPipelined(ctx context.Context, queries []string) ([]QueryResult, error) {
	defer context.AfterFunc(ctx, c.Close)()
	commands := make([][]string, len(queries))
	for index, query := range queries {
		commands[index] = c.planCommands(query)
	}
	// The server reads no further query while its responses are unread.
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		for _, command := range slices.Concat(commands...) {
			if c.sendCommand(command) != nil {
				c.Close()
				return
			}
		}
	})
	results := make([]QueryResult, len(queries))
	setError := func(index int, err error) (connectionError error) {
		if results[index].Err = nil; err != nil {
			if results[index].Err = fmt.Errorf("source query %q: %w", abbreviate(queries[index]), err); GetErrorNumber(err) == 0 {
				c.Close()
				return cmp.Or(context.Cause(ctx), results[index].Err)
			}
		}
		return nil
	}
	for index := range queries {
		c.lastQuery.Store(&queries[index])
		if err := setError(index, c.readResults(commands[index], skipCommand, newRowCollector(&results[index].Rows))); err != nil {
			return nil, err
		}
	}
	sender.Wait()
	for index, query := range queries {
		if errors.Is(results[index].Err, errPreparationFailed) {
			if err := setError(index, c.streamRowsDirectly(query, newRowCollector(&results[index].Rows))); err != nil {
				return nil, err
			}
		}
	}
	return results, nil
}

// QueryAll is QueryPipelined for queries that must all succeed. It returns the rows of each.
func (c *Conn) QueryAll(ctx context.Context, queries []string) (rowSets [][][]string, err error) {
	results, err := c.QueryPipelined(ctx, queries)
	for _, result := range results {
		if result.Err != nil {
			return nil, result.Err
		}
		rowSets = append(rowSets, result.Rows)
	}
	return rowSets, err
}
