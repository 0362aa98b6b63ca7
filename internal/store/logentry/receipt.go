package logentry

import (
	"encoding/binary"
	"fmt"
)

// CommitID identifies the commits of one client statement. The client's node assigns it before the statement runs.
// The zero value is no ID.
type CommitID struct {
	// Term is the last Raft term in which the statement may commit.
	Term uint64
	// StartIndex was applied before the ID existed, so its commits have higher indexes.
	StartIndex uint64
	// Series is random. Its statements run one at a time, with increasing values of Sequence from 1.
	Series, Sequence uint64
}

const commitIDFormat = "%x-%x-%x-%x"

// IsZero reports whether id is no ID.
func (id CommitID) IsZero() bool { return id.Sequence == 0 }

// IsReserved reports whether a client may know id. Such an ID is alone in its series, and the other series start at 2.
func (id CommitID) IsReserved() bool { return id.Sequence == 1 }

// String returns the form that clients see.
func (id CommitID) String() string {
	return fmt.Sprintf(commitIDFormat, id.Term, id.StartIndex, id.Series, id.Sequence)
}

// ParseCommitID is the inverse of CommitID.String.
func ParseCommitID(text string) (id CommitID, isValid bool) {
	_, err := fmt.Sscanf(text, commitIDFormat, &id.Term, &id.StartIndex, &id.Series, &id.Sequence)
	return id, err == nil && !id.IsZero() && id.String() == text
}

// Receipt records that the statement of a CommitID has committed a transaction. It replaces the previous one of its series.
// The zero value is no receipt.
type Receipt struct {
	Series, Sequence uint64
	// Response is what the client's node needs to complete the statement. It is empty if the statement continues after the commit.
	Response []byte
}

func appendReceipt(dst []byte, receipt *Receipt) []byte {
	return appendBytes(binary.AppendUvarint(binary.AppendUvarint(dst, receipt.Series), receipt.Sequence), receipt.Response)
}

func (d *Decoder) readReceipt() Receipt {
	return Receipt{Series: d.readNumber(), Sequence: d.readNumber(), Response: d.readBytes()}
}
