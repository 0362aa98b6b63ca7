package harness

import (
	"bytes"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxChunksInTransit bounds the reads that one direction of a connection holds back.
const maxChunksInTransit = 1024

// delayLinks routes the connections between the nodes through relays that add roundTrip. It precedes the start of the nodes.
// Unlike the proxy of the fault tests, a relay keeps reading while it waits, so it limits no bandwidth.
func (t *TransloadTarget) delayLinks(roundTrip time.Duration) error {
	for index := 0; roundTrip > 0 && index < len(t.Cluster.Nodes); index++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		peerAddress := t.Cluster.GetPeerAddress(index)
		t.relays = append(t.relays, listener)
		for _, node := range t.Cluster.Nodes {
			node.Arguments = append(node.Arguments, "--peer-route", peerAddress+"="+listener.Addr().String())
		}
		go serveRelay(listener, peerAddress, roundTrip/2)
	}
	return nil
}

func serveRelay(listener net.Listener, targetAddress string, delay time.Duration) {
	for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
		server, err := net.Dial("tcp", targetAddress)
		if err != nil {
			client.Close()
			continue
		}
		go copyWithDelay(client, server, delay)
		go copyWithDelay(server, client, delay)
	}
}

// delayedChunk is one read, or the end of its connection if data is nil.
type delayedChunk struct {
	data    []byte
	dueTime time.Time
	output  chan<- []byte
}

// getDelayQueue returns the queue of all relays, whose delays are equal. One goroutine serves it, because each sleeping one holds a processor.
var getDelayQueue = sync.OnceValue(func() chan<- delayedChunk {
	queue := make(chan delayedChunk, 16*maxChunksInTransit)
	go func() {
		for next := range queue {
			// The timers of an idle Go process round up to a millisecond.
			for remaining := time.Until(next.dueTime); remaining > 0; remaining = time.Until(next.dueTime) {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(remaining.Nanoseconds())), nil) // The loop continues after a signal.
			}
			next.output <- next.data
		}
	}()
	return queue
})

func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	// inTransit keeps output from filling, so a stalled connection does not block the queue.
	output, inTransit := make(chan []byte, maxChunksInTransit+1), make(chan struct{}, maxChunksInTransit)
	go func() {
		defer destination.Close()
		for data := <-output; data != nil; data = <-output {
			if _, err := destination.Write(data); err != nil {
				source.Close()
			}
			<-inTransit
		}
	}()
	buffer := make([]byte, 256<<10)
	for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
		inTransit <- struct{}{}
		getDelayQueue() <- delayedChunk{bytes.Clone(buffer[:count]), time.Now().Add(delay), output}
	}
	getDelayQueue() <- delayedChunk{nil, time.Now().Add(delay), output}
}
