package accounts

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// RecordName is the header of the accounts. Every change of an account replaces it, on the condition that it is unchanged,
// so statements on accounts are serializable. It is absent while there are no accounts.
const RecordName = "accounts"

const (
	// With inlineFormatVersion the header holds all accounts. A Set keeps that format until ConvertFormat.
	inlineFormatVersion = 1
	// With recordsFormatVersion each account is a record. It needs logentry.FeatureAccountRecords.
	recordsFormatVersion = 2
)

type storedHeader struct {
	Version int `json:"version"`
	// Revision is random.
	Revision string            `json:"revision,omitempty"`
	Accounts []json.RawMessage `json:"accounts,omitempty"`
}

// Load returns the accounts in records.
func Load(records statemachine.Records) (*Set, error) {
	encoded := records.Record(RecordName)
	header := storedHeader{Version: inlineFormatVersion}
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &header); err != nil {
			return nil, fmt.Errorf("decode accounts: %w", err)
		}
	}
	switch header.Version {
	case recordsFormatVersion:
		return &Set{records: records, header: encoded}, nil
	case inlineFormatVersion:
		writes := make([]logentry.RecordWrite, len(header.Accounts))
		for index, value := range header.Accounts {
			var account Account
			if err := json.Unmarshal(value, &account); err != nil {
				return nil, fmt.Errorf("decode account %d: %w", index, err)
			}
			writes[index] = logentry.RecordWrite{Name: account.formatRecordName(), Value: encodeJSON(&account)}
		}
		return &Set{records: new(statemachine.Records).ApplyWrites(writes), header: encoded, isInline: true}, nil
	}
	return nil, fmt.Errorf("decode accounts: format version is %d, expected %d or %d", header.Version, inlineFormatVersion, recordsFormatVersion)
}

// NeedsConversion reports whether s is stored in the format of an earlier release.
func (s *Set) NeedsConversion() bool { return s.isInline }

// ConvertFormat returns s in the newest format, which needs logentry.FeatureAccountRecords.
func (s *Set) ConvertFormat() *Set {
	converted := &Set{records: s.records, header: s.header}
	for recordName := range s.records.ScanRecords(accountPrefix) {
		converted.changedNames = append(converted.changedNames, recordName)
	}
	return converted
}

func isAccountsWrite(write logentry.RecordWrite) bool {
	return write.Name == RecordName || strings.HasPrefix(write.Name, accountPrefix)
}

// AddToTransaction makes transaction store s in place of any earlier change of accounts that it has. The transaction is
// refused if the accounts have changed since Load.
func (s *Set) AddToTransaction(transaction *logentry.Transaction) {
	conditions := &transaction.Conditions
	conditions.Records = append(conditions.Records, logentry.RecordWrite{Name: RecordName, Value: s.header})
	transaction.Records = slices.DeleteFunc(transaction.Records, isAccountsWrite)
	if len(s.changedNames) == 0 {
		return
	}
	header := storedHeader{Version: inlineFormatVersion}
	if s.isInline {
		for _, value := range s.records.ScanRecords(accountPrefix) {
			header.Accounts = append(header.Accounts, value)
		}
	} else {
		header = storedHeader{Version: recordsFormatVersion, Revision: rand.Text()}
		for _, recordName := range s.listChangedRecordNames(0) {
			transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: recordName, Value: s.records.Record(recordName)})
		}
	}
	transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: RecordName, Value: encodeJSON(header)})
}

// ApplyTransaction returns the Set that AddToTransaction has added to transaction. That Set must derive from s.
func (s *Set) ApplyTransaction(transaction *logentry.Transaction) (*Set, error) {
	writes := slices.DeleteFunc(slices.Clone(transaction.Records), func(write logentry.RecordWrite) bool { return !isAccountsWrite(write) })
	if len(writes) == 0 || !s.isInline {
		return s.applyWrites(slices.DeleteFunc(writes, func(write logentry.RecordWrite) bool { return write.Name == RecordName })), nil
	}
	after, err := Load(new(statemachine.Records).ApplyWrites(writes))
	if err != nil {
		return nil, err
	}
	return s.Omit(s.ScanAbsent(after)).Merge(after, nil), nil
}

// GetStoredSize returns the bytes that the accounts take in a log entry.
func (s *Set) GetStoredSize() (size int) {
	const framingSize = 8
	for recordName, value := range s.records.ScanRecords(accountPrefix) {
		size += len(recordName) + len(value) + framingSize
	}
	return size
}
