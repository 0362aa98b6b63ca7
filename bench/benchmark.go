package main

import (
	"context"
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
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// target is a running system: a Transload cluster, one MySQL server, or a MySQL group.
type target interface {
	// listEndpoints returns every node. The first accepts writes without forwarding them.
	listEndpoints(ctx context.Context) ([]sqlclient.Endpoint, error)
	// startTakeover copies database from origin and follows it. It may return before the copy ends.
	startTakeover(ctx context.Context, origin sqlclient.Endpoint, database string) error
	// startDumpLoad is like startTakeover with the mysqldump file at path.
	startDumpLoad(ctx context.Context, origin sqlclient.Endpoint, database, path string) error
	setFollowing(ctx context.Context, isFollowing bool) error
	// checkFailure returns the error that has stopped the takeover, if any.
	checkFailure(ctx context.Context) error
	// verifyAgainst runs the system's own comparison with origin and requires equality.
	verifyAgainst(ctx context.Context, origin sqlclient.Endpoint, database string) error
	close()
}

// system is something that a measure compares.
type system struct {
	name  string
	start func(ctx context.Context) (target, error)
}

type benchmark struct {
	settings
	// schema is the one of schemas that is being measured.
	schema  string
	systems []system
	results results
	// root is the temporary directory of all servers.
	root string
	// templateCopy is empty, or the directory for the next source of a takeover.
	templateCopy string
	// These are nil until a measure needs them.
	idleOrigin    *origin
	clientTargets *clientTargets
	// runningOrigin is nil unless --running names a source.
	runningOrigin *origin
}

func newBenchmark(s settings) (*benchmark, error) {
	b := &benchmark{settings: s}
	addSystems := b.addLocalSystems
	if b.usesRunningServers() {
		addSystems = b.addRunningSystems
	}
	if err := addSystems(); err != nil {
		return nil, err
	}
	if len(b.systems) == 0 {
		return nil, fmt.Errorf("--binaries, --peers and --running name no system")
	}
	b.results.subject = b.systems[0].name
	parent, err := filepath.Abs(s.directory)
	if err == nil {
		b.root, err = os.MkdirTemp(parent, "transload-bench-")
	}
	return b, err
}

func (b *benchmark) addLocalSystems() error {
	for _, binary := range b.binaries {
		label, path, hasLabel := strings.Cut(binary, "=")
		if _, err := os.Stat(path); err != nil || !hasLabel {
			return fmt.Errorf("--binaries has %q; expected LABEL=PATH of an existing file", binary)
		}
		path, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		b.systems = append(b.systems, system{label, func(ctx context.Context) (target, error) { return b.startTransload(ctx, label, path) }})
	}
	for _, peer := range b.peers {
		if !slices.Contains(peerNames, peer) {
			return fmt.Errorf("--peers has %q; expected some of %s", peer, strings.Join(peerNames, ", "))
		}
		b.systems = append(b.systems, system{peer, func(ctx context.Context) (target, error) { return b.startPeer(ctx, peer) }})
	}
	return nil
}

func (b *benchmark) close() {
	b.closeSharedServers()
	removeDirectory(b.root)
}

func (b *benchmark) closeSharedServers() {
	if b.idleOrigin != nil {
		b.idleOrigin.close()
	}
	if b.clientTargets != nil {
		b.clientTargets.targets.close()
	}
	b.idleOrigin, b.clientTargets = nil, nil
}

func (b *benchmark) newDirectory() (string, error) { return os.MkdirTemp(b.root, "") }

func removeDirectory(directory string) {
	if err := os.RemoveAll(directory); err != nil {
		log.Print(err)
	}
}

// alternate calls run for each of systems in each round, starting each round with another system.
// beforeRound may be nil.
func (b *benchmark) alternate(ctx context.Context, systems []system, beforeRound func() error, run func(context.Context, system) error) error {
	for round := range b.roundCount {
		if beforeRound != nil {
			if err := beforeRound(); err != nil {
				return err
			}
		}
		for i := range systems {
			s := systems[(i+round)%len(systems)]
			runContext, cancel := context.WithTimeout(ctx, b.runTimeout)
			err := run(runContext, s)
			cancel()
			if err != nil {
				return fmt.Errorf("%s, round %d: %w", s.name, round+1, err)
			}
		}
	}
	return nil
}

// alternateOnNewTargets gives each run a new, empty target.
func (b *benchmark) alternateOnNewTargets(ctx context.Context, systems []system, run func(context.Context, string, target) error) error {
	return b.alternate(ctx, systems, nil, func(ctx context.Context, s system) error {
		t, err := s.start(ctx)
		if err != nil {
			return err
		}
		defer t.close()
		return run(ctx, s.name, t)
	})
}

// targetSet is one running target for each system, by name. It serves measures whose setup takes
// longer than a run. The targets that are not being measured are idle.
type targetSet map[string]target

// startTargets starts and prepares the targets concurrently. The caller closes the set, also after an error.
func (b *benchmark) startTargets(ctx context.Context, systems []system, prepare func(context.Context, target) error) (targetSet, error) {
	ctx, cancel := context.WithTimeout(ctx, b.runTimeout)
	defer cancel()
	started := make([]target, len(systems))
	group, ctx := errgroup.WithContext(ctx)
	for i, s := range systems {
		group.Go(func() error {
			t, err := s.start(ctx)
			if err == nil {
				started[i], err = t, prepare(ctx, t)
			}
			if err != nil {
				return fmt.Errorf("prepare %s: %w", s.name, err)
			}
			return nil
		})
	}
	err := group.Wait()
	targets := targetSet{}
	for i, t := range started {
		if t != nil {
			targets[systems[i].name] = t
		}
	}
	return targets, err
}

func (s targetSet) close() {
	for _, t := range s {
		t.close()
	}
}

func (b *benchmark) listSystemsExcept(names ...string) []system {
	return slices.DeleteFunc(slices.Clone(b.systems), func(s system) bool { return slices.Contains(names, s.name) })
}

// formatSourceURL turns TLS off, as serverOptions do.
func formatSourceURL(origin sqlclient.Endpoint) string {
	return origin.FormatURL() + "?ssl-mode=disabled"
}

func execute(ctx context.Context, endpoint sqlclient.Endpoint, statements ...string) error {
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

// waitForOrigin returns once every node of t has applied what origin has executed at the call.
func waitForOrigin(ctx context.Context, t target, origin sqlclient.Endpoint) error {
	const pollInterval, pollsPerFailureCheck = 10 * time.Millisecond, 100
	originPool := origin.Open("")
	defer originPool.Close()
	expected, err := sqlclient.ReadGTIDSet(ctx, originPool, "gtid_executed")
	if err != nil {
		return err
	}
	endpoints, err := t.listEndpoints(ctx)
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

// requireEqualData compares database on every node of t with that on origin, through SQL, and returns its digests.
func (b *benchmark) requireEqualData(ctx context.Context, t target, origin sqlclient.Endpoint, database string) (map[string]tabledigest.Digest, error) {
	if err := waitForOrigin(ctx, t, origin); err != nil {
		return nil, err
	}
	endpoints, err := t.listEndpoints(ctx)
	if err != nil {
		return nil, err
	}
	if endpoints[0].Address != origin.Address {
		endpoints = append([]sqlclient.Endpoint{origin}, endpoints...)
	}
	computeDigests := tabledigest.ComputeDatabase
	if b.usesRunningServers() {
		computeDigests = computeDigestsInServer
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
