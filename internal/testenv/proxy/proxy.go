// Package proxy is a loopback TCP proxy that blocks, delays and drops traffic.
package proxy

import (
	"bytes"
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Direction is one of the two byte streams of a connection.
type Direction int

const (
	// ToTarget carries what the dialing side sends.
	ToTarget Direction = iota
	// FromTarget carries what the target sends.
	FromTarget
)

// Condition is the state of one direction.
type Condition struct {
	// Blocked holds bytes back, as a partition does until TCP retransmits them.
	Blocked bool
	// Delay is added to each read of up to ChunkSize bytes, so it also limits bandwidth.
	Delay time.Duration
	// ChunkSize takes effect after the next read. Its default and maximum are 64 KiB.
	ChunkSize int
	// MaxReadSize, unless zero, blocks a connection at a longer read, as a path does that loses large packets.
	MaxReadSize int
	// BlocksMarked is Blocked for the connections that SetMarker selects.
	BlocksMarked bool
}

// Proxy forwards connections to one target.
type Proxy struct {
	listener   net.Listener
	target     string
	byteCounts [2]atomic.Int64

	mutex      sync.Mutex
	changed    *sync.Cond
	conditions [2]Condition
	marker     []byte
	// connections is true for the marked ones.
	connections map[net.Conn]bool
}

// Start listens on a free loopback port and forwards to target.
func Start(target string) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	proxy := &Proxy{listener: listener, target: target, connections: map[net.Conn]bool{}}
	proxy.changed = sync.NewCond(&proxy.mutex)
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go proxy.serve(client)
		}
	}()
	return proxy, nil
}

// Address returns the address to dial instead of the target.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// GetByteCount returns the bytes that were forwarded in direction.
func (p *Proxy) GetByteCount(direction Direction) int64 { return p.byteCounts[direction].Load() }

// SetCondition replaces the condition of direction, for existing connections too.
func (p *Proxy) SetCondition(direction Direction, condition Condition) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conditions[direction] = condition
	p.changed.Broadcast()
}

// SetMarker marks each connection on which a later read contains marker.
func (p *Proxy) SetMarker(marker string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.marker = []byte(marker)
}

// DropConnections closes the current connections and discards the bytes that they hold back.
func (p *Proxy) DropConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for connection := range p.connections {
		_ = connection.Close()
	}
	clear(p.connections)
	p.changed.Broadcast()
}

// Close stops the proxy.
func (p *Proxy) Close() {
	_ = p.listener.Close()
	p.DropConnections()
}

func (p *Proxy) serve(client net.Conn) {
	defer client.Close()
	server, err := net.Dial("tcp", p.target)
	if err != nil {
		return
	}
	defer server.Close()
	p.mutex.Lock()
	p.connections[client], p.connections[server] = false, false
	p.mutex.Unlock()

	finished := make(chan struct{}, 2)
	go func() { p.forward(client, server, ToTarget); finished <- struct{}{} }()
	go func() { p.forward(server, client, FromTarget); finished <- struct{}{} }()
	<-finished

	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, client)
	delete(p.connections, server)
	p.changed.Broadcast()
}

func (p *Proxy) forward(from, to net.Conn, direction Direction) {
	buffer := make([]byte, 64<<10)
	var condition Condition
	for {
		length, readError := from.Read(buffer[:cmp.Or(condition.ChunkSize, len(buffer))])
		// The end of the stream is held back too: a partitioned peer does not learn that the other side closed.
		condition = p.waitUntilUnblocked(from, to, direction, buffer[:length])
		time.Sleep(condition.Delay)
		p.byteCounts[direction].Add(int64(length))
		if _, err := to.Write(buffer[:length]); err != nil || readError != nil {
			return
		}
	}
}

func (p *Proxy) waitUntilUnblocked(from, to net.Conn, direction Direction, content []byte) Condition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isOpen := p.connections[from]; isOpen && p.marker != nil && bytes.Contains(content, p.marker) {
		p.connections[from], p.connections[to] = true, true
	}
	for {
		condition := p.conditions[direction]
		isMarked, isOpen := p.connections[from]
		isBlocked := condition.Blocked || (condition.BlocksMarked && isMarked) || len(content) > cmp.Or(condition.MaxReadSize, len(content))
		if !isOpen || !isBlocked {
			return condition
		}
		p.changed.Wait()
	}
}
