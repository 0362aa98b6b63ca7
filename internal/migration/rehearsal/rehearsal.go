package rehearsal

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// A round starts no sample after roundDuration, and the next one follows after roundInterval.
	roundDuration = 500 * time.Millisecond
	roundInterval = 2 * time.Second
	// maxQueuedSamples bounds the memory of the samples, which have up to 128 KiB each.
	maxQueuedSamples = 1024
)

// Options holds what Run needs.
type Options struct {
	Source  source.Config
	Engine  *engine.Engine
	Machine *statemachine.Machine
	// OpenViews is stream.Follower.OpenViewsBetween.
	OpenViews func(ctx context.Context, openSnapshot func(context.Context) (first, last gtid.Set, err error)) (stream.Views, error)
}

// Validator holds the statements that one leader has received.
type Validator struct {
	// ID is not zero.
	ID uint64

	mutex      sync.Mutex
	statements map[proxy.Digest]*statement
	queue      []queuedSample
}

type statement struct {
	executionCount                  uint64
	isQueued, isPlanned, isCompared bool
	finding                         Finding
	// rejection is the last finding of KindRejected, even if finding has another kind.
	rejection Finding
}

// queuedSample is a sample that waits for its round.
type queuedSample struct {
	proxy.Sample
	// suspectedKind is the result of an earlier round. DDL after a snapshot, or a busy moment, does not repeat at the next one.
	suspectedKind Kind
}

// outcome is the result of a queuedSample. Its kind is empty without a finding.
type outcome struct {
	kind       Kind
	detail     string
	isCompared bool
}

// New returns a rehearsal without statements.
func New() *Validator {
	return &Validator{ID: rand.Uint64() | 1, statements: map[proxy.Digest]*statement{}}
}

// AddSamples takes a node's response. It drops what exceeds the limits; nodes sample each statement again.
func (r *Validator) AddSamples(response proxy.Response) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for digest, count := range response.ExecutionCounts {
		if found := r.getStatement(digest); found != nil {
			found.executionCount += count
		}
	}
	for _, sample := range response.Samples {
		if found := r.getStatement(sample.Digest); found != nil && !found.isQueued && len(r.queue) < maxQueuedSamples {
			found.isQueued, r.queue = true, append(r.queue, queuedSample{Sample: sample})
		}
	}
}

func (r *Validator) getStatement(digest proxy.Digest) *statement {
	if r.statements[digest] == nil && len(r.statements) < proxy.MaxDigestCount {
		r.statements[digest] = &statement{}
	}
	return r.statements[digest]
}

// Run tries the samples until ctx ends or the source fails. Only one call may run at a time.
func (r *Validator) Run(ctx context.Context, options Options) error {
	for {
		if err := poll.Sleep(ctx, roundInterval); err != nil {
			return err
		}
		if err := r.runRound(ctx, options); err != nil {
			return err
		}
	}
}

func (r *Validator) runRound(ctx context.Context, options Options) error {
	r.mutex.Lock()
	queue := r.queue
	r.mutex.Unlock()
	if len(queue) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defaults, err := readDefaultVariables(ctx, options.Source)
	if err != nil {
		return err
	}
	sides := comparison{options: options}
	defer sides.close()
	start := time.Now()
	for _, current := range queue {
		variables := maps.Clone(defaults)
		maps.Copy(variables, current.Variables)
		variables["sql_mode"] = current.GetSQLMode(defaults["sql_mode"])
		current.Variables = variables
		result, err := sides.trySample(ctx, current.Sample)
		if ctx.Err() != nil || err != nil && sides.views == nil {
			return err
		}
		// A sample that breaks the snapshot's connection must not be tried forever.
		if r.finishSample(current, result); err != nil || time.Since(start) > roundDuration {
			return err
		}
	}
	return nil
}

func readDefaultVariables(ctx context.Context, config source.Config) (map[string]string, error) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	variables := map[string]string{}
	for _, name := range proxy.SampledVariables {
		if variables[name], err = conn.ReadVariable(ctx, name); err != nil {
			return nil, err
		}
	}
	return variables, nil
}

// getRedactionMode takes double quotes for strings, so that none is shown by mistake.
func getRedactionMode(sample proxy.Sample) lexer.Mode {
	return lexer.Mode{NoBackslashEscapes: sample.NoBackslashEscapes}
}

// finishSample removes the first queuedSample of the queue. A finding stays, since it may depend on the sample's literals.
func (r *Validator) finishSample(finished queuedSample, result outcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue = r.queue[1:]
	found := r.statements[finished.Digest]
	if found.isQueued = result.kind != "" && finished.suspectedKind == ""; found.isQueued {
		r.queue = append(r.queue, queuedSample{finished.Sample, result.kind})
		return
	}
	found.isPlanned, found.isCompared = true, found.isCompared || result.isCompared
	if result.kind == "" || result.kind != finished.suspectedKind {
		return
	}
	finding := newFinding(finished.Sample, result)
	if found.finding.Kind == "" || found.finding.Kind == KindSlower {
		found.finding = finding
	}
	if result.kind == KindRejected {
		found.rejection = finding
	}
}

func newFinding(sample proxy.Sample, result outcome) Finding {
	return Finding{
		Kind: result.kind, Digest: fmt.Sprintf("%016x", sample.Digest), Database: sample.Database, Detail: result.detail,
		Statement: lexer.Redact(string(sample.Text), getRedactionMode(sample), maxListedStatementSize),
	}
}

// ListRejections returns the findings of KindRejected, without execution counts. It also plans the queued samples,
// which Run may not reach for minutes. globalSQLMode is that of the source.
func (r *Validator) ListRejections(ctx context.Context, planner *engine.Engine, schema *catalog.Catalog, globalSQLMode string) (findings []Finding) {
	r.mutex.Lock()
	for _, statement := range r.statements {
		if statement.rejection.Kind != "" {
			findings = append(findings, statement.rejection)
		}
	}
	queue := slices.DeleteFunc(slices.Clone(r.queue), func(queued queuedSample) bool { return r.statements[queued.Digest].rejection.Kind != "" })
	r.mutex.Unlock()
	for _, queued := range queue {
		err := planner.CheckStatement(ctx, schema, queued.Database, queued.GetSQLMode(globalSQLMode), getPlannedText(queued.Sample))
		if result := classifyError(queued.Sample, err); result.kind != "" {
			findings = append(findings, newFinding(queued.Sample, result))
		}
	}
	return findings
}
