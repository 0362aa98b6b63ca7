package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/store/statemachine"
)

func TestCompareHashesReportsMismatchesAndUncheckedMembers(t *testing.T) {
	first, second := ReplicaHash{Address: "a", Hash: statemachine.Hash{Digest: 1}}, ReplicaHash{Address: "b", Hash: statemachine.Hash{Digest: 1}}
	require.NoError(t, compareHashes([]ReplicaHash{first, second}))
	err := compareHashes([]ReplicaHash{first, second, {Address: "c", Hash: statemachine.Hash{Digest: 2}}})
	require.ErrorContains(t, err, "the replicas differ")
	require.ErrorContains(t, err, "[c]")
	require.ErrorContains(t, compareHashes([]ReplicaHash{first, {Address: "c", Error: "unreachable"}}), "member c was not checked")
}

func TestMemberWithoutAnSQLAddressIsNotDialed(t *testing.T) {
	hashes := collectHashes([]consensus.MemberStatus{{Member: consensus.Member{PeerAddress: "peer"}}}, func(address string) (statemachine.Hash, error) {
		t.Errorf("fetchHash was called with address %q", address)
		return statemachine.Hash{}, nil
	})
	require.ErrorContains(t, compareHashes(hashes), "member peer was not checked")
}
