package logstore

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"

	"github.com/transload/transload/internal/base/diskfile"
)

// summary is the result of scanning a segment. That of a sealed segment is
// stored beside it, so a restart does not read the retained log. It is only a
// cache: without it the segment is scanned again.
type summary struct {
	Number, Salt uint64
	// FirstSequence and LastSequence are zero in a segment without batches.
	FirstSequence, LastSequence uint64
	EndOffset                   int64
	// Runs are in write order; a later one may replace entries of an earlier one.
	Runs []run

	// These describe the last batch and are not stored.
	lastState  State
	lastOffset int64
}

func newSummary(number, salt uint64) summary {
	return summary{Number: number, Salt: salt, EndOffset: sectorSize}
}

func (s *summary) addBatch(state State, paddedSize int, runs []run) {
	if s.FirstSequence == 0 {
		s.FirstSequence = state.Sequence
	}
	s.LastSequence, s.lastState, s.lastOffset = state.Sequence, state, s.EndOffset
	s.EndOffset += int64(paddedSize)
	for _, next := range runs {
		s.Runs = appendRun(s.Runs, next)
	}
}

func writeSummary(options Options, sealed *summary) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(sealed); err != nil {
		return err
	}
	return diskfile.Write(options.FS, options.formatPath(sealed.Number, summarySuffix), formatVersion, encoded.Bytes())
}

// loadSummary returns the stored summary of a sealed segment, or scans it.
func loadSummary(options Options, number uint64) (summary, error) {
	file, err := options.FS.Open(options.segmentPath(number))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: segment %d: %w", ErrCorrupt, number, err)
	}
	if err != nil {
		return summary{}, err
	}
	defer file.Close()
	header := make([]byte, sectorSize)
	if _, err := file.ReadAt(header, 0); err != nil {
		return summary{}, fmt.Errorf("%w: segment %d: %w", ErrCorrupt, number, err)
	}
	salt, err := decodeSegmentHeader(header, number)
	if err != nil {
		return summary{}, err
	}
	var stored summary
	encoded, err := diskfile.Read(options.FS, options.formatPath(number, summarySuffix), formatVersion)
	if err == nil && gob.NewDecoder(bytes.NewReader(encoded)).Decode(&stored) == nil && stored.Salt == salt {
		return stored, nil
	}
	scanned, _, err := scanSegment(options, number)
	return scanned, err
}

// scanSegment validates every batch of a segment, and also returns its content.
func scanSegment(options Options, number uint64) (summary, []byte, error) {
	content, err := diskfile.ReadAll(options.FS, options.segmentPath(number))
	if err != nil {
		return summary{}, nil, err
	}
	salt, err := decodeSegmentHeader(content, number)
	if err != nil {
		return summary{}, nil, err
	}
	scanned := newSummary(number, salt)
	for {
		header, entries, valid := decodeBatch(content[scanned.EndOffset:], salt)
		if !valid {
			break
		}
		if scanned.LastSequence != 0 && header.state.Sequence != scanned.LastSequence+1 {
			return scanned, nil, fmt.Errorf("%w: batch %d follows batch %d in segment %d", ErrCorrupt, header.state.Sequence, scanned.LastSequence, number)
		}
		runs := buildRuns(number, scanned.EndOffset, header, entries, &options)
		scanned.addBatch(header.state, alignToSector(batchHeaderSize+int(header.bodySize)), runs)
	}
	// A header after the invalid batch was written only after that batch was synced.
	for offset := scanned.EndOffset + sectorSize; offset < int64(len(content)); offset += sectorSize {
		if header, valid := decodeBatchHeader(content[offset:], salt); valid {
			return scanned, nil, fmt.Errorf("%w: the batch at offset %d of %s is invalid, and batch %d follows it",
				ErrCorrupt, scanned.EndOffset, options.segmentPath(number), header.state.Sequence)
		}
	}
	return scanned, content, nil
}
