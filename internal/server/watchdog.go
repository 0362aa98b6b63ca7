package server

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/transload/transload/internal/transport/eventloop"
)

// watchInterval is the resolution of the connection timeouts. One goroutine enforces them for all connections,
// so that a statement sets no timer.
const watchInterval = 250 * time.Millisecond

// maxWriteSize bounds one write to the socket, so that a slow reader of a large packet shows progress.
const maxWriteSize = 64 << 10

// socketWait is what a connection waits for from its client.
type socketWait = uint32

const (
	waitForCommand socketWait = iota
	waitForNothing
	waitForRead
	waitForWrite
)

// watchedSocket tells the watchdog what its connection waits for, and whether that makes progress.
type watchedSocket struct {
	*eventloop.Socket
	// wait holds a socketWait. progressCount increases when it changes, and with each transfer.
	wait          atomic.Uint32
	progressCount atomic.Uint64

	// handshakeSlot is nil after the handshake.
	handshakeSlot *handshakeSlot

	// observedCount and observedAt belong to the watchdog.
	observedCount uint64
	observedAt    time.Time
}

// setWait returns the previous value.
func (s *watchedSocket) setWait(wait socketWait) socketWait {
	s.progressCount.Add(1)
	return s.wait.Swap(wait)
}

func (s *watchedSocket) Read(buffer []byte) (int, error) {
	if s.handshakeSlot != nil {
		return s.handshakeSlot.readSocket(buffer)
	}
	count, err := s.Socket.Read(buffer)
	s.progressCount.Add(uint64(max(count, 0)))
	return count, err
}

func (s *watchedSocket) Write(data []byte) (writtenSize int, err error) {
	if s.handshakeSlot != nil {
		s.handshakeSlot.endStage()
	}
	defer s.setWait(s.setWait(waitForWrite))
	for writtenSize < len(data) && err == nil {
		var count int
		count, err = s.Socket.Write(data[writtenSize:min(len(data), writtenSize+maxWriteSize)])
		writtenSize += count
		s.progressCount.Add(1)
	}
	return writtenSize, err
}

// observeWait returns the current wait, and for how long the watchdog has seen it without progress.
func (s *watchedSocket) observeWait(now time.Time) (socketWait, time.Duration) {
	wait := s.wait.Load()
	if count := s.progressCount.Load(); count != s.observedCount {
		s.observedCount, s.observedAt = count, now
	}
	return wait, now.Sub(s.observedAt)
}

// isClosedByPeer detects a disconnect without reading from the socket.
func (s *watchedSocket) isClosedByPeer() (closed bool) {
	return s.Control(func(descriptor uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: peerClosedEvent}}, 0)
		closed = readyCount > 0
	}) != nil || closed
}

func (s *Server) watchConnections() {
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case now := <-ticker.C:
			processes := s.processes.list()
			s.closeStalledBlockers(processes)
			for _, p := range processes {
				if p.client != nil && p.isAbandoned(now) {
					p.client.close()
				}
			}
		}
	}
}

// isAbandoned reports whether the client exceeded wait_timeout, net_read_timeout or net_write_timeout, or disconnected during a statement
// that can still be cancelled. For any other statement, it ends the clientLifetime.
func (p *process) isAbandoned(now time.Time) bool {
	client := p.client
	switch wait, duration := client.socket.observeWait(now); wait {
	case waitForCommand:
		return duration > time.Duration(client.idleTimeout.Load())
	case waitForRead:
		return duration > time.Duration(client.readTimeout.Load())
	case waitForWrite:
		if duration > time.Duration(client.writeTimeout.Load()) {
			return true
		}
	}
	p.mutex.Lock()
	isLongStatement := p.command != "" && now.Sub(p.changedAt) > watchInterval
	p.mutex.Unlock()
	if !isLongStatement || !client.socket.isClosedByPeer() {
		return false
	}
	if client.progress.tryAbandon() {
		return true
	}
	client.lifetime.end()
	return false
}
