package server

import (
	"bytes"
	"context"
	"errors"
	"net"

	"github.com/transload/transload/internal/mysql/wire"
)

const (
	// maxMessageSize admits a statement together with its parameters and the session's state, or one large row.
	maxMessageSize    = 1 << 30
	maxQueuedMessages = 8
)

var errLinkClosed = errors.New("the link between follower and leader is closed")

// link is a stream of messages between a follower's connection and its session on the leader. A goroutine reads it
// at all times, so a closed link is known before a statement is sent. Its transport.Multiplexer closes it when
// the peer is silent, so a message may take any time while bytes arrive.
type link struct {
	socket net.Conn
	// ctx ends when the link closes.
	ctx   context.Context
	close context.CancelFunc
	// messages is closed after the last message that arrived.
	messages chan []byte

	// Only one goroutine uses writer.
	writer *wire.Writer
}

// newLink starts reading. intercept, if not nil, sees each message on arrival and returns true to consume it.
func (s *Server) newLink(parent context.Context, socket net.Conn, intercept func(l *link, kind messageKind) bool) *link {
	l := &link{socket: socket, messages: make(chan []byte, maxQueuedMessages), writer: wire.NewWriter(socket)}
	l.ctx, l.close = context.WithCancel(parent)
	go l.readMessages(intercept)
	context.AfterFunc(l.ctx, func() { socket.Close() })
	return l
}

func (l *link) readMessages(intercept func(*link, messageKind) bool) {
	defer close(l.messages)
	defer l.close()
	reader := wire.NewReader(l.socket)
	for {
		message, err := reader.ReadPacket(maxMessageSize)
		if err != nil {
			return
		}
		// Release 89daf07a sends empty heartbeats while it does not know the version of a member.
		if len(message) == 0 || intercept != nil && intercept(l, messageKind(message[0])) {
			continue
		}
		select {
		case l.messages <- bytes.Clone(message):
		case <-l.ctx.Done():
			return
		}
	}
}

// beginMessage returns the buffer to which the caller appends the body of a message.
func (l *link) beginMessage(kind messageKind) []byte {
	return append(l.writer.BeginPacket(), byte(kind))
}

// queueMessage buffers a message that beginMessage started.
func (l *link) queueMessage(buffer []byte) error {
	return l.writer.EndPacket(buffer)
}

// sendMessage sends a message that beginMessage started, and those queued before it.
func (l *link) sendMessage(buffer []byte) error {
	if l.writer.EndPacket(buffer) != nil || l.writer.Flush() != nil {
		l.close()
		return errLinkClosed
	}
	return nil
}

// endSession sends the empty request, and returns once the link is closed.
func (l *link) endSession() {
	if l.sendMessage(l.beginMessage(messageRequest)) == nil {
		<-l.ctx.Done()
	}
}
