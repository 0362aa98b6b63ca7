package server

import (
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/store/logentry"
)

// beginRequest returns the start of the message that forwards parsed. No part of the response may be used before the confirmation.
func (c *connection) beginRequest(parsed *statement) (message []byte, confirmation consensus.TermConfirmation) {
	kind := c.session.resolveEffects(parsed).Kind
	// A procedure is left out, because each of its statements must see the commits that precede that statement.
	isSingleStatement := kind == effects.KindSelect || kind == effects.KindWrite || kind == effects.KindBegin || kind == effects.KindCommit
	if !isSingleStatement || !c.server.config.Pipeline.SupportsFeature(logentry.FeatureTermProofs) {
		return c.remote.link.beginMessage(messageRequest), confirmation
	}
	// A failed confirmation discards the response, which must not be that of a commit. Most writes need no confirmation.
	mayProbe := kind == effects.KindSelect && parsed.describedFields == nil && !c.mayCommit(parsed, c.inTransaction())
	proof, confirmation := c.server.config.Cluster.BeginTermProof(mayProbe)
	message = wire.AppendLength(wire.AppendLength(c.remote.link.beginMessage(messageProvenRequest), proof.Term), proof.MemberID)
	return appendFlags(message, proof.IsConfirmedBySender), confirmation
}

// splitTermProof returns the proof of a request, which may be zero, and the rest of its body, which is empty if the proof is malformed.
func splitTermProof(kind messageKind, body []byte) (proof consensus.TermProof, remainder []byte) {
	if kind != messageProvenRequest {
		return proof, body
	}
	decoder := wire.NewDecoder(body)
	proof.Term, proof.MemberID = decoder.ReadLength(), decoder.ReadLength()
	if readFlags(&decoder, &proof.IsConfirmedBySender); decoder.Err() != nil {
		return consensus.TermProof{}, nil
	}
	return proof, decoder.ReadRemaining()
}
