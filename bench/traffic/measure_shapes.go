package traffic

import (
	"context"
	"database/sql"
	_ "embed"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

//go:embed shapes/queries.sql
var shapeQueries string

const (
	// A shape misses its target if it takes more than maxShapeRatio times MySQL's time plus shapeSlackMilliseconds.
	maxShapeRatio, shapeSlackMilliseconds = 3, 1
	// A statement that fails counts as taking shapeTimeout.
	shapeTimeout = 20 * time.Second
	// A round repeats a shape with new values maxShapeExecutions times, or until it has taken shapeRoundDuration.
	maxShapeExecutions, shapeRoundDuration = 20, 100 * time.Millisecond
)

func listShapes() []string {
	return slices.DeleteFunc(strings.Split(shapeQueries, "\n"), func(line string) bool { return line == "" || strings.HasPrefix(line, "--") })
}

// shapeClient runs shapes on one system, and sums its results.
type shapeClient struct {
	name string
	pool *sql.DB
	// For each shape, rounds has the mean milliseconds of each round, and errors the first failure or wrong answer.
	rounds map[string][]float64
	errors map[string]error

	logRatioSum float64
	missCount   int
}

// measureShapes times statements as ORMs and applications send them, one at a time, and compares each answer with MySQL's.
func measureShapes(ctx context.Context, b *benchmark) (failures error) {
	data, systems := newShapeData(b.Seed, b.TableCount*b.TableRows), b.ListSystemsExcept(harness.ReplicasPeerName, harness.GroupPeerName)
	targets, err := b.StartTargets(ctx, systems, func(ctx context.Context, t harness.Target) error {
		endpoints, err := t.ListEndpoints(ctx)
		if err != nil {
			return err
		}
		return data.load(ctx, endpoints[0])
	})
	if err != nil {
		return err
	}
	defer targets.Close()
	var clients []*shapeClient
	for _, s := range systems {
		endpoints, err := targets[s.Name].ListEndpoints(ctx)
		if err != nil {
			return err
		}
		client := &shapeClient{name: s.Name, pool: endpoints[0].Open(data.getDatabase()), rounds: map[string][]float64{}, errors: map[string]error{}}
		defer client.pool.Close()
		clients = append(clients, client)
	}
	referenceIndex := slices.IndexFunc(clients, func(c *shapeClient) bool { return c.name == harness.SinglePeerName })
	if referenceIndex < 0 {
		return fmt.Errorf("the measure needs the peer %s", harness.SinglePeerName)
	}
	clients[0], clients[referenceIndex] = clients[referenceIndex], clients[0]
	shapes := listShapes()
	for round := range 1 + b.RoundCount {
		log.Printf("round %d of the query shapes", round)
		for i, shape := range shapes {
			random := rand.New(rand.NewPCG(b.Seed, uint64(round*len(shapes)+i)))
			runShapeRound(ctx, clients, shape, round, func() string { return data.fillShape(random, shape) })
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for _, shape := range shapes {
		failures = errors.Join(failures, b.recordShape(clients, shape))
	}
	for _, client := range clients {
		b.Results.Add(harness.NewCost(fmt.Sprintf("%d query shapes, geometric mean", len(shapes)), "times MySQL's time"), client.name, math.Exp(client.logRatioSum/float64(len(shapes))))
		log.Printf("%s: %d shapes take over %d times MySQL's time plus %d ms", client.name, client.missCount, maxShapeRatio, shapeSlackMilliseconds)
	}
	return failures
}

// runShapeRound sends the same statements to each client, in a rotating order. clients[0] gives the expected answers.
func runShapeRound(ctx context.Context, clients []*shapeClient, shape string, round int, generateStatement func() string) {
	totals, count := make([]time.Duration, len(clients)), 0
	for start := time.Now(); count < maxShapeExecutions && time.Since(start) < shapeRoundDuration; count++ {
		statement, responses := generateStatement(), make([]tabledigest.Digest, len(clients))
		for turn := range clients {
			i := (turn + count + round) % len(clients)
			response, duration := clients[i].runStatement(ctx, shape, statement)
			responses[i], totals[i] = response, totals[i]+duration
		}
		for i, client := range clients {
			if client.errors[shape] == nil && responses[i] != responses[0] {
				client.errors[shape] = fmt.Errorf("%s: expected %v, actual %v", statement, responses[0], responses[i])
			}
		}
	}
	for i, client := range clients {
		client.rounds[shape] = append(client.rounds[shape], totals[i].Seconds()*1000/float64(count))
	}
}

func (c *shapeClient) runStatement(ctx context.Context, shape, statement string) (response tabledigest.Digest, _ time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, shapeTimeout)
	defer cancel()
	start := time.Now()
	if c.errors[shape] == nil {
		response, c.errors[shape] = tabledigest.ComputeQuery(ctx, c.pool, statement)
	}
	if c.errors[shape] != nil {
		return response, shapeTimeout
	}
	return response, time.Since(start)
}

// recordShape logs the median round of each client, after the first, which only warms caches. It returns the errors of MySQL and of
// the subject.
func (b *benchmark) recordShape(clients []*shapeClient, shape string) (failures error) {
	var line strings.Builder
	var reference float64
	for i, client := range clients {
		milliseconds := harness.ComputeMedian(client.rounds[shape][1:])
		if i == 0 {
			reference = milliseconds
		}
		fmt.Fprintf(&line, "%s %s ms", client.name, harness.FormatValue(milliseconds))
		if client.logRatioSum += math.Log(milliseconds / reference); milliseconds > maxShapeRatio*reference+shapeSlackMilliseconds {
			client.missCount++
			line.WriteString(" (miss)")
		}
		if line.WriteString(", "); client.errors[shape] != nil {
			log.Printf("%s: %v", client.name, client.errors[shape])
			if i == 0 || client.name == b.Results.Subject {
				failures = errors.Join(failures, fmt.Errorf("%s: %s: %w", client.name, shape, client.errors[shape]))
			}
		}
	}
	log.Print(line.String(), shape)
	return failures
}
