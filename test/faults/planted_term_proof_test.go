//go:build plantedbugs

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const termProofPath = "internal/consensus/term_proof.go"

func TestPlantedForwardedReadWithoutAQuorum(t *testing.T) {
	for name, planted := range map[string]mutation{
		"two of five voters count as a quorum": {termProofPath, "voter.ID == s.leaderID || voter.ID == memberID", "true"},
		"the follower does not wait":           {"internal/server/remote_session.go", "confirmation.Wait(remote.link.ctx)", "func(any) error { return nil }(confirmation)"},
	} {
		t.Run(name, func(t *testing.T) {
			useMutatedBinary(t, planted)
			require.ErrorContains(t, checkForwardedReads(t, 5), "is not linearizable")
		})
	}
}

func TestPlantedProofOfAnotherTerm(t *testing.T) {
	requireTestFails(t, "internal/consensus", "TestLeaderAcceptsOnlyAProofOfItsTermAndQuorum", mutation{termProofPath, "proof.Term == s.term", "proof.Term >= s.term"})
	requireTestFails(t, "internal/consensus", "TestSenderConfirmsOnlyTheTermOfItsProof", mutation{termProofPath, "batch.term == term", "batch.term >= term"})
}

func TestPlantedProofOutlastsALockWait(t *testing.T) {
	requireTestFails(t, "internal/txn", "TestTermProofConfirmsUntilALockWait", mutation{"internal/txn/lock.go", "w.scope.session.SetTermProof(commit.TermProof{})", ""})
}

func TestPlantedSharedReadOnAnOutdatedNode(t *testing.T) {
	const testName = "TestReadsOfATransactionOnALaggingFollower"
	for name, planted := range map[string]mutation{
		"every account is exempt":      {"internal/server/follower_read.go", "c.session.isRoot() && c.proxied == nil && !c.server.lacksAnnouncedAccountChange()", "true"},
		"the catalog is not refreshed": {"internal/txn/shared_snapshot.go", "!s.mayLackCommits()", "true"},
	} {
		t.Run(name, func(t *testing.T) {
			useMutatedBinary(t, planted)
			requireTestFails(t, "test/clients", testName)
		})
	}
}
