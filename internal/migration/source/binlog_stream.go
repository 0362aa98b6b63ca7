package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	// streamReadTimeout is long because a source sends nothing while it searches its binlog files.
	streamReadTimeout = 30 * time.Second
	// StreamPartSize is the size of rows above which a transaction is read in parts.
	StreamPartSize = 4 << 20
)

// ErrWithheld means that a BinlogStream is idle although the source has committed more. MySQL 5.7 and early 8.0 releases miss
// a commit that coincides with a heartbeat, and send it only with the next one. A new stream gets it.
var ErrWithheld = fmt.Errorf("the source has not sent all of its binlog; %w", ErrRetry)

// BinlogStream reads the transactions that the source committed after a GTID set, in commit order.
type BinlogStream struct {
	beforeWait func()
	conn       *Conn
	reader     transactionReader
	stop       func() bool
}

// OpenBinlogStream requests every transaction that is not in position. The stream ends with ctx.
func OpenBinlogStream(ctx context.Context, config Config, gtidSet gtid.Set) (*BinlogStream, error) {
	linkRate, err := getLinkRate(ctx, config)
	if err != nil {
		return nil, err
	}
	isCompressed, err := selectCompression(ctx, config, linkRate < streamCompressionThreshold || getUsage(config).link.prefersCompression())
	if err != nil {
		return nil, err
	}
	return openBinlogStream(ctx, config, gtidSet, isCompressed)
}

func openBinlogStream(ctx context.Context, config Config, gtidSet gtid.Set, isCompressed bool) (*BinlogStream, error) {
	stream, err := requestBinlog(ctx, config, binlog.DumpRequest{GTIDSet: &gtidSet}, isCompressed)
	if err != nil {
		return nil, err
	}
	reader := binlog.NewReader(stream.newPacketReader(), StreamPartSize)
	if feed, isConverted := stream.reader.(*domainFeed); isConverted {
		feed.Reader = reader
	} else {
		stream.reader = reader
	}
	return stream, nil
}

func (s *BinlogStream) newPacketReader() *binlog.PacketReader {
	return binlog.NewPacketReader(streamSocket{s, s.conn.client.Conn.Conn})
}

// requestBinlog returns a stream without a binlog.Reader.
func requestBinlog(ctx context.Context, config Config, request binlog.DumpRequest, isCompressed bool) (*BinlogStream, error) {
	conn, err := connect(ctx, config, isCompressed)
	if err != nil {
		return nil, err
	}
	// The checksum variables declare that checksums are understood. NONE affects only the first,
	// artificial event, which precedes the format description.
	err = conn.Execute(ctx, fmt.Sprintf("SET @master_binlog_checksum = 'NONE', @source_binlog_checksum = 'NONE', "+
		"@master_heartbeat_period = %d, @source_heartbeat_period = %[1]d", conn.profile.HeartbeatPeriod.Nanoseconds()))
	stream := &BinlogStream{conn: conn}
	if err == nil && request.GTIDSet != nil && conn.profile.HasGTIDDomains {
		request, stream.reader, err = conn.prepareDomainRequest(ctx, *request.GTIDSet)
	}
	if err == nil {
		// A source ends the older of two streams with one server ID, and a random ID avoids those in use.
		request.ServerID = 1<<31 | rand.Uint32()
		conn.client.ResetSequence()
		err = conn.client.WritePacket(request.AppendCommand(make([]byte, 4)))
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	stream.stop = context.AfterFunc(ctx, conn.Close)
	return stream, nil
}

// SetBeforeWait sets a function that Next calls each time that it has used up the received bytes.
func (s *BinlogStream) SetBeforeWait(beforeWait func()) { s.beforeWait = beforeWait }

// Next returns the next transaction, part of a transaction, or heartbeat. Every error is final.
// IsTransient and GetErrorNumber apply to it.
func (s *BinlogStream) Next() (*binlog.Transaction, error) {
	transaction, err := s.reader.Next()
	if serverError, ok := errors.AsType[*binlog.ServerError](err); ok {
		err = &mysql.MyError{Code: serverError.Number, State: serverError.SQLState, Message: serverError.Message}
	}
	if err != nil {
		return nil, fmt.Errorf("read the source's binlog: %w", err)
	}
	return transaction, nil
}

// FileDigest is binlog.Reader.FileDigest.
func (s *BinlogStream) FileDigest() uint64 { return s.reader.FileDigest() }

// ServerVersion returns the source's version as versioned comments write it, such as 80402.
func (s *BinlogStream) ServerVersion() int { return s.conn.Profile().SQLVersion }

// Close ends the stream. It may be called during Next.
func (s *BinlogStream) Close() {
	s.stop()
	s.conn.Close()
}

// streamSocket detects a dead source by the absence of heartbeats.
type streamSocket struct {
	stream *BinlogStream
	socket net.Conn
}

func (s streamSocket) Read(buffer []byte) (int, error) {
	if s.stream.beforeWait != nil {
		s.stream.beforeWait()
	}
	if err := s.socket.SetReadDeadline(time.Now().Add(streamReadTimeout)); err != nil {
		return 0, io.ErrUnexpectedEOF
	}
	return s.socket.Read(buffer)
}
