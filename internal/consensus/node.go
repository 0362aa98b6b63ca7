// Package consensus replicates a log with Raft and applies it to a state machine.
//
// A Node owns what lasts as long as the process: the directory, the log, the
// transport and the queues of proposals and reads. Its supervisor establishes
// that the node is a member and that its disk is current, then runs a replica:
// the Raft loop and its workers. A replica ends to install a snapshot or to
// change identity, and the next one starts from the disk, as after a restart.
//
// The Raft loop never waits for a disk, the network or the state machine.
package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/consensus/bulk"
	"github.com/transload/transload/internal/consensus/snapshot"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/transport"
	"github.com/transload/transload/internal/transport/eventloop"
)

// Node is one member of a cluster.
type Node struct {
	config    Config
	logger    *slog.Logger
	startTime time.Time
	*store
	// wasRemovedAtStart is true if the directory records the member's removal, so that the operator has started the node since.
	wasRemovedAtStart bool
	// restoredStartTime is the published value of identity.RestoredStartTime. It is nil while identity.IsRestoreUnchecked.
	restoredStartTime atomic.Pointer[time.Time]

	machine StateMachine
	// installMutex excludes Install from checkpoints that peers request.
	installMutex sync.RWMutex
	appliedIndex atomic.Uint64

	transport        *transport.Transport
	files            *bulk.Store
	snapshotSender   *snapshot.Sender
	snapshotReceiver *snapshot.Receiver
	// deltaBase, if not nil, replaces the state machine as the base of a delta. It belongs to fetchSnapshots.
	deltaBase DeltaBase

	views     viewPublisher
	reports   reportTable
	logPins   logPinList
	proposals *proposalQueue
	preparer  *entryPreparer
	reads     *readCoordinator
	// loop serves the probe links. It is nil on a system that does not support one.
	loop    *eventloop.Loop
	uploads uploadTable
	relays  *relayTable
	replica atomic.Pointer[replica]
	// changeSlot serializes the membership changes of a leader.
	changeSlot    chan struct{}
	fileSemaphore *semaphore.Weighted
	// foundingRequests carries the channel for the result of each FoundCluster call to the supervisor.
	foundingRequests chan chan<- FoundingResult
	// listenTime is when the node began to accept streams.
	listenTime      time.Time
	unexpectedPeers unexpectedPeerTable
	// incarnation is the published value of identity.Incarnation.
	incarnation      atomic.Uint64
	peerIncarnations incarnationTable
	stopRecords      stopRecordTable
	// isCatchingUp is true from a snapshot install until the log is replayed.
	isCatchingUp atomic.Bool
	// isApplyingFiles is true while the applier verifies or applies entries with bulk files.
	isApplyingFiles atomic.Bool
	// delayedFileCount is the number of bulk files that wait in waitForQuorumCompaction.
	delayedFileCount atomic.Int64
	diskProbe        diskProbe
	// wakeFlusher follows each request to store a bulk file.
	wakeFlusher chan struct{}
	// slowDiskHandover is nil if there was none.
	slowDiskHandover atomic.Pointer[slowDiskHandover]
	// health is nil before the first assessment.
	health atomic.Pointer[healthAssessment]
	// capacity is the published value of report.capacity.
	capacity      atomic.Uint64
	capacityLimit atomic.Pointer[capacityLimit]
	// verification is nil unless the node is verifying its directory.
	verification atomic.Pointer[pendingVerification]
	waiver       atomic.Pointer[waiver]
	// partialEntryTime is when bytes of a large append last arrived, or nil.
	partialEntryTime atomic.Pointer[time.Time]
	// transferTerm is the last term whose election this node knows to be part of a leadership transfer.
	transferTerm atomic.Uint64
	// These are the last results of Config.HasCompactionDebt and Config.IsRestoringBinlog.
	hasCompactionDebt, isRestoringBinlog atomic.Bool

	ctx    context.Context
	cancel context.CancelCauseFunc
	done   chan struct{}
	err    error // readable once done is closed

	// outdatedPeerAddresses has the addresses that validatePeerVersion has logged.
	outdatedPeerAddresses sync.Map
}

// Start opens the directory and returns without waiting for other members.
func Start(config Config, machine StateMachine) (*Node, error) {
	config, err := resolveConfig(config)
	if err != nil {
		return nil, err
	}
	node := &Node{
		config: config, logger: config.Logger, machine: machine, startTime: time.Now(),
		proposals: newProposalQueue(), relays: newRelayTable(), changeSlot: make(chan struct{}, 1), done: make(chan struct{}),
		fileSemaphore: semaphore.NewWeighted(fileSemaphoreCapacity), foundingRequests: make(chan chan<- FoundingResult),
		preparer: newEntryPreparer(machine, config.getLogCacheSize()),
	}
	node.ctx, node.cancel = context.WithCancelCause(context.Background())
	node.reads = newReadCoordinator(config.ElectionTimeout, node.sendControlMessage, &node.appliedIndex)
	if err := node.openResources(); err != nil {
		node.cancel(err)
		return nil, errors.Join(err, node.closeResources())
	}
	node.views.initialize(node.identity.ID, node.log.State().Term)
	node.publishIdentity()
	node.wasRemovedAtStart = node.identity.Configuration != nil && slices.Contains(node.identity.Configuration.RemovedIDs, node.identity.ID)

	node.transport.Handle(controlService, node.storeIncarnationBefore(node.serveLink))
	node.transport.Handle(appendService, node.serveLink)
	if node.loop != nil {
		node.transport.Handle(probeService, node.serveProbeLink)
	}
	node.transport.Handle(describeService, node.storeIncarnationBefore(transport.NewCallHandler(node.describeSelf)))
	node.transport.Handle(foundingService, transport.NewCallHandler(node.serveFoundingRequest))
	node.transport.Handle(pingService, servePings)
	node.transport.Handle(diskProbeService, transport.NewCallHandler(node.serveDiskProbe))
	node.transport.Handle(corruptionService, transport.NewCallHandler(node.checkCorruption))
	node.transport.Handle(barrierService, transport.NewCallHandler(node.commitBarrier))
	node.transport.Handle(readIndexService, transport.NewCallHandler(node.serveReadIndex))
	node.transport.Handle(commitAnnouncementService, transport.NewCallHandler(node.serveCommitAnnouncement))
	node.transport.Handle(entriesService, transport.NewCallHandler(node.serveEntries))
	node.transport.Handle(changeService, transport.NewCallHandler(node.serveChange))
	node.transport.Handle(obsoleteFilesService, transport.NewCallHandler(node.selectObsoleteFiles))
	node.registerStopServices()
	node.files.Register(node.transport)
	node.snapshotSender.Register(node.transport, config.RequestScrub)
	node.listenTime = time.Now()
	node.transport.Serve()
	go node.runUntilStopped()
	return node, nil
}

func (n *Node) openResources() (err error) {
	config := n.config
	if n.store, err = openStore(config, n.machine); err != nil {
		return err
	}
	if n.loop, err = eventloop.New(n.reads.flush); err != nil {
		return err
	}
	n.reads.loop = n.loop
	n.diskProbe.filesystem, n.diskProbe.path = config.FS, n.formatPath(diskProbeName)
	n.transport, err = transport.New(transport.Options{
		ListenAddress: config.ListenAddress, DialAddresses: config.DialAddresses,
		TLS: config.TLS, Secret: config.Secret, Authorize: n.authorizeStream, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	for _, address := range append([]string{config.PeerAddress}, config.InitialPeers...) {
		if err := n.transport.CheckAddress(address); err != nil && config.PeerAddress != "" {
			return err
		}
	}
	if err := errors.Join(n.prepareForStart(n.machine), n.loadPeerIncarnations()); err != nil {
		return err
	}
	index, _, _ := n.machine.Applied()
	n.appliedIndex.Store(index)

	n.wakeFlusher = make(chan struct{}, 1)
	n.files, err = bulk.Open(bulk.Options{
		FS: config.FS, Directory: n.formatPath(filesDirectoryName), Dial: n.dialService, ReportFault: n.cancel, ValidateFile: config.ValidateBulkFile,
		DeriveFiles: config.DeriveBulkFiles, ReportStoreRequest: func() { notify(n.wakeFlusher) },
	})
	if err != nil {
		return err
	}
	if n.snapshotSender, err = snapshot.OpenSender(config.FS, n.formatPath(outgoingDirectoryName), n.createCheckpoint); err != nil {
		return err
	}
	n.snapshotReceiver, err = snapshot.OpenReceiver(snapshot.ReceiverOptions{
		FS: config.FS, Directory: n.formatPath(incomingDirectoryName), Dial: n.dialService, BytesPerSecond: config.SnapshotBytesPerSecond,
		Checkpoint: n.stageDeltaBase, LocalSize: n.measureDeltaBase, Logger: n.logger,
	})
	return err
}

func (n *Node) closeResources() error {
	if n.transport != nil {
		n.transport.Close()
	}
	n.peerIncarnations.writers.Wait()
	n.diskProbe.goroutines.Wait()
	n.loop.Release()
	n.uploads.waitForTransfers()
	if n.files != nil {
		n.files.Close()
	}
	if n.store != nil {
		return n.closeStore()
	}
	return nil
}

func (n *Node) runUntilStopped() {
	var group sync.WaitGroup
	group.Go(func() { n.reads.runTimer(n.ctx) })
	n.cancel(n.superviseReplicas())
	if err := context.Cause(n.ctx); !errors.Is(err, ErrClosed) {
		n.err = err
		n.logger.Error("consensus stopped", "error", err)
	}
	n.views.update(func(next *view) { next.role, next.leaderID, next.waitingFor = RoleStopped, 0, "" })
	group.Wait()
	if errors.Is(context.Cause(n.ctx), errPlannedStop) {
		if err := n.recordStop(); err != nil {
			n.logger.Warn("the next start needs the witness file, or every other voter", "error", err)
		}
	}
	n.err = errors.Join(n.err, n.closeResources())
	close(n.done)
}

// Close hands leadership over and stops the node. It does not close the machine.
// It returns the fault that stopped the node, if any.
func (n *Node) Close() error { return n.CloseAfter(func() {}) }

// GetElectionTimeout returns Config.ElectionTimeout or its default.
func (n *Node) GetElectionTimeout() time.Duration { return n.config.ElectionTimeout }

// CloseAfter is Close that calls drain after the handover, while the node still serves as a follower.
func (n *Node) CloseAfter(drain func()) error {
	if current := n.views.load(); current.role == RoleLeader && current.configuration.VoterCount() > 1 {
		ctx, cancel := context.WithTimeout(n.ctx, 6*n.config.ElectionTimeout)
		defer cancel()
		if err := n.transferLeadership(ctx, 0); err != nil {
			n.logger.Warn("stopping without a leadership handover", "error", err)
		} else {
			n.proposals.waitUntilResolved(ctx)
		}
	}
	drain()
	n.cancel(errPlannedStop)
	<-n.done
	return n.err
}

// Done is closed when the node has stopped, by Close or by a fault.
func (n *Node) Done() <-chan struct{} { return n.done }

// Err returns the fault that stopped the node, or nil.
func (n *Node) Err() error {
	select {
	case <-n.done:
		return n.err
	default:
		return nil
	}
}

// userServicePrefix separates the names of Listen and Dial from internal ones.
const userServicePrefix = "user/"

// Listen returns the listener of the streams that members dial for service.
func (n *Node) Listen(service string) net.Listener {
	return n.transport.Listen(userServicePrefix + service)
}

// Dial opens an authenticated stream to a member's service.
func (n *Node) Dial(ctx context.Context, member Member, service string) (net.Conn, error) {
	return n.dialService(ctx, member.PeerAddress, userServicePrefix+service)
}

func (n *Node) dialService(ctx context.Context, address, service string) (net.Conn, error) {
	return n.transport.Dial(ctx, address, n.buildHello(service, 0))
}

func (n *Node) buildHello(service string, to uint64) transport.Hello {
	current := n.views.load()
	return transport.Hello{
		Service: service, ClusterID: current.clusterID(), From: current.id, FromAddress: n.config.PeerAddress, Incarnation: n.incarnation.Load(), To: to,
		EntryFormatVersion: logentry.NewestFormatVersion, FunctionsVersion: logentry.NewestFunctionsVersion,
	}
}

// authorizeStream keeps other clusters out, and messages for a previous identity
// of this address away from the current one.
func (n *Node) authorizeStream(hello transport.Hello) error {
	if err := n.validatePeerVersion(hello); err != nil {
		return err
	}
	current := n.views.load()
	// A member that has rebooted opens no link until its poll has succeeded.
	if hello.Service == controlService || hello.Service == describeService && hello.ClusterID != "" && n.replica.Load() == nil {
		n.recordIfUnknown(hello.From, hello.FromAddress)
	}
	switch {
	case hello.Service == describeService, hello.Service == foundingService, hello.Service == changeService && hello.ClusterID == "":
		return nil // This is how a node finds and joins its cluster.
	case hello.ClusterID == "" || hello.ClusterID != current.clusterID():
		return fmt.Errorf("cluster id %q differs from this node's %q", hello.ClusterID, current.clusterID())
	case hello.To != 0 && hello.To != current.id:
		return fmt.Errorf("member id %d differs from this node's %d", hello.To, current.id)
	case hello.To != 0 && n.isSupersededPeer(hello):
		return fmt.Errorf("member %d has run with a later incarnation than %d", hello.From, hello.Incarnation)
	}
	return nil
}
