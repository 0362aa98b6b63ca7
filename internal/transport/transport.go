// Package transport provides authenticated streams between the members of a
// cluster. Each stream is its own TCP connection to the peer port, so bulk data
// never queues ahead of a heartbeat.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/transport/eventloop"
)

const (
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
	// maximumHandshakeCount bounds the connections that are not yet authenticated. It is further limited to a
	// 16th of RLIMIT_NOFILE, so that they cannot take the descriptors that storage needs.
	maximumHandshakeCount = 1024
)

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 2 * time.Second, Count: 3}

// Handler serves a stream and must close connection. Its context ends when the
// transport closes.
type Handler func(ctx context.Context, hello Hello, connection net.Conn)

// Options configures a Transport.
type Options struct {
	// ListenAddress is empty for a transport that accepts nothing.
	ListenAddress string
	// DialAddresses maps a peer address to the address to dial in its place.
	DialAddresses map[string]string
	TLS           *CertificateFiles
	Secret        string
	// Authorize returns the reason to refuse an authenticated stream, or nil.
	Authorize func(Hello) error
	Logger    *slog.Logger
}

// Transport accepts and dials streams.
type Transport struct {
	options  Options
	listener net.Listener
	ctx      context.Context
	cancel   context.CancelFunc
	group    sync.WaitGroup

	mutex    sync.Mutex
	handlers map[string]Handler

	connections openConnections
}

// New binds the listen address. Streams are accepted only after Serve.
func New(options Options) (*Transport, error) {
	created := &Transport{options: options, handlers: map[string]Handler{}}
	if options.ListenAddress != "" {
		if err := created.CheckAddress(options.ListenAddress); err != nil {
			return nil, err
		}
		listenConfig := net.ListenConfig{KeepAliveConfig: keepAlive}
		listener, err := listenConfig.Listen(context.Background(), "tcp", options.ListenAddress)
		if err != nil {
			return nil, fmt.Errorf("listen for peers: %w", err)
		}
		created.listener = listener
	}
	created.ctx, created.cancel = context.WithCancel(context.Background())
	if options.TLS != nil {
		created.connections.byID = map[connectionID]openConnection{}
		created.group.Go(created.monitorAuthorities)
	}
	return created, nil
}

// CheckAddress refuses a malformed address and, without TLS, one that is not a
// loopback address.
func (t *Transport) CheckAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("peer address %q is not HOST:PORT: %w", address, err)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("peer address %q has an invalid port", address)
	}
	if t.options.TLS != nil || IsLoopbackAddress(address) {
		return nil
	}
	return fmt.Errorf("peer address %q is not a loopback address and requires mutual TLS: generate certificates and configure them on every node", address)
}

// IsLoopbackAddress reports whether the host of the HOST:PORT address is this machine's loopback interface.
func IsLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	parsed, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && parsed.IsLoopback()
}

// Handle sets the handler of a service; nil removes it.
func (t *Transport) Handle(service string, handler Handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handlers[service] = handler
}

func (t *Transport) findHandler(hello Hello) (Handler, error) {
	if hello.Service == confirmationService {
		return NewCallHandler(t.confirmConnections), nil
	}
	if err := t.options.Authorize(hello); err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if handler := t.handlers[hello.Service]; handler != nil {
		return handler, nil
	}
	return nil, fmt.Errorf("service %q is not available", hello.Service)
}

// Serve accepts streams in the background until Close.
func (t *Transport) Serve() {
	if t.listener == nil {
		return
	}
	handshakes := NewConnectionLimit(min(maximumHandshakeCount, diskfile.GetOpenFileLimit()/16))
	t.group.Go(func() {
		for t.ctx.Err() == nil {
			connection, err := t.listener.Accept()
			if err != nil {
				if poll.Sleep(t.ctx, acceptRetryDelay) == nil {
					t.options.Logger.Warn("accept a peer connection", "error", err)
				}
				continue
			}
			socket := eventloop.NewSocket(connection)
			endHandshake := handshakes.Admit(socket)
			t.group.Go(func() { t.serveConnection(socket, endHandshake) })
		}
	})
}

func (t *Transport) serveConnection(connection net.Conn, endHandshake func()) {
	stream := connection
	var config *tls.Config
	if t.options.TLS != nil {
		config = t.options.TLS.GetConfig()
		stream = tls.Server(connection, config)
	}
	var hello Hello
	var handler Handler
	err := runHandshake(t.ctx, connection, func() (err error) {
		if hello, handler, err = t.runServerHandshake(stream); err != nil {
			return err
		}
		return t.recordConnection(stream, hello.FromAddress, config, false)
	})
	endHandshake()
	if err != nil {
		t.options.Logger.Debug("refused a peer connection", "remote", connection.RemoteAddr(), "error", err)
		return
	}
	handler(t.ctx, hello, stream)
}

// runHandshake runs exchange under a timeout, and closes connection on failure.
func runHandshake(ctx context.Context, connection net.Conn, exchange func() error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	err := exchange()
	if !stop() {
		return fmt.Errorf("handshake (is this a peer port with the same TLS setting?): %w", ctx.Err())
	}
	if err != nil {
		_ = connection.Close()
	}
	return err
}

// Dial opens a stream to a peer. ctx bounds only the handshake.
func (t *Transport) Dial(ctx context.Context, address string, hello Hello) (net.Conn, error) {
	target := cmp.Or(t.options.DialAddresses[address], address)
	if err := errors.Join(t.CheckAddress(target), t.ctx.Err()); err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: connectTimeout, KeepAliveConfig: keepAlive}
	connection, err := dialer.DialContext(ctx, "tcp", target)
	if err != nil {
		return nil, fmt.Errorf("connect to peer %s: %w", address, err)
	}
	connection = eventloop.NewSocket(connection)
	stream := connection
	var config *tls.Config
	if t.options.TLS != nil {
		config = t.options.TLS.GetConfig().Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
		stream = tls.Client(connection, config)
	}
	err = runHandshake(ctx, connection, func() error {
		if err := t.runClientHandshake(stream, hello); err != nil {
			return err
		}
		return t.recordConnection(stream, address, config, true)
	})
	if err != nil {
		return nil, fmt.Errorf("connect to peer %s: %w", address, err)
	}
	return stream, nil
}

// Close stops accepting and waits for the handlers.
func (t *Transport) Close() {
	t.cancel()
	if t.listener != nil {
		_ = t.listener.Close()
	}
	t.group.Wait()
}

// unwrapConnection returns the TCP connection under a stream.
func unwrapConnection(stream net.Conn) net.Conn {
	if secured, isTLS := stream.(*tls.Conn); isTLS {
		return secured.NetConn()
	}
	return stream
}

// GetSocket returns the socket under a stream of a Transport.
func GetSocket(stream net.Conn) *eventloop.Socket {
	return unwrapConnection(stream).(*eventloop.Socket)
}

// CloseWhenDone closes stream when ctx ends or the returned function is called.
// It sends no TLS close notification, which could block.
func CloseWhenDone(ctx context.Context, stream net.Conn) func() {
	connection := unwrapConnection(stream)
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	return func() {
		stop()
		_ = connection.Close()
	}
}

// IdleLimitedStream fails a read or write that makes no progress for Timeout.
type IdleLimitedStream struct {
	Stream  net.Conn
	Timeout time.Duration
}

// idleWriteSize is the progress that a write must make within each timeout.
const idleWriteSize = 256 << 10

func (s IdleLimitedStream) Read(buffer []byte) (int, error) {
	_ = s.Stream.SetReadDeadline(time.Now().Add(s.Timeout)) // The read reports a closed stream.
	return s.Stream.Read(buffer)
}

func (s IdleLimitedStream) Write(buffer []byte) (written int, err error) {
	for written < len(buffer) && err == nil {
		_ = s.Stream.SetWriteDeadline(time.Now().Add(s.Timeout))
		var count int
		count, err = s.Stream.Write(buffer[written:min(written+idleWriteSize, len(buffer))])
		written += count
	}
	return written, err
}
