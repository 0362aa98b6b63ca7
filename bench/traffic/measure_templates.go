package traffic

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// In a statement pattern, $ and a letter stand for: v the number of the template, o an order, c a customer, s a status,
// l and L a list of up to 20 and 200 orders, and t a comment with a trace id.
const (
	pointReadPattern      = "SELECT id, amount AS amount$v, note FROM orders WHERE id = $o"
	commonTablePattern    = "WITH found AS (SELECT id, amount FROM orders WHERE id = $o) SELECT amount AS amount$v FROM found"
	scalarSubqueryPattern = "SELECT (SELECT region FROM customers WHERE id = $c), amount AS amount$v FROM orders WHERE id = $o"
	existsPattern         = "SELECT o.note AS note$v FROM orders o WHERE EXISTS (SELECT 1 FROM customers c WHERE c.id = o.customer_id) AND o.id = $o"
)

// templateWorkload is text statements as applications send them, from variantCount templates for each pattern.
type templateWorkload struct {
	name                          string
	connectionCount, variantCount int
	patterns                      []string
}

type templateWorkloadList []templateWorkload

var templateWorkloads = templateWorkloadList{
	{"500 mixed templates", 2000, 50, []string{
		"$t " + pointReadPattern, commonTablePattern + " $t", scalarSubqueryPattern + " $t", "$t " + existsPattern,
		"SELECT $t id, note AS note$v FROM orders WHERE id IN ($l)",
		"SELECT status, SUM(amount) AS total$v FROM orders WHERE id IN ($l) GROUP BY status $t",
		"SELECT o.amount AS amount$v, c.region FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.id = $o $t",
		"SELECT id, amount AS amount$v FROM orders WHERE customer_id = $c ORDER BY id DESC LIMIT 5 $t",
		"$t SELECT COUNT(*) AS count$v FROM orders WHERE customer_id = $c",
		"SELECT 1 AS found$v FROM orders WHERE id = $o AND status <> $s LIMIT 1 $t",
	}},
	{"200 point reads", 1000, 200, []string{pointReadPattern}},
	{"IN lists", 400, 1, []string{"SELECT id, amount FROM orders WHERE id IN ($L)"}},
	{"varying comment", 400, 1, []string{pointReadPattern + " $t"}},
	{"subqueries and WITH", 400, 1, []string{commonTablePattern, scalarSubqueryPattern, existsPattern}},
}

// measure requires each statement to have the same answer on all systems and in all rounds.
func (workloads templateWorkloadList) measure(ctx context.Context, b *benchmark) error {
	systems := b.ListSystemsExcept(harness.ReplicasPeerName, harness.GroupPeerName)
	targets, err := b.startQueryTargets(ctx, systems)
	if err != nil {
		return err
	}
	defer targets.Close()
	for i := 0; i < len(workloads) && err == nil; i++ {
		workload := workloads[i]
		responses := make([][]tabledigest.Digest, workload.connectionCount)
		err = b.Alternate(ctx, systems, nil, func(ctx context.Context, s harness.System) error {
			endpoints, err := targets[s.Name].ListEndpoints(ctx)
			if err != nil {
				return err
			}
			report, err := b.runTemplates(ctx, endpoints[0], workload, responses, b.Duration)
			if err == nil {
				b.Results.Add(harness.NewRate(fmt.Sprintf("%s, %d connections", workload.name, workload.connectionCount), "statements/s"), s.Name, report.TransactionsPerSecond)
			}
			return err
		})
	}
	return err
}

// runTemplates has each connection send its own fixed sequence, and check or extend its responses.
func (b *benchmark) runTemplates(ctx context.Context, endpoint sqlclient.Endpoint, workload templateWorkload, responses [][]tabledigest.Digest, duration time.Duration) (harness.TrafficReport, error) {
	return closedLoop{endpoint, queryDatabase, workload.connectionCount, b.Seed}.run(ctx, duration, func(ctx context.Context, c *client) error {
		statement := workload.generateStatement(c.random, b.TableRows)
		response, err := tabledigest.ComputeQuery(ctx, c, statement)
		if err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
		if i := len(c.latencies); i == len(responses[c.index]) {
			responses[c.index] = append(responses[c.index], response)
		} else if response != responses[c.index][i] {
			return fmt.Errorf("%s: expected %v, actual %v", statement, responses[c.index][i], response)
		}
		return nil
	})
}

// mixedTemplateWorkload is the first of templateWorkloads. All systems share it, so that their responses are compared.
type mixedTemplateWorkload struct {
	benchmark *benchmark
	responses [][]tabledigest.Digest
}

func (w *mixedTemplateWorkload) bind(b *benchmark, _ harness.Target) trafficWorkload {
	w.benchmark, w.responses = b, make([][]tabledigest.Digest, templateWorkloads[0].connectionCount)
	return w
}

func (w *mixedTemplateWorkload) prepare(ctx context.Context, writer sqlclient.Endpoint) error {
	return harness.Execute(ctx, writer, w.benchmark.generateQueryData()...)
}

func (w *mixedTemplateWorkload) run(ctx context.Context, endpoints []sqlclient.Endpoint, duration time.Duration) (harness.TrafficReport, error) {
	return w.benchmark.runTemplates(ctx, endpoints[0], templateWorkloads[0], w.responses, duration)
}

func (w *mixedTemplateWorkload) check(ctx context.Context, writer sqlclient.Endpoint) error {
	pool := writer.Open(queryDatabase)
	defer pool.Close()
	return harness.RequireInteger(ctx, pool, "SELECT COUNT(*) FROM orders", int64(w.benchmark.TableRows))
}

func (w templateWorkload) generateStatement(random *rand.Rand, orderCount int) string {
	// A fifth of the keys gets over half of the reads.
	drawKey := func(keyCount int) string {
		return strconv.Itoa(1 + int(math.Pow(random.Float64(), 3)*float64(keyCount)))
	}
	drawList := func(maxLength int) string {
		keys := make([]string, 1+random.IntN(maxLength))
		for i := range keys {
			keys[i] = drawKey(orderCount)
		}
		return strings.Join(keys, ", ")
	}
	parts := strings.Split(w.patterns[random.IntN(len(w.patterns))], "$")
	for i := 1; i < len(parts); i++ {
		var value string
		switch parts[i][0] {
		case 'v':
			value = strconv.Itoa(random.IntN(w.variantCount))
		case 'o':
			value = drawKey(orderCount)
		case 'c':
			value = drawKey(customerCount)
		case 's':
			value = strconv.Itoa(random.IntN(8))
		case 'l':
			value = drawList(20)
		case 'L':
			value = drawList(200)
		case 't':
			value = fmt.Sprintf("/* trace='%016x' */", random.Uint64())
		}
		parts[i] = value + parts[i][1:]
	}
	return strings.Join(parts, "")
}
