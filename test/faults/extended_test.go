package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
)

var extendedSeedCount = flag.Uint64("extended-seeds", 0, "number of runs of each extended test")

// runExtendedSeeds calls run with three, five and seven nodes in turn.
func runExtendedSeeds(t *testing.T, run func(t *testing.T, seed uint64, faults faultSet)) {
	if *extendedSeedCount == 0 {
		t.Skip("-extended-seeds is not set")
	}
	for seed := *firstSeed; seed < *firstSeed+*extendedSeedCount; seed++ {
		count := 3 + 2*int(seed%3)
		t.Run(fmt.Sprintf("seed%d_%d_nodes", seed, count), func(t *testing.T) {
			t.Parallel()
			run(t, seed, newExtendedFaultSet(count))
		})
	}
}

// newExtendedFaultSet adapts fullFaultSet to count nodes, and adds changes of the membership.
func newExtendedFaultSet(count int) faultSet {
	faults := slices.DeleteFunc(slices.Clone(allFaults), func(fault fault) bool {
		return count < nodeCount && strings.HasPrefix(fault.name, "two old disks")
	})
	for index, fault := range faults {
		switch fault.victimCount {
		case nodeCount:
			faults[index].victimCount = count
		case nodeCount/2 + 1:
			faults[index].victimCount = count/2 + 1
		}
	}
	const membershipWeight = 4
	faults = append(faults, slices.Repeat([]fault{{"replace a member", 2, injection.replaceMember}}, membershipWeight)...)
	return faultSet{faults: faults, corruptionFaults: corruptionFaults, nodeCount: count, isExtended: true}
}

// replaceMember removes one victim and adds it again, with its directory or an empty one, while the other crashes.
func (i injection) replaceMember(ctx context.Context, victims []int) error {
	crashed, replaced := victims[0], victims[1]
	if i.duration%2 == 0 {
		crashed, replaced = replaced, crashed
	}
	// doneText is in the refusal of a repeated request whose earlier attempt has succeeded.
	changeMember := func(operation admin.Operation[admin.MemberRequest, admin.Empty], doneText string) error {
		return poll.WaitUntil(ctx, func() error {
			_, err := operation.Call(ctx, i.Admin(), admin.MemberRequest{Address: i.GetPeerAddress(replaced)})
			if err != nil && strings.Contains(err.Error(), doneText) {
				return nil
			}
			return err
		})
	}
	var group errgroup.Group
	group.Go(func() error {
		return errors.Join(poll.Sleep(ctx, i.duration/20), i.kill(ctx, crashed), i.hold(ctx), i.start(ctx, crashed))
	})
	err := errors.Join(changeMember(admin.RemoveMember, "no member has"), i.kill(ctx, replaced))
	if i.variant {
		err = errors.Join(err, os.RemoveAll(i.Nodes[replaced].DataDirectory))
	}
	return errors.Join(err, changeMember(admin.AddMember, "already a member"), i.start(ctx, replaced), group.Wait())
}

// extendedInjector adds to a takeover the clients of a tokenRecorder, a table that is copied again, and corruption that reaches the rollback.
type extendedInjector struct {
	*nemesis
	seed        uint64
	tokens      *tokenRecorder
	stopClients func()
}

func newExtendedInjector(nemesis *nemesis, seed uint64) *extendedInjector {
	return &extendedInjector{nemesis, seed, &tokenRecorder{sourceAddress: nemesis.source.Address}, func() {}}
}

func (e *extendedInjector) listServers() []sqlclient.Endpoint {
	return append([]sqlclient.Endpoint{e.source.Endpoint}, e.Endpoints()...)
}

func (e *extendedInjector) executeOnSource(ctx context.Context, statements ...string) error {
	pool := e.source.Open(eventsDatabase)
	defer pool.Close()
	return sqlclient.Execute(ctx, pool, statements...)
}

func (e *extendedInjector) InjectFaults(ctx context.Context, phase migration.Phase) error {
	if phase == migration.PhaseLoading {
		// The load copies a MyISAM table only while nothing writes to it.
		e.stopClients = e.tokens.startClients(ctx, e.listServers()[:1], e.seed, tokenStatements[:len(tokenStatements)-1])
	}
	if phase == migration.PhaseFollowing {
		e.stopClients()
		if e.source.canReplicate {
			if err := e.executeOnSource(ctx, "SET binlog_format = STATEMENT", "UPDATE totals SET token_count = token_count + 1",
				"UPDATE totals SET token_count = token_count - 1"); err != nil {
				return err
			}
		}
		e.stopClients = e.tokens.startClients(ctx, e.listServers(), e.seed, tokenStatements)
	}
	if err := e.nemesis.InjectFaults(ctx, phase); err != nil || phase != migration.PhaseRolledBack {
		return err
	}
	e.stopClients()
	err := errors.Join(e.tokens.checkFinalState(ctx, e.source.Endpoint), e.waitForRepairs(ctx))
	e.stopClients = e.tokens.startClients(ctx, e.listServers(), e.seed, tokenStatements)
	return err
}

func (e *extendedInjector) DisturbAttempt(ctx context.Context, phase migration.Phase, attempt func() error) error {
	return e.tokens.spanSwitch(ctx, e.listServers(), func() error {
		var corruption errgroup.Group
		if phase == migration.PhaseRollingBack {
			injection, victims := injection{e.nemesis, maximumFaultDuration, false}, e.corruptedNodes[:1]
			corruption.Go(func() error {
				return errors.Join(injection.flipBytesAtRest(ctx, victims), injection.flipBytesBeingWritten(ctx, victims))
			})
		}
		return errors.Join(e.nemesis.DisturbAttempt(ctx, phase, attempt), corruption.Wait())
	})
}

func TestExtendedTakeover(t *testing.T) {
	runExtendedSeeds(t, func(t *testing.T, seed uint64, faults faultSet) {
		require.NoError(t, runTakeover(t, seed, faults, startUpstreamSource(t)))
	})
}
