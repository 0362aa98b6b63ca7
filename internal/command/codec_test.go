package command_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/gtid"
)

func newFullTransaction(t testing.TB) *command.Transaction {
	set, err := gtid.Parse("3e11fa47-71ca-11e1-9e33-c80aa9429562:5-9:12:tag:1")
	require.NoError(t, err)
	return &command.Transaction{
		Origin: command.OriginClient, GTIDs: set, ResetGTIDs: &set, CommitTime: time.UnixMicro(1700000000123456),
		Conditions: command.Conditions{
			Records:  []command.RecordWrite{{Name: "absent"}, {Name: "empty", Value: []byte{}}},
			NoTables: true, UpstreamGTIDs: &set, CatalogVersion: new(uint64(7)),
		},
		Catalog: &catalog.Change{BaseVersion: 7, DropTables: []uint32{3}},
		Statement: &command.Statement{
			SQL: "DROP TABLE t", Database: "d", SQLMode: "ANSI", TimeZone: "+01:00",
			Collation: 8, ServerCollation: 255, DisableForeignKeyChecks: true,
			LegacyTimestampDefaults: true, AutoIncrementIncrement: 5, AutoIncrementOffset: 3,
		},
		Rows: []command.RowChange{
			{TableID: 1, Key: []byte("a"), Before: []byte("old"), KeyChanged: true},
			{TableID: 1 << 31, Key: []byte("b"), After: []byte("new")},
			{TableID: 2, Key: []byte("c"), Before: []byte("old"), After: []byte("new")},
		},
		Writes:      []command.Write{{Key: []byte("k"), Value: []byte{}}, {Key: []byte("l"), Delete: true}},
		DeleteSpans: []command.Span{{Start: []byte("m"), End: []byte("n")}},
		Files:       []command.FileReference{{ID: "f", Size: 10, Checksum: 1 << 63}},
		Counters:    []command.CounterAdvance{{ID: 4, Value: 1 << 63}},
		Records:     []command.RecordWrite{{Name: "r", Value: []byte("v")}},
		Gate:        &command.Gate{Mode: command.GateFrozen, Databases: []string{"a", "b"}},
		Identity:    &command.Identity{ClusterID: "c", ServerUUID: [16]byte{1, 2}},
		RequestHash: true,
	}
}

func encodeEntry(t testing.TB, transactions ...*command.Transaction) []byte {
	data := []byte{command.FormatVersion}
	for _, transaction := range transactions {
		var err error
		data, err = command.AppendHeader(data, transaction)
		require.NoError(t, err)
		data = command.AppendBody(data, transaction.Rows, transaction.Writes)
	}
	return data
}

func TestEveryFieldSurvivesEncoding(t *testing.T) {
	expected := newFullTransaction(t)
	var decoder command.Decoder
	decoder.Reset(encodeEntry(t, expected, &command.Transaction{CommitTime: time.UnixMicro(1)}))
	var actual command.Transaction
	require.True(t, decoder.Next(&actual))
	require.Equal(t, *expected, actual)

	require.True(t, decoder.Next(&actual))
	require.Equal(t, command.Transaction{
		CommitTime: time.UnixMicro(1), Rows: []command.RowChange{}, Writes: []command.Write{}, Counters: []command.CounterAdvance{},
	}, actual, "fields of the previous transaction remain")
	require.False(t, decoder.Next(&actual))
	require.NoError(t, decoder.Err())
}

func TestBeforeImageIsStoredAsItsDifference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var decoder command.Decoder
	for range 500 {
		expected, changedSize := &command.Transaction{}, 0
		for range 3 {
			// Few distinct bytes make prefixes and suffixes overlap.
			after := bytes.Repeat([]byte{1}, random.IntN(300))
			start := random.IntN(len(after) + 1)
			inserted := bytes.Repeat([]byte{byte(random.IntN(2))}, random.IntN(40))
			before := slices.Concat([]byte{}, after[:start], inserted, after[min(start+random.IntN(40), len(after)):], []byte{1})
			expected.Rows = append(expected.Rows, command.RowChange{Key: []byte("k"), Before: before, After: after})
			changedSize += len(after) + len(inserted)
		}
		data := encodeEntry(t, expected)
		require.Less(t, len(data), changedSize+300)
		var actual command.Transaction
		decoder.Reset(data)
		require.True(t, decoder.Next(&actual))
		require.Equal(t, expected.Rows, actual.Rows)
	}
}

func TestTruncatedEntryAndUnknownVersionAreRefused(t *testing.T) {
	data := encodeEntry(t, newFullTransaction(t))
	inputs := [][]byte{{command.RowFilesFormatVersion + 1}}
	for length := 2; length < len(data); length++ {
		inputs = append(inputs, data[:length])
	}
	for _, input := range inputs {
		var decoder command.Decoder
		decoder.Reset(input)
		require.False(t, decoder.Next(&command.Transaction{}), "length %d", len(input))
		require.ErrorIs(t, decoder.Err(), command.ErrMalformed)
	}
}
