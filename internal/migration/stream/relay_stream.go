package stream

import (
	"encoding/gob"
	"errors"
	"io"
	"slices"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

// relayStream is the transactionStream of segments of the relay log. It ends with source.ErrEndOfReceived.
type relayStream struct {
	machine       *statemachine.Machine
	serverVersion int
	// segments are unread. chunks has the rest of a copy, or is nil, and decoded precedes both.
	segments []relaySegment
	chunks   *gob.Decoder
	decoded  []*binlog.Transaction
	// reached has the applied and the returned transactions.
	reached gtid.Set
}

func (s *relayStream) Next() (*binlog.Transaction, error) {
	for {
		for len(s.decoded) == 0 {
			encoded, err := s.readEncodedTransactions()
			if err != nil {
				return nil, err
			}
			if s.decoded, err = binlog.DecodeTransactions(encoded); err != nil {
				return nil, err
			}
		}
		next := s.decoded[0]
		s.decoded[0], s.decoded = nil, s.decoded[1:]
		if s.reached.Contains(next.GTID) {
			continue // The segments of successive connections may overlap.
		}
		if first, rest := splitFirstPart(next, source.StreamPartSize); rest != nil {
			next, s.decoded = first, slices.Insert(s.decoded, 0, rest)
		}
		if !next.HasMore {
			for id := range next.ScanGTIDs {
				s.reached.Add(id)
			}
		}
		return next, nil
	}
}

func (s *relayStream) readEncodedTransactions() (encoded []byte, err error) {
	for {
		if s.chunks != nil {
			if err := s.chunks.Decode(&encoded); !errors.Is(err, io.EOF) {
				return encoded, err
			}
			s.chunks = nil
		}
		if len(s.segments) == 0 {
			return nil, source.ErrEndOfReceived
		}
		segment := s.segments[0]
		if s.segments = s.segments[1:]; segment.ChunkCount == 0 {
			return segment.Transactions, nil
		}
		s.chunks = gob.NewDecoder(&relayChunkReader{machine: s.machine, count: segment.ChunkCount})
	}
}

// SetBeforeWait does nothing, because Next never waits for the source.
func (s *relayStream) SetBeforeWait(func()) {}

func (s *relayStream) ServerVersion() int { return s.serverVersion }

func (s *relayStream) Close() {}
