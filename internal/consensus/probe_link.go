package consensus

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/transport"
	"github.com/transload/transload/internal/transport/eventloop"
)

const (
	probeService        = "read-probe"
	probeLinkBufferSize = 4 << 10
)

// probeLink carries one member's read probes to another, and the answers back. The event loop serves both ends, so on
// a busy node a probe wakes no thread. While a member has no such link, its probes use the control link.
type probeLink struct {
	reads  *readCoordinator
	peerID uint64
	stream net.Conn
	socket *eventloop.Socket
	reader *bufio.Reader
	// ended is closed by the handler, after its last read.
	ended chan struct{}

	writeMutex sync.Mutex
	buffer     []byte
}

// maintainProbeLink keeps a probe link to member in recipient until ctx ends.
func (r *replica) maintainProbeLink(ctx context.Context, member Member, recipient *peer) {
	for node := r.node; node.loop != nil; {
		if stream, err := node.transport.Dial(ctx, member.PeerAddress, node.buildHello(probeService, member.ID)); err == nil {
			node.runProbeLink(ctx, stream, member.ID, recipient.probes.Store)
			recipient.probes.Store(nil)
		}
		if poll.Sleep(ctx, node.config.ElectionTimeout/5) != nil {
			return
		}
	}
}

// serveProbeLink answers under the member id that the handshake named, so the link ends with the replica.
func (n *Node) serveProbeLink(_ context.Context, hello transport.Hello, stream net.Conn) {
	if running := n.replica.Load(); running != nil && running.id == hello.To {
		n.runProbeLink(running.ctx, stream, hello.From, func(*probeLink) {})
	} else {
		_ = stream.Close()
	}
}

// runProbeLink passes the link to publish once it can send, and returns when it has ended.
func (n *Node) runProbeLink(ctx context.Context, stream net.Conn, peerID uint64, publish func(*probeLink)) {
	defer transport.CloseWhenDone(ctx, stream)()
	link := &probeLink{
		reads: n.reads, peerID: peerID, stream: stream, socket: transport.GetSocket(stream),
		reader: bufio.NewReaderSize(stream, probeLinkBufferSize), ended: make(chan struct{}),
	}
	transport.LimitRetransmission(link.socket)
	if link.socket.IsNonblocking = true; link.socket.Attach(n.loop, link.receiveControlMessages) == nil {
		publish(link)
		link.receiveControlMessages()
		<-link.ended
	}
}

func (l *probeLink) receiveControlMessages() {
	for {
		encoded, err := transport.ReadBufferedFrame(l.reader)
		if errors.Is(err, eventloop.ErrWouldBlock) {
			if l.socket.Release() {
				return
			}
			continue
		}
		var incoming frame
		if err == nil {
			incoming, err = decodeFrame(encoded, l.peerID, 0)
		}
		switch {
		case err != nil:
			close(l.ended)
			return
		case incoming.control.kind == frameReadResponse:
			l.reads.recordResponse(l.peerID, incoming.control)
		case incoming.control.kind == frameReadProbe:
			if response, isInTerm := l.reads.buildResponse(incoming.control); isInTerm {
				l.sendControlMessage(response)
			}
		}
	}
}

// sendControlMessage ends the link if the peer has stopped reading. A lost probe is repeated.
func (l *probeLink) sendControlMessage(outgoing controlMessage) {
	l.writeMutex.Lock()
	l.buffer = encodeFrame(append(l.buffer[:0], make([]byte, transport.FrameHeaderSize)...), frame{control: outgoing})
	transport.SealFrame(l.buffer)
	_, err := l.stream.Write(l.buffer)
	l.writeMutex.Unlock()
	if err != nil {
		_ = l.socket.Close()
	}
}
