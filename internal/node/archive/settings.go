package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/migration/recordstore"
	migrationstate "github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// The binlog lacks the changes of unloggedSettings. The transaction of each one therefore stores a settingsChange in a record,
// which the leader moves to the archive. A restore ends with the last one that precedes its target.

const (
	changeCountRecordName = "archive/change-count"
	changeRecordPrefix    = "archive/change/"
	// maxUnshippedChangeCount bounds the records. A further change is only counted, which causes a gap.
	maxUnshippedChangeCount = 1000
)

var errDroppedChange = errors.New("more settings were changed than the cluster keeps for the archive")

// unloggedSettings is what clients and operators can change outside the binlog.
type unloggedSettings struct {
	// Globals are by record name.
	Globals          map[string][]byte     `json:"globals"`
	ReservedAccounts []*accounts.Account   `json:"reserved_accounts"`
	AccessPolicy     logentry.AccessPolicy `json:"access_policy"`
	// FinishedMigration is the migration's record once that has no password.
	FinishedMigration []byte `json:"finished_migration,omitempty"`
}

func readSettings(state *statemachine.State) unloggedSettings {
	settings := unloggedSettings{Globals: map[string][]byte{}, AccessPolicy: state.AccessPolicy, FinishedMigration: readFinishedMigration(state)}
	for name, value := range state.ScanRecords(sessionvar.RecordPrefix) {
		settings.Globals[name] = value
	}
	if set, err := accounts.Load(state.Records); err == nil {
		settings.ReservedAccounts = set.ListReserved()
	}
	return settings
}

func readFinishedMigration(state *statemachine.State) []byte {
	if record, err := migrationstate.Read(state); err != nil || !record.IsFinished || record.Source.Password != "" || record.Replica != nil || record.Reverse != nil {
		return nil
	}
	return state.Record(migrationstate.RecordName)
}

// computeSettingsDigest also covers the functions version, so that a backup follows the rebuild of keys after an upgrade.
func computeSettingsDigest(state *statemachine.State) string {
	return fmt.Sprintf("%x", sha256.Sum256(encodeRecord("", []any{readSettings(state), state.GetFunctionsVersion()}).Value))
}

// newTransaction returns the transaction that gives state the settings s.
func (s unloggedSettings) newTransaction(state *statemachine.State) (*logentry.Transaction, error) {
	transaction := &logentry.Transaction{AccessPolicy: &s.AccessPolicy}
	for name := range state.ScanRecords(sessionvar.RecordPrefix) {
		if _, exists := s.Globals[name]; !exists {
			transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: name})
		}
	}
	for name, value := range s.Globals {
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: name, Value: value})
	}
	if s.FinishedMigration != nil {
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: migrationstate.RecordName, Value: s.FinishedMigration})
	}
	set, err := accounts.Load(state.Records)
	if err != nil {
		return nil, err
	}
	// The transaction that has finished the migration has also dropped this account.
	if previous, err := migrationstate.Read(state); err != nil {
		return nil, err
	} else if s.FinishedMigration != nil && previous.Reverse != nil {
		if set, err = set.ApplyReplicated(accounts.Session{}, recordstore.FormatDropUser(binlogserver.ReverseUser)); err != nil {
			return nil, err
		}
	}
	set.ReplaceReserved(s.ReservedAccounts).AddToTransaction(transaction)
	return transaction, nil
}

// settingsChange has the settings after a commit at Time, which follows the GTID number LastNumber.
type settingsChange struct {
	LastNumber uint64           `json:"last_number"`
	Time       time.Time        `json:"time"`
	Settings   unloggedSettings `json:"settings"`
}

func formatChangeRecordName(sequenceNumber uint64) string {
	return changeRecordPrefix + strconv.FormatUint(sequenceNumber, 10)
}

func getChangeCount(state *statemachine.State) uint64 {
	return decodeRecord[uint64](state, changeCountRecordName)
}

// NewAnnotator returns the commit.Annotator that records each settingsChange while the archive is enabled.
func NewAnnotator() commit.Annotator {
	return func(t *logentry.Transaction, before, after *statemachine.State) []logentry.RecordWrite {
		isSetting := func(record logentry.RecordWrite) bool {
			return record.Name == accounts.RecordName || strings.HasPrefix(record.Name, sessionvar.RecordPrefix) ||
				record.Name == migrationstate.RecordName && readFinishedMigration(after) != nil
		}
		if t.Origin == logentry.OriginClient || before.AccessPolicy.Mode.AcceptsSource() || t.AccessPolicy == nil && !slices.ContainsFunc(t.Records, isSetting) ||
			!decodeRecord[settingRecord](after, settingRecordName).isActive(after) {
			return nil
		}
		sequenceNumber := getChangeCount(after) + 1
		records := []logentry.RecordWrite{encodeRecord(changeCountRecordName, sequenceNumber)}
		if sequenceNumber > maxUnshippedChangeCount && after.Record(formatChangeRecordName(sequenceNumber-maxUnshippedChangeCount)) != nil {
			return records
		}
		return append(records, encodeRecord(formatChangeRecordName(sequenceNumber), settingsChange{after.ClientTransactionCount, t.CommitTime.UTC(), readSettings(after)}))
	}
}

// listUnshippedChanges returns the changes of state after p.ShippedChangeCount. It fails if the timeline of p cannot continue to state.
func (p *progressRecord) listUnshippedChanges(state *statemachine.State) (changes []settingsChange, err error) {
	if computeFingerprint(state) != p.Fingerprint {
		return nil, errUnloggedChange
	}
	for sequenceNumber, count := p.ShippedChangeCount+1, getChangeCount(state); sequenceNumber <= count; sequenceNumber++ {
		var change settingsChange
		if json.Unmarshal(state.Record(formatChangeRecordName(sequenceNumber)), &change) != nil {
			return nil, errDroppedChange
		} else if change.Settings.AccessPolicy.Mode.AcceptsSource() { // The fingerprint misses a source without GTIDs.
			return nil, errUnloggedChange
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// listChangeDeletions returns the deletions of the records of the first count changes.
func listChangeDeletions(state *statemachine.State, count uint64) (deletions []logentry.RecordWrite) {
	for name := range state.ScanRecords(changeRecordPrefix) {
		if sequenceNumber, _ := strconv.ParseUint(strings.TrimPrefix(name, changeRecordPrefix), 10, 64); sequenceNumber <= count {
			deletions = append(deletions, logentry.RecordWrite{Name: name})
		}
	}
	return deletions
}

// SettingsHistory is the changes of settings after one backup.
type SettingsHistory struct {
	store objectstore.Store
	// first may be absent. The archive must have the changes up to requiredCount.
	first         changeID
	requiredCount uint64
}

// visitChanges passes the changes in order, while visit returns true.
func (h SettingsHistory) visitChanges(ctx context.Context, visit func(settingsChange) bool) error {
	for id := h.first; ; id.sequenceNumber++ {
		change, err := readDocument[settingsChange](ctx, h.store, id.formatName())
		if id.sequenceNumber > h.requiredCount && errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil || !visit(change) {
			return err
		}
	}
}

// Apply commits the settings that the cluster had after the GTID number lastNumber, and before stopTime unless that is zero.
func (h SettingsHistory) Apply(ctx context.Context, epoch *commit.Epoch, lastNumber uint64, stopTime time.Time) error {
	var last *settingsChange
	err := h.visitChanges(ctx, func(change settingsChange) bool {
		precedesTarget := change.LastNumber <= lastNumber && (stopTime.IsZero() || change.Time.Before(stopTime))
		if precedesTarget {
			last = &change
		}
		return precedesTarget
	})
	if err != nil || last == nil {
		return err
	}
	transaction, err := last.Settings.newTransaction(epoch.State())
	if err != nil {
		return err
	}
	return epoch.Commit(ctx, transaction)
}
