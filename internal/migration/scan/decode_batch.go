package scan

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/types/jsonpath"
)

// A request of DecodeBatch is a sequence of cells: the JSON of a batchFormat, and then the cells of the source's rows. In the response,
// each row is a byte that is 1 if it is exact, and a cell for each decoded column. The JSON of the pathStatistics by column follows.
// A cell is its length plus one as a uvarint, or zero for NULL, and then its bytes.

var errMalformedBatch = errors.New("a batch of rows is malformed")

// batchFormat has what a decoder depends on. Its slices are indexed by decoded column.
type batchFormat struct {
	ServerVersion   string         `json:"server_version"`
	Types           []catalog.Type `json:"types"`
	Paths           []batchPaths   `json:"paths"`
	NeedsAllStrings bool           `json:"needs_all_strings"`
}

type batchPaths struct {
	Texts        []string `json:"texts,omitempty"`
	IsProfitable bool     `json:"is_profitable,omitempty"`
}

func encodeBatchFormat(d *decoder, serverVersion string) []byte {
	format := batchFormat{ServerVersion: serverVersion, Paths: make([]batchPaths, len(d.columns))}
	for i, columnIndex := range d.columns {
		format.Types = append(format.Types, d.table.Columns[columnIndex].Type)
		if sampler := d.samplers[columnIndex]; sampler != nil {
			format.Paths[i], format.NeedsAllStrings = batchPaths{sampler.known.texts, sampler.known.isProfitable}, sampler.needsAllStrings
		}
	}
	encoded, _ := json.Marshal(format) // The catalog stores types as JSON too.
	return encoded
}

func newBatchDecoder(encodedFormat []byte) (*decoder, error) {
	var format batchFormat
	if json.Unmarshal(encodedFormat, &format) != nil || len(format.Paths) != len(format.Types) || len(format.Types) == 0 {
		return nil, errMalformedBatch
	}
	table, samplers := &catalog.Table{}, samplersByColumn{}
	var columns []int
	for i, columnType := range format.Types {
		if table.Columns, columns = append(table.Columns, catalog.Column{Type: columnType}), append(columns, i); !isJSON(table.Columns[i]) {
			continue
		}
		known := &jsonPaths{indexByText: map[string]int{}, isProfitable: format.Paths[i].IsProfitable}
		for _, text := range format.Paths[i].Texts {
			parsed, err := jsonpath.Parse([]byte(text))
			if err != nil {
				return nil, err
			}
			known.addPath(text, parsed)
		}
		samplers[i] = newPathSampler(known, format.NeedsAllStrings)
	}
	return newDecoder(table, columns, profile.ForServer(format.ServerVersion), samplers, formatSmallJSONTypes), nil
}

// DecodeBatch is the offload.Handler that decodes and checks rows for a leader's range query.
func DecodeBatch(dst, payload []byte) ([]byte, error) {
	encodedFormat, payload, err := cutCell(payload)
	if err != nil {
		return nil, err
	}
	d, err := newBatchDecoder(encodedFormat)
	if err != nil {
		return nil, err
	}
	for cells := make([][]byte, d.countCells()); len(payload) > 0; {
		if payload, err = cutCells(cells, payload); err != nil {
			return nil, err
		}
		row, err := d.decode(cells)
		if err != nil {
			return nil, err
		}
		if dst = append(dst, 0); d.isExact {
			dst[len(dst)-1] = 1
		}
		for _, value := range row {
			dst = appendCell(dst, value)
		}
	}
	statistics := map[int]pathStatistics{}
	for i, sampler := range d.samplers {
		statistics[i] = sampler.pathStatistics
	}
	encoded, err := json.Marshal(statistics)
	return append(dst, encoded...), err
}

func appendCell(dst, cell []byte) []byte {
	if cell == nil {
		return append(dst, 0)
	}
	return append(binary.AppendUvarint(dst, uint64(len(cell))+1), cell...)
}

func cutCell(data []byte) (cell, rest []byte, _ error) {
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(len(data)-size)+1 {
		return nil, nil, errMalformedBatch
	}
	if rest = data[size:]; length == 0 {
		return nil, rest, nil
	}
	return rest[: length-1 : length-1], rest[length-1:], nil
}

// cutCells fills cells from the start of data, and returns the rest.
func cutCells(cells [][]byte, data []byte) (_ []byte, err error) {
	for i := 0; i < len(cells) && err == nil; i++ {
		cells[i], data, err = cutCell(data)
	}
	return data, err
}
