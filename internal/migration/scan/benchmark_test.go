package scan

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/profile"
)

// BenchmarkRows has the leader's work for each row without a source. BenchmarkTakeover in test/load has a whole scan, load and verification.
func BenchmarkRows(b *testing.B) {
	const batchRowCount = 100
	document := "[" + strings.Repeat(`{"bin": "a1f", "sku": "0badcafe", "count": 12, "price": 123.45}, `, 20) + "null]"
	for _, shape := range []struct {
		name, columns string
		texts         []string
	}{
		{"narrow", "id BIGINT PRIMARY KEY, account INT, code CHAR(32), amount DECIMAL(12,2), state ENUM('a', 'b'), time DATETIME",
			[]string{"1234567", "7654321", strings.Repeat("f", 32), "1234.56", "2", "2024-01-02 03:04:05"}},
		{"json", "id BIGINT PRIMARY KEY, body JSON", []string{"1234567", document, fmt.Sprint(len(document)), "ARRAY"}},
		{"wide", "id BIGINT PRIMARY KEY, content BLOB", []string{"1234567", strings.Repeat("x", 3750)}},
	} {
		table := planTable(b, shape.columns)
		rangeQuery := &RangeQuery{Table: table}
		d := newRowDecoder(table, profile.ForServer(pipelineServerVersion), rangeQuery.newSamplers(), formatSmallJSONTypes)
		var cells [][]byte
		var encodedRow []byte
		for _, text := range shape.texts {
			cells, encodedRow = append(cells, []byte(text)), appendCell(encodedRow, []byte(text))
		}
		row, err := d.decode(cells)
		require.NoError(b, err)
		row = row.Clone()
		run := func(name string, rowCount int64, step func() error) {
			b.Run(shape.name+"/"+name, func(b *testing.B) {
				b.SetBytes(rowCount * countSentBytes(cells))
				b.ReportAllocs()
				for b.Loop() {
					if err := step(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		run("decode", 1, func() error {
			_, err := d.decode(cells)
			return err
		})
		payload := append(appendCell(nil, encodeBatchFormat(d, pipelineServerVersion)), strings.Repeat(string(encodedRow), batchRowCount)...)
		var response []byte
		run("follower", batchRowCount, func() (err error) {
			response, err = DecodeBatch(response[:0], payload)
			return err
		})
		digest := &Digest{
			table: table, hasher: sha256.New(), columnIndexes: ListComparableColumns(table), samplers: rangeQuery.newSamplers(), isHashedAlone: make([]bool, len(table.Columns)),
		}
		run("digest", 1, func() error {
			digest.AddRow(row)
			return nil
		})
	}
}
