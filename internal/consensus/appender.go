package consensus

import (
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/consensus/logstore"
)

// maximumGroupSize is the entry data after which a group of appends is written.
const maximumGroupSize = 16 << 20

// maximumQueueLength is far above what Raft's flow control admits. A leader exceeds it by repeating its append at
// each heartbeat for as long as the disk is stalled.
const maximumQueueLength = 8 * maximumInflightCount

// appender writes Raft's storage messages in groups, with one sync for each, and
// then delivers their responses.
type appender struct {
	replica *replica
	wake    chan struct{}

	mutex sync.Mutex
	// queue includes the messages that are being written.
	queue []*raftpb.Message

	// The goroutine owns these fields.
	hardState       logstore.HardState
	acknowledged    entryID
	acknowledgeTime time.Time
}

func newAppender(owner *replica) *appender {
	state := owner.node.log.State()
	return &appender{
		replica: owner, wake: make(chan struct{}, 1),
		hardState: logstore.HardState{Term: state.Term, Vote: state.Vote, Commit: state.Commit},
	}
}

func (a *appender) enqueue(message *raftpb.Message) {
	a.mutex.Lock()
	a.queue = append(a.queue, message)
	a.mutex.Unlock()
	notify(a.wake)
}

func (a *appender) isBusy() bool { return a.getQueueLength() > 0 }

func (a *appender) getQueueLength() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.queue)
}

// advanceQueue removes the first writtenCount messages and returns the rest.
func (a *appender) advanceQueue(writtenCount int) []*raftpb.Message {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	clear(a.queue[:writtenCount])
	a.queue = a.queue[writtenCount:]
	return a.queue
}

func (a *appender) writeAppends() error {
	for writtenCount := 0; a.replica.ctx.Err() == nil; {
		if err := a.clearReachedVoteFloor(); err != nil {
			return err
		}
		queued := a.advanceQueue(writtenCount)
		if writtenCount = 0; len(queued) == 0 {
			select {
			case <-a.wake:
			case <-a.replica.ctx.Done():
			}
			continue
		}
		var err error
		if writtenCount, err = a.writeGroup(queued); err != nil {
			return err
		}
		a.deliverResponses(queued[:writtenCount])
	}
	return nil
}

// clearReachedVoteFloor declares the disk current once the log is as new as the floor.
func (a *appender) clearReachedVoteFloor() error {
	owner := a.replica
	if floor := owner.voteFloor.Load(); floor == nil || owner.node.loadLastEntry().isOlderThan(*floor) {
		return nil
	}
	defer owner.voteFloor.Store(nil)
	return owner.node.activateWatermark()
}

// writeGroup makes a prefix of messages durable and returns its length.
func (a *appender) writeGroup(messages []*raftpb.Message) (count int, err error) {
	var entries []*raftpb.Entry
	previous := a.hardState
	for size := 0; count < len(messages) && size < maximumGroupSize; count++ {
		message := messages[count]
		if message.Term != nil {
			a.hardState = logstore.HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
		}
		entries = append(entries, message.Entries...)
		for _, entry := range message.Entries {
			size += len(entry.Data)
		}
	}
	// A new commit index alone needs no write: it is stored with the next entries. That of a configuration
	// is the exception, since it decides whom the node waits for after a restart.
	if len(entries) == 0 && a.hardState.Term == previous.Term && a.hardState.Vote == previous.Vote && !a.hasCommittedConfiguration(previous.Commit) {
		return count, nil
	}
	node := a.replica.node
	if err := node.log.Append(a.hardState, entries); err != nil {
		return 0, err
	}
	if len(entries) > 0 {
		node.proposals.markStored(entries[len(entries)-1].GetIndex())
	}
	return count, node.recordWatermark()
}

// hasCommittedConfiguration reports whether a committed entry after index is a configuration.
func (a *appender) hasCommittedConfiguration(index uint64) bool {
	return slices.ContainsFunc(a.replica.node.log.ListAnnotations(index+1, a.hardState.Commit+1), func(annotation logstore.Annotation) bool {
		return annotation.Type != raftpb.EntryNormal
	})
}

func (a *appender) deliverResponses(messages []*raftpb.Message) {
	owner := a.replica
	// Of the acknowledgements for one leader only the highest carries information.
	var highest *raftpb.Message
	for _, message := range messages {
		for _, response := range message.Responses {
			switch {
			case response.GetTo() == owner.id:
				select {
				case owner.inbox <- response:
				case <-owner.ctx.Done():
					return
				}
			case response.GetType() != raftpb.MsgAppResp || response.GetReject() || response.GetIndex() == 0:
				owner.sendMessage(response)
			case highest == nil || (entryID{highest.GetIndex(), highest.GetTerm()}).isOlderThan(entryID{response.GetIndex(), response.GetTerm()}):
				highest = response
			}
		}
	}
	if highest != nil {
		a.sendAcknowledgement(highest)
	}
}

// sendAcknowledgement skips the answer to an append that only advanced the commit
// index. If the earlier answer was lost, the next heartbeat causes another.
func (a *appender) sendAcknowledgement(response *raftpb.Message) {
	heartbeatInterval := a.replica.node.config.ElectionTimeout * heartbeatTickCount / electionTickCount
	acknowledged, now := entryID{response.GetIndex(), response.GetTerm()}, time.Now()
	if acknowledged != a.acknowledged || now.Sub(a.acknowledgeTime) > heartbeatInterval/2 {
		a.acknowledged, a.acknowledgeTime = acknowledged, now
		a.replica.sendUrgently(response.GetTo(), frame{message: response})
	}
}
