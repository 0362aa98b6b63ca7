package logentry_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

func newFullTransaction(t testing.TB) *logentry.Transaction {
	set, err := gtid.Parse("3e11fa47-71ca-11e1-9e33-c80aa9429562:5-9:12:tag:1")
	require.NoError(t, err)
	return &logentry.Transaction{
		Origin: logentry.OriginClient, GTIDs: set, ResetGTIDs: &set, CommitTime: time.UnixMicro(1700000000123456),
		Conditions: logentry.Conditions{
			Records:  []logentry.RecordWrite{{Name: "absent"}, {Name: "empty", Value: []byte{}}},
			NoTables: true, SourceGTIDs: &set, CatalogVersion: new(uint64(7)),
		},
		Catalog: &catalog.Change{BaseVersion: 7, DropTables: []uint32{3}},
		Statement: &logentry.Statement{
			SQL: "DROP TABLE t", Database: "d", SQLMode: "ANSI", TimeZone: "+01:00",
			StatementSettings: catalog.StatementSettings{
				Collation: 8, ServerCollation: 255, DisableForeignKeyChecks: true,
				LegacyTimestampDefaults: true, AutoIncrementIncrement: 5, AutoIncrementOffset: 3,
			},
		},
		Rows: []logentry.RowChange{
			{TableID: 1, Key: []byte("a"), Before: []byte("old"), KeyChanged: true},
			{TableID: 1 << 31, Key: []byte("b"), After: []byte("new")},
			{TableID: 2, Key: []byte("c"), Before: []byte("old"), After: []byte("new")},
		},
		Writes:       []logentry.Write{{Key: []byte("k"), Value: []byte{}}, {Key: []byte("l"), Delete: true}},
		DeleteSpans:  []logentry.Span{{Start: []byte("m"), End: []byte("n")}},
		Files:        []logentry.FileReference{{ID: "f", Size: 10, Checksum: 1 << 63}},
		Counters:     []logentry.CounterAdvance{{ID: 4, Value: 1 << 63}},
		Records:      []logentry.RecordWrite{{Name: "r", Value: []byte("v")}},
		AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFrozen, Databases: []string{"a", "b"}},
		Identity:     &logentry.Identity{ClusterID: "c", ServerUUID: [16]byte{1, 2}},
		RequestHash:  true,
	}
}

func encodeEntry(t testing.TB, transactions ...*logentry.Transaction) []byte {
	data := []byte{logentry.FirstFormatVersion}
	for _, transaction := range transactions {
		var err error
		data, err = logentry.AppendHeader(data, transaction)
		require.NoError(t, err)
		data = logentry.AppendBody(data, transaction.Rows, transaction.Writes)
	}
	return data
}

func TestEveryFieldSurvivesEncoding(t *testing.T) {
	expected := newFullTransaction(t)
	var decoder logentry.Decoder
	decoder.Reset(encodeEntry(t, expected, &logentry.Transaction{CommitTime: time.UnixMicro(1)}))
	var actual logentry.Transaction
	require.True(t, decoder.Next(&actual))
	require.Equal(t, *expected, actual)

	require.True(t, decoder.Next(&actual))
	require.Equal(t, logentry.Transaction{
		CommitTime: time.UnixMicro(1), Rows: []logentry.RowChange{}, Writes: []logentry.Write{}, Counters: []logentry.CounterAdvance{},
	}, actual, "fields of the previous transaction remain")
	require.False(t, decoder.Next(&actual))
	require.NoError(t, decoder.Err())
}

func TestBeforeImageIsStoredAsItsDifference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var decoder logentry.Decoder
	for range 500 {
		expected, changedSize := &logentry.Transaction{}, 0
		for range 3 {
			// Few distinct bytes make prefixes and suffixes overlap.
			after := bytes.Repeat([]byte{1}, random.IntN(300))
			start := random.IntN(len(after) + 1)
			inserted := bytes.Repeat([]byte{byte(random.IntN(2))}, random.IntN(40))
			before := slices.Concat([]byte{}, after[:start], inserted, after[min(start+random.IntN(40), len(after)):], []byte{1})
			expected.Rows = append(expected.Rows, logentry.RowChange{Key: []byte("k"), Before: before, After: after})
			changedSize += len(after) + len(inserted)
		}
		data := encodeEntry(t, expected)
		require.Less(t, len(data), changedSize+300)
		var actual logentry.Transaction
		decoder.Reset(data)
		require.True(t, decoder.Next(&actual))
		require.Equal(t, expected.Rows, actual.Rows)
	}
}

func TestTruncatedEntryAndUnknownVersionAreRefused(t *testing.T) {
	data := encodeEntry(t, newFullTransaction(t))
	inputs := [][]byte{{logentry.NewestFormatVersion + 1}}
	for length := 2; length < len(data); length++ {
		inputs = append(inputs, data[:length])
	}
	for _, input := range inputs {
		var decoder logentry.Decoder
		decoder.Reset(input)
		require.False(t, decoder.Next(&logentry.Transaction{}), "length %d", len(input))
		require.ErrorIs(t, decoder.Err(), logentry.ErrMalformed)
	}
}
