package server

import (
	"context"
	"net"
	"sync"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/transport"
)

// peerConnection keeps one connection to a service of a member, because one for each call could exhaust the ports that reach it.
type peerConnection struct {
	mutex      sync.Mutex
	connection transport.Multiplexer
}

func (p *peerConnection) openStream(ctx context.Context, s *Server, member consensus.Member, service string) (net.Conn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection.Session == nil || !p.connection.IsUsable() {
		socket, err := s.config.Cluster.Dial(ctx, member, service)
		if err != nil {
			return nil, err
		}
		p.connection = transport.NewMultiplexer(socket, true)
		go s.closeAtShutdown(p.connection)
	}
	return p.connection.Open()
}

func (s *Server) closeAtShutdown(connection transport.Multiplexer) {
	select {
	case <-s.ctx.Done():
		connection.Close()
	case <-connection.CloseChan():
	}
}
