package load

import (
	"bytes"
	"slices"

	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// unloggedChangeMarker takes the place of a GTID in stream.StaleAccountsRecordName.
const unloggedChangeMarker = "(not in the binlog)"

// listDigestWrites returns the writes that record s as the last read of the source's accounts.
func (s *ServerState) listDigestWrites(state *statemachine.State) (writes []logentry.RecordWrite) {
	if !bytes.Equal(s.digests.Value, state.Record(s.digests.Name)) {
		writes = append(writes, s.digests)
	}
	for name := range state.ScanRecords(stream.ChangedAccountPrefix) {
		writes = append(writes, logentry.RecordWrite{Name: name})
	}
	return writes
}

// ListAccountChangeRecords returns the writes that record s as the last read of the source's accounts, or nil if that read had the same ones.
// They mark the accounts as stale if one differs both from that read and from its copy in state.
// beforeRead is the cluster's state from before s was read.
func (s *ServerState) ListAccountChangeRecords(beforeRead, state *statemachine.State) ([]logentry.RecordWrite, error) {
	writes := s.listDigestWrites(state)
	if len(s.AccountNames) == 0 || len(writes) == 0 {
		return nil, nil
	}
	set, err := accounts.Load(state.Records)
	if err != nil {
		return nil, err
	}
	copied, err := listCopiedAccounts(state, set, s.migrated)
	if err != nil {
		return nil, err
	}
	before, err := accounts.Load(beforeRead.Records)
	if err != nil {
		return nil, err
	}
	hasConcurrentChange := !bytes.Equal(beforeRead.Record(accounts.RecordName), state.Record(accounts.RecordName))
	records := writes
	// previous stays empty if an earlier release has copied the accounts.
	var previous stream.AccountDigests
	if err := decodeRecord(state, stream.AccountDigestsRecordName, &previous, &previous.Version); err != nil {
		return nil, err
	}
	for _, name := range slices.Concat(copied, s.AccountNames) {
		own, migrated := set.Lookup(name), s.migrated.Lookup(name)
		var digest []byte
		if migrated != nil {
			digest = migrated.HashAccess()
		}
		differsFromCopy := (migrated == nil) != (own == nil) || own != nil && !isSameAccount(own, migrated)
		isChanged := previous.Digests == nil || !bytes.Equal(digest, previous.Digests[name.Quote()]) || state.Record(stream.ChangedAccountPrefix+name.Quote()) != nil
		switch old := before.Lookup(name); {
		case !differsFromCopy || !isChanged || own != nil && (own.IsLocal || own.IsReserved()):
		case hasConcurrentChange && (own == nil || old == nil || !isSameAccount(own, old)):
			records = nil // The stream may have applied a statement that followed the read, so the next read decides.
		default:
			return append(writes, logentry.RecordWrite{Name: stream.StaleAccountsRecordName, Value: []byte(unloggedChangeMarker)}), nil
		}
	}
	return records, nil
}

func isSameAccount(a, b *accounts.Account) bool { return a.HasSameAccess(b) && a.HasSameLoginRules(b) }
