package consensus

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/store/logentry"
)

// view is an immutable copy of the slowly changing state of a node.
type view struct {
	salvagedCommitIndex uint64
	salvagedEnd         *logEnd
	id                  uint64
	// configuration is nil until the node has joined a cluster.
	configuration  *membership.Configuration
	role           Role
	term, leaderID uint64
	appliedTerm    uint64
	waitingFor     string

	// leadership is cancelled when term or leaderID changes.
	leadership       context.Context
	cancelLeadership context.CancelFunc
	// replaced is closed when a newer view is published.
	replaced chan struct{}
}

func (v *view) clusterID() string {
	if v.configuration == nil {
		return ""
	}
	return v.configuration.ClusterID
}

func (v *view) hasMember(id uint64) (found bool) {
	if v.configuration != nil {
		_, found = v.configuration.FindByID(id)
	}
	return found
}

func (v *view) findLeader() (Member, bool) {
	if v.leaderID == 0 {
		return Member{}, false
	}
	return v.configuration.FindByID(v.leaderID)
}

// isEstablishedLeader reports whether the node leads and has applied an entry
// of its term, and therefore every entry that earlier leaders committed.
func (v *view) isEstablishedLeader() bool { return v.role == RoleLeader && v.appliedTerm == v.term }

type viewPublisher struct {
	mutex   sync.Mutex
	current atomic.Pointer[view]
}

func (p *viewPublisher) initialize(id, term uint64) {
	first := &view{id: id, role: RoleJoining, term: term, replaced: make(chan struct{})}
	first.leadership, first.cancelLeadership = context.WithCancel(context.Background())
	p.current.Store(first)
}

func (p *viewPublisher) load() *view { return p.current.Load() }

func (p *viewPublisher) update(modify func(next *view)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.load()
	next := *previous
	if modify(&next); next.id == previous.id && next.configuration == previous.configuration && next.role == previous.role &&
		next.term == previous.term && next.leaderID == previous.leaderID && next.appliedTerm == previous.appliedTerm &&
		next.waitingFor == previous.waitingFor {
		return
	}
	defer close(previous.replaced)
	if next.term != previous.term || next.leaderID != previous.leaderID {
		// Cancelling follows the store, so whoever it wakes sees the new view. It precedes the wake-up of waitForView,
		// so a transfer ends only after the previous leadership has.
		defer previous.cancelLeadership()
		next.leadership, next.cancelLeadership = context.WithCancel(context.Background())
	}
	next.replaced = make(chan struct{})
	p.current.Store(&next)
}

// waitForView returns the first view that satisfies condition.
func (n *Node) waitForView(ctx context.Context, condition func(*view) bool) (*view, error) {
	for {
		current := n.views.load()
		if current.role == RoleStopped {
			return nil, ErrClosed
		}
		if condition(current) {
			return current, nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// setWaitingFor publishes, and logs when it changes, why the node is not serving.
func (n *Node) setWaitingFor(format string, arguments ...any) {
	reason := fmt.Sprintf(format, arguments...)
	if reason != "" && reason != n.views.load().waitingFor {
		n.logger.Info("waiting", "for", reason)
	}
	n.views.update(func(next *view) { next.waitingFor = reason })
}

// WaitForLeadership returns once this node leads and has applied an entry of
// its term. The returned context is cancelled when that leadership ends.
func (n *Node) WaitForLeadership(ctx context.Context) (term uint64, leadership context.Context, err error) {
	current, err := n.waitForView(ctx, (*view).isEstablishedLeader)
	if err != nil {
		return 0, nil, err
	}
	return current.term, current.leadership, nil
}

// Leader returns the current leader, if one is known.
func (n *Node) Leader() (Member, bool) { return n.views.load().findLeader() }

// Term returns the newest Raft term that this node knows.
func (n *Node) Term() uint64 { return n.views.load().term }

// WaitForLeader returns the current leader, and a context that is cancelled
// when this node no longer regards it as the leader.
func (n *Node) WaitForLeader(ctx context.Context) (leader Member, leadership context.Context, err error) {
	current, err := n.waitForView(ctx, func(candidate *view) (found bool) {
		leader, found = candidate.findLeader()
		return found
	})
	if err != nil {
		return Member{}, nil, err
	}
	return leader, current.leadership, nil
}

// Self returns this node's member record.
func (n *Node) Self() Member {
	current := n.views.load()
	isVoter := current.configuration != nil && current.role != RoleJoining && current.configuration.IsVoter(current.id)
	return Member{
		ID: current.id, PeerAddress: n.config.PeerAddress, SQLAddress: n.config.SQLAddress, Zone: n.config.Zone,
		Learner: !isVoter, EntryFormatVersion: logentry.NewestFormatVersion,
	}
}

// Members returns the current members.
func (n *Node) Members() []Member {
	if configuration := n.views.load().configuration; configuration != nil {
		return configuration.ListPeers(0)
	}
	return nil
}

// ClusterID returns the cluster's random id, or "" before the node has joined.
func (n *Node) ClusterID() string { return n.views.load().clusterID() }
