package binlog

import (
	"bytes"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/rowcodec"
)

var testTable = &catalog.Table{
	ID: 1, Database: "shop", Name: "orders",
	Columns: []catalog.Column{
		{Name: "id", Type: catalog.Type{Kind: catalog.KindInt, Unsigned: true}},
		{Name: "code", Nullable: true, Type: catalog.Type{Kind: catalog.KindBinary, Length: 3, Collation: catalog.CollationBinary}},
		{Name: "note", Nullable: true, Type: catalog.Type{Kind: catalog.KindText, Length: catalog.LongBlobLength, Collation: catalog.CollationDefault}},
		{Name: "document", Nullable: true, Type: catalog.Type{Kind: catalog.KindJSON}},
	},
	Primary: &catalog.Index{Parts: []catalog.IndexPart{{Column: 0}}},
}

func buildRow(id byte, note string) rowcodec.Row {
	return rowcodec.Row{{id, 0, 0, 0}, {id, 0, 0}, rowcodec.Value(note), nil}
}

func getTestGTID(number uint64) gtid.GTID {
	return gtid.GTID{Source: gtid.Source{UUID: [16]byte{7}}, Number: number}
}

func encodeHeader() []byte { return NewEncoder(1).EncodeFileHeader(gtid.Set{})[len(FileMagic):] }

// encodeInserts returns the events of one transaction: GTID, BEGIN, table map, rows events, XID.
func encodeInserts(number uint64, rows ...rowcodec.Row) (events [][]byte) {
	encoder := NewEncoder(1)
	encoder.Begin(getTestGTID(number), time.UnixMicro(1_700_000_000_000_001))
	for _, row := range rows {
		encoder.AddRow(testTable, nil, row)
	}
	for data := encoder.Commit(LogicalClock{}, 0); len(data) > 0; data = data[ParseHeader(data).Size:] {
		events = append(events, data[:ParseHeader(data).Size])
	}
	return events
}

func encodeEvent(eventType EventType, flags uint16, body []byte) []byte {
	event := endEvent(append(startEvent(nil, Header{Type: eventType, Flags: flags}), body...), 0)
	sealEvent(event, 0)
	return event
}

func encodeQuery(text string) []byte {
	return encodeEvent(EventQuery, 0, append(make([]byte, 14), text...))
}

// compressEvents returns a payload that holds each of events repeatCounts[i] times.
func compressEvents(t testing.TB, events [][]byte, repeatCounts map[int]int) []byte {
	var compressed bytes.Buffer
	writer, err := zstd.NewWriter(&compressed)
	require.NoError(t, err)
	size := 0
	for i, event := range events {
		event = slices.Clone(event[:len(event)-ChecksumSize])
		copy(event[9:], appendUint(nil, uint64(len(event)), 4))
		for range max(repeatCounts[i], 1) {
			_, err = writer.Write(event)
			require.NoError(t, err)
			size += len(event)
		}
	}
	require.NoError(t, writer.Close())
	body := wire.AppendString([]byte{payloadFieldCompression, 1, compressionZstd, payloadFieldUncompressedSize}, wire.AppendLength(nil, uint64(size)))
	return encodeEvent(EventTransactionPayload, 0, append(append(body, payloadFieldEnd), compressed.Bytes()...))
}

func newTestReader(partSize int, events ...[]byte) *Reader {
	return NewReader(bytes.NewReader(slices.Concat(append([][]byte{encodeHeader()}, events...)...)), partSize)
}

func decodeInsertedRows(t *testing.T, events []RowsEvent) (rows []rowcodec.Row) {
	var decoder RowsDecoder
	for i := range events {
		require.NoError(t, decoder.Reset(&events[i], testTable))
		for {
			found, err := decoder.Next()
			require.NoError(t, err)
			if !found {
				break
			}
			require.True(t, decoder.After.IsComplete())
			rows = append(rows, decoder.After.Clone().Row)
		}
	}
	return rows
}

func TestEncodedTransactionRoundTrips(t *testing.T) {
	expected := []rowcodec.Row{buildRow(1, ""), buildRow(2, strings.Repeat("x", 2*arenaSize)), buildRow(0, "last")}
	events := encodeInserts(5, expected...)
	for name, stream := range map[string][][]byte{"plain": events, "compressed": {events[0], compressEvents(t, events[1:], nil)}} {
		reader := newTestReader(1<<20, stream...)
		transaction, err := reader.Next()
		require.NoError(t, err, name)
		require.Equal(t, GTIDEvent{getTestGTID(5), time.UnixMicro(1_700_000_000_000_001), uint64(len(slices.Concat(events...))), 0, false, false, false}, transaction.GTIDEvent)
		require.Equal(t, expected, decodeInsertedRows(t, transaction.RowsEvents))
		require.False(t, transaction.RowsEvents[0].NeedsCascade())

		stored, err := DecodeRowsEvents(AppendRowsEvents(nil, transaction.RowsEvents))
		require.NoError(t, err)
		require.Equal(t, expected, decodeInsertedRows(t, stored))
		_, err = reader.Next()
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestDecodingRowsDoesNotAllocate(t *testing.T) {
	transaction, err := newTestReader(1<<20, encodeInserts(1, buildRow(1, "a"), buildRow(2, "b"))...).Next()
	require.NoError(t, err)
	var decoder RowsDecoder
	require.Zero(t, testing.AllocsPerRun(100, func() {
		_ = decoder.Reset(&transaction.RowsEvents[0], testTable)
		for found := true; found; found, _ = decoder.Next() {
		}
	}))
}

func TestTruncatedOrDamagedTransactionIsNeverReturned(t *testing.T) {
	events := encodeInserts(1, buildRow(1, "note"))
	for _, stream := range [][]byte{slices.Concat(events...), slices.Concat(events[0], compressEvents(t, events[1:], nil))} {
		for offset := 1; offset < len(stream); offset++ {
			_, err := newTestReader(1<<20, stream[:offset]).Next()
			require.ErrorIs(t, err, io.ErrUnexpectedEOF, "truncated at offset %d", offset)
			require.NotErrorIs(t, err, ErrCorrupt, "truncated at offset %d", offset)

			damaged := slices.Clone(stream)
			damaged[offset] ^= 0x04
			_, err = newTestReader(1<<20, damaged).Next()
			require.Error(t, err, "damaged at offset %d", offset)
		}
	}
}

func TestStatementWritesAreSplitIntoParts(t *testing.T) {
	const text = "UPDATE orders SET id = 2"
	events := slices.Insert(encodeInserts(1, buildRow(1, "")), 4, encodeEvent(EventRandomSeed, 0, nil), encodeQuery(text), encodeQuery(text))
	reader := newTestReader(len(text), events...)
	var texts []string
	for hasMore := true; hasMore; {
		part, err := reader.Next()
		require.NoError(t, err)
		require.LessOrEqual(t, len(part.StatementWrites), 1)
		for _, statement := range part.StatementWrites {
			texts = append(texts, statement.SQL)
		}
		hasMore = part.HasMore
	}
	require.Equal(t, []string{text, text}, texts)
}

func TestUnknownInputStopsTheStream(t *testing.T) {
	events := encodeInserts(1, buildRow(1, ""))
	for name, event := range map[string][]byte{
		"unknown type":  encodeEvent(99, 0, nil),
		"incident":      encodeEvent(EventIncident, 0, nil),
		"late rollback": encodeQuery("ROLLBACK"),
		"DDL":           encodeQuery("ALTER TABLE orders DROP note"),
		"late CREATE":   encodeQuery("CREATE TABLE t (id INT) START TRANSACTION"),
		"no savepoint":  encodeQuery("ROLLBACK TO `a`"),
	} {
		_, err := newTestReader(1<<20, slices.Insert(slices.Clone(events), 4, event)...).Next()
		require.ErrorIs(t, err, ErrUnsupported, name)
		require.ErrorContains(t, err, getTestGTID(1).String(), name)
	}
	_, err := newTestReader(1<<20, slices.Insert(events, 4, encodeEvent(99, flagIgnorable, nil))...).Next()
	require.NoError(t, err)
}

func TestRollbackToSavepointDiscardsRows(t *testing.T) {
	kept, discarded := encodeInserts(1, buildRow(1, "")), encodeInserts(1, buildRow(2, ""))
	stream := slices.Insert(kept, 4, encodeQuery("SAVEPOINT `a`"), discarded[3], encodeQuery("ROLLBACK TO `A`"))
	transaction, err := newTestReader(1<<20, stream...).Next()
	require.NoError(t, err)
	require.Equal(t, []rowcodec.Row{buildRow(1, "")}, decodeInsertedRows(t, transaction.RowsEvents))
}

func TestSavepointNamesIgnoreQuotesAndAccents(t *testing.T) {
	kept, discarded := encodeInserts(1, buildRow(1, "")), encodeInserts(1, buildRow(2, ""))
	stream := slices.Insert(kept, 4, encodeQuery(`SAVEPOINT "é"`), discarded[3], encodeQuery("ROLLBACK TO `e`"))
	transaction, err := newTestReader(1<<20, slices.Insert(stream, 2, encodeQuery("SAVEPOINT `e`"))...).Next()
	require.NoError(t, err)
	require.Equal(t, []rowcodec.Row{buildRow(1, "")}, decodeInsertedRows(t, transaction.RowsEvents))
}

func TestCreateTableInTransactionIsAStatement(t *testing.T) {
	for _, test := range []struct {
		logged, expected string
		isGenerated      bool
	}{
		{"CREATE TABLE `t` (\n  `id` int\n) START TRANSACTION", "CREATE TABLE `t` (\n  `id` int\n)", true},
		{"CREATE TABLE `t` (\n  `id` int\n) START TRANSACTION ENGINE=InnoDB", "CREATE TABLE `t` (\n  `id` int\n)  ENGINE=InnoDB", true},
		{"CREATE TABLE `\n) START TRANSACTION` (\n  `id` int\n) START TRANSACTION /*!50100 TABLESPACE `s` */", "CREATE TABLE `\n) START TRANSACTION` (\n  `id` int\n)  /*!50100 TABLESPACE `s` */", true},
		{"/* client */ create table t (id INT) engine InnoDB, start transaction, comment 'a'", "/* client */ create table t (id INT) engine InnoDB comment 'a'", false},
	} {
		transaction, err := newTestReader(1<<20, slices.Insert(encodeInserts(1, buildRow(1, "")), 2, encodeQuery(test.logged))...).Next()
		require.NoError(t, err, test.logged)
		require.Empty(t, transaction.StatementWrites, test.logged)
		require.Equal(t, test.expected, transaction.Statement.SQL)
		require.Equal(t, test.isGenerated, transaction.Statement.IsGenerated, test.logged)
	}
}

func TestDigestDependsOnRowsAndIsEqualInAllParts(t *testing.T) {
	large := buildRow(2, strings.Repeat("x", digestedSize))
	var digests []uint64
	for _, note := range []string{"a", "a", "b"} {
		reader := newTestReader(digestedSize, encodeInserts(1, buildRow(1, note), large, large)...)
		first, err := reader.Next()
		require.NoError(t, err)
		second, err := reader.Next()
		require.NoError(t, err)
		require.Equal(t, first.Digest, second.Digest)
		digests = append(digests, first.Digest)
	}
	require.Equal(t, digests[0], digests[1])
	require.NotEqual(t, digests[0], digests[2])
}

func TestLargeCompressedTransactionIsReadInBoundedMemory(t *testing.T) {
	const rowSize, rowCount, partSize = 16 << 10, 1 << 16, 2 << 20
	events := encodeInserts(1, buildRow(1, strings.Repeat("x", rowSize)))
	reader := newTestReader(partSize, events[0], compressEvents(t, events[1:], map[int]int{2: rowCount}))
	eventCount, partCount := 0, 0
	for hasMore := true; hasMore; partCount++ {
		part, err := reader.Next()
		require.NoError(t, err)
		require.LessOrEqual(t, part.Size, partSize)
		require.Equal(t, partCount > 0, part.IsContinuation)
		eventCount, hasMore = eventCount+len(part.RowsEvents), part.HasMore
		if partCount == 400 {
			var statistics runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&statistics)
			require.Less(t, statistics.HeapAlloc, uint64(rowSize*rowCount/8), "the reader retains earlier parts")
		}
	}
	require.Equal(t, rowCount, eventCount)
}

func TestTableMapMustMatchTable(t *testing.T) {
	transaction, err := newTestReader(1<<20, encodeInserts(1, buildRow(1, ""))...).Next()
	require.NoError(t, err)
	for name, modify := range map[string]func(*catalog.Table){
		"count":       func(table *catalog.Table) { table.Columns = table.Columns[:3] },
		"type":        func(table *catalog.Table) { table.Columns[0].Type.Kind = catalog.KindMediumInt },
		"signedness":  func(table *catalog.Table) { table.Columns[0].Type.Unsigned = false },
		"length":      func(table *catalog.Table) { table.Columns[1].Type.Length = 4 },
		"nullability": func(table *catalog.Table) { table.Columns[1].Nullable = false },
		"collation":   func(table *catalog.Table) { table.Columns[2].Type.Collation = catalog.CollationUTF8MB4Binary },
		"name":        func(table *catalog.Table) { table.Columns[2].Name = "other" },
	} {
		table := *testTable
		table.Columns = slices.Clone(table.Columns)
		modify(&table)
		require.ErrorIs(t, transaction.RowsEvents[0].Table.Validate(&table), ErrSchemaMismatch, name)
	}
}

func TestPacketReaderJoinsSplitPacketsAndReportsErrors(t *testing.T) {
	frame := func(payload []byte) []byte { return append(appendUint(nil, uint64(len(payload)), 4), payload...) }
	large := append([]byte{0}, bytes.Repeat([]byte{0xff}, maxPacketSize-1)...)
	input := slices.Concat(frame(large), frame(nil), frame(large), frame([]byte{0xfe}), frame([]byte{0, 1}), frame([]byte("\xff\xd4\x04#HY000purged")))
	actual, err := io.ReadAll(NewPacketReader(iotest.HalfReader(bytes.NewReader(input))))
	require.Equal(t, &ServerError{sqlerror.BinlogReadFailed, "HY000", "purged"}, err)
	require.True(t, bytes.Equal(slices.Concat(large[1:], large[1:], []byte{0xfe, 1}), actual))

	_, err = io.ReadAll(NewPacketReader(bytes.NewReader(frame([]byte{0, 1}))))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func parseJSON(t testing.TB, text string) []byte {
	encoded, err := binaryjson.Parse(nil, []byte(text))
	require.NoError(t, err)
	return encoded
}

func encodeDiff(t testing.TB, operation byte, path, value string) []byte {
	diff := wire.AppendString([]byte{operation}, []byte(path))
	if operation == diffRemove {
		return diff
	}
	return wire.AppendString(diff, parseJSON(t, value))
}

func TestJSONDiffMustFitDocument(t *testing.T) {
	document := parseJSON(t, `{"a": [1], "b": 2}`)
	for _, diff := range [][]byte{
		encodeDiff(t, diffReplace, "$.c", "1"), encodeDiff(t, diffReplace, "$.b[0]", "1"), encodeDiff(t, diffInsert, "$.b", "1"),
		encodeDiff(t, diffRemove, "$.a[1]", ""), encodeDiff(t, diffRemove, "$", ""), encodeDiff(t, diffRemove, "$.*", ""),
	} {
		_, err := ApplyJSONDiffs(document, diff)
		require.ErrorContains(t, err, "does not fit", "diff %q", diff)
	}
}

// FuzzReader reads events without checksums, so that mutations reach the parsers.
func FuzzReader(f *testing.F) {
	header := encodeHeader()
	header = header[:ParseHeader(header).Size]
	header[len(header)-ChecksumSize-1] = 0
	events := encodeInserts(1, buildRow(1, "note"), buildRow(2, ""))
	encoder := NewEncoder(1)
	encoder.Begin(getTestGTID(2), time.Unix(1, 0))
	encoder.AddStatement(&Statement{SQL: "DROP TABLE é", TimeZone: "UTC", InvokerUser: "root"})
	statement := encoder.Commit(LogicalClock{}, 0)
	split := ParseHeader(statement).Size
	for _, seed := range [][][]byte{events, {events[0], compressEvents(f, events[1:], nil)}, {statement[:split], statement[split:]}} {
		var stream []byte
		for _, event := range seed {
			stream = append(stream, event[:len(event)-ChecksumSize]...)
			copy(stream[len(stream)-len(event)+ChecksumSize+9:], appendUint(nil, uint64(len(event)-ChecksumSize), 4))
		}
		f.Add(stream)
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := NewReader(io.MultiReader(bytes.NewReader(header), bytes.NewReader(stream)), 64)
		var decoder RowsDecoder
		for transaction, err := reader.Next(); err == nil; transaction, err = reader.Next() {
			for i := range transaction.RowsEvents {
				for found := decoder.Reset(&transaction.RowsEvents[i], testTable) == nil; found; {
					if found, _ = decoder.Next(); found && transaction.RowsEvents[i].Operation != OperationDelete {
						for column, value := range decoder.After.Row[:3] {
							require.NoError(t, rowcodec.Validate(&testTable.Columns[column].Type, value))
						}
					}
				}
			}
		}
	})
}

func FuzzApplyJSONDiffs(f *testing.F) {
	f.Add(parseJSON(f, `{"a": [1, {"b c": null}]}`), slices.Concat(
		encodeDiff(f, diffReplace, `$.a[last]."b c"`, "[1]"), encodeDiff(f, diffInsert, "$.a[0]", `"x"`), encodeDiff(f, diffRemove, "$.a[1]", "")))
	f.Fuzz(func(t *testing.T, document, diffs []byte) {
		if result, err := ApplyJSONDiffs(document, diffs); err == nil {
			_, err = binaryjson.Decode(result)
			require.NoError(t, err)
		}
	})
}

func FuzzParseDumpRequest(f *testing.F) {
	set := gtid.NewSet(getTestGTID(3))
	f.Add(DumpRequest{ServerID: 1, GTIDSet: &set}.AppendCommand(nil))
	f.Add(DumpRequest{ServerID: 1, FileName: "binlog.000001", IsNonBlocking: true}.AppendCommand(nil))
	f.Fuzz(func(t *testing.T, command []byte) {
		if expected, err := ParseDumpRequest(command); err == nil {
			expected.Position = max(expected.Position, uint64(len(FileMagic)))
			actual, err := ParseDumpRequest(expected.AppendCommand(nil))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func BenchmarkReadAndDecode(b *testing.B) {
	const transactionCount = 10000
	stream := encodeHeader()
	for number := range uint64(transactionCount) {
		events := encodeInserts(number+1, buildRow(1, strings.Repeat("x", 300)))
		stream = append(stream, slices.Concat(slices.Insert(events, 2, slices.Repeat(events[2:4], 3)...)...)...)
	}
	b.SetBytes(int64(len(stream)))
	var decoder RowsDecoder
	for b.Loop() {
		reader := NewReader(bytes.NewReader(stream), 1<<20)
		for transaction, err := reader.Next(); err == nil; transaction, err = reader.Next() {
			for i := range transaction.RowsEvents {
				for found := decoder.Reset(&transaction.RowsEvents[i], testTable) == nil; found; found, _ = decoder.Next() {
				}
			}
		}
	}
	b.ReportMetric(float64(b.N*transactionCount)/b.Elapsed().Seconds(), "transactions/s")
}
