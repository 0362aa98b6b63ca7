package stream

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

type failingStream struct {
	transactionStream
	err error
}

func (s failingStream) Next() (*binlog.Transaction, error) { return nil, s.err }

func TestPartlyReceivedTransactionIsKnown(t *testing.T) {
	id, progress := gtid.GTID{Source: gtid.Source{UUID: [16]byte{7}}, Number: 3}, &Progress{}
	reader := &groupReader{Follower: New(nil, Options{Progress: progress})}
	err := reader.readStream(t.Context(), failingStream{err: &binlog.IncompleteError{GTID: id, Cause: io.ErrUnexpectedEOF}})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Equal(t, id.String(), progress.GetKnownGTIDSet().String())
}
