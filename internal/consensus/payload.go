package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/transload/transload/internal/base/compression"
	"github.com/transload/transload/internal/consensus/logstore"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/store/logentry"
)

// The data of a normal entry is empty (a leader's first entry), or:
//
//	version u8, file count u32, per file {size u64, checksum u64, id length u8, id}, proposed data
//
// In compressedPayloadVersion the proposed data is replaced with its size u32 and its block of package compression.
// A configuration entry is a ConfChange whose context is the configuration.
const (
	payloadFormatVersion     = 1
	compressedPayloadVersion = 2
	payloadHeaderSize        = 5
	dataSizeFieldSize        = 4
	fileHeaderSize           = 17

	// minimumCompressedPayloadSize is half of the page that a sync writes at least.
	minimumCompressedPayloadSize = 2 << 10

	// MaximumEntrySize bounds the data of one proposal.
	MaximumEntrySize = 64 << 20
	// MaximumFileCount bounds the files of one proposal, so that their references
	// and MaximumEntrySize together fit in logstore.MaximumDataSize.
	MaximumFileCount = 15000
)

var errMalformedPayload = errors.New("malformed entry payload")

// payload is the decoded content of an entry. Its slices alias the entry.
type payload struct {
	// storedData is the proposed data, or its size and compressed block.
	storedData    []byte
	isCompressed  bool
	files         []logentry.FileReference
	configuration []byte
}

// decodeData returns the proposed data.
func (p payload) decodeData() ([]byte, error) {
	if p.isCompressed {
		return compression.DecodeBlock(nil, p.storedData[min(dataSizeFieldSize, len(p.storedData)):], MaximumEntrySize)
	}
	return p.storedData, nil
}

// getDataSize returns the size of the proposed data.
func (p payload) getDataSize() int {
	if p.isCompressed && len(p.storedData) >= dataSizeFieldSize {
		return int(binary.LittleEndian.Uint32(p.storedData))
	}
	return len(p.storedData)
}

// measureSavedBytes implements logstore.Options.MeasureSavedBytes.
func measureSavedBytes(entry *raftpb.Entry) int {
	decoded, _ := decodePayload(entry.GetType(), entry.Data) // Applying the entry reports an error.
	return max(0, decoded.getDataSize()-len(decoded.storedData))
}

func encodeDataEntry(data []byte, files []logentry.FileReference, mayCompress bool) *raftpb.Entry {
	encoded := binary.LittleEndian.AppendUint32([]byte{payloadFormatVersion}, uint32(len(files)))
	for _, file := range files {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(file.Size))
		encoded = binary.LittleEndian.AppendUint64(encoded, file.Checksum)
		encoded = append(append(encoded, byte(len(file.ID))), file.ID...)
	}
	if mayCompress && len(data) >= minimumCompressedPayloadSize {
		if compressed := compressSmaller(binary.LittleEndian.AppendUint32(encoded, uint32(len(data))), data); compressed != nil {
			compressed[0] = compressedPayloadVersion
			return logstore.NewEntry(0, 0, raftpb.EntryNormal, compressed)
		}
	}
	return logstore.NewEntry(0, 0, raftpb.EntryNormal, append(encoded, data...))
}

func encodeConfigurationEntry(configuration []byte) (*raftpb.Entry, error) {
	encoded, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: configuration})
	return logstore.NewEntry(0, 0, raftpb.EntryConfChange, encoded), err
}

// decodePayload decodes the data of an entry, or of its annotation.
func decodePayload(entryType raftpb.EntryType, encoded []byte) (payload, error) {
	if entryType != raftpb.EntryNormal {
		var change raftpb.ConfChange
		err := proto.Unmarshal(encoded, &change)
		return payload{configuration: change.GetContext()}, err
	}
	if len(encoded) == 0 {
		return payload{}, nil
	}
	if len(encoded) < payloadHeaderSize || encoded[0] < payloadFormatVersion || encoded[0] > compressedPayloadVersion {
		return payload{}, fmt.Errorf("%w: format version %d, expected %d to %d", errMalformedPayload, encoded[0], payloadFormatVersion, compressedPayloadVersion)
	}
	decoded := payload{storedData: encoded[payloadHeaderSize:], isCompressed: encoded[0] == compressedPayloadVersion}
	for range binary.LittleEndian.Uint32(encoded[1:]) {
		rest := decoded.storedData
		if len(rest) < fileHeaderSize || len(rest) < fileHeaderSize+int(rest[fileHeaderSize-1]) {
			return payload{}, errMalformedPayload
		}
		end := fileHeaderSize + int(rest[fileHeaderSize-1])
		decoded.files = append(decoded.files, logentry.FileReference{
			ID: string(rest[fileHeaderSize:end]), Size: int64(binary.LittleEndian.Uint64(rest)), Checksum: binary.LittleEndian.Uint64(rest[8:]),
		})
		decoded.storedData = rest[end:]
	}
	return decoded, nil
}

// annotateEntry keeps configurations and file references in the log's index.
func annotateEntry(entry *raftpb.Entry) (data []byte, externalBytes int64) {
	if entry.GetType() != raftpb.EntryNormal {
		return entry.Data, 0
	}
	decoded, err := decodePayload(raftpb.EntryNormal, entry.Data)
	if err != nil || len(decoded.files) == 0 {
		return nil, 0 // Applying the entry reports err.
	}
	for _, file := range decoded.files {
		externalBytes += file.Size
	}
	return entry.Data[:len(entry.Data)-len(decoded.storedData)], externalBytes
}

// listReferencedFiles returns the files of the entries in [low, high).
func listReferencedFiles(log *logstore.Log, low, high uint64) []logentry.FileReference {
	var files []logentry.FileReference
	for _, annotation := range log.ListAnnotations(low, high) {
		decoded, _ := decodePayload(annotation.Type, annotation.Data) // annotateEntry decoded it before.
		files = append(files, decoded.files...)
	}
	return files
}

// findNewestConfiguration returns the newest among current, the encoded one, which
// may be empty, and those in the annotations of committed entries.
func findNewestConfiguration(current *membership.Configuration, encoded []byte, annotations []logstore.Annotation) (*membership.Configuration, error) {
	candidates := [][]byte{encoded}
	for _, annotation := range annotations {
		decoded, err := decodePayload(annotation.Type, annotation.Data)
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, decoded.configuration)
	}
	for _, candidate := range candidates {
		configuration, err := membership.Decode(candidate)
		if err != nil {
			return nil, err
		}
		if configuration.Supersedes(current) {
			current = configuration
		}
	}
	return current, nil
}
