// Package isolation runs interleavings of two to four sessions and compares their transcripts with those of MySQL 8.4.
package isolation

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/require"
)

const (
	transcriptPath = "testdata/mysql_transcripts.txt"
	settleTimeout  = 30 * time.Second
)

// READ UNCOMMITTED is absent because it runs as READ COMMITTED.
var levels = []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}

type step struct {
	session, statement string
	// runsToEnd marks a statement that is awaited even though it waits for a lock.
	runsToEnd bool
}

type scenario struct {
	name  string
	steps []step
}

func readScenarios(t *testing.T) (scenarios []scenario) {
	text, err := os.ReadFile("testdata/scenarios.txt")
	require.NoError(t, err)
	for _, section := range strings.Split(string(text), "\n== ")[1:] {
		lines := strings.Split(strings.TrimSpace(section), "\n")
		current := scenario{name: lines[0]}
		for _, line := range lines[1:] {
			prefix, statement, _ := strings.Cut(line, " ")
			current.steps = append(current.steps, step{session: prefix[:len(prefix)-1], statement: statement, runsToEnd: strings.HasSuffix(prefix, "!")})
		}
		scenarios = append(scenarios, current)
	}
	return scenarios
}

// server is an empty database.
type server interface {
	// connect returns a function that runs a statement in a new session and describes its outcome.
	connect(t *testing.T) func(ctx context.Context, statement string) string
	countWaitingSessions(t *testing.T) int
}

// session runs one statement at a time, and queues the later ones while that one waits.
type session struct {
	name    string
	execute func(ctx context.Context, statement string) string
	queue   []step
	// outcome receives the result of queue[0] if isRunning.
	outcome              chan string
	isRunning, hasWaited bool
}

type run struct {
	t          *testing.T
	ctx        context.Context
	server     server
	level      string
	sessions   []*session
	running    sync.WaitGroup
	transcript strings.Builder
}

// runScenario returns each statement's outcome in the order of completion, and the final rows.
func runScenario(t *testing.T, target server, current scenario, level string) string {
	ctx, cancel := context.WithCancel(t.Context())
	r := &run{t: t, ctx: ctx, server: target, level: level}
	defer r.running.Wait()
	defer cancel()
	setup := target.connect(t)
	steps := append([]step{{"setup", "CREATE TABLE t (id INT PRIMARY KEY, v INT)", false}, {"setup", "INSERT INTO t VALUES (1, 10), (2, 20)", false}}, current.steps...)
	for _, next := range steps {
		if next.session == "setup" {
			require.NotContains(t, setup(ctx, next.statement), "error")
			continue
		}
		owner := r.getSession(next.session)
		owner.queue = append(owner.queue, next)
		r.waitUntilIdleOrBlocked(owner)
	}
	for _, open := range r.sessions {
		require.Empty(t, open.queue, "session %s still waits after:\n%s", open.name, &r.transcript)
		open.execute(ctx, "ROLLBACK")
	}
	fmt.Fprintf(&r.transcript, "final: %s\n", setup(ctx, "SELECT * FROM t ORDER BY id"))
	return r.transcript.String()
}

func (r *run) getSession(name string) *session {
	if index := slices.IndexFunc(r.sessions, func(s *session) bool { return s.name == name }); index >= 0 {
		return r.sessions[index]
	}
	created := &session{name: name, execute: r.server.connect(r.t), outcome: make(chan string, 1)}
	require.Equal(r.t, "ok 0", created.execute(r.ctx, "SET SESSION TRANSACTION ISOLATION LEVEL "+r.level))
	if unicode.IsUpper(rune(name[0])) {
		require.Equal(r.t, "ok 0", created.execute(r.ctx, "BEGIN"))
	}
	r.sessions = append(r.sessions, created)
	return created
}

// waitUntilIdleOrBlocked runs queued statements, one at a time, until each session is idle or waits for a lock.
func (r *run) waitUntilIdleOrBlocked(next *session) {
	for next != nil && !next.isRunning {
		next.isRunning, next.hasWaited = true, false
		started, statement := next, next.queue[0].statement
		r.running.Go(func() { started.outcome <- started.execute(r.ctx, statement) })
		r.waitUntilQuiet()
		next = nil
		for _, s := range r.sessions {
			switch {
			case len(s.outcome) > 0:
				fmt.Fprintf(&r.transcript, "%s: %s -> %s\n", s.name, s.queue[0].statement, <-s.outcome)
				s.queue, s.isRunning = s.queue[1:], false
			case s.isRunning && !s.hasWaited:
				fmt.Fprintf(&r.transcript, "%s: %s -> waits\n", s.name, s.queue[0].statement)
				s.hasWaited = true
			}
			if next == nil && !s.isRunning && len(s.queue) > 0 {
				next = s
			}
		}
	}
}

// waitUntilQuiet requires the same observation several times in a row, because a server lists a session as waiting for a moment
// before it detects a deadlock, and for a moment after it has granted the lock.
func (r *run) waitUntilQuiet() {
	const requiredObservations = 10
	observations := 0
	require.Eventually(r.t, func() bool {
		unfinished, mustWait := 0, false
		for _, s := range r.sessions {
			if s.isRunning && len(s.outcome) == 0 {
				unfinished, mustWait = unfinished+1, mustWait || s.queue[0].runsToEnd
			}
		}
		if observations++; mustWait || unfinished > 0 && r.server.countWaitingSessions(r.t) != unfinished {
			observations = 0
		}
		return unfinished == 0 || observations == requiredObservations
	}, settleTimeout, 2*time.Millisecond)
}

// readTranscripts maps "scenario, LEVEL" to what MySQL did.
func readTranscripts(t *testing.T) map[string]string {
	text, err := os.ReadFile(transcriptPath)
	require.NoError(t, err)
	transcripts := map[string]string{}
	for _, section := range strings.Split(string(text), "\n== ")[1:] {
		name, transcript, _ := strings.Cut(section, "\n")
		transcripts[name] = transcript
	}
	return transcripts
}

func describeOutcome(errorNumber uint16, rows string, isQuery bool, affectedRows int64) string {
	switch {
	case errorNumber != 0:
		return fmt.Sprintf("error %d", errorNumber)
	case isQuery:
		return "[" + rows + "]"
	}
	return fmt.Sprintf("ok %d", affectedRows)
}
