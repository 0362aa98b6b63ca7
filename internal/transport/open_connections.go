package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"maps"
	"net"
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/transload/transload/internal/base/poll"
)

// A connection outlives the authority that admitted it only if its peer confirms it over a new connection, and so with a
// certificate that is still trusted. Replacing the authority then interrupts no member, and ends whatever a stolen key has opened.

const (
	confirmationService    = "confirm-connections"
	authorityCheckInterval = 500 * time.Millisecond
)

// connectionID identifies one end of a TLS connection.
type connectionID struct {
	// Material is keying material that only the two ends know.
	Material [16]byte `json:"material"`
	IsClient bool     `json:"is_client"`
}

type openConnection struct {
	// stream does not keep a connection from being collected, since its owner does not report its end.
	stream      weak.Pointer[tls.Conn]
	peerAddress string
	chains      [][]*x509.Certificate
	// authorities are those with which the connection was last checked.
	authorities *x509.CertPool
}

type openConnections struct {
	mutex sync.Mutex
	byID  map[connectionID]openConnection
}

// recordConnection follows a handshake that used config, which is nil without TLS.
func (t *Transport) recordConnection(stream net.Conn, peerAddress string, config *tls.Config, isClient bool) error {
	secured, isTLS := stream.(*tls.Conn)
	if !isTLS {
		return nil
	}
	state := secured.ConnectionState()
	material, err := state.ExportKeyingMaterial("EXPERIMENTAL transload connection", nil, len(connectionID{}.Material))
	if err != nil {
		return err
	}
	t.connections.mutex.Lock()
	defer t.connections.mutex.Unlock()
	t.connections.byID[connectionID{[16]byte(material), isClient}] = openConnection{weak.Make(secured), peerAddress, state.VerifiedChains, config.RootCAs}
	return nil
}

// confirmConnections returns those of ids whose other end belongs to this process.
func (t *Transport) confirmConnections(_ context.Context, ids []connectionID) ([]connectionID, error) {
	t.connections.mutex.Lock()
	defer t.connections.mutex.Unlock()
	return slices.DeleteFunc(ids, func(id connectionID) bool {
		return t.connections.byID[connectionID{id.Material, !id.IsClient}].chains == nil
	}), nil
}

// isTrusted reports whether authorities have the root of one of the connection's chains. It ignores expiry, which ends no open connection.
func (c openConnection) isTrusted(authorities *x509.CertPool) bool {
	return slices.ContainsFunc(c.chains, func(chain []*x509.Certificate) bool {
		root := chain[len(chain)-1]
		_, err := root.Verify(x509.VerifyOptions{Roots: authorities, CurrentTime: root.NotBefore, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
		return err == nil
	})
}

// takeUntrusted returns, by peer address, the connections whose authority was removed since the last call. It forgets collected ones.
func (c *openConnections) takeUntrusted(authorities *x509.CertPool) map[string]map[connectionID]*tls.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	untrusted := map[string]map[connectionID]*tls.Conn{}
	for id, connection := range c.byID {
		stream := connection.stream.Value()
		if stream == nil {
			delete(c.byID, id)
			continue
		}
		if connection.authorities == authorities {
			continue
		}
		connection.authorities = authorities
		if c.byID[id] = connection; connection.isTrusted(authorities) {
			continue
		}
		if untrusted[connection.peerAddress] == nil {
			untrusted[connection.peerAddress] = map[connectionID]*tls.Conn{}
		}
		untrusted[connection.peerAddress][id] = stream
	}
	return untrusted
}

// monitorAuthorities runs until Close.
func (t *Transport) monitorAuthorities() {
	for poll.Sleep(t.ctx, authorityCheckInterval) == nil {
		for address, streams := range t.connections.takeUntrusted(t.options.TLS.GetConfig().RootCAs) {
			t.group.Go(func() { t.closeUnconfirmed(address, streams) })
		}
	}
}

func (t *Transport) closeUnconfirmed(peerAddress string, streams map[connectionID]*tls.Conn) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	dial := func(ctx context.Context, address, service string) (net.Conn, error) {
		return t.Dial(ctx, address, Hello{Service: service})
	}
	confirmed, err := Call[[]connectionID](ctx, dial, peerAddress, confirmationService, slices.Collect(maps.Keys(streams)))
	for id, stream := range streams {
		if !slices.Contains(confirmed, id) && stream.NetConn().Close() == nil {
			t.options.Logger.Warn("closed a peer connection whose certificate authority was removed", "remote", stream.RemoteAddr(), "error", err)
		}
	}
}
