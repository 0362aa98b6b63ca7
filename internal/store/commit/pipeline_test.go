package commit_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

func getKey(number int) []byte { return fmt.Appendf(rowcodec.IndexPrefix(900), "%03d", number) }

func newSet(number int) *logentry.Transaction {
	return &logentry.Transaction{Writes: []logentry.Write{{Key: getKey(number), Value: []byte("v")}}}
}

func submit(t *testing.T, epoch *commit.Epoch, transaction *logentry.Transaction) *commit.Future {
	t.Helper()
	future, err := epoch.Submit(t.Context(), transaction)
	require.NoError(t, err)
	return future
}

func waitForProposals(t *testing.T, node *committest.Node, count int) {
	t.Helper()
	require.NoError(t, poll.WaitUntil(t.Context(), func() error {
		if actual := node.Log.PendingCount(); actual != count {
			return fmt.Errorf("%d proposals, expected %d", actual, count)
		}
		return nil
	}))
}

func listKeys(t *testing.T, reader storage.Reader, lower, upper []byte, reverse bool) (lines []string) {
	t.Helper()
	iterator, err := storage.OpenIterator(reader, lower, upper, reverse)
	require.NoError(t, err)
	for iterator.Next() {
		lines = append(lines, string(iterator.Key())+"="+string(iterator.Value()))
	}
	require.NoError(t, iterator.Close())
	return lines
}

func TestLocalViewFailsUntilTheNodeHasCaughtUp(t *testing.T) {
	node := committest.Start(t)
	node.Log.IsBehind.Store(true)
	_, err := node.Pipeline.LocalView(t.Context())
	require.ErrorIs(t, err, consensus.ErrBehind)

	node.Log.IsBehind.Store(false)
	node.Log.SetIsolated(true)
	view, err := node.Pipeline.LocalView(t.Context())
	require.NoError(t, err)
	view.Close()
}

func TestReaderEqualsModelOfAllSubmissions(t *testing.T) {
	node := committest.Start(t)
	epoch, random, model := node.WaitForEpoch(t), rand.New(rand.NewPCG(1, 1)), map[string]string{}
	for step := range 3000 {
		if random.IntN(40) == 0 {
			node.Log.SetPaused(random.IntN(2) == 0)
		}
		transaction := &logentry.Transaction{}
		for i := range 1 + random.IntN(1+random.IntN(40)) {
			write := logentry.Write{Key: getKey(random.IntN(200)), Value: fmt.Append(nil, step, i), Delete: random.IntN(3) == 0}
			transaction.Writes = append(transaction.Writes, write)
			if model[string(write.Key)] = string(write.Value); write.Delete {
				delete(model, string(write.Key))
			}
		}
		submit(t, epoch, transaction)

		reader, err := epoch.Reader(t.Context())
		require.NoError(t, err)
		lower, upper, reverse := getKey(random.IntN(200)), getKey(random.IntN(200)), random.IntN(2) == 0
		value, _, err := reader.Get(nil, lower)
		require.NoError(t, err)
		require.Equal(t, model[string(lower)], string(value))
		var expected []string
		for _, key := range slices.Sorted(maps.Keys(model)) {
			if key >= string(lower) && key < string(upper) {
				expected = append(expected, key+"="+model[key])
			}
		}
		if reverse {
			slices.Reverse(expected)
		}
		require.Equal(t, expected, listKeys(t, reader, lower, upper, reverse), "step %d", step)
		reader.Close()
	}
	node.Log.SetPaused(false)
	require.NoError(t, epoch.Barrier(t.Context()))
	view := node.Machine.View()
	defer view.Close()
	require.Len(t, listKeys(t, view, getKey(0), getKey(999), false), len(model))
}

func TestWaitingTransactionsShareAnEntry(t *testing.T) {
	node := committest.Start(t)
	epoch, firstIndex := node.WaitForEpoch(t), node.Machine.State().AppliedIndex
	node.Log.SetDiskSlow(true)
	node.Log.SetPaused(true)
	for number := range 500 {
		submit(t, epoch, newSet(number))
	}
	node.Log.SetPaused(false)
	require.NoError(t, epoch.Barrier(t.Context()))
	require.LessOrEqual(t, node.Machine.State().AppliedIndex-firstIndex, uint64(5))
}

func TestLeaderChangeGivesHonestOutcomesAndDropsPendingState(t *testing.T) {
	node := committest.Start(t)
	epoch := node.WaitForEpoch(t)
	node.Log.SetPaused(true)
	var futures []*commit.Future
	for number := range 8 {
		transaction := newSet(number)
		transaction.Records = []logentry.RecordWrite{{Name: "last", Value: fmt.Append(nil, number)}}
		futures = append(futures, submit(t, epoch, transaction))
		if number < 2 {
			waitForProposals(t, node, number+1)
		}
	}
	reader, err := epoch.Reader(t.Context())
	require.NoError(t, err)
	_, found, err := reader.Get(nil, getKey(5))
	require.NoError(t, err)
	require.True(t, found)
	require.Same(t, futures[5], reader.Dependency())
	reader.Close()

	node.Log.StepDown(1)
	require.ErrorIs(t, futures[0].Wait(t.Context()), commit.ErrOutcomeUnknown)
	for _, future := range futures[1:] {
		require.ErrorIs(t, future.Wait(t.Context()), commit.ErrNotCommitted)
	}
	_, err = node.Pipeline.Epoch()
	require.ErrorIs(t, err, commit.ErrNotLeader)

	node.Log.StartTerm()
	next := node.WaitForEpoch(t)
	_, err = epoch.Submit(t.Context(), newSet(9))
	require.ErrorIs(t, err, commit.ErrNotCommitted)
	require.NotErrorIs(t, err, commit.ErrOutcomeUnknown)
	_, err = epoch.Reader(t.Context())
	require.ErrorIs(t, err, commit.ErrNotLeader)
	require.ErrorIs(t, epoch.Barrier(t.Context()), commit.ErrNotLeader)

	require.Equal(t, "0", string(next.State().Record("last")))
	require.Equal(t, epoch.State().ServerUUID, next.State().ServerUUID)
	reader, err = next.Reader(t.Context())
	require.NoError(t, err)
	defer reader.Close()
	require.Len(t, listKeys(t, reader, getKey(0), getKey(999), false), 1)
}

func TestRefusalWaitsForThePendingStateThatCausedIt(t *testing.T) {
	node := committest.Start(t)
	epoch := node.WaitForEpoch(t)
	claim := &logentry.Transaction{
		Conditions: logentry.Conditions{Records: []logentry.RecordWrite{{Name: "owner"}}},
		Records:    []logentry.RecordWrite{{Name: "owner", Value: []byte("a")}},
	}
	node.Log.SetPaused(true)
	submit(t, epoch, claim)
	result := make(chan error)
	go func(deposed *commit.Epoch) { result <- deposed.Commit(t.Context(), claim) }(epoch)
	epoch = node.ChangeLeader(t)
	require.ErrorIs(t, <-result, commit.ErrNotLeader)

	require.NoError(t, epoch.Commit(t.Context(), claim))
	require.ErrorIs(t, epoch.Commit(t.Context(), claim), statemachine.ErrConditionFailed)
}

func TestSubmitBlocksWhenTooMuchIsPending(t *testing.T) {
	node := committest.Start(t)
	epoch := node.WaitForEpoch(t)
	large := &logentry.Transaction{Writes: []logentry.Write{{Key: getKey(1), Value: make([]byte, 40<<20)}}}
	node.Log.SetPaused(true)
	submit(t, epoch, large)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := epoch.Submit(ctx, large)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, err, commit.ErrNotCommitted)

	epoch = node.ChangeLeader(t)
	large.Writes[0].Value = make([]byte, commit.MaxTransactionSize)
	require.ErrorIs(t, epoch.Commit(t.Context(), large), commit.ErrTooLarge)
	require.NoError(t, epoch.Commit(t.Context(), newSet(1)))
}

func TestTransactionsThatWouldStopEveryMemberAreRefused(t *testing.T) {
	node := committest.Start(t)
	epoch := node.WaitForEpoch(t)
	replicate := func(keys ...[]byte) (logentry.FileReference, error) {
		path := epoch.NewFilePath()
		writer, err := storage.NewTableWriter(path)
		require.NoError(t, err)
		for _, key := range keys {
			require.NoError(t, writer.Set(key, []byte("file")))
		}
		require.NoError(t, writer.Close())
		return epoch.ReplicateFile(t.Context(), writer.DescribeFile())
	}
	_, err := replicate([]byte("\x01position"))
	require.ErrorIs(t, err, commit.ErrInvalid)
	var files []logentry.FileReference
	for _, keys := range [][][]byte{{getKey(1), getKey(5)}, {getKey(6)}, {}, {getKey(5)}} {
		file, err := replicate(keys...)
		require.NoError(t, err)
		files = append(files, file)
	}
	for name, transaction := range map[string]*logentry.Transaction{
		"overlapping files": {Files: files},
		"file over a span":  {Files: files[:1], DeleteSpans: []logentry.Span{{Start: getKey(2), End: getKey(3)}}},
		"files and writes":  {Files: files[:1], Writes: newSet(9).Writes},
		"unknown file":      {Files: []logentry.FileReference{{ID: "unknown"}}},
		"metadata write":    {Writes: []logentry.Write{{Key: []byte("\x01position")}}},
		"metadata span":     {DeleteSpans: []logentry.Span{{End: getKey(1)}}},
	} {
		require.ErrorIs(t, epoch.Commit(t.Context(), transaction), commit.ErrInvalid, name)
	}

	submit(t, epoch, newSet(7))
	submit(t, epoch, &logentry.Transaction{Files: files[:3], DeleteSpans: []logentry.Span{{Start: getKey(7), End: getKey(8)}}})
	submit(t, epoch, newSet(8))
	reader, err := epoch.Reader(t.Context())
	require.NoError(t, err)
	defer reader.Close()
	require.Len(t, listKeys(t, reader, getKey(0), getKey(999), false), 4)
	require.ErrorIs(t, epoch.Commit(t.Context(), &logentry.Transaction{Files: files[:1]}), commit.ErrInvalid)
}

// gatedFS blocks the output of compactions until isOpen is closed, and skips the syncs of files.
type gatedFS struct {
	vfs.FS
	isOpen chan struct{}
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }

func (fs gatedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		<-fs.isOpen
	}
	file, err := fs.FS.Create(name, category)
	return unsyncedFile{file}, err
}

func TestFilesWaitWhileCompactionIsBehind(t *testing.T) {
	fs := gatedFS{vfs.Default, make(chan struct{})}
	node := committest.StartWithOptions(t, statemachine.Options{FS: fs})
	resumeCompaction := sync.OnceFunc(func() { close(fs.isOpen) })
	defer resumeCompaction()
	epoch := node.WaitForEpoch(t)
	ingest := func(ctx context.Context) error {
		path := epoch.NewFilePath()
		writer, err := storage.NewTableWriterOn(fs, path)
		require.NoError(t, err)
		require.NoError(t, errors.Join(writer.Set(getKey(1), nil), writer.Close()))
		file, err := epoch.ReplicateFile(ctx, diskfile.WrittenFile{Path: path})
		if err != nil {
			return err
		}
		return epoch.Commit(t.Context(), &logentry.Transaction{Files: []logentry.FileReference{file}})
	}
	// With an ended context, ReplicateFile fails exactly if it has to wait.
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for fileCount := 0; ingest(ended) == nil; fileCount++ {
		require.Less(t, fileCount, 300, "ingestion has no backpressure")
	}
	require.Greater(t, node.Machine.GetStatistics().ReadAmplification, 100)
	require.NoError(t, epoch.Commit(t.Context(), newSet(2)), "other transactions go on")
	resumeCompaction()
	require.NoError(t, ingest(t.Context()))
}

var integerType = catalog.Type{Kind: catalog.KindInt}

func encodeInteger(number int) rowcodec.Value {
	return rowcodec.AppendInt(nil, &integerType, int64(number))
}

func TestRowsGiveTheSameIndexEntriesAndCounterForEveryOrigin(t *testing.T) {
	table := &catalog.Table{
		ID: 1, Database: "d", Name: "t", AutoIncrementCounterID: 4,
		Columns: []catalog.Column{{Name: "id", Type: integerType, AutoIncrement: true}, {Name: "k", Type: integerType}},
		Primary: &catalog.Index{ID: 2, Unique: true, Parts: []catalog.IndexPart{{Column: 0}}},
		Indexes: []*catalog.Index{{ID: 3, Parts: []catalog.IndexPart{{Column: 1}}}},
	}
	for _, origin := range []logentry.Origin{logentry.OriginInternal, logentry.OriginClient, logentry.OriginSource} {
		node := committest.Start(t)
		epoch, random := node.WaitForEpoch(t), rand.New(rand.NewPCG(2, 2))
		submit(t, epoch, &logentry.Transaction{
			AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFollowing, Databases: []string{"other"}},
			Catalog:      &catalog.Change{PutDatabases: []*catalog.Database{{Name: "d"}}, PutTables: []*catalog.Table{table}},
		})
		model, largestID := map[string]rowcodec.Row{}, 0
		for number, rowCount := range []int{1, 50, 5000, 3} {
			transaction := &logentry.Transaction{Origin: origin}
			if origin == logentry.OriginSource {
				transaction.GTIDs = gtid.NewSet(gtid.GTID{Number: uint64(number + 1)})
			}
			for range rowCount {
				id := random.IntN(300) - 10
				row := rowcodec.Row{encodeInteger(id), encodeInteger(random.IntN(4))}
				change := logentry.RowChange{TableID: table.ID, Key: rowcodec.AppendPrimaryKey(nil, table, row)}
				if before := model[string(change.Key)]; before != nil {
					change.Before = rowcodec.AppendRow(nil, table, before)
				}
				if delete(model, string(change.Key)); change.Before == nil || random.IntN(3) > 0 {
					model[string(change.Key)], change.After, largestID = row, rowcodec.AppendRow(nil, table, row), max(largestID, id)
				}
				transaction.Rows = append(transaction.Rows, change)
			}
			submit(t, epoch, transaction)
		}
		require.NoError(t, epoch.Barrier(t.Context()))

		var expected []string
		for key, row := range model {
			entryKey, entryValue := rowcodec.AppendIndexEntry(nil, table, table.Indexes[0], row, []byte(key))
			expected = append(expected, key+"="+string(rowcodec.AppendRow(nil, table, row)), string(entryKey)+"="+string(entryValue))
		}
		slices.Sort(expected)
		view := node.Machine.View()
		require.Equal(t, expected, listKeys(t, view, rowcodec.IndexPrefix(0), nil, false), "origin %d", origin)
		view.Close()
		next, err := node.ChangeLeader(t).AllocateCounter(table.AutoIncrementCounterID, 1)
		require.NoError(t, err)
		require.EqualValues(t, largestID+1, next)
	}
}
