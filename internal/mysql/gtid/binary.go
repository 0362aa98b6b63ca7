package gtid

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// The wire form is a 64-bit header and then, for each source, its UUID, its tag
// (tagged format only), an interval count and half-open intervals. The untagged
// header is the source count. The tagged header has the format in its lowest
// and highest bytes, and the source count between them.
const (
	formatUntagged = 0
	formatTagged   = 1
)

var errTruncated = errors.New("decode GTID set: input is truncated")

// AppendBinary appends MySQL's wire form to dst. It uses the tagged format only
// if the set has a tag, because servers before MySQL 8.3 do not read it.
func (s Set) AppendBinary(dst []byte) []byte {
	isTagged := slices.ContainsFunc(s.sequences, func(q sequence) bool { return q.source.Tag != "" })
	header := uint64(len(s.sequences))
	if isTagged {
		header = formatTagged<<56 | header<<8 | formatTagged
	}
	dst = binary.LittleEndian.AppendUint64(dst, header)
	for _, sequence := range s.sequences {
		dst = append(dst, sequence.source.UUID[:]...)
		if isTagged {
			// MySQL's variable-length integer stores a value below 128 doubled, in one byte.
			dst = append(append(dst, byte(len(sequence.source.Tag)<<1)), sequence.source.Tag...)
		}
		dst = binary.LittleEndian.AppendUint64(dst, uint64(len(sequence.intervals)))
		for _, interval := range sequence.intervals {
			dst = binary.LittleEndian.AppendUint64(dst, interval.First)
			dst = binary.LittleEndian.AppendUint64(dst, interval.Last+1)
		}
	}
	return dst
}

// Hash returns the SHA-256 of the wire form.
func (s Set) Hash() []byte {
	digest := sha256.Sum256(s.AppendBinary(nil))
	return digest[:]
}

// DecodeBinary decodes either wire form. data must hold exactly one set.
func DecodeBinary(data []byte) (Set, error) {
	if len(data) < 8 {
		return Set{}, errTruncated
	}
	sourceCount, format := binary.LittleEndian.Uint64(data), data[7]
	data = data[8:]
	switch format {
	case formatUntagged:
	case formatTagged:
		sourceCount = sourceCount << 8 >> 16
	default:
		return Set{}, fmt.Errorf("decode GTID set: unknown format %d", format)
	}
	var intervals []sourceInterval
	for range sourceCount {
		source, rest, err := decodeSource(data, format)
		if err != nil {
			return Set{}, err
		}
		if len(rest) < 8 {
			return Set{}, errTruncated
		}
		intervalCount := binary.LittleEndian.Uint64(rest)
		data = rest[8:]
		if intervalCount > uint64(len(data)/16) {
			return Set{}, errTruncated
		}
		for range intervalCount {
			interval := Interval{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:]) - 1}
			if err := interval.validate(); err != nil {
				return Set{}, fmt.Errorf("decode GTID set: %w", err)
			}
			intervals = append(intervals, sourceInterval{source, interval})
			data = data[16:]
		}
	}
	if len(data) > 0 {
		return Set{}, fmt.Errorf("decode GTID set: %d trailing bytes", len(data))
	}
	return buildSet(intervals), nil
}

func decodeSource(data []byte, format byte) (source Source, rest []byte, err error) {
	if len(data) <= len(source.UUID) {
		return Source{}, nil, errTruncated
	}
	rest = data[copy(source.UUID[:], data):]
	if format == formatUntagged {
		return source, rest, nil
	}
	tagLength := int(rest[0] >> 1)
	if rest[0]&1 != 0 || tagLength >= len(rest) {
		return Source{}, nil, fmt.Errorf("decode GTID set: invalid tag length byte %#x", rest[0])
	}
	if tagLength > 0 {
		if source.Tag, err = ParseTag(string(rest[1 : 1+tagLength])); err != nil {
			return Source{}, nil, fmt.Errorf("decode GTID set: %w", err)
		}
	}
	return source, rest[1+tagLength:], nil
}
