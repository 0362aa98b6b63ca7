package binlogserver_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

const directory = "/node/binlog"

var (
	serverUUID = [16]byte{1}
	table      = &catalog.Table{
		ID: 1, Database: "shop", Name: "orders",
		Columns: []catalog.Column{
			{Name: "id", Type: catalog.Type{Kind: catalog.KindInt}},
			{Name: "code", Type: catalog.Type{Kind: catalog.KindVarChar, Length: 1000, Collation: catalog.CollationDefault}},
		},
		Primary: &catalog.Index{ID: 2, Unique: true, Parts: []catalog.IndexPart{{Column: 0}}},
		Indexes: []*catalog.Index{{ID: 3, Unique: true, Parts: []catalog.IndexPart{{Column: 1}}}},
	}
	// Commits in the future are never purged by the clock.
	startTime = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
)

// node drives a Log as a state machine does.
type node struct {
	testing.TB
	*binlogserver.Server
	log       *binlogserver.Log
	state     *statemachine.State
	readError error
}

func openNode(t testing.TB, options binlogserver.Options, appliedCount uint64) *node {
	return openNodeInFormat(t, true, options, appliedCount)
}

func openNodeInFormat(t testing.TB, isCompressed bool, options binlogserver.Options, appliedCount uint64) *node {
	schema, err := catalog.New().Apply(&catalog.Change{PutDatabases: []*catalog.Database{{Name: "shop"}}, PutTables: []*catalog.Table{table}})
	require.NoError(t, err)
	if options.FS == nil {
		options.FS = vfs.NewMem()
	}
	require.NoError(t, options.FS.MkdirAll("/node", 0o700))
	root, err := options.FS.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, errors.Join(root.Sync(), root.Close()))
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	n := &node{TB: t, state: &statemachine.State{Catalog: schema, Identity: logentry.Identity{ServerUUID: serverUUID}, ClientTransactionCount: appliedCount, HasAppliedVersion12: isCompressed}}
	n.openLog(options)
	t.Cleanup(func() { _ = n.log.Close() })
	return n
}

func (n *node) openLog(options binlogserver.Options) {
	var err error
	n.log, err = binlogserver.Open(directory, options)
	require.NoError(n, err)
	require.NoError(n, n.log.Restore(n.state))
	n.Server = binlogserver.NewServer(n.log, func() *statemachine.State { return n.state }, func(context.Context) error { return n.readError })
}

func (n *node) PurgedGTIDSet() gtid.Set { return n.GetPurgedGTIDSet(n.state) }

func buildInsert(id int64, code string, commitTime time.Time) *logentry.Transaction {
	row := rowcodec.Row{rowcodec.AppendInt(nil, &table.Columns[0].Type, id), rowcodec.Value(code)}
	indexKey, indexValue := rowcodec.AppendIndexEntry(nil, table, table.Indexes[0], row, rowcodec.AppendPrimaryKey(nil, table, row))
	return &logentry.Transaction{Origin: logentry.OriginClient, CommitTime: commitTime, Writes: []logentry.Write{{Key: indexKey, Value: indexValue}}, Rows: []logentry.RowChange{
		{TableID: table.ID, Key: rowcodec.AppendPrimaryKey(nil, table, row), After: rowcodec.AppendRow(nil, table, row)},
	}}
}

func (n *node) apply(t *logentry.Transaction) {
	after, err := n.state.Advance(t)
	require.NoError(n, err)
	if t.Origin == logentry.OriginClient {
		require.NoError(n, n.log.Observe(t, n.state, after))
	}
	n.state = after
}

// applyUpTo applies a fixed history, in which a file ends before every tenth transaction.
func (n *node) applyUpTo(lastNumber uint64) {
	for number := n.state.ClientTransactionCount + 1; number <= lastNumber; number++ {
		n.apply(buildInsert(int64(number%7), strconv.FormatUint(number, 10), startTime.Add(time.Duration(number)*6*time.Minute)))
	}
}

type replica struct {
	events  [][]byte
	onEvent func(event []byte)
}

func (*replica) GetUser() string { return "replica" }

func (*replica) GetUserVariable(name string) (string, bool) {
	value, found := map[string]string{"master_binlog_checksum": "NONE", "source_heartbeat_period": "1000000"}[name]
	return value, found
}

func (r *replica) WriteEvent(event []byte) error {
	if r.events = append(r.events, bytes.Clone(event)); r.onEvent != nil {
		r.onEvent(event)
	}
	return nil
}

func (*replica) Flush() error { return nil }

func (r *replica) listNumbers(t testing.TB) (numbers []uint64) {
	reader := binlog.NewReader(bytes.NewReader(bytes.Join(r.events, nil)), 1<<20)
	for {
		transaction, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return numbers
		}
		require.NoError(t, err)
		if transaction.Kind != binlog.KindHeartbeat {
			numbers = append(numbers, transaction.GTID.Number)
		}
	}
}

func parseOwnSet(t testing.TB, intervals string) *gtid.Set {
	set, err := gtid.Parse(gtid.FormatUUID(serverUUID) + intervals)
	require.NoError(t, err)
	return &set
}

func (n *node) dump(request binlog.DumpRequest) (*replica, error) {
	request.IsNonBlocking = true
	received := &replica{}
	return received, n.Dump(n.Context(), request.AppendCommand(nil), received)
}

func (n *node) requireEvents(request binlog.DumpRequest) *replica {
	received, err := n.dump(request)
	require.NoError(n, err)
	return received
}

func requireFatal(t testing.TB, err error, message string) {
	t.Helper()
	require.True(t, sqlerror.HasNumber(err, sqlerror.BinlogReadFailed), "expected error 1236, actual %v", err)
	require.ErrorContains(t, err, message)
}

func TestTransactionInRowFilesHasTheEventsOfOneInAnEntry(t *testing.T) {
	var rows []logentry.RowChange
	for id := range int64(3000) {
		rows = append(rows, buildInsert(id, strings.Repeat("x", int(id%100)), startTime).Rows...)
	}
	dumpRows := func(large *logentry.Transaction) (events [][]byte) {
		n := openNode(t, binlogserver.Options{}, 0)
		n.apply(buildInsert(-1, "before", startTime))
		large.Origin, large.CommitTime = logentry.OriginClient, startTime
		n.apply(large)
		n.apply(buildInsert(-2, "after", startTime))
		require.Equal(t, []uint64{3}, n.requireEvents(binlog.DumpRequest{GTIDSet: parseOwnSet(t, ":1-2")}).listNumbers(t))
		received := n.requireEvents(binlog.DumpRequest{GTIDSet: &gtid.Set{}})
		require.Equal(t, []uint64{1, 2, 3}, received.listNumbers(t))
		position := uint32(len(binlog.FileMagic))
		for _, event := range received.events[1:] {
			header := binlog.ParseHeader(event)
			position += header.Size
			require.Equal(t, position, header.NextPosition)
			if header.Type != binlog.EventGTID {
				events = append(events, event[binlog.HeaderSize:len(event)-binlog.ChecksumSize])
			}
		}
		return events
	}
	visitRows := func(visit func([]logentry.RowChange) error) (err error) {
		for chunk := range slices.Chunk(rows, 77) {
			err = errors.Join(err, visit(chunk))
		}
		return err
	}
	require.Equal(t, dumpRows(&logentry.Transaction{Rows: rows}),
		dumpRows(&logentry.Transaction{Files: make([]logentry.FileReference, 2), RowFiles: &logentry.RowFiles{VisitRows: visitRows}}))
}

func TestDumpOmitsExactlyTheReplicasSet(t *testing.T) {
	n := openNode(t, binlogserver.Options{}, 0)
	n.applyUpTo(25)
	require.Equal(t, []uint64{12, 20, 24, 25}, n.requireEvents(binlog.DumpRequest{GTIDSet: parseOwnSet(t, ":1-11:13-19:21-23")}).listNumbers(t))
	require.Empty(t, n.requireEvents(binlog.DumpRequest{GTIDSet: parseOwnSet(t, ":1-25")}).listNumbers(t))
	_, err := n.dump(binlog.DumpRequest{GTIDSet: parseOwnSet(t, ":1-26")})
	requireFatal(t, err, "more GTIDs than the source")
}

func TestDumpStartsAtFilePosition(t *testing.T) {
	n := openNode(t, binlogserver.Options{}, 0)
	n.applyUpTo(18)
	files, err := n.ListFiles()
	require.NoError(t, err)
	n.applyUpTo(21)
	request := binlog.DumpRequest{FileName: files[1].Name, Position: uint64(files[1].Size)}
	require.Equal(t, []uint64{19, 20, 21}, n.requireEvents(request).listNumbers(t))
	request.Position++
	_, err = n.dump(request)
	requireFatal(t, err, "No valid event")
	_, err = n.dump(binlog.DumpRequest{FileName: "../manifest"})
	requireFatal(t, err, "Could not find first log file")
}

func TestFilesAreIdenticalAfterCrashesAndReplay(t *testing.T) {
	const lastNumber = 300
	reference := openNode(t, binlogserver.Options{}, 0)
	reference.applyUpTo(lastNumber)
	expected := reference.requireEvents(binlog.DumpRequest{}).events
	for seed := range uint64(20) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var durableCount uint64
		for {
			// The disk is cloned before a random operation, which may be in the middle of Sync.
			var crashed *vfs.MemFS
			var durableCountAtCrash uint64
			operationCount, current := random.IntN(150), disk
			n := openNodeInFormat(t, seed%4 != 0 && random.IntN(4) != 0, binlogserver.Options{FS: errorfs.Wrap(current, errorfs.InjectorFunc(func(errorfs.Op) error {
				if operationCount--; operationCount == -1 {
					crashed, durableCountAtCrash = current.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random}), durableCount
				}
				return nil
			}))}, durableCount)
			for crashed == nil && n.state.ClientTransactionCount < lastNumber {
				n.applyUpTo(min(n.state.ClientTransactionCount+random.Uint64N(15), lastNumber))
				if require.NoError(t, n.log.Sync()); random.IntN(2) == 0 {
					durableCount = n.state.ClientTransactionCount
				}
			}
			if crashed == nil {
				require.Equal(t, expected, n.requireEvents(binlog.DumpRequest{}).events, "seed %d", seed)
				break
			}
			disk, durableCount = crashed, durableCountAtCrash
		}
	}
}

func TestSnapshotInstallationPurgesAndThenConverges(t *testing.T) {
	reference, installed := openNode(t, binlogserver.Options{}, 0), openNode(t, binlogserver.Options{}, 0)
	reference.applyUpTo(45)
	installed.applyUpTo(5)
	streamed := &replica{onEvent: func(event []byte) {
		if binlog.ParseHeader(event).Type == binlog.EventHeartbeat {
			installed.state.ClientTransactionCount = 24
			require.NoError(t, installed.log.Restore(installed.state))
		}
	}}
	requireFatal(t, installed.Dump(t.Context(), binlog.DumpRequest{GTIDSet: &gtid.Set{}}.AppendCommand(nil), streamed), "purged")
	installed.applyUpTo(45)
	require.Equal(t, *parseOwnSet(t, ":1-24"), installed.PurgedGTIDSet())
	_, err := installed.dump(binlog.DumpRequest{GTIDSet: parseOwnSet(t, ":1-5")})
	requireFatal(t, err, ":6-24")
	request := binlog.DumpRequest{FileName: "binlog.000030"}
	require.Equal(t, reference.requireEvents(request).events, installed.requireEvents(request).events)
}

func TestDamagedFilesAreNeverServed(t *testing.T) {
	disk := vfs.NewCrashableMem()
	n := openNode(t, binlogserver.Options{FS: disk}, 0)
	n.applyUpTo(25)
	require.NoError(t, n.log.Sync())
	reopenDamaged := func(name string) *node {
		clone := disk.CrashClone(vfs.CrashCloneCfg{})
		file, err := clone.OpenReadWrite(directory+"/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 500)
		require.NoError(t, errors.Join(err, file.Close()))
		return openNode(t, binlogserver.Options{FS: clone}, 25)
	}
	_, err := reopenDamaged("binlog.000010").dump(binlog.DumpRequest{})
	requireFatal(t, err, "binlog.000010")
	require.Equal(t, *parseOwnSet(t, ":1-25"), reopenDamaged("manifest").PurgedGTIDSet())

	clone := disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, clone.Remove(directory+"/binlog.000010"))
	require.Equal(t, *parseOwnSet(t, ":1-19"), openNode(t, binlogserver.Options{FS: clone}, 25).PurgedGTIDSet())
}

func TestIdleLogIsPurgedByAge(t *testing.T) {
	disk := vfs.NewMem()
	n := openNode(t, binlogserver.Options{FS: disk, Retention: 200 * time.Millisecond}, 0)
	n.apply(buildInsert(1, "a", time.Now()))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, poll.WaitUntil(ctx, func() error {
		if _, err := disk.Stat(directory + "/binlog.000001"); err == nil {
			return errors.New("the file still exists")
		}
		return nil
	}))
	_, err := n.dump(binlog.DumpRequest{GTIDSet: &gtid.Set{}})
	requireFatal(t, err, "purged required binary logs")
	n.apply(buildInsert(2, "b", startTime))
	require.Equal(t, []uint64{2}, n.requireEvents(binlog.DumpRequest{GTIDSet: parseOwnSet(t, ":1")}).listNumbers(t))
}

func TestCommitTimesFromALateClockExpireNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	n := openNode(t, binlogserver.Options{FS: disk}, 0)
	cutoff := time.Now().Add(-binlogserver.DefaultRetention)
	n.apply(buildInsert(1, "a", cutoff.Add(-time.Hour)))
	require.NoError(t, n.log.Sync())
	reopened := openNode(t, binlogserver.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}, 1)
	require.NoError(t, errors.Join(n.log.PurgeBefore(cutoff), reopened.log.PurgeBefore(cutoff)))
	require.True(t, n.PurgedGTIDSet().IsEmpty())
	require.True(t, reopened.PurgedGTIDSet().IsEmpty())
}

func TestStreamEndsAtPurgedSuccessor(t *testing.T) {
	n := openNode(t, binlogserver.Options{}, 0)
	n.applyUpTo(25)
	slow := &replica{onEvent: func([]byte) { require.NoError(t, n.log.PurgeBefore(startTime.Add(2*time.Hour))) }}
	requireFatal(t, n.Dump(t.Context(), binlog.DumpRequest{GTIDSet: &gtid.Set{}}.AppendCommand(nil), slow), ":10-19")
	require.Len(t, slow.listNumbers(t), 9)
}

func TestUpstreamTransactionsCountAsPurged(t *testing.T) {
	n := openNode(t, binlogserver.Options{}, 0)
	sourceGTIDSet := gtid.NewSet(gtid.GTID{Source: gtid.Source{UUID: [16]byte{2}}, Number: 1})
	streamed := &replica{onEvent: func([]byte) { n.apply(&logentry.Transaction{ResetGTIDs: &sourceGTIDSet}) }}
	requireFatal(t, n.Dump(t.Context(), binlog.DumpRequest{GTIDSet: &gtid.Set{}}.AppendCommand(nil), streamed), sourceGTIDSet.String())
	n.applyUpTo(1)
	require.Equal(t, sourceGTIDSet, n.PurgedGTIDSet())
	require.Equal(t, []uint64{1}, n.requireEvents(binlog.DumpRequest{GTIDSet: &sourceGTIDSet}).listNumbers(t))
}

func TestHeartbeatsCarryTheTruePositionUntilQuorumIsLost(t *testing.T) {
	n, errNoQuorum := openNode(t, binlogserver.Options{}, 0), errors.New("no quorum")
	streamed := &replica{onEvent: func(event []byte) {
		if header := binlog.ParseHeader(event); header.Type == binlog.EventHeartbeat {
			files, err := n.ListFiles()
			require.NoError(t, err)
			name, err := binlog.VerifyChecksum(event)
			require.NoError(t, err)
			require.Equal(t, files[len(files)-1], binlogserver.FileInfo{Name: string(name), Size: int64(header.NextPosition)})
			if n.applyUpTo(n.state.ClientTransactionCount + 4); n.state.ClientTransactionCount == 12 {
				n.readError = errNoQuorum
			}
		}
	}}
	require.ErrorIs(t, n.Dump(t.Context(), binlog.DumpRequest{GTIDSet: &gtid.Set{}}.AppendCommand(nil), streamed), errNoQuorum)
	require.Len(t, streamed.listNumbers(t), 12)
}

func TestLogicalClockOrdersConflictingTransactions(t *testing.T) {
	n := openNode(t, binlogserver.Options{}, 0)
	n.apply(buildInsert(1, "abc", startTime))
	n.apply(buildInsert(2, "x", startTime))
	n.apply(buildInsert(3, "ABC", startTime))
	n.apply(buildInsert(2, "y", startTime))
	n.apply(&logentry.Transaction{Origin: logentry.OriginClient, CommitTime: startTime, Statement: &logentry.Statement{SQL: "CREATE DATABASE d"}})
	n.apply(buildInsert(4, "z", startTime))
	require.Equal(t, []int{0, 1, 1, 2, 4, 5}, n.listDependencies())
}

func BenchmarkObserve(b *testing.B) {
	n := openNode(b, binlogserver.Options{FS: discardingFS{vfs.NewMem()}}, 0)
	transaction := buildInsert(1, strings.Repeat("x", 200), startTime)
	transaction.Rows[0].Before = transaction.Rows[0].After
	transaction.Rows = append(transaction.Rows, transaction.Rows[0], transaction.Rows[0], transaction.Rows[0])
	for b.Loop() {
		n.state.ClientTransactionCount++
		_ = n.log.Observe(transaction, n.state, n.state)
	}
}

// discardingFS drops the content of binlog files.
type discardingFS struct{ vfs.FS }

type discardingFile struct{ vfs.File }

func (f discardingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return discardingFile{file}, err
}

func (discardingFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

func TestPositionFromBeforeTheFirstCutoverCountsTheSourceTransactions(t *testing.T) {
	n := openNode(t, binlogserver.Options{}, 0)
	n.state.AccessPolicy.Mode = logentry.AccessFollowing
	var requests []binlog.DumpRequest
	var sourceGTIDSet gtid.Set
	for number := range uint64(2) {
		sourceGTIDSet.Add(gtid.GTID{Source: gtid.Source{UUID: [16]byte{2}}, Number: number + 1})
		n.apply(&logentry.Transaction{ResetGTIDs: new(sourceGTIDSet.Clone())})
		files, err := n.ListFiles()
		require.NoError(t, err)
		end := binlogserver.GetEndPosition(n.state, files[0])
		requests = append(requests, binlog.DumpRequest{FileName: end.Name, Position: uint64(end.Size)})
	}
	n.state.AccessPolicy.Mode = logentry.AccessOpen
	n.applyUpTo(1)
	_, err := n.dump(requests[0])
	requireFatal(t, err, "Copy the data again")
	require.Equal(t, []uint64{1}, n.requireEvents(requests[1]).listNumbers(t))
}
