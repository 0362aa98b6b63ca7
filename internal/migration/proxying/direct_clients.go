package proxying

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
)

// DescribeDirectClients returns a sentence that names the clients that are connected to the source, or none. The
// operation that asks does not depend on the answer.
func (c *Coordinator) DescribeDirectClients(ctx context.Context, current state.Record) []string {
	const timeout, maxListedClients = 5 * time.Second, 20
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	counts, err := c.countDirectClients(ctx, current)
	if err != nil {
		return []string{"The clients of the source could not be listed: " + state.DescribeError(err)}
	}
	var entries []string
	for _, client := range slices.Sorted(maps.Keys(counts)) {
		entries = append(entries, fmt.Sprintf("%s (%d)", client, counts[client]))
	}
	if len(entries) == 0 {
		return nil
	} else if len(entries) > maxListedClients {
		entries = append(entries[:maxListedClients], fmt.Sprintf("and %d more", len(counts)-maxListedClients))
	}
	return []string{"Still connected directly to the source: " + strings.Join(entries, ", ") + "."}
}

// countDirectClients returns the number of connections of each USER@HOST.
func (c *Coordinator) countDirectClients(ctx context.Context, current state.Record) (map[string]int, error) {
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	clients, err := fence.ListDirectClients(ctx, conn, current.Source.User, func() (responses map[string]proxy.Response) {
		if current.Proxy != nil {
			responses, _ = c.config.CallProxies(ctx, proxy.Request{})
		}
		return responses
	})
	counts := map[string]int{}
	for _, client := range clients {
		counts[client.User+"@"+client.Host]++
	}
	return counts, err
}
