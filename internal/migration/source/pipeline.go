package source

import (
	"cmp"
	"context"
	"fmt"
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
	// The server reads no further query while its responses are unread.
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		for _, query := range queries {
			if c.sendQuery(query) != nil {
				c.Close()
				return
			}
		}
	})
	results := make([]QueryResult, len(queries))
	for index, query := range queries {
		if err := c.readResult(newRowCollector(&results[index].Rows)); err != nil {
			if results[index].Err = fmt.Errorf("source query %q: %w", abbreviate(query), err); GetErrorNumber(err) == 0 {
				c.Close()
				return nil, cmp.Or(context.Cause(ctx), results[index].Err)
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
