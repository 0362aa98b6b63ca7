package eventloop

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// ErrWouldBlock is the error of a nonblocking Read or Write. It is a temporary net.Error, so a TLS stream can read again.
var ErrWouldBlock error = syscall.EAGAIN

// The values of Socket.state.
const (
	stateOwned = iota
	// stateNotified is stateOwned after an event that the owner has not seen.
	stateNotified
	stateReleased
)

// stream is a socket in Go's poller.
type stream interface {
	io.ReadWriteCloser
	syscall.Conn
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// Socket is a net.Conn that can move between Go's poller and a Loop. It cannot be in both, since each event would then
// wake a thread. An attached socket detaches itself when an operation has to wait.
//
// One goroutine at a time owns the read side. After Release, the next event makes the handler its owner.
type Socket struct {
	localAddress, remoteAddress net.Addr
	// IsNonblocking makes the operations of an attached socket fail with ErrWouldBlock instead of detaching it.
	IsNonblocking bool
	// BeforeBlockedWrite, if set, is called before a write of at least minObservedWriteSize bytes waits for the peer.
	BeforeBlockedWrite func()

	// mutex is held for reading during each use of descriptor, which is therefore not closed and reused meanwhile.
	mutex sync.RWMutex
	// Either stream is set, or loop and descriptor are, or neither after Close.
	stream     stream
	loop       *Loop
	descriptor int

	handler atomic.Pointer[func()]
	state   atomic.Uint32
	// isDrained, which belongs to the owner, is true if a read has emptied the socket since the last event.
	isDrained bool
	// isHungUp disables isDrained: the end of the stream has no event of its own if it arrives with data.
	isHungUp atomic.Bool
}

// NewSocket takes over a TCP connection. The caller is the owner.
func NewSocket(connection net.Conn) *Socket {
	return &Socket{localAddress: connection.LocalAddr(), remoteAddress: connection.RemoteAddr(), stream: connection.(stream)}
}

// Attach moves a detached socket to loop, and clears its deadlines. No Read or Write may be in progress. handler must
// not block, and must end by calling Release successfully or by passing the ownership on.
func (s *Socket) Attach(loop *Loop, handler func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var descriptor int
	var err error
	if controlErr := s.controlLocked(func(original uintptr) { descriptor, err = duplicateDescriptor(original) }); controlErr != nil || err != nil {
		return cmp.Or(controlErr, err)
	}
	s.handler.Store(&handler)
	loop.sockets.Store(int32(descriptor), s)
	if err := loop.events.add(descriptor); err != nil {
		loop.sockets.Delete(int32(descriptor))
		return errors.Join(err, syscall.Close(descriptor))
	}
	_ = s.stream.Close() // The duplicate keeps the connection open.
	s.stream, s.loop, s.descriptor, s.isDrained = nil, loop, descriptor, false
	return nil
}

// IsAttached reports whether the socket is in a Loop.
func (s *Socket) IsAttached() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.loop != nil
}

// Detach moves the socket back to Go's poller, if it is attached. Only the owner may call it.
func (s *Socket) Detach() { s.detach() }

// detach returns nil after Close.
func (s *Socket) detach() stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.detachLocked()
}

func (s *Socket) detachLocked() stream {
	if s.loop != nil {
		s.loop.events.remove(s.descriptor)
		s.loop.sockets.Delete(int32(s.descriptor))
		s.stream, s.loop = os.NewFile(uintptr(s.descriptor), "socket"), nil
	}
	return s.stream
}

// Release gives up the ownership after Read has returned ErrWouldBlock. It returns false if the owner must read again.
func (s *Socket) Release() bool {
	s.isDrained = false
	if s.state.CompareAndSwap(stateOwned, stateReleased) {
		return true
	}
	s.state.Store(stateOwned)
	return false
}

func (s *Socket) notify(isHungUp bool) {
	if isHungUp {
		s.isHungUp.Store(true)
	}
	for {
		if s.state.CompareAndSwap(stateReleased, stateOwned) {
			(*s.handler.Load())()
			return
		}
		if s.state.CompareAndSwap(stateOwned, stateNotified) || s.state.Load() == stateNotified {
			return
		}
	}
}

func (s *Socket) Read(buffer []byte) (count int, err error) {
	s.mutex.RLock()
	current := s.stream
	switch {
	case s.loop == nil:
	case s.IsNonblocking && s.isDrained && !s.isHungUp.Load():
		err = ErrWouldBlock
	default:
		if count, err = receiveBytes(s.descriptor, buffer); count == 0 && err == nil && len(buffer) > 0 {
			err = io.EOF
		}
		s.isDrained = count < len(buffer)
	}
	isAttached := s.loop != nil
	s.mutex.RUnlock()
	if isAttached {
		if s.IsNonblocking || !errors.Is(err, ErrWouldBlock) {
			return count, err
		}
		current = s.detach()
	}
	if current == nil {
		return 0, net.ErrClosed
	}
	return current.Read(buffer)
}

func (s *Socket) Write(data []byte) (count int, err error) {
	s.mutex.RLock()
	current, isAttached := s.stream, s.loop != nil
	if isAttached {
		if count, err = sendBytes(s.descriptor, data); err == nil && count < len(data) {
			err = ErrWouldBlock
		}
	}
	s.mutex.RUnlock()
	if isAttached {
		if err == nil || s.IsNonblocking || !errors.Is(err, ErrWouldBlock) {
			return count, err
		}
		current = s.detach()
	}
	if current == nil {
		return count, net.ErrClosed
	}
	if s.BeforeBlockedWrite != nil && len(data) >= minObservedWriteSize {
		if count += writeWithoutWaiting(current, data[count:]); count == len(data) {
			return count, nil
		}
		s.BeforeBlockedWrite()
	}
	remainingCount, err := current.Write(data[count:])
	return count + remainingCount, err
}

// minObservedWriteSize spares short replies the allocations of writeWithoutWaiting. It is below the size of a TLS record.
const minObservedWriteSize = 1 << 10

// writeWithoutWaiting returns the number of bytes that the socket's buffer has taken. The next write reports an error.
func writeWithoutWaiting(output stream, data []byte) (count int) {
	if raw, err := output.SyscallConn(); err == nil {
		_ = raw.Write(func(descriptor uintptr) bool {
			count, _ = syscall.Write(int(descriptor), data)
			return true
		})
	}
	return max(count, 0)
}

// Close counts as an event, so the handler of a released socket runs and its Read fails.
func (s *Socket) Close() error {
	s.mutex.Lock()
	current := s.detachLocked()
	s.stream = nil
	s.mutex.Unlock()
	if current == nil {
		return net.ErrClosed
	}
	defer s.notify(true)
	return current.Close()
}

// Control calls use with the socket's descriptor.
func (s *Socket) Control(use func(descriptor uintptr)) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.controlLocked(use)
}

func (s *Socket) controlLocked(use func(descriptor uintptr)) error {
	switch {
	case s.loop != nil:
		use(uintptr(s.descriptor))
		return nil
	case s.stream == nil:
		return net.ErrClosed
	}
	raw, err := s.stream.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(use)
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }

// SetDeadline detaches the socket.
func (s *Socket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

// SetReadDeadline detaches the socket.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	if current := s.detach(); current != nil {
		return current.SetReadDeadline(deadline)
	}
	return net.ErrClosed
}

// SetWriteDeadline detaches the socket.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	if current := s.detach(); current != nil {
		return current.SetWriteDeadline(deadline)
	}
	return net.ErrClosed
}
