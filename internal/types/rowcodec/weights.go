package rowcodec

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"

	"vitess.io/vitess/go/mysql/collations/colldata"

	"github.com/transload/transload/internal/catalog"
)

// weightEncoder turns the weight string of a collation into a key part.
//
// A weight string is a sequence of weights of one size. The weights of the printable ASCII characters
// are "common", and each has a one-byte code. Any other weight is the code of the gap between two
// common weights, followed by the weight. Codes ascend with weights, and a terminator code ends the part.
//
// Without padding the terminator is the smallest code. With PAD SPACE the end of a string stands for
// infinitely many spaces, so trailing spaces are dropped and the terminator takes the rank of a space.
// Each other space then gets the code below or above the terminator, according to whether the weight
// that ends its run is below or above the weight of a space.
type weightEncoder struct {
	collation     colldata.Collation
	weightSize    int
	commonWeights []uint64
	// commonCodes[i] is the code of commonWeights[i], and gapCodes[i] that of the gap below it.
	commonCodes, gapCodes []byte
	padsSpace             bool
	spaceWeight           uint64
	terminator            byte
	// minInvalidByte is 0 unless the collation satisfies ComparesMalformedBytes. It is then the lowest byte above those of all characters.
	minInvalidByte byte
	// asciiCodes gives the code of a byte in strings where no byte maps to 0.
	asciiCodes [256]byte
}

const maxCollationID = 512

var weightEncoders [maxCollationID]atomic.Pointer[weightEncoder]

func getWeightEncoder(collation catalog.Collation) *weightEncoder {
	encoder := weightEncoders[collation].Load()
	if encoder == nil {
		encoder = newWeightEncoder(collation)
		weightEncoders[collation].Store(encoder)
	}
	return encoder
}

// ComparesMalformedBytes reports whether MySQL compares UTF-8 text in collation by its bytes from the first malformed one on.
func ComparesMalformedBytes(collation catalog.Collation) bool {
	_, isUCA := collation.Implementation().(*colldata.Collation_uca_legacy)
	return !isUCA && !collation.IsUCA400() && collation.PadsSpace() && strings.HasPrefix(collation.CharsetName(), "utf8")
}

func newWeightEncoder(collation catalog.Collation) *weightEncoder {
	e := &weightEncoder{collation: collation.Implementation(), padsSpace: collation.PadsSpace()}
	if ComparesMalformedBytes(collation) {
		if e.minInvalidByte = 0xf5; collation.CharsetName() == "utf8mb3" {
			e.minInvalidByte = 0xf0
		}
	}
	var characterWeights [128][]byte
	for character := byte(' '); character <= '~'; character++ {
		text, isExact := []byte{character}, true
		if !IsASCIICompatible(collation) { // The codes of sjis derive from its single-byte backslash.
			text, isExact = Transcode(nil, collation, catalog.CollationDefault, text)
		}
		if isExact {
			characterWeights[character] = e.collation.WeightString(nil, text, 0)
		}
	}
	// The weight string of a space has several levels in the accent- and case-sensitive collations.
	if e.weightSize = len(characterWeights[' ']); e.weightSize > 3 {
		e.weightSize = 2
	}
	e.spaceWeight = decodeBigEndian(characterWeights[' '][:e.weightSize])
	for _, weights := range characterWeights {
		if len(weights) >= e.weightSize {
			e.commonWeights = append(e.commonWeights, decodeBigEndian(weights[:e.weightSize]))
		}
	}
	slices.Sort(e.commonWeights)
	e.commonWeights = slices.Compact(e.commonWeights)

	code := byte(1)
	for _, weight := range e.commonWeights {
		e.gapCodes = append(e.gapCodes, code)
		if code++; e.padsSpace && weight == e.spaceWeight {
			e.terminator = code + 1
			code += 2
		}
		e.commonCodes = append(e.commonCodes, code)
		code++
	}
	e.gapCodes = append(e.gapCodes, code)
	if GetMinCharacterSize(collation) == 1 {
		e.fillASCIICodes()
	}
	return e
}

// fillASCIICodes enters the bytes that have one common weight whatever their neighbors are. It leaves
// out those that start a contraction, such as the "c" of the Czech "ch".
func (e *weightEncoder) fillASCIICodes() {
	var single [128][]byte
	for character := byte(' '); character <= '~'; character++ {
		single[character] = e.collation.WeightString(nil, []byte{character}, 0)
	}
	var pair, buffer []byte
	for first := byte(' '); first <= '~'; first++ {
		weight := decodeBigEndian(single[first])
		rank, isEligible := slices.BinarySearch(e.commonWeights, weight)
		isEligible = isEligible && len(single[first]) == e.weightSize && (first == ' ' || !e.padsSpace || weight > e.spaceWeight)
		for second := byte(' '); second <= '~' && isEligible; second++ {
			pair = append(pair[:0], first, second)
			buffer = e.collation.WeightString(buffer[:0], pair, 0)
			isEligible = bytes.HasPrefix(buffer, single[first]) && bytes.Equal(buffer[e.weightSize:], single[second])
		}
		if isEligible {
			e.asciiCodes[first] = e.commonCodes[rank]
		}
	}
}

func (e *weightEncoder) appendKey(dst, text []byte) []byte {
	trimmed := text
	for e.padsSpace && len(trimmed) > 0 && trimmed[len(trimmed)-1] == ' ' && e.asciiCodes[' '] != 0 {
		trimmed = trimmed[:len(trimmed)-1]
	}
	dst = slices.Grow(dst, len(trimmed)+1)
	codes := dst[len(dst):][:len(trimmed)]
	for i, character := range trimmed {
		code := e.asciiCodes[character]
		if code == 0 {
			return e.appendKeyFromWeights(dst, text)
		}
		codes[i] = code
	}
	return append(dst[:len(dst)+len(codes)], e.terminator)
}

func (e *weightEncoder) appendKeyFromWeights(dst, text []byte) []byte {
	// The weight string is kept in dst while the codes are appended after it.
	start := len(dst)
	dst = e.collation.WeightString(dst, text, 0)
	if e.minInvalidByte != 0 { // Only an operand can have such a byte, so no stored key depends on this.
		if offset := slices.IndexFunc(text, func(b byte) bool { return b >= e.minInvalidByte }); offset >= 0 {
			for _, b := range text[offset:] {
				dst = append(append(dst, bytes.Repeat([]byte{0xff}, 2*e.weightSize-1)...), b)
			}
		}
	}
	// Zero weights separate levels. Without the trailing ones, a string of ignorable characters equals
	// the empty string, whose weight string has none.
	for !e.padsSpace && e.weightSize == 2 && len(dst) > start && dst[len(dst)-1]|dst[len(dst)-2] == 0 {
		dst = dst[:len(dst)-2]
	}
	end, spaceCount := len(dst), 0
	for offset := start; offset < end; offset += e.weightSize {
		weight := decodeBigEndian(dst[offset : offset+e.weightSize])
		if e.padsSpace && weight == e.spaceWeight {
			spaceCount++
			continue
		}
		for ; spaceCount > 0; spaceCount-- {
			if weight < e.spaceWeight {
				dst = append(dst, e.terminator-1)
			} else {
				dst = append(dst, e.terminator+1)
			}
		}
		if rank, isCommon := slices.BinarySearch(e.commonWeights, weight); isCommon {
			dst = append(dst, e.commonCodes[rank])
		} else {
			dst = appendBigEndian(append(dst, e.gapCodes[rank]), weight, e.weightSize)
		}
	}
	return append(append(dst[:start], dst[end:]...), e.terminator)
}
