package faults

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/testenv/proxy"
)

// injection is one fault in progress.
type injection struct {
	*nemesis
	duration time.Duration
	// variant picks between two forms of a fault.
	variant bool
}

// fault begins, holds and ends one disturbance.
type fault struct {
	name string
	// victimCount is the number of nodes that it disturbs. Faults overlap only while a majority is spared.
	victimCount int
	inject      func(i injection, ctx context.Context, victims []int) error
}

var allFaults = []fault{
	{"kill", 1, injection.crash},
	{"kill two", 2, injection.crash},
	{"kill a majority", 3, injection.crash},
	{"kill all", nodeCount, injection.crash},
	{"terminate", 1, injection.terminate},
	{"pause", 1, injection.pause},
	{"partition one", 1, injection.partition},
	{"partition two", 2, injection.partition},
	{"one-way partition", 1, injection.partitionOneWay},
	{"cut one link", 2, injection.cutLink},
	{"slow links", 1, injection.slowLinks},
	{"wipe disk", 1, injection.wipeDisk},
	{"old disk", 1, injection.restoreOldDisk},
	{"old disk while cut off", 1, injection.restoreOldDiskInPartition},
	{"old disk decides the quorum", nodeCount, injection.restoreDecidingOldDisk},
	{"two old disks decide the quorum", nodeCount, injection.restoreTwoDecidingOldDisks},
	{"drop source connections", 0, injection.dropSourceConnections},
	{"restart source", 0, injection.restartSource},
}

const electionAllowance = 2 * time.Second

var blocked = proxy.Condition{Blocked: true}

func (i injection) hold(ctx context.Context) error { return poll.Sleep(ctx, i.duration) }

func (i injection) crash(ctx context.Context, victims []int) error {
	err := i.kill(ctx, victims...)
	if i.variant {
		err = errors.Join(err, i.deleteWatermarks(victims...))
	}
	return errors.Join(err, i.hold(ctx), i.start(ctx, victims...))
}

func (i injection) terminate(ctx context.Context, victims []int) error {
	return errors.Join(i.Nodes[victims[0]].Stop(ctx), i.hold(ctx), i.start(ctx, victims...))
}

func (i injection) pause(ctx context.Context, victims []int) error {
	node := i.Nodes[victims[0]]
	return errors.Join(node.Signal(syscall.SIGSTOP), i.hold(ctx), node.Signal(syscall.SIGCONT))
}

// partition either delivers the held bytes late or loses them.
func (i injection) partition(ctx context.Context, victims []int) error {
	i.setBoundaryCondition(victims, blocked)
	defer i.setBoundaryCondition(victims, proxy.Condition{})
	if i.variant {
		defer i.dropConnections(victims)
	}
	return i.hold(ctx)
}

func (i injection) partitionOneWay(ctx context.Context, victims []int) error {
	senders, receivers := victims, i.listOtherNodes(victims)
	if i.variant {
		senders, receivers = receivers, senders
	}
	i.setCondition(senders, receivers, blocked)
	defer i.setCondition(senders, receivers, proxy.Condition{})
	return i.hold(ctx)
}

func (i injection) cutLink(ctx context.Context, victims []int) error {
	i.setCondition(victims, victims, blocked)
	defer i.setCondition(victims, victims, proxy.Condition{})
	return i.hold(ctx)
}

func (i injection) slowLinks(ctx context.Context, victims []int) error {
	i.setBoundaryCondition(victims, proxy.Condition{Delay: i.duration / 20})
	defer i.setBoundaryCondition(victims, proxy.Condition{})
	return i.hold(ctx)
}

func (i injection) wipeDisk(ctx context.Context, victims []int) error {
	err := errors.Join(i.kill(ctx, victims...), os.RemoveAll(i.Nodes[victims[0]].DataDirectory))
	if i.variant {
		err = errors.Join(err, i.deleteWatermarks(victims...))
	}
	return errors.Join(err, i.hold(ctx), i.start(ctx, victims...))
}

func (i injection) restoreOldDisk(ctx context.Context, victims []int) error {
	err := errors.Join(i.saveDisk(ctx, victims[0]), i.hold(ctx), i.restoreDisk(ctx, victims[0]))
	if i.variant {
		err = errors.Join(err, i.deleteWatermarks(victims...))
	}
	return errors.Join(err, i.start(ctx, victims...))
}

// restoreOldDiskInPartition starts a node that cannot catch up, so any answer from it is stale.
func (i injection) restoreOldDiskInPartition(ctx context.Context, victims []int) error {
	err := errors.Join(i.saveDisk(ctx, victims[0]), i.Nodes[victims[0]].WaitUntilServing(ctx), i.hold(ctx), i.restoreDisk(ctx, victims[0]))
	if i.variant {
		err = errors.Join(err, i.deleteWatermarks(victims...))
	}
	i.setBoundaryCondition(victims, blocked)
	defer i.setBoundaryCondition(victims, proxy.Condition{})
	return errors.Join(err, i.start(ctx, victims...), i.hold(ctx))
}

// restoreDecidingOldDisk lets three nodes acknowledge writes, then leaves only the two others and an old disk of one
// of the three. They are a majority without those writes, so they must elect no leader.
func (i injection) restoreDecidingOldDisk(ctx context.Context, victims []int) error {
	return i.restoreDecidingOldDisks(ctx, victims, 1, electionAllowance)
}

// restoreTwoDecidingOldDisks leaves four nodes without the writes, whose only copy is on the fifth. A wrong election
// would follow a poll that itself waits until the others have given up the old leader, so it gets more time.
func (i injection) restoreTwoDecidingOldDisks(ctx context.Context, victims []int) error {
	return i.restoreDecidingOldDisks(ctx, victims, 2, 3*electionAllowance)
}

func (i injection) restoreDecidingOldDisks(ctx context.Context, victims []int, oldDiskCount int, outage time.Duration) error {
	quorum := len(victims)/2 + 1
	victims = i.moveCorruptedNodes(victims, quorum-oldDiskCount)
	holders, restored, outsiders := victims[:quorum-oldDiskCount], victims[quorum-oldDiskCount:quorum], victims[quorum:]
	for _, index := range restored {
		if err := errors.Join(i.saveDisk(ctx, index), i.Nodes[index].WaitUntilServing(ctx)); err != nil {
			return err
		}
	}
	i.setBoundaryCondition(outsiders, blocked)
	err := errors.Join(poll.Sleep(ctx, electionAllowance), i.kill(ctx, holders...))
	for _, index := range restored {
		err = errors.Join(err, i.restoreDisk(ctx, index), i.deleteWatermarks(index))
	}
	i.dropConnections(outsiders)
	i.setBoundaryCondition(outsiders, proxy.Condition{})
	return errors.Join(err, i.start(ctx, restored...), poll.Sleep(ctx, outage), i.start(ctx, holders...))
}

func getSavedDiskPath(node *localcluster.Process) string { return node.DataDirectory + ".saved" }

// saveDisk copies the directory of a node between a crash and a restart.
func (i injection) saveDisk(ctx context.Context, index int) error {
	node := i.Nodes[index]
	return errors.Join(node.Kill(ctx), os.CopyFS(getSavedDiskPath(node), os.DirFS(node.DataDirectory)), node.Start(ctx))
}

// restoreDisk leaves the node stopped.
func (i injection) restoreDisk(ctx context.Context, index int) error {
	node := i.Nodes[index]
	return errors.Join(node.Kill(ctx), os.RemoveAll(node.DataDirectory), os.Rename(getSavedDiskPath(node), node.DataDirectory))
}

func (i injection) dropSourceConnections(ctx context.Context, _ []int) error {
	if i.variant {
		i.sourceLink.SetCondition(proxy.FromTarget, blocked)
		defer i.sourceLink.SetCondition(proxy.FromTarget, proxy.Condition{})
	}
	defer i.sourceLink.DropConnections()
	return i.hold(ctx)
}

func (i injection) restartSource(ctx context.Context, _ []int) error {
	return errors.Join(i.source.kill(ctx), i.hold(ctx), i.source.start(ctx))
}
