package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskspace"
)

// The encodings are part of the peer protocol, which a rolling upgrade mixes across releases.
func TestControlMessageEncodingsAreStable(t *testing.T) {
	reported := report{role: RoleLearner, lastIndex: 9, appliedIndex: 8, isPinning: true, pinnedIndex: 7, entryFormatVersion: 8, hasCompactionDebt: true,
		diskLevel: diskspace.LevelLow, spareDiskBytes: 6, isReceivingEntry: true}
	for encoded, expected := range map[string]controlMessage{
		"\x02\x03\x09\x08\x01\x07\x08\x01\x02\x01\x06\x01": {kind: frameReport, report: reported},
		"\x03\x09\x08\x00\x00\x00":                         {kind: frameReadProbe, batchID: 9, term: 8},
		"\x04\x09\x08\x07\x06\x00":                         {kind: frameReadResponse, batchID: 9, term: 8, commitIndex: 7, configurationVersion: 6},
		"\x05\x08\x00\x00\x00\x00":                         {kind: frameStepDown, term: 8},
	} {
		require.Equal(t, encoded, string(encodeControlMessage(nil, expected)))
		decoded, err := decodeFrame([]byte(encoded), 1, 2)
		require.NoError(t, err)
		require.Equal(t, expected, decoded.control)
	}
}
