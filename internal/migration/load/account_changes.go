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

func (s *ServerState) encodeAccountDigests() logentry.RecordWrite {
	digests := map[string][]byte{}
	for _, account := range s.migrated.List() {
		digests[account.Quote()] = account.HashAccess()
	}
	return encodeRecord(stream.AccountDigestsRecordName, stream.AccountDigests{Version: recordVersion, Digests: digests})
}

// ListAccountChangeRecords returns the writes that record s as the last read of the source's accounts, or nil if that read had the same ones.
// They mark the accounts as stale if one differs both from that read and from its copy in state.
// accountsBeforeRead is the cluster's accounts record from before s was read.
func (s *ServerState) ListAccountChangeRecords(accountsBeforeRead []byte, state *statemachine.State) ([]logentry.RecordWrite, error) {
	write := s.encodeAccountDigests()
	if len(s.AccountNames) == 0 || bytes.Equal(write.Value, state.Record(write.Name)) {
		return nil, nil
	}
	set, copied, err := listCopiedAccounts(state)
	if err != nil {
		return nil, err
	}
	before, err := accounts.Decode(accountsBeforeRead)
	if err != nil {
		return nil, err
	}
	hasConcurrentChange := !bytes.Equal(accountsBeforeRead, state.Record(accounts.RecordName))
	records := []logentry.RecordWrite{write}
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
		isChanged := previous.Digests == nil || !bytes.Equal(digest, previous.Digests[name.Quote()])
		switch old := before.Lookup(name); {
		case !differsFromCopy || !isChanged || own != nil && (own.IsLocal || own.IsReserved()):
		case hasConcurrentChange && (own == nil || old == nil || !isSameAccount(own, old)):
			records = nil // The stream may have applied a statement that followed the read, so the next read decides.
		default:
			return []logentry.RecordWrite{write, {Name: stream.StaleAccountsRecordName, Value: []byte(unloggedChangeMarker)}}, nil
		}
	}
	return records, nil
}

func isSameAccount(a, b *accounts.Account) bool { return a.HasSameAccess(b) && a.HasSameLoginRules(b) }
