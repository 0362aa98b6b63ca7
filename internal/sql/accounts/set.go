package accounts

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// accountPrefix starts the name of the record of each account, whose value is the Account as JSON.
const accountPrefix = "account/"

// formatUserPrefix starts the record names of the accounts of user.
func formatUserPrefix(user string) string { return accountPrefix + url.QueryEscape(user) + "@" }

func (n Name) formatRecordName() string { return formatUserPrefix(n.User) + n.Host }

// Set is an immutable set of accounts. It decodes an account at its first use, so neither loading a Set nor changing one
// account takes time for the others. The zero value is empty. It is safe for concurrent use.
type Set struct {
	records statemachine.Records
	// header is the record RecordName at Load, and isInline says that it holds the accounts itself.
	header   []byte
	isInline bool
	// changedNames are the records that were written since Load.
	changedNames []string
	// decoded maps a record's name to its *Account.
	decoded sync.Map
}

func (s *Set) decodeRecord(recordName string, value []byte) *Account {
	cached, isCached := s.decoded.Load(recordName)
	if !isCached {
		account := new(Account)
		if json.Unmarshal(value, account) != nil { // The error could quote a credential.
			panic(fmt.Sprintf("record %q is not an account", recordName))
		}
		cached, _ = s.decoded.LoadOrStore(recordName, account)
	}
	return cached.(*Account)
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // An account consists of numbers, strings, byte slices and times with four-digit years.
	}
	return encoded
}

// Lookup returns the account with exactly this name, or nil.
func (s *Set) Lookup(name Name) *Account {
	recordName := name.formatRecordName()
	if value := s.records.Record(recordName); value != nil {
		return s.decodeRecord(recordName, value)
	}
	return nil
}

// Has reports whether the account exists, without decoding it.
func (s *Set) Has(name Name) bool { return s.records.Record(name.formatRecordName()) != nil }

// scan yields the accounts whose record has a name that starts with prefix, and that isSelected accepts unless it is nil.
func (s *Set) scan(prefix string, isSelected func(recordName string, value []byte) bool) iter.Seq[*Account] {
	return func(yield func(*Account) bool) {
		for recordName, value := range s.records.ScanRecords(prefix) {
			if (isSelected == nil || isSelected(recordName, value)) && !yield(s.decodeRecord(recordName, value)) {
				return
			}
		}
	}
}

// scanContaining yields the accounts whose JSON contains fragment, and decodes no others.
func (s *Set) scanContaining(fragment []byte) iter.Seq[*Account] {
	return s.scan(accountPrefix, func(_ string, value []byte) bool { return bytes.Contains(value, fragment) })
}

// IsEmpty reports whether s has no account.
func (s *Set) IsEmpty() bool {
	for range s.records.ScanRecords(accountPrefix) {
		return false
	}
	return true
}

// List returns all accounts and roles, in the order in which a connection is matched.
func (s *Set) List() []*Account {
	return slices.SortedFunc(s.scan(accountPrefix, nil), compareSpecificity)
}

// listByUser returns the accounts of users, in the order of List.
func (s *Set) listByUser(users ...string) (accounts []*Account) {
	for _, user := range users {
		accounts = slices.AppendSeq(accounts, s.scan(formatUserPrefix(user), nil))
	}
	slices.SortFunc(accounts, compareSpecificity)
	return accounts
}

// ListReserved returns the accounts whose Name.IsReserved, in the order of List.
func (s *Set) ListReserved() []*Account {
	reserved := slices.AppendSeq(s.listByUser(Root.User), s.scan(accountPrefix+systemUserPrefix, nil))
	slices.SortFunc(reserved, compareSpecificity)
	return reserved
}

// ScanAbsent yields the accounts of s that other lacks.
func (s *Set) ScanAbsent(other *Set) iter.Seq[*Account] {
	return s.scan(accountPrefix, func(recordName string, _ []byte) bool { return other.records.Record(recordName) == nil })
}

// ScanLocal yields the accounts with IsLocal.
func (s *Set) ScanLocal(yield func(*Account) bool) {
	for account := range s.scanContaining([]byte(`"is_local":true`)) {
		if account.IsLocal && !yield(account) {
			return
		}
	}
}

// ScanEncoded yields the stored form of each account, other than those of excludedUser, in a fixed order.
func (s *Set) ScanEncoded(excludedUser string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		excludedPrefix := formatUserPrefix(excludedUser)
		for recordName, value := range s.records.ScanRecords(accountPrefix) {
			if !strings.HasPrefix(recordName, excludedPrefix) && !yield(value) {
				return
			}
		}
	}
}

// ScanChanges yields each account that was written between before and s, which derives from it, in both forms. One may be nil.
func (s *Set) ScanChanges(before *Set) iter.Seq2[*Account, *Account] {
	lookUp := func(set *Set, recordName string) *Account {
		if value := set.records.Record(recordName); value != nil {
			return set.decodeRecord(recordName, value)
		}
		return nil
	}
	return func(yield func(*Account, *Account) bool) {
		for _, recordName := range s.listChangedRecordNames(len(before.changedNames)) {
			if earlier, later := lookUp(before, recordName), lookUp(s, recordName); earlier != later && !yield(earlier, later) {
				return
			}
		}
	}
}

func (s *Set) listChangedRecordNames(firstIndex int) []string {
	return slices.Compact(slices.Sorted(slices.Values(s.changedNames[firstIndex:])))
}

// applyWrites returns s after those of writes that change an account. No record repeats in writes, which it modifies.
func (s *Set) applyWrites(writes []logentry.RecordWrite) *Set {
	writes = slices.DeleteFunc(writes, func(write logentry.RecordWrite) bool { return bytes.Equal(write.Value, s.records.Record(write.Name)) })
	next := &Set{records: s.records.ApplyWrites(writes), header: s.header, isInline: s.isInline, changedNames: slices.Clip(s.changedNames)}
	for _, write := range writes {
		next.changedNames = append(next.changedNames, write.Name)
	}
	return next
}

// applyChanges returns s with changes, in which nil drops an account.
func (s *Set) applyChanges(changes map[Name]*Account) *Set {
	writes := make([]logentry.RecordWrite, 0, len(changes))
	for name, account := range changes {
		// JSON replaces invalid UTF-8 in the same way, so an account's name always selects its record.
		write := logentry.RecordWrite{Name: Name{string([]rune(name.User)), string([]rune(name.Host))}.formatRecordName()}
		if account != nil {
			write.Value = encodeJSON(account)
		}
		writes = append(writes, write)
	}
	return s.applyWrites(writes)
}

// ReplaceReserved returns s with reserved in place of its reserved accounts.
func (s *Set) ReplaceReserved(reserved []*Account) *Set {
	changes := map[Name]*Account{}
	for _, account := range s.ListReserved() {
		changes[account.Name] = nil
	}
	for _, account := range reserved {
		changes[account.Name] = account
	}
	return s.applyChanges(changes)
}
