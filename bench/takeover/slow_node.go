package takeover

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/base/poll"
)

// The values of --slow-node.
const slowNone, slowLeader, slowFollower = "none", "leader", "follower"

// A slow node runs for a quarter of each slowNodePeriod.
const slowNodePeriod = 20 * time.Millisecond

// startSlowNode slows the node that --slow-node names until stop is called.
func (r *takeoverRun) startSlowNode(ctx context.Context) (stop func(), err error) {
	target, isLocal := r.target.(*harness.TransloadTarget)
	if r.slowNode == "" || r.slowNode == slowNone || !isLocal {
		return func() {}, nil
	}
	node, err := target.Cluster.WaitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	if nodes := target.Cluster.Nodes; r.slowNode == slowFollower {
		node = nodes[(slices.Index(nodes, node)+1)%len(nodes)]
	}
	pid, err := node.FindPID()
	if err != nil || pid == 0 {
		return nil, errors.Join(err, errors.New("--slow-node: the node is not running"))
	}
	ctx, cancel := context.WithCancel(ctx)
	var signaler sync.WaitGroup
	signaler.Go(func() {
		// A signal fails only after the leader's kill, which ends the fault.
		for poll.Sleep(ctx, slowNodePeriod/4) == nil && syscall.Kill(pid, syscall.SIGSTOP) == nil {
			time.Sleep(slowNodePeriod * 3 / 4)
			_ = syscall.Kill(pid, syscall.SIGCONT)
		}
	})
	return func() {
		cancel()
		signaler.Wait()
	}, nil
}
