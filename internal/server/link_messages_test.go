package server

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/transport"
	"github.com/transload/transload/internal/txn"
)

// The messages have every field of release 637b8e9, whose encoder has written the two constants.
const (
	releasedRequestHex  = "5f04444f203f017301feffffffffffffffff0301fc0901013704414e53490164080101640176016801045649455701640176"
	releasedResponseHex = "d50405fcbd040169053430303031016d017301feffffffffffffffff0306010701680608010164017601016e0174016f0170016409080a0bfc1518fc0901"
)

var (
	releasedBinding = engine.Binding{Collation: 8, ViewNames: []ddl.Name{{Database: "d", Name: "v"}}}
	releasedRequest = request{
		text: "DO ?", isPrepared: true, beginsTransaction: true, parameters: []wire.Value{wire.NewValue(wire.TypeInt64, []byte("7"))},
		counters: engine.Counters{LastInsertID: 1, RowCount: -1, FoundRows: 3}, state: []byte("s"), preparation: &engine.Preparation{SQLMode: "ANSI", Database: "d"},
		binding: releasedBinding, history: []byte("h"), usedObjects: []catalog.ObjectKey{catalog.NewObjectKey(catalog.ObjectView, "d", "v")}, reportsUsedObjects: true,
	}
	releasedResponse = response{
		remoteState: remoteState{isPinned: true, holdsLocks: true, hasKeptReadOnlyTransaction: true}, isFatal: true,
		result: engine.Result{AffectedRows: 4, LastInsertID: 5, Info: "i"}, counters: releasedRequest.counters,
		failure: sqlerror.Error{Number: 1213, SQLState: "40001", Message: "m"}, state: []byte("s"), history: []byte("h"),
		snapshot: &txn.SharedSnapshot{Index: 6, ChangedTableIDs: []uint32{7}},
		description: &description{binding: releasedBinding, parameterTypes: []wire.Type{wire.TypeInt64}, fields: []*wire.Field{
			{Name: "n", Table: "t", OrgName: "o", OrgTable: "p", Database: "d", Type: wire.TypeVarChar, Charset: 8, ColumnLength: 9, Decimals: 10, Flags: 11},
		}},
	}
)

func TestLinkMessagesKeepTheirReleasedEncoding(t *testing.T) {
	require.Equal(t, releasedRequestHex, hex.EncodeToString(releasedRequest.append(nil)))
	require.Equal(t, releasedResponseHex, hex.EncodeToString(releasedResponse.append(nil)))
}

func TestLinkMessagesSurviveEncoding(t *testing.T) {
	laterRequest, laterResponse := releasedRequest, releasedResponse
	laterRequest.commitID = logentry.CommitID{Term: 1, StartIndex: 2, Series: 3, Sequence: 4}
	require.True(t, bytes.HasPrefix(laterRequest.append(nil)[1:], releasedRequest.append(nil)[1:]), "an earlier release ignores only trailing fields")
	for _, expected := range []request{releasedRequest, laterRequest} {
		actual, err := decodeRequest(expected.append(nil))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	laterResponse.description, laterResponse.hasNoCommit, laterResponse.trackedGTIDs = nil, true, "g"
	laterResponse.cost = engine.StatementCost{ExaminedRowCount: 1, LockWaitDuration: 2}
	for _, expected := range []response{releasedResponse, laterResponse} {
		actual, err := decodeResponse(expected.append(nil))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestReadLockErrorsCrossTheLinkAsCodes(t *testing.T) {
	for sent, expected := range map[error]error{
		txn.ErrLockNotAvailable: txn.ErrLockNotAvailable,
		txn.ErrDeadlock:         txn.ErrDeadlock,
		fmt.Errorf("lock a table: %w", txn.ErrLockWaitTimeout): txn.ErrLockWaitTimeout,
		txn.ErrLeaderChanged: consensus.ErrNotLeader,
	} {
		require.Equal(t, expected, decodeReadLockError(transport.RemoteError(encodeReadLockError(sent).Error())), sent)
	}
}
