package node

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/soheilhy/cmux"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/transport"
)

const (
	// maximumHTTPConnectionCount is further limited to a 16th of RLIMIT_NOFILE, which is part of the reserved descriptors.
	maximumHTTPConnectionCount = 256
	// httpWriteTimeout ends a response that the client does not read. A profile extends it by its duration.
	httpWriteTimeout = 30 * time.Second
)

// serveHTTPAndHTTPS serves both on one port: health checks use HTTP, and the status page's password needs HTTPS.
func serveHTTPAndHTTPS(server *http.Server, listener net.Listener, config *tls.Config) error {
	// Idle connections would take the limited slots from the health checks.
	server.SetKeepAlivesEnabled(false)
	server.ReadTimeout, server.WriteTimeout = httpHeaderTimeout, httpWriteTimeout
	multiplexer := cmux.New(limitedListener{listener, transport.NewConnectionLimit(min(maximumHTTPConnectionCount, diskfile.GetOpenFileLimit()/16))})
	multiplexer.SetReadTimeout(httpHeaderTimeout)
	encrypted, plain := multiplexer.Match(cmux.TLS()), multiplexer.Match(cmux.Any())
	// Serve closes both listeners when it returns, so their errors report its failure.
	go multiplexer.Serve() //nolint:errcheck // See above.
	var group errgroup.Group
	group.Go(func() error { return server.Serve(tls.NewListener(encrypted, config)) })
	group.Go(func() error { return server.Serve(plain) })
	return group.Wait()
}

// limitedListener counts each connection in limit until it is closed.
type limitedListener struct {
	net.Listener
	limit *transport.ConnectionLimit
}

func (l limitedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &limitedConnection{connection, l.limit.Admit(connection)}, nil
}

type limitedConnection struct {
	net.Conn
	release func()
}

func (c *limitedConnection) Close() error {
	defer c.release()
	return c.Conn.Close()
}
