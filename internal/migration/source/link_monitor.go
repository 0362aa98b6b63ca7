package source

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/transload/transload/internal/base/poll"
)

// Compression costs the source several times as much as sending wide rows, and is fixed when a session starts. So a snapshot has a
// compressed counterpart of each connection, and uses the compressed connections only while its reads wait for the link,
// or while transportCosts finds them faster. See journal/load-network.md.

const (
	linkSampleInterval = 50 * time.Millisecond
	// The share of compressed reads rises while more than targetLinkWaitShare of the reads wait for the link, and falls otherwise.
	targetLinkWaitShare = 0.25
	// shareAdaptationTime is how long the share takes to rise by 1 while all reads wait. A congested link delays the samples.
	shareAdaptationTime = time.Second

	recentReadCount = 32

	stateSending = "Sending to client"
)

// observedSocket sets Conn.isAwaitingBytes and runs Conn.silenceTimer during each read.
type observedSocket struct {
	conn   *Conn
	socket io.Reader
}

func (s observedSocket) Read(buffer []byte) (int, error) {
	s.conn.lastReadTime.Store(time.Now().UnixNano())
	s.conn.isAwaitingBytes.Store(true)
	defer s.conn.isAwaitingBytes.Store(false)
	s.conn.startSilenceTimer()
	defer s.conn.silenceTimer.Stop()
	size, err := s.socket.Read(buffer)
	if cause := s.conn.silenceError.Load(); err != nil && cause != nil {
		return size, *cause
	}
	return size, err
}

// SelectTransport returns c or its compressed connection, which has the same snapshot, for one range of rows.
func (c *Conn) SelectTransport() *Conn {
	if c.compressedConnection != nil && c.usage.link.selectsCompression() {
		return c.compressedConnection
	}
	return c
}

// adjustCompressedShare returns share after an interval in which waitingCount of readCount reads waited for the link.
func adjustCompressedShare(share float64, waitingCount, readCount int, interval time.Duration) float64 {
	if readCount == 0 {
		return share
	}
	excess := (float64(waitingCount)/float64(readCount) - targetLinkWaitShare) / (1 - targetLinkWaitShare)
	return min(max(share+excess*float64(interval)/float64(shareAdaptationTime), 0), 1)
}

// monitorLink adjusts the share of compressed reads until ctx ends. A read waits for the link if this
// process has no bytes of it although the source is not computing any.
func (s *Snapshot) monitorLink(ctx context.Context) {
	connByID := map[string]*Conn{}
	for _, conn := range s.readers {
		connByID[fmt.Sprint(conn.ConnectionID())] = conn
	}
	var sessions [][]string
	for startTime := time.Now(); poll.Sleep(ctx, linkSampleInterval+time.Duration(len(sessions))*sampleIntervalPerSession) == nil; startTime = time.Now() {
		err := s.watcher.useControl(func(control *Conn) (err error) {
			// The end of ctx must not close the shared connection.
			sessions, err = control.Query(context.WithoutCancel(ctx), "SHOW PROCESSLIST")
			return err
		})
		if err != nil {
			return // The failure shows in ConfirmUnchanged.
		}
		waitingCount, readCount := 0, 0
		for _, session := range sessions {
			if conn := connByID[session[idColumn]]; conn != nil && conn.isReceivingRows.Load() {
				readCount++
				if conn.isAwaitingBytes.Load() && (session[stateColumn] == stateSending || session[commandColumn] == stateIdle) {
					waitingCount++
				}
			}
		}
		// A thread that waits for a core also has stateSending. While the application limits the reads, compression would take its share of them.
		if s.usage.throttle.getStatus() != nil {
			waitingCount = 0
		}
		s.usage.link.addSample(waitingCount, readCount, time.Since(startTime))
	}
}

func (l *link) addSample(waitingCount, readCount int, interval time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.compressedShare = adjustCompressedShare(l.compressedShare, waitingCount, readCount, interval)
}

func (l *link) getCompressedShare() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.compressedShare
}

// selectsCompression reports whether the next read is to be compressed.
func (l *link) selectsCompression() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.compressionCredit += max(l.compressedShare, l.costs.getCompressedShare()); l.compressionCredit < 1 {
		return false
	}
	l.compressionCredit--
	return true
}

func (l *link) addRead(tableID uint32, read timedRead, allowsCompression bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.costs.addRead(tableID, read, allowsCompression); read.byteCount >= minimumComparedBytes {
		l.recentShare += (max(l.compressedShare, l.costs.getCompressedShare()) - l.recentShare) / recentReadCount
	}
}

// prefersCompression reports whether most recent reads of rows were to be compressed. The binlog shares their link and the source's cores.
func (l *link) prefersCompression() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recentShare > 0.5
}
