//go:build plantedbugs

package faults

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/proxy"
)

// mutation replaces the only occurrence of original in a source file, for one build. An empty original adds the file.
type mutation struct{ path, original, replacement string }

// writeOverlay returns the flag that makes the go command apply mutations.
func writeOverlay(t *testing.T, mutations ...mutation) string {
	replacements := map[string]string{}
	for _, mutation := range mutations {
		path, err := filepath.Abs(filepath.Join("..", "..", mutation.path))
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		if mutation.original != "" {
			require.NoError(t, err)
		}
		require.Equal(t, 1, strings.Count(string(content), mutation.original), "occurrences of %q in %s", mutation.original, path)
		replacements[path] = filepath.Join(t.TempDir(), filepath.Base(path))
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(content), mutation.original, mutation.replacement, 1)), 0o600))
	}
	encoded, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, encoded, 0o600))
	return "-overlay=" + overlayPath
}

// useMutatedBinary makes the clusters of t run a binary with mutations.
func useMutatedBinary(t *testing.T, mutations ...mutation) {
	path := filepath.Join(t.TempDir(), "transload")
	require.NoError(t, clustertest.BuildBinary(path, writeOverlay(t, mutations...)))
	t.Setenv(clustertest.BinaryVariable, path)
}

func requireTestFails(t *testing.T, packagePath, testName string, mutations ...mutation) {
	output, err := exec.Command("go", "test", writeOverlay(t, mutations...), "-run", "^"+testName+"$", "../../"+packagePath).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "--- FAIL: "+testName)
}

func selectFault(name string) faultSet {
	isOther := func(fault fault) bool { return fault.name != name }
	return faultSet{faults: slices.DeleteFunc(slices.Clone(allFaults), isOther), corruptionFaults: slices.DeleteFunc(slices.Clone(corruptionFaults), isOther)}
}

func requireViolation(t *testing.T, expectedPattern, faultName string) {
	requireViolationUnder(t, expectedPattern, selectFault(faultName))
}

func requireViolationUnder(t *testing.T, expectedPattern string, faults faultSet) {
	err := runTakeover(t, 1, faults, startUpstreamSource(t))
	require.Error(t, err)
	t.Logf("caught: %.600s", err)
	require.Regexp(t, expectedPattern, err.Error())
}

func TestPlantedAcknowledgementBeforeSync(t *testing.T) {
	for _, testName := range []string{"TestWriteIsNotAcknowledgedBeforeAMajorityHasSyncedIt", "TestLoneMemberSurvivesPowerLoss"} {
		requireTestFails(t, "internal/consensus", testName, mutation{"internal/consensus/logstore/log.go", "l.active.file.SyncData()", "error(nil)"})
	}
}

func TestPlantedGTIDSetStoredApartFromRows(t *testing.T) {
	requireTestFails(t, "internal/store/statemachine", "TestCrashAtEveryStepOfApplyAndIngestLeavesAPrefixOfTheLog",
		mutation{"internal/store/statemachine/stored_gtid_set.go", "after.sourceGTIDSet.AppendBinary(nil)", "after.sourceGTIDSet.Subtract(t.GTIDs).AppendBinary(nil)"})
}

func TestPlantedReceiptLookupBeforeTheNextTerm(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/server/commit_outcome.go", "var lookupErr error", `
		stale := s.config.Pipeline.Machine().View()
		defer stale.Close()
		receipt, lookupErr := stale.FindReceipt(id)
		if receipt == nil {
			return nil, lookupErr
		}`})
	requireTestFails(t, "test/outcomes", "TestOutcomesOfLeaderKillsUnderLoad")
}

func TestPlantedGTIDSetPublishedApartFromRows(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/store/statemachine/apply.go", "m.publish(a.state)", `
		lagging := *a.state
		lagging.sourceGTIDSet = before.sourceGTIDSet
		m.publish(&lagging)
		for range 3_000_000 {
			_ = m.State()
		}
		m.publish(a.state)`})
	requireViolation(t, "visible is true, but in the set is false", "slow links")
}

func TestPlantedResumeFromReadPosition(t *testing.T) {
	// Each leader records what it has read in a file that all nodes share, and the next one starts after that.
	const readPath = `os.Getenv("TRANSLOAD_FAILPOINT_DIRECTORY") + "/read"`
	useMutatedBinary(t,
		mutation{"internal/migration/stream/follower.go", "openAdaptiveStream(streamContext, &f.options, server, gtidSet)",
			"openAdaptiveStream(streamContext, &f.options, server, gtidSet.Union(loadReadPosition()))"},
		mutation{"internal/migration/stream/resolver.go", "if failpoint.Enabled {", "if saveReadPosition(transaction.GTID); failpoint.Enabled {"},
		mutation{"internal/migration/stream/read_position.go", "", `package stream
			import (
			"os"
			"github.com/transload/transload/internal/mysql/gtid"
			)
			func saveReadPosition(id gtid.GTID) {
				file, _ := os.OpenFile(` + readPath + `, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
				file.WriteString(id.String() + ",")
				file.Close()
			}
			func loadReadPosition() gtid.Set {
				content, _ := os.ReadFile(` + readPath + `)
				set, _ := gtid.Parse(string(content[:max(len(content), 1)-1]))
				return set
			}
			`})
	// A partition triggers the bug only if it deposes the leader and loses the entries that it has appended meanwhile.
	deposeLeader := func(i injection, ctx context.Context, _ []int) error {
		leaderIndex, err := i.waitUntilWhole(ctx)
		if err != nil {
			return err
		}
		// A load would wait for the skipped transactions until the run's timeout, and show no row.
		if status, err := admin.GetStatus.Call(ctx, i.Admin(), admin.Empty{}); err != nil || status.Migration.Phase == migration.PhaseLoading {
			return err
		}
		leader := []int{leaderIndex}
		i.setBoundaryCondition(leader, blocked)
		defer i.setBoundaryCondition(leader, proxy.Condition{})
		defer i.dropConnections(leader)
		return poll.WaitUntil(ctx, func() error {
			status, err := admin.GetStatus.CallNode(ctx, i.Nodes[i.listOtherNodes(leader)[0]].Endpoint, admin.Empty{})
			if err == nil && (status.Leader == "" || status.Leader == i.Nodes[leaderIndex].Address) {
				return errors.New("no other node leads")
			}
			return err
		})
	}
	requireViolationUnder(t, "migration has stopped|is missing|not the earlier|never existed", faultSet{faults: []fault{{"depose the leader", 1, deposeLeader}}})
}

func TestPlantedReadWithoutReadIndex(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/store/commit/pipeline.go", "err := p.log.ReadIndexWithProof(ctx, proof)", "err := p.log.ConfirmCaughtUp(ctx)"})
	requireViolation(t, "(?s)not linearizable.*dependency cycle", "partition two")
}

func TestPlantedOldDiskVotes(t *testing.T) {
	require.ErrorContains(t, checkDecidingOldDisk(t, injection.restoreDecidingOldDisk, "--trust-disk", "--single-machine"), "is missing, but")
}

func TestPlantedLocalReadBeforeCatchingUp(t *testing.T) {
	skipsCheck := mutation{"internal/store/commit/pipeline.go", "err := p.log.ConfirmCaughtUp(ctx)", "err := error(nil)"}
	requireTestFails(t, "internal/store/commit", "TestLocalViewFailsUntilTheNodeHasCaughtUp", skipsCheck)
	// The confirmation of the login would also delay the read until the node has caught up.
	useMutatedBinary(t, skipsCheck,
		mutation{"internal/server/login_confirmation.go", "server := c.server\n\tif c.unconfirmedAccount == nil {", "server := c.server\n\tif true {"})
	requireViolation(t, "went back", "old disk while cut off")
}

func TestPlantedCounterLostAtLeaderChange(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/store/commit/counter.go", "CounterAdvance{ID: id, Value: value}", "CounterAdvance{ID: id, Value: value / 2}"})
	requireViolation(t, "AUTO_INCREMENT id \\d+ was reused", "kill")
}

func TestPlantedMissedDuplicateKey(t *testing.T) {
	// Each leader misses one duplicate in 256, beginning with its first, so that every run has some.
	useMutatedBinary(t,
		mutation{"internal/txn/write.go", "if !bytes.Equal(cursor.primaryKey, w.oldKey) {", "if !bytes.Equal(cursor.primaryKey, w.oldKey) && duplicateCount.Add(1)%256 != 1 {"},
		mutation{"internal/txn/duplicate_count.go", "", "package txn\nimport \"sync/atomic\"\nvar duplicateCount atomic.Int64\n"})
	requireViolation(t, `has name \d+ twice|table claims: register \d+ is not linearizable`, "kill")
}

func TestPlantedStaleReadOnTheEventLoop(t *testing.T) {
	for name, planted := range map[string]mutation{
		"no confirmation":        {"internal/consensus/pending_read.go", "pendingRead.batch, pendingRead.err = c.getOpenBatch();", ""},
		"timeout counts as done": {"internal/consensus/pending_read.go", "t.isRequested && t.IsDone() &&", "t.isRequested &&"},
	} {
		t.Run(name, func(t *testing.T) {
			useMutatedBinary(t, planted)
			require.ErrorContains(t, checkPointReads(t), "stale read")
		})
	}
}

func TestPlantedPendingReadJoinsAnEarlierProbe(t *testing.T) {
	requireTestFails(t, "internal/consensus", "TestPendingReadNeedsResponsesToALaterProbe", mutation{"internal/consensus/pending_read.go",
		"pendingRead.batch, pendingRead.err = c.getOpenBatch();", "len(c.probed) > 0 { pendingRead.batch = c.probed[0] } else { pendingRead.batch, pendingRead.err = c.getOpenBatch() }; if"})
}

func TestPlantedReadBeforeTheApply(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/consensus/read.go", "return batch.index <= appliedIndex }", "return batch.index <= appliedIndex+1 }"})
	requireViolation(t, `stale read on \S+: counter`, "kill")
}

func TestPlantedMutexIgnoresItsPredecessor(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/txn/predecessor.go", "t.dependency = commit.SelectLater(t.dependency, t.scope.predecessor.future)", ""})
	requireViolation(t, `list [345]\d{3} (never had|lost)`, "kill")
}

func TestPlantedSpilledTransactionIsPartial(t *testing.T) {
	// The suite's large transactions exceed the size of a log entry.
	t.Run("log entry", func(t *testing.T) {
		requireTestFails(t, "internal/txn", "TestSpilledTransactionThatFitsALogEntryKeepsEveryRow",
			mutation{"internal/txn/change_memory.go", "append(transaction.Rows, rows...)", "append(transaction.Rows, rows[1:]...)"})
	})
	t.Run("sstables", func(t *testing.T) {
		useMutatedBinary(t, mutation{"internal/store/commit/large.go", "errors.Join(err, f.resolver.WriteIndexChanges(f.sorter, table, row))", "err"})
		requireViolation(t, "(?s)table blocks: register 0 is not linearizable.*Value:-1 ", "slow links")
	})
}

func TestPlantedOldDisksCountEachOther(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/consensus/old_disk.go", "case len(polled.awaitedMembers) > 0:", "case false:"})
	require.ErrorContains(t, checkDecidingOldDisk(t, injection.restoreTwoDecidingOldDisks), "is missing, but")
}

func TestPlantedCorruptionIsNotRepaired(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/node/repair.go", "return n.isServer && ", "return false && "})
	requireViolation(t, "(?is)exited.*(corrupt|checksum)", "flip bytes being written")
}

func TestPlantedEventRunIsRecordedApartFromItsCommit(t *testing.T) {
	const original = "err := s.executor.RunEvent(ctx, event, deleteRecord, endsWithCommit)"
	crashDuringRuns := func(i injection, ctx context.Context, victims []int) error {
		const firstCommitDelay = 3 * time.Second // A new leader needs it to bring a run past its commit.
		return errors.Join(poll.Sleep(ctx, firstCommitDelay), i.crash(ctx, victims))
	}
	for name, planted := range map[string]struct{ replacement, expectedPattern string }{
		"after":  {"err := s.executor.RunEvent(ctx, event, nil, endsWithCommit)", `event \d+ repeated a run`},
		"before": {"_ = s.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{{Name: name}}})\n" + original, `event \d+ lacks \d+ runs`},
	} {
		t.Run(name, func(t *testing.T) {
			useMutatedBinary(t, mutation{"internal/sql/events/scheduler.go", original, planted.replacement})
			requireViolationUnder(t, planted.expectedPattern, faultSet{faults: []fault{{"kill all during runs", nodeCount, crashDuringRuns}}})
		})
	}
}
