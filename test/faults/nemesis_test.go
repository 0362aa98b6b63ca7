package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/proxy"
)

const (
	roundsPerPhase       = 3
	minimumFaultDuration = 100 * time.Millisecond
	maximumFaultDuration = 2 * time.Second
)

// faultSet has the faults of a run. Each phase has roundsPerPhase rounds of faults and one of corruptionFaults.
type faultSet struct {
	faults, corruptionFaults []fault
	// nodeCount is zero for the default.
	nodeCount int
	// isExtended selects an extendedInjector.
	isExtended bool
	// configure, unless nil, changes the running cluster before the takeover.
	configure func(*environment, *testing.T)
}

var fullFaultSet = faultSet{faults: allFaults, corruptionFaults: corruptionFaults}

// nemesis draws faults from a seed. The seed fixes the faults and their durations; which node leads does not follow from it.
type nemesis struct {
	*environment
	source     sourceServer
	sourceLink *proxy.Proxy
	random     *rand.Rand
	faultSet
	logf func(format string, arguments ...any)

	// corruptionRandom is separate from random, because the number of its draws depends on the number of files.
	corruptionRandom *rand.Rand
	corruptedNodes   []int

	countMutex sync.Mutex
	// counts has the number of faults by name and by the phase in which they began.
	counts map[string]int
}

func (n *nemesis) count(names ...string) {
	n.countMutex.Lock()
	defer n.countMutex.Unlock()
	for _, name := range append(names, "faults") {
		n.counts[name]++
	}
}

func (n *nemesis) drawDuration() time.Duration {
	return minimumFaultDuration + time.Duration(n.random.Int64N(int64(maximumFaultDuration-minimumFaultDuration)))
}

func (n *nemesis) InjectFaults(ctx context.Context, phase migration.Phase) error {
	if phase == migration.PhaseRolledBack {
		return n.injectRound(ctx)
	}
	if len(n.corruptionFaults) > 0 {
		if err := n.injectCorruption(ctx); err != nil {
			return err
		}
	}
	for range roundsPerPhase {
		if err := n.injectRound(ctx); err != nil {
			return err
		}
	}
	if phase == migration.PhaseCompleted {
		return n.waitForRepairs(ctx)
	}
	return nil
}

// injectRound runs one fault, or two at once if they spare a majority, and waits until the cluster has recovered.
func (n *nemesis) injectRound(ctx context.Context) error {
	leaderIndex, err := n.waitUntilWhole(ctx)
	if err != nil {
		return err
	}
	status, err := n.Admin().WaitForLeader(ctx)
	if err != nil {
		return err
	}
	order := n.random.Perm(len(n.Nodes))
	if n.random.IntN(3) > 0 {
		index := slices.Index(order, leaderIndex)
		order[0], order[index] = order[index], order[0]
	}
	var group errgroup.Group
	victimCount, drawn := 0, n.random.Perm(len(n.faults))
	for index, faultIndex := range drawn[:min(2, len(drawn))] {
		fault := n.faults[faultIndex]
		if index > 0 && victimCount+fault.victimCount > len(n.Nodes)/2 {
			break
		}
		victims := order[victimCount : victimCount+fault.victimCount]
		victimCount += fault.victimCount
		injection := injection{n, n.drawDuration(), n.random.IntN(2) == 0}
		n.logf("%s: %s, nodes %v (leader %d), variant %t, for %s", status.Migration.Phase, fault.name, victims, leaderIndex, injection.variant, injection.duration)
		n.count(fault.name, "phase "+string(status.Migration.Phase))
		group.Go(func() error { return fault.inject(injection, ctx, victims) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = n.waitUntilWhole(ctx)
	return err
}

// DisturbAttempt crashes or pauses the leader at one step of the cutover or rollback, since the steps are too short to hit by timing.
// In half of the runs the source restarts while that leader is away.
func (n *nemesis) DisturbAttempt(ctx context.Context, phase migration.Phase, attempt func() error) error {
	return n.disturbAttemptAt(ctx, phase, attemptFailpoints[phase][n.random.IntN(len(attemptFailpoints[phase]))], attempt)
}

func (n *nemesis) disturbAttemptAt(ctx context.Context, phase migration.Phase, name string, attempt func() error) error {
	action := []string{"kill", failpoint.StopAction}[n.random.IntN(2)]
	injection := injection{n, n.drawDuration(), n.random.IntN(2) == 0}
	path := filepath.Join(n.failpointDirectory, name)
	if err := os.WriteFile(path, []byte(action), 0o600); err != nil {
		return err
	}
	n.logf("%s: %s at %s, for %s, source restart %t", phase, action, name, injection.duration, injection.variant)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(attempt)
	group.Go(func() error {
		err := poll.WaitUntil(ctx, func() error {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("failpoint %s was not reached", name)
			}
			return nil
		})
		if err != nil {
			return err
		}
		n.count(action+" at "+name, "phase "+string(phase))
		if injection.variant {
			n.count("restart source", "phase "+string(phase))
			err = injection.restartSource(ctx, nil)
		} else {
			err = injection.hold(ctx)
		}
		return errors.Join(err, n.forEachNode(n.listOtherNodes(nil), func(node *localcluster.Process) error { return node.Signal(syscall.SIGCONT) }), n.Up(ctx))
	})
	return group.Wait()
}

var attemptFailpoints = map[migration.Phase][]string{
	migration.PhaseCuttingOver: {"cutover-before-fence", "cutover-after-fence", "cutover-before-enable", "cutover-after-enable"},
	migration.PhaseRollingBack: {"rollback-before-drain", "rollback-after-drain", "before-unfence", "after-unfence"},
}
