package transport

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/transload/transload/internal/poll"
)

const (
	maximumQueueLength = 8192
	// linkWriteSize is the number of encoded bytes after which a link writes.
	linkWriteSize      = 256 << 10
	maximumBufferSize  = 4 << 20
	linkWriteTimeout   = 5 * time.Second
	linkReconnectDelay = 50 * time.Millisecond
)

// LinkOptions configures a Link.
type LinkOptions[Message any] struct {
	Dial func(context.Context) (net.Conn, error)
	// Encode appends the payload of a message's frame, or nothing to drop it.
	Encode func(buffer []byte, message Message) []byte
	// ReportLoss is called after messages may have been lost. It must not block.
	ReportLoss func()
}

// Link sends messages to one peer in order, many per write, and reconnects when
// necessary. It may lose messages and never blocks the sender.
type Link[Message any] struct {
	options LinkOptions[Message]
	wake    chan struct{}

	mutex sync.Mutex
	queue []Message
}

// NewLink returns a link that sends once Run is called.
func NewLink[Message any](options LinkOptions[Message]) *Link[Message] {
	return &Link[Message]{options: options, wake: make(chan struct{}, 1)}
}

// Send queues message, or drops it if the queue is full.
func (l *Link[Message]) Send(message Message) {
	l.mutex.Lock()
	length := len(l.queue)
	if length < maximumQueueLength {
		l.queue = append(l.queue, message)
	}
	l.mutex.Unlock()
	switch length {
	case 0:
		select {
		case l.wake <- struct{}{}:
		default:
		}
	case maximumQueueLength:
		l.options.ReportLoss()
	}
}

// swapQueue returns the queued messages and reuses spare for the next ones.
func (l *Link[Message]) swapQueue(spare []Message) []Message {
	clear(spare)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queued := l.queue
	l.queue = spare[:0]
	return queued
}

// Run sends messages until ctx ends.
func (l *Link[Message]) Run(ctx context.Context) {
	for {
		if stream, err := l.options.Dial(ctx); err == nil {
			l.writeMessages(ctx, stream)
		}
		l.swapQueue(nil)
		l.options.ReportLoss()
		if poll.Sleep(ctx, linkReconnectDelay) != nil {
			return
		}
	}
}

func (l *Link[Message]) writeMessages(ctx context.Context, stream net.Conn) {
	defer CloseWhenDone(ctx, stream)()
	limitRetransmission(unwrapConnection(stream))
	// The peer writes nothing, so a read returns only when the stream has ended.
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = stream.Read(make([]byte, 1))
	}()

	writer := IdleLimitedStream{Stream: stream, Timeout: linkWriteTimeout}
	var messages []Message
	var buffer []byte
	for {
		select {
		case <-l.wake:
		case <-ended:
			return
		}
		messages = l.swapQueue(messages)
		for index, message := range messages {
			buffer = l.appendFrame(buffer, message)
			if len(buffer) < linkWriteSize && index < len(messages)-1 {
				continue
			}
			if _, err := writer.Write(buffer); err != nil {
				return
			}
			if buffer = buffer[:0]; cap(buffer) > maximumBufferSize {
				buffer = nil
			}
		}
		clear(messages)
	}
}

func (l *Link[Message]) appendFrame(buffer []byte, message Message) []byte {
	start := len(buffer)
	buffer = l.options.Encode(append(buffer, make([]byte, FrameHeaderSize)...), message)
	if len(buffer) == start+FrameHeaderSize {
		return buffer[:start]
	}
	SealFrame(buffer[start:])
	return buffer
}
