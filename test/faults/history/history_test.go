package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/workload"
)

const (
	acknowledged = workload.Acknowledged
	rejected     = workload.Rejected
	unknown      = workload.Unknown
)

func TestCheckLinearizable(t *testing.T) {
	check := func(writeOutcome workload.Outcome, valueRead int64) error {
		return CheckLinearizable([]RegisterOperation{
			{Action: Write, Value: 1, Outcome: writeOutcome, Start: 1, End: 2},
			{Action: Read, Value: valueRead, Outcome: acknowledged, Start: 3, End: 4},
		})
	}
	require.NoError(t, check(acknowledged, 1))
	require.NoError(t, check(unknown, 0))
	require.NoError(t, check(unknown, 1))
	require.Error(t, check(acknowledged, 0), "stale read")
	require.Error(t, check(rejected, 1), "read of a refused write")
	require.Error(t, CheckLinearizable([]RegisterOperation{
		{Action: CompareAndSwap, Value: 1, Swapped: true, Outcome: acknowledged, Start: 1, End: 4},
		{Action: CompareAndSwap, Value: 2, Swapped: true, Outcome: acknowledged, Start: 2, End: 3},
	}), "two swaps of one value")
}

func TestCheckStrictSerializable(t *testing.T) {
	type lists = map[int][]int64
	write := ListTransaction{ID: 1, Reads: lists{0: nil, 1: nil}, Outcome: acknowledged, Start: 1, End: 4}
	read := func(start time.Duration, reads lists) ListTransaction {
		return ListTransaction{ID: 2, ReadOnly: true, Reads: reads, Outcome: acknowledged, Start: start, End: start + 1}
	}
	rejectedWrite := write
	rejectedWrite.Outcome = rejected
	applied := lists{0: {1}, 1: {1}}

	require.NoError(t, CheckStrictSerializable([]ListTransaction{write, read(2, lists{0: nil, 1: nil})}, applied))
	require.NoError(t, CheckStrictSerializable([]ListTransaction{write, read(5, applied)}, applied))
	for name, testCase := range map[string]struct {
		transactions    []ListTransaction
		finalLists      lists
		expectedMessage string
	}{
		"stale read":     {[]ListTransaction{write, read(5, lists{0: nil})}, applied, "cycle"},
		"read skew":      {[]ListTransaction{write, read(2, lists{0: {1}, 1: nil})}, applied, "cycle"},
		"partial write":  {[]ListTransaction{write}, lists{0: {1}}, "lost the append"},
		"repeated write": {[]ListTransaction{write}, lists{0: {1, 1}, 1: {1}}, "expected 2 appends"},
		"refused write":  {[]ListTransaction{rejectedWrite}, applied, "refused"},
		"dirty read":     {[]ListTransaction{rejectedWrite, read(2, applied)}, lists{}, "never had"},
		"unknown writer": {nil, applied, "no client"},
	} {
		require.ErrorContains(t, CheckStrictSerializable(testCase.transactions, testCase.finalLists), testCase.expectedMessage, name)
	}
}

func TestCheckPrefixes(t *testing.T) {
	const uuid = "3e11fa47-71ca-11e1-9e33-c80aa9429562"
	commits := []SourceCommit{{uuid + ":1", 0}, {uuid + ":2", 11}, {uuid + ":3", 10}}
	ledger := workload.History{{ID: 10, Address: "source"}, {ID: 11, Address: "source"}, {ID: 12, Address: "node"}}
	check := func(intervals string, ids ...int64) error {
		return CheckPrefixes([]Sample{{GTIDSet: uuid + intervals, TransactionIDs: ids}}, commits, "source", ledger)
	}
	require.NoError(t, check(":1-2", 11))
	require.NoError(t, check(":1-3", 10, 11, 12))
	require.ErrorContains(t, check(":1-2"), "visible is false")
	require.ErrorContains(t, check(":1", 11), "visible is true")
	require.ErrorContains(t, check(":1:3", 10), "not the earlier")
	require.ErrorContains(t, check(":1-2", 11, 12), "the cluster accepted")
}

func TestCheckSingleWriter(t *testing.T) {
	record := func(address string, second int64) workload.Record {
		return workload.Record{Address: address, Outcome: acknowledged, Start: time.Unix(second, 0), End: time.Unix(second+1, 0)}
	}
	isNode := func(address string) bool { return address == "node" }
	require.NoError(t, CheckSingleWriter(workload.History{record("source", 0), record("node", 2)}, isNode))
	require.Error(t, CheckSingleWriter(workload.History{record("node", 0), record("source", 2)}, isNode))
}

func TestCheckGeneratedIDs(t *testing.T) {
	require.NoError(t, CheckGeneratedIDs([]GeneratedID{{1, 10}, {2, 11}, {1, 10}}))
	require.ErrorContains(t, CheckGeneratedIDs([]GeneratedID{{1, 10}, {1, 11}}), "was reused")
	require.ErrorContains(t, CheckGeneratedIDs([]GeneratedID{{1, 10}, {2, 10}}), "has both")
}

func TestCheckRecency(t *testing.T) {
	newSample := func(address string, isLinearizable bool, second int64, ids ...int64) Sample {
		return Sample{Address: address, IsLinearizable: isLinearizable, Start: time.Unix(second, 0), End: time.Unix(second+1, 0), TransactionIDs: ids}
	}
	ledger := workload.History{
		{ID: 1, Address: "source", Outcome: acknowledged, End: time.Unix(0, 0)}, {ID: 2, Address: "a", Outcome: acknowledged, End: time.Unix(10, 0)},
	}
	check := func(samples ...Sample) error { return CheckRecency(samples, "source", ledger) }
	require.NoError(t, check(newSample("a", true, 2), newSample("a", false, 4, 1), newSample("b", false, 12), newSample("b", true, 14, 1, 2)))
	require.ErrorContains(t, check(newSample("a", false, 2, 1), newSample("a", false, 4)), "went back")
	require.ErrorContains(t, check(newSample("a", false, 2, 1), newSample("b", true, 4)), "went back")
	require.ErrorContains(t, check(newSample("a", false, 2, 1), newSample("b", false, 2, 2)), "diverge")
	require.ErrorContains(t, check(newSample("b", true, 12, 1)), "had acknowledged")
}
