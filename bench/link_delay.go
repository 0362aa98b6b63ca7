package main

import (
	"bytes"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// maxChunksInTransit bounds the reads that one direction of a connection holds back.
const maxChunksInTransit = 1024

// delayLinks routes the connections between the nodes through relays that add roundTrip. It precedes the start of the nodes.
// Unlike the proxy of the fault tests, a relay keeps reading while it waits, so it limits no bandwidth.
func (t *transloadTarget) delayLinks(roundTrip time.Duration) error {
	for index := 0; roundTrip > 0 && index < len(t.cluster.Nodes); index++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		peerAddress := t.cluster.GetPeerAddress(index)
		t.relays = append(t.relays, listener)
		for _, node := range t.cluster.Nodes {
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

func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, maxChunksInTransit)
	go func() {
		defer destination.Close()
		for next := range chunks {
			// The timers of an idle Go process round up to a millisecond.
			for remaining := time.Until(next.dueTime); remaining > 0; remaining = time.Until(next.dueTime) {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(remaining.Nanoseconds())), nil) // The loop continues after a signal.
			}
			if _, err := destination.Write(next.data); err != nil {
				source.Close()
			}
		}
	}()
	defer close(chunks)
	buffer := make([]byte, 256<<10)
	for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
		chunks <- chunk{bytes.Clone(buffer[:count]), time.Now().Add(delay)}
	}
}
