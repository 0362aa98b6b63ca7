package load

import (
	"bytes"
	"slices"

	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// accountDigestsRecordName describes the source's accounts at their last read, so that any leader can tell a change of the source
	// from a change that a client has made to the copy.
	accountDigestsRecordName = "migration/account_digests"
	// unloggedChangeMarker takes the place of a GTID in stream.StaleAccountsRecordName.
	unloggedChangeMarker = "(not in the binlog)"
)

type accountDigestsRecord struct {
	Version int `json:"version"`
	// Digests maps a quoted name to Account.HashAccess.
	Digests map[string][]byte `json:"digests"`
}

func (s *ServerState) encodeAccountDigests() logentry.RecordWrite {
	digests := map[string][]byte{}
	for _, account := range s.carried.List() {
		digests[account.Name.Quote()] = account.HashAccess()
	}
	return encodeRecord(accountDigestsRecordName, accountDigestsRecord{recordVersion, digests})
}

// ListAccountChangeRecords returns the writes that record s as the last read of the source's accounts, or nil if that read had the same ones.
// They mark the accounts as stale if one differs both from that read and from its copy in state.
func (s *ServerState) ListAccountChangeRecords(state *statemachine.State) ([]logentry.RecordWrite, error) {
	write := s.encodeAccountDigests()
	if len(s.AccountNames) == 0 || bytes.Equal(write.Value, state.Record(write.Name)) {
		return nil, nil
	}
	set, copied, err := listCopiedAccounts(state)
	if err != nil {
		return nil, err
	}
	// previous stays empty if an earlier release has copied the accounts.
	var previous accountDigestsRecord
	if err := decodeRecord(state, accountDigestsRecordName, &previous, &previous.Version); err != nil {
		return nil, err
	}
	for _, name := range slices.Concat(copied, s.AccountNames) {
		own, carried := set.Lookup(name), s.carried.Lookup(name)
		var digest []byte
		if carried != nil {
			digest = carried.HashAccess()
		}
		differsFromCopy := (carried == nil) != (own == nil) || own != nil && !own.HasSameAccess(carried)
		isChanged := previous.Digests == nil || !bytes.Equal(digest, previous.Digests[name.Quote()])
		if differsFromCopy && isChanged && (own == nil || !own.IsLocal && !own.IsReserved()) {
			return []logentry.RecordWrite{write, {Name: stream.StaleAccountsRecordName, Value: []byte(unloggedChangeMarker)}}, nil
		}
	}
	return []logentry.RecordWrite{write}, nil
}
