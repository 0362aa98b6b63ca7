package consensus

import (
	"encoding/binary"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/consensus/logstore"
)

// Each pair of members has two links in each direction. Appends have their own,
// so that no heartbeat, vote or acknowledgement waits behind entry data.
const (
	controlService = "raft-control"
	appendService  = "raft-append"

	maximumFrameSize = logstore.MaximumDataSize + 2*maximumMessageSize
)

// frameKind is the first byte of a frame. The rest is unsigned varints, and for a
// Raft message also its context and entry data. The sender and the recipient are
// those of the link's handshake.
type frameKind byte

const (
	frameRaftMessage frameKind = iota + 1
	frameReport
	frameReadRequest
	frameReadResponse
	frameConfirmRequest
	frameConfirmResponse
)

// signal is a message of this package's own protocols. The meaning of its
// values depends on its kind.
type signal struct {
	kind   frameKind
	values [5]uint64
}

// frame is a Raft message, or else a signal.
type frame struct {
	message *raftpb.Message
	signal  signal
}

var errMalformedFrame = errors.New("malformed peer message")

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func encodeFrame(buffer []byte, outgoing frame) []byte {
	if outgoing.message != nil {
		return encodeMessage(buffer, outgoing.message, outgoing.message.Entries)
	}
	return appendVarints(append(buffer, byte(outgoing.signal.kind)), outgoing.signal.values[:]...)
}

// encodeMessage encodes message with entries in place of its own.
func encodeMessage(buffer []byte, message *raftpb.Message, entries []*raftpb.Entry) []byte {
	var reject uint64
	if message.GetReject() {
		reject = 1
	}
	buffer = appendVarints(append(buffer, byte(frameRaftMessage)), uint64(message.GetType()), message.GetTerm(), message.GetLogTerm(),
		message.GetIndex(), message.GetCommit(), reject, message.GetRejectHint(), uint64(len(message.Context)))
	buffer = append(buffer, message.Context...)
	for _, entry := range entries {
		buffer = appendVarints(buffer, entry.GetTerm(), uint64(entry.GetType()), uint64(len(entry.Data)))
		buffer = append(buffer, entry.Data...)
	}
	return buffer
}

// frameDecoder consumes a payload. After an error every read returns zero.
type frameDecoder struct {
	remaining []byte
	err       error
}

func (d *frameDecoder) readVarint() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		d.remaining, d.err = nil, errMalformedFrame
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

func (d *frameDecoder) readBytes() []byte {
	size := d.readVarint()
	if size > uint64(len(d.remaining)) {
		d.remaining, d.err = nil, errMalformedFrame
		return nil
	}
	content := d.remaining[:size:size]
	d.remaining = d.remaining[size:]
	return content
}

// decodeFrame returns a frame whose entries alias encoded.
func decodeFrame(encoded []byte, from, to uint64) (frame, error) {
	if len(encoded) == 0 {
		return frame{}, errMalformedFrame
	}
	decoder := frameDecoder{remaining: encoded[1:]}
	if kind := frameKind(encoded[0]); kind != frameRaftMessage {
		decoded := signal{kind: kind}
		for index := range decoded.values {
			decoded.values[index] = decoder.readVarint()
		}
		return frame{signal: decoded}, decoder.err
	}

	// One allocation holds the message and the fields that it points to.
	fields := &struct {
		message                                            raftpb.Message
		messageType                                        raftpb.MessageType
		from, to, term, logTerm, index, commit, rejectHint uint64
		reject                                             bool
	}{
		from: from, to: to, messageType: raftpb.MessageType(decoder.readVarint()), term: decoder.readVarint(), logTerm: decoder.readVarint(),
		index: decoder.readVarint(), commit: decoder.readVarint(), reject: decoder.readVarint() != 0, rejectHint: decoder.readVarint(),
	}
	message := &fields.message
	message.Type, message.From, message.To, message.Term = &fields.messageType, &fields.from, &fields.to, &fields.term
	message.LogTerm, message.Index, message.Commit = &fields.logTerm, &fields.index, &fields.commit
	message.Reject, message.RejectHint, message.Context = &fields.reject, &fields.rejectHint, decoder.readBytes()
	for index := fields.index + 1; len(decoder.remaining) > 0; index++ {
		message.Entries = append(message.Entries, logstore.NewEntry(index, decoder.readVarint(), raftpb.EntryType(decoder.readVarint()), decoder.readBytes()))
	}
	return frame{message: message}, decoder.err
}
