// Package harness starts the systems that the benchmark compares, alternates their runs, and reports the results.
package harness

import (
	"context"
	"database/sql"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// Target is a running system: a Transload cluster, one MySQL server, or a MySQL group.
type Target interface {
	// ListEndpoints returns every node. The first accepts writes without forwarding them.
	ListEndpoints(ctx context.Context) ([]sqlclient.Endpoint, error)
	// StartTakeover copies database from origin and follows it. It may return before the copy ends.
	StartTakeover(ctx context.Context, origin sqlclient.Endpoint, database string) error
	// StartDumpLoad is like startTakeover with the mysqldump file at path.
	StartDumpLoad(ctx context.Context, origin sqlclient.Endpoint, database, path string) error
	SetFollowing(ctx context.Context, isFollowing bool) error
	// checkFailure returns the error that has stopped the takeover, if any.
	checkFailure(ctx context.Context) error
	// VerifyAgainst runs the system's own comparison with origin and requires equality.
	VerifyAgainst(ctx context.Context, origin sqlclient.Endpoint, database string) error
	Close()
}

// System is something that a measure compares.
type System struct {
	Name  string
	Start func(ctx context.Context) (Target, error)
}

// Benchmark is the systems under test and their results.
type Benchmark struct {
	Settings
	Systems []System
	Results Results
	// Root is the temporary directory of all servers.
	Root string
	// RunningSource is nil unless --running names a source.
	RunningSource *sqlclient.Endpoint
}

func NewBenchmark(s Settings) (*Benchmark, error) {
	if err := s.validate(); err != nil {
		return nil, err
	}
	b := &Benchmark{Settings: s}
	addSystems := b.addLocalSystems
	if b.UsesRunningServers() {
		addSystems = b.addRunningSystems
	}
	if err := addSystems(); err != nil {
		return nil, err
	}
	if len(b.Systems) == 0 {
		return nil, fmt.Errorf("--binaries, --peers and --running name no system")
	}
	b.Results.Subject = b.Systems[0].Name
	parent, err := filepath.Abs(s.directory)
	if err == nil {
		b.Root, err = os.MkdirTemp(parent, "transload-bench-")
	}
	return b, err
}

func (b *Benchmark) addLocalSystems() error {
	for _, binary := range b.binaries {
		label, path, hasLabel := strings.Cut(binary, "=")
		if _, err := os.Stat(path); err != nil || !hasLabel {
			return fmt.Errorf("--binaries has %q; expected LABEL=PATH of an existing file", binary)
		}
		path, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		b.Systems = append(b.Systems, System{label, func(ctx context.Context) (Target, error) { return b.startTransload(ctx, label, path) }})
	}
	for _, peer := range b.peers {
		if !slices.Contains(PeerNames, peer) {
			return fmt.Errorf("--peers has %q; expected some of %s", peer, strings.Join(PeerNames, ", "))
		}
		b.Systems = append(b.Systems, System{peer, func(ctx context.Context) (Target, error) { return b.startPeer(ctx, peer) }})
	}
	return nil
}

func (b *Benchmark) Close() { RemoveDirectory(b.Root) }

func (b *Benchmark) NewDirectory() (string, error) { return os.MkdirTemp(b.Root, "") }

func RemoveDirectory(directory string) {
	if err := os.RemoveAll(directory); err != nil {
		log.Print(err)
	}
}

// Alternate calls run for each of systems in each round, starting each round with another system.
// beforeRound may be nil.
func (b *Benchmark) Alternate(ctx context.Context, systems []System, beforeRound func() error, run func(context.Context, System) error) error {
	for round := range b.RoundCount {
		if beforeRound != nil {
			if err := beforeRound(); err != nil {
				return err
			}
		}
		for i := range systems {
			s := systems[(i+round)%len(systems)]
			runContext, cancel := context.WithTimeout(ctx, b.RunTimeout)
			err := run(runContext, s)
			cancel()
			if err != nil {
				return fmt.Errorf("%s, round %d: %w", s.Name, round+1, err)
			}
		}
	}
	return nil
}

// AlternateOnNewTargets gives each run a new, empty target.
func (b *Benchmark) AlternateOnNewTargets(ctx context.Context, systems []System, run func(context.Context, string, Target) error) error {
	return b.Alternate(ctx, systems, nil, func(ctx context.Context, s System) error {
		t, err := s.Start(ctx)
		if err != nil {
			return err
		}
		defer t.Close()
		return run(ctx, s.Name, t)
	})
}

// TargetSet is one running target for each system, by name. It serves measures whose setup takes
// longer than a run. The targets that are not being measured are idle.
type TargetSet map[string]Target

// StartTargets starts and prepares the targets concurrently.
func (b *Benchmark) StartTargets(ctx context.Context, systems []System, prepare func(context.Context, Target) error) (TargetSet, error) {
	ctx, cancel := context.WithTimeout(ctx, b.RunTimeout)
	defer cancel()
	started := make([]Target, len(systems))
	group, ctx := errgroup.WithContext(ctx)
	for i, s := range systems {
		group.Go(func() error {
			t, err := s.Start(ctx)
			if err == nil {
				started[i], err = t, prepare(ctx, t)
			}
			if err != nil {
				return fmt.Errorf("prepare %s: %w", s.Name, err)
			}
			return nil
		})
	}
	err := group.Wait()
	targets := TargetSet{}
	for i, t := range started {
		if t != nil {
			targets[systems[i].Name] = t
		}
	}
	if err != nil {
		targets.Close()
		return nil, err
	}
	return targets, nil
}

func (s TargetSet) Close() {
	for _, t := range s {
		t.Close()
	}
}

func (b *Benchmark) ListSystemsExcept(names ...string) []System {
	return slices.DeleteFunc(slices.Clone(b.Systems), func(s System) bool { return slices.Contains(names, s.Name) })
}

// formatSourceURL turns TLS off, as serverOptions do.
func formatSourceURL(origin sqlclient.Endpoint) string {
	return origin.FormatURL() + "?ssl-mode=disabled"
}

func Execute(ctx context.Context, endpoint sqlclient.Endpoint, statements ...string) error {
	pool := endpoint.Open("")
	defer pool.Close()
	connection, err := pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := sqlclient.Execute(ctx, connection, statements...); err != nil {
		return fmt.Errorf("%s: %w", endpoint.Address, err)
	}
	return nil
}

// WaitForOrigin returns once every node of t has applied what origin has executed at the call.
func WaitForOrigin(ctx context.Context, t Target, origin sqlclient.Endpoint) error {
	const pollInterval, pollsPerFailureCheck = 10 * time.Millisecond, 100
	originPool := origin.Open("")
	defer originPool.Close()
	expected, err := mysqltest.ReadExecutedGTIDSet(ctx, originPool)
	if err != nil {
		return err
	}
	endpoints, err := t.ListEndpoints(ctx)
	if err != nil {
		return err
	}
	for _, endpoint := range endpoints {
		pool := endpoint.Open("")
		defer pool.Close()
		for pollCount := 1; ; pollCount++ {
			// A node that is restarting or without a leader answers with an error for a while.
			actual, readError := sqlclient.ReadGTIDSet(ctx, pool, "gtid_executed")
			if readError == nil && actual.ContainsSet(expected) {
				break
			}
			if pollCount%pollsPerFailureCheck == 0 {
				if err := t.checkFailure(ctx); err != nil {
					return err
				}
			}
			if err := poll.Sleep(ctx, pollInterval); err != nil {
				return fmt.Errorf("%s has %q, expected %q (last error: %v): %w", endpoint.Address, actual, expected, readError, err) //nolint:errorlint // readError may be nil.
			}
		}
	}
	return nil
}

// RequireEqualData compares database on every node of t with that on origin, through SQL, and returns its digests.
func (b *Benchmark) RequireEqualData(ctx context.Context, t Target, origin sqlclient.Endpoint, database string) (map[string]tabledigest.Digest, error) {
	if err := WaitForOrigin(ctx, t, origin); err != nil {
		return nil, err
	}
	endpoints, err := t.ListEndpoints(ctx)
	if err != nil {
		return nil, err
	}
	if endpoints[0].Address != origin.Address {
		endpoints = append([]sqlclient.Endpoint{origin}, endpoints...)
	}
	computeDigests := tabledigest.ComputeDatabase
	if b.UsesRunningServers() {
		computeDigests = ComputeDigestsInServer
	}
	digests := make([]map[string]tabledigest.Digest, len(endpoints))
	var group errgroup.Group
	for i, endpoint := range endpoints {
		group.Go(func() (err error) {
			pool := endpoint.Open(database)
			defer pool.Close()
			digests[i], err = computeDigests(ctx, pool, database)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for i, actual := range digests {
		if len(actual) == 0 || !maps.Equal(actual, digests[0]) {
			return nil, fmt.Errorf("data differs: %s has %v, %s has %v", endpoints[i].Address, actual, origin.Address, digests[0])
		}
	}
	return digests[0], nil
}

// WaitForWriter returns once every node of t has applied what writer has committed.
func WaitForWriter(ctx context.Context, t Target, writer sqlclient.Endpoint) error {
	if galera, isGalera := t.(*galeraTarget); isGalera {
		return galera.waitForNodes(ctx)
	}
	return WaitForOrigin(ctx, t, writer)
}

// RequireInteger requires that query returns expected.
func RequireInteger(ctx context.Context, pool *sql.DB, query string, expected int64) error {
	var actual int64
	if err := pool.QueryRowContext(ctx, query).Scan(&actual); err != nil {
		return fmt.Errorf("%s: %w", query, err)
	}
	if actual != expected {
		return fmt.Errorf("%s: expected %d, actual %d", query, expected, actual)
	}
	return nil
}
