// Package offload lets a leader that is short of processor time run stateless computations on the other members.
//
// The caller keeps each request, and computes the result itself if a member fails or is late. So a slow, dead or older member
// costs only time, and the source is never read again because of one. See journal/every-node-works.md.
package offload

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/transport"
)

const (
	// maximumCallCount bounds the calls in progress on one member, and so its connections.
	maximumCallCount = 8
	// callTimeout is far above the time of a request, which is milliseconds of work.
	callTimeout = 400 * time.Millisecond
	// A member gets no request for a time that doubles with each failure in a row.
	minimumSuspension, maximumSuspension = time.Second, time.Minute
	// latencyWeight is the share of the last call in a member's mean latency.
	latencyWeight = 0.2
	// maximumFrameBytes bounds a request and a response.
	maximumFrameBytes = 64 << 20
)

// Members reaches the other members of the cluster.
type Members interface {
	// ListMemberIDs returns the reachable followers and this node.
	ListMemberIDs() (followerIDs []uint64, ownID uint64)
	// DialWorker opens a connection that the member passes to Serve.
	DialWorker(ctx context.Context, memberID uint64) (net.Conn, error)
	// RequestFasterLeader moves the leadership, in the background, if another member has far more processor capacity.
	RequestFasterLeader()
}

// worker is the state of one follower. Pool.mutex guards it.
type worker struct {
	id        uint64
	callCount int
	idle      []*connection
	// meanLatency is zero until a call has succeeded.
	meanLatency time.Duration
	suspension  time.Duration
	resumeTime  time.Time
}

type connection struct {
	net.Conn
	close func()
}

// Pool assigns requests to followers.
type Pool struct {
	members    Members
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex    sync.Mutex
	pressure pressure
	// workers has every follower that was ever listed, and reachable those of the last listing.
	workers   map[uint64]*worker
	reachable []*worker
}

// NewPool returns a pool that the caller must close. If this node stays busy although the pool is used, the pool requests a faster leader.
func NewPool(ctx context.Context, members Members) *Pool {
	p := &Pool{members: members, workers: map[uint64]*worker{}}
	p.ctx, p.cancel = context.WithCancel(ctx)
	p.listWorkers()
	p.goroutines.Go(p.monitorPressure)
	return p
}

// Close ends all calls and connections. No call of Start may run or follow.
func (p *Pool) Close() {
	p.cancel()
	p.goroutines.Wait()
}

func (p *Pool) monitorPressure() {
	for startTime := time.Now(); poll.Sleep(p.ctx, pressureSampleInterval) == nil; startTime = time.Now() {
		now := time.Now()
		p.mutex.Lock()
		hasEndedWindow := p.pressure.addSample(now, now.Sub(startTime)-pressureSampleInterval)
		isSaturated := p.pressure.isSaturated()
		p.mutex.Unlock()
		if !hasEndedWindow {
			continue
		}
		if p.listWorkers(); isSaturated {
			p.members.RequestFasterLeader()
		}
	}
}

func (p *Pool) listWorkers() {
	followerIDs, _ := p.members.ListMemberIDs()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reachable = nil
	for _, id := range followerIDs {
		if p.workers[id] == nil {
			p.workers[id] = &worker{id: id}
		}
		p.reachable = append(p.reachable, p.workers[id])
	}
}

// ShouldOffload reports whether this node is short of processor time and has followers. It is false for a nil Pool.
func (p *Pool) ShouldOffload() bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.reachable) > 0 && p.pressure.isBusy(time.Now())
}

// NewRequest returns an empty request, to which the caller appends its payload.
func NewRequest(capacity int) []byte {
	return make([]byte, transport.FrameHeaderSize, transport.FrameHeaderSize+capacity)
}

// GetPayload returns what was appended to the result of NewRequest.
func GetPayload(request []byte) []byte { return request[transport.FrameHeaderSize:] }

// Start sends request, which must not change afterward, to the follower that should respond first. The channel gets one value
// within callTimeout: the response, or nil if the caller must compute it.
func (p *Pool) Start(request []byte) <-chan []byte {
	result := make(chan []byte, 1)
	selected, conn := p.selectWorker()
	if selected == nil {
		result <- nil
		return result
	}
	transport.SealFrame(request)
	p.goroutines.Go(func() {
		startTime := time.Now()
		response, conn := p.exchange(selected.id, conn, request)
		p.finishCall(selected, conn, time.Since(startTime))
		result <- response
	})
	return result
}

// selectWorker returns nil if no follower has room. The connection is nil if the worker has no idle one.
func (p *Pool) selectWorker() (selected *worker, conn *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	estimateLatency := func(w *worker) time.Duration { return w.meanLatency * time.Duration(1+w.callCount) }
	for _, w := range p.reachable {
		// A member that has not responded since its last failure can delay only one request.
		hasRoom := w.callCount == 0 || (w.meanLatency > 0 && w.callCount < maximumCallCount)
		if hasRoom && !now.Before(w.resumeTime) && (selected == nil || estimateLatency(w) < estimateLatency(selected)) {
			selected = w
		}
	}
	if selected == nil {
		return nil, nil
	}
	if selected.callCount++; len(selected.idle) > 0 {
		conn, selected.idle = selected.idle[len(selected.idle)-1], selected.idle[:len(selected.idle)-1]
	}
	return selected, conn
}

// exchange returns a nil connection after a failure. The response is also nil if the member's handler has refused the request.
func (p *Pool) exchange(memberID uint64, conn *connection, request []byte) (response []byte, _ *connection) {
	deadline := time.Now().Add(callTimeout)
	if conn == nil {
		ctx, cancel := context.WithDeadline(p.ctx, deadline)
		defer cancel()
		stream, err := p.members.DialWorker(ctx, memberID)
		if err != nil {
			return nil, nil
		}
		conn = &connection{stream, transport.CloseWhenDone(p.ctx, stream)}
	}
	timeout := time.AfterFunc(time.Until(deadline), conn.close)
	_, err := conn.Write(request)
	if err == nil {
		response, err = transport.ReadFrame(conn, nil, maximumFrameBytes)
	}
	if !timeout.Stop() || err != nil {
		conn.close()
		return nil, nil
	}
	if len(response) == 0 {
		return nil, conn
	}
	return response, conn
}

func (p *Pool) finishCall(w *worker, conn *connection, latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	switch w.callCount--; {
	case conn != nil:
		if w.idle, w.suspension = append(w.idle, conn), 0; w.meanLatency == 0 {
			w.meanLatency = latency
		}
		w.meanLatency += time.Duration(latencyWeight * float64(latency-w.meanLatency))
	case !now.Before(w.resumeTime): // The calls that were in progress together count as one failure.
		for _, idle := range w.idle {
			idle.close()
		}
		w.suspension = min(max(2*w.suspension, minimumSuspension), maximumSuspension)
		w.idle, w.meanLatency, w.resumeTime = nil, 0, now.Add(w.suspension)
	}
}

// Handler appends the response to the payload of a request to dst. The response must not be empty.
type Handler func(dst, payload []byte) ([]byte, error)

// Serve answers the requests of a Pool on stream until that fails or ctx ends. After an error of handle, the caller computes the
// response itself, and so gets that error.
func Serve(ctx context.Context, stream net.Conn, handle Handler) {
	defer transport.CloseWhenDone(ctx, stream)()
	var payload []byte
	for response := NewRequest(0); ; {
		var err error
		if payload, err = transport.ReadFrame(stream, payload, maximumFrameBytes); err != nil {
			return
		}
		response = response[:transport.FrameHeaderSize]
		if extended, err := handle(response, payload); err == nil {
			response = extended
		}
		transport.SealFrame(response)
		failpoint.Trigger("offload-before-response")
		if _, err := stream.Write(response); err != nil {
			return
		}
	}
}
