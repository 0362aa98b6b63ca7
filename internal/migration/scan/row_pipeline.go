package scan

import (
	"encoding/json"

	"github.com/transload/transload/internal/migration/offload"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// batchBytes of small values take a few milliseconds to decode.
	batchBytes = 256 << 10
	// maximumPendingBatchCount batches of one range query are decoded at once.
	maximumPendingBatchCount = 4
)

// decodedRowVisitor receives a row, whether it has the types of all values in its documents, and the bytes that the source has sent for it.
type decodedRowVisitor func(row rowcodec.Row, isExact bool, sentBytes int64) error

// rowPipeline decodes the rows of one range query, here or on followers, and visits them in order.
type rowPipeline struct {
	decoder *decoder
	visit   decodedRowVisitor
	// startCall is offload.Pool.Start, or nil if every row is decoded here. format is then unused.
	startCall func(request []byte) <-chan []byte
	format    []byte

	open    rowBatch
	pending []rowBatch
}

type rowBatch struct {
	request []byte
	// sentBytes has an element for each row.
	sentBytes []int64
	response  <-chan []byte
}

// newRowPipeline offloads rows with small values, for which decoding costs more than the transfer.
func (p *RangeQuery) newRowPipeline(d *decoder, serverVersion string, visit decodedRowVisitor) *rowPipeline {
	pipeline := &rowPipeline{decoder: d, visit: visit}
	if (p.estimatedValueBytes < minimumHashedValueBytes || offload.IsForced()) && p.pool.ShouldOffload() {
		pipeline.startCall, pipeline.format = p.pool.Start, encodeBatchFormat(d, serverVersion)
	}
	return pipeline
}

func countSentBytes(cells [][]byte) (sentBytes int64) {
	for _, cell := range cells {
		sentBytes += int64(len(cell)) + 1
	}
	return sentBytes
}

// addRow may visit earlier rows. It visits a large row before it returns, and does not copy it.
func (r *rowPipeline) addRow(cells [][]byte) error {
	sentBytes := countSentBytes(cells)
	if r.startCall == nil || sentBytes >= batchBytes {
		if err := r.flush(); err != nil {
			return err
		}
		return r.decodeLocally(cells, sentBytes)
	}
	if r.open.request == nil {
		r.open.request = appendCell(offload.NewRequest(len(r.format)+batchBytes+batchBytes/8), r.format)
	}
	for _, cell := range cells {
		r.open.request = appendCell(r.open.request, cell)
	}
	if r.open.sentBytes = append(r.open.sentBytes, sentBytes); len(r.open.request) < len(r.format)+batchBytes {
		return nil
	}
	r.startBatch()
	return r.visitBatches(maximumPendingBatchCount - 1)
}

// flush visits all rows that were added.
func (r *rowPipeline) flush() error {
	if r.open.request != nil {
		r.startBatch()
	}
	return r.visitBatches(0)
}

func (r *rowPipeline) startBatch() {
	r.open.response = r.startCall(r.open.request)
	r.pending, r.open = append(r.pending, r.open), rowBatch{}
}

// visitBatches visits the oldest pending batches until remainingCount are left.
func (r *rowPipeline) visitBatches(remainingCount int) (err error) {
	for ; len(r.pending) > remainingCount && err == nil; r.pending = r.pending[1:] {
		batch := r.pending[0]
		if response := <-batch.response; response != nil {
			err = r.visitResponse(batch, response)
		} else {
			err = r.decodeBatchLocally(batch)
		}
	}
	return err
}

func (r *rowPipeline) decodeLocally(cells [][]byte, sentBytes int64) error {
	row, err := r.decoder.decode(cells)
	if err != nil {
		return err
	}
	return r.visit(row, r.decoder.isExact, sentBytes)
}

func (r *rowPipeline) decodeBatchLocally(batch rowBatch) error {
	_, payload, err := cutCell(offload.GetPayload(batch.request))
	cells := make([][]byte, r.decoder.countCells())
	for i := 0; i < len(batch.sentBytes) && err == nil; i++ {
		if payload, err = cutCells(cells, payload); err == nil {
			err = r.decodeLocally(cells, batch.sentBytes[i])
		}
	}
	return err
}

func (r *rowPipeline) visitResponse(batch rowBatch, response []byte) (err error) {
	d := r.decoder
	for _, sentBytes := range batch.sentBytes {
		if len(response) == 0 {
			return errMalformedBatch
		}
		isExact := response[0] == 1
		response = response[1:]
		for _, columnIndex := range d.columns {
			if d.row[columnIndex], response, err = cutCell(response); err != nil {
				return err
			}
		}
		if err := r.visit(d.row, isExact, sentBytes); err != nil {
			return err
		}
	}
	var statistics map[int]pathStatistics
	if json.Unmarshal(response, &statistics) != nil {
		return errMalformedBatch
	}
	for i, columnIndex := range d.columns {
		if sampler := d.samplers[columnIndex]; sampler != nil {
			sampler.addStatistics(statistics[i])
		}
	}
	return nil
}
