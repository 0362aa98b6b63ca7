package scan

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/offload"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/types/jsonpath"
	"github.com/transload/transload/internal/types/rowcodec"
)

const pipelineServerVersion = "8.4.2"

type visitedRow struct {
	row       rowcodec.Row
	isExact   bool
	sentBytes int64
}

// newPipelineRows returns the cells of rows with NULLs, documents with an unknown path, and some large values.
func newPipelineRows(rowCount int) (rows [][][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for id := range rowCount {
		texts := []string{fmt.Sprint(id), "12.50", "2", strings.Repeat("x", random.IntN(40)), `{"a": 1.5}`, "21", "DECIMAL"}
		if id%1000 == 7 {
			texts[4] = `{"a": 1.5, "b": 2}`
		}
		if id%9000 == 8999 {
			texts[3] = strings.Repeat("y", batchBytes)
		}
		cells := make([][]byte, len(texts))
		for i, text := range texts {
			if i != 1 || id%3 != 0 {
				cells[i] = []byte(text)
			}
		}
		rows = append(rows, cells)
	}
	return rows
}

// runPipeline decodes each batch with DecodeBatch if isAnswered, and has no pool if that is nil.
func runPipeline(t *testing.T, rows [][][]byte, isAnswered func() bool) (visited []visitedRow, _ pathStatistics, err error) {
	table := planTable(t, "id INT PRIMARY KEY, computed INT AS (id), amount DECIMAL(9,2), state ENUM('a', 'b'), body LONGTEXT, document JSON")
	const documentIndex = 5
	known := &jsonPaths{indexByText: map[string]int{}, isProfitable: true}
	path, err := jsonpath.Parse([]byte(`$."a"`))
	require.NoError(t, err)
	known.addPath(`$."a"`, path)
	d := newRowDecoder(table, profile.ForServer(pipelineServerVersion), samplersByColumn{documentIndex: newPathSampler(known, false)}, formatSmallJSONTypes)
	pipeline := &rowPipeline{decoder: d, format: encodeBatchFormat(d, pipelineServerVersion), visit: func(row rowcodec.Row, isExact bool, sentBytes int64) error {
		visited = append(visited, visitedRow{row.Clone(), isExact, sentBytes})
		return nil
	}}
	if isAnswered != nil {
		pipeline.startCall = func(request []byte) <-chan []byte {
			result := make(chan []byte, 1)
			if response, err := DecodeBatch(nil, offload.GetPayload(request)); err == nil && isAnswered() {
				result <- response
			}
			close(result)
			return result
		}
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		err = pipeline.addRow(rows[i])
	}
	if err == nil {
		err = pipeline.flush()
	}
	return visited, d.samplers[documentIndex].pathStatistics, err
}

func TestOffloadedRowsEqualLocalOnes(t *testing.T) {
	rows := newPipelineRows(40_000)
	expected, expectedStatistics, err := runPipeline(t, rows, nil)
	require.NoError(t, err)
	require.False(t, expected[7].isExact)
	require.True(t, expected[8].isExact)
	for _, failureInterval := range []int{1, 2, 1000} {
		callCount := 0
		actual, statistics, err := runPipeline(t, rows, func() bool {
			callCount++
			return callCount%failureInterval != 0
		})
		require.NoError(t, err)
		require.Greater(t, callCount, maximumPendingBatchCount)
		require.Equal(t, expected, actual)
		require.Equal(t, expectedStatistics, statistics)
	}
}

func TestOffloadedValuesAreChecked(t *testing.T) {
	rows := newPipelineRows(100)
	rows[50][1] = []byte("12.5")
	visited, _, err := runPipeline(t, rows, func() bool { return true })
	require.ErrorContains(t, err, "read column `amount` of `d`.`t`")
	require.Len(t, visited, 50)
}

func TestTruncatedBatchIsRefused(t *testing.T) {
	d := newRowDecoder(planTable(t, "id INT PRIMARY KEY, body TEXT"), profile.ForServer(pipelineServerVersion), nil, formatSmallJSONTypes)
	header := appendCell(nil, encodeBatchFormat(d, pipelineServerVersion))
	payload := appendCell(appendCell(header, []byte("12")), []byte("text"))
	for length := range len(payload) + 1 {
		_, err := DecodeBatch(nil, payload[:length])
		require.Equal(t, length == len(header) || length == len(payload), err == nil, "length %d: %v", length, err)
	}
}
