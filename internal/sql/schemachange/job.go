package schemachange

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	jobRecordPrefix  = "schema_change/"
	jobRecordVersion = 1
)

// job is the replicated checkpoint of a statement's work on rows. The transaction that commits or abandons the statement deletes it.
type job struct {
	Version int `json:"version"`
	// LogID is the reserved ID of the change log, and names the job. KeyMapID is that of the key map (see unique.go).
	LogID    uint32 `json:"log_id"`
	KeyMapID uint32 `json:"key_map_id"`
	// PlanIDs are the IDs with which a later execution gets the same plan.
	PlanIDs []uint32 `json:"plan_ids"`
	// Fingerprint is the result of computeFingerprint, or empty if the job cannot be resumed.
	Fingerprint  string `json:"fingerprint"`
	TableID      uint32 `json:"table_id"`
	TableVersion uint32 `json:"table_version"`
	Owner        owner  `json:"owner"`
	ConnectionID uint32 `json:"connection_id"`

	// ScanSpans are the rows that remain to be scanned, and UniqueSpans the entries that remain to be checked after that.
	ScanSpans      []scanSpan `json:"scan_spans"`
	UniqueSpans    []scanSpan `json:"unique_spans"`
	ScannedBytes   int64      `json:"scanned_bytes"`
	ScannedRows    int64      `json:"scanned_rows"`
	ScannedPercent int        `json:"scanned_percent"`
}

// scanSpan is the key range [Start, End).
type scanSpan struct {
	Start []byte `json:"start"`
	End   []byte `json:"end"`
	// IngestedEnd, unless nil, bounds the rows that may have entries from an interrupted round.
	IngestedEnd []byte `json:"ingested_end,omitempty"`
}

// owner identifies the epoch that runs a job. The terms and indexes of a restored cluster may repeat those of the original.
type owner struct {
	ClusterID  string `json:"cluster_id"`
	Term       uint64 `json:"term"`
	StartIndex uint64 `json:"start_index"`
}

func getOwner(epoch *commit.Epoch) owner {
	state := epoch.State()
	return owner{ClusterID: state.ClusterID, Term: epoch.Term(), StartIndex: state.AppliedIndex}
}

// listJobs omits a record of another version. Its IDs are then released like any others of an earlier term.
func listJobs(state *statemachine.State) (jobs []*job) {
	for _, encoded := range state.ScanRecords(jobRecordPrefix) {
		if j := new(job); json.Unmarshal(encoded, j) == nil && j.Version == jobRecordVersion {
			jobs = append(jobs, j)
		}
	}
	return jobs
}

func (j *job) getRecordName() string {
	return jobRecordPrefix + strconv.FormatUint(uint64(j.LogID), 10)
}

func (j *job) encodeRecords() []logentry.RecordWrite {
	encoded, _ := json.Marshal(j) // Strings and integers always encode.
	return []logentry.RecordWrite{{Name: j.getRecordName(), Value: encoded}}
}

// newUnchangedCondition requires that the record of j stays as it is in state.
func (j *job) newUnchangedCondition(state *statemachine.State) logentry.RecordWrite {
	return logentry.RecordWrite{Name: j.getRecordName(), Value: state.Record(j.getRecordName())}
}

func (j *job) listIDs() []uint32 { return append(slices.Clone(j.PlanIDs), j.LogID, j.KeyMapID) }

// addRelease makes transaction, which has a catalog change, delete j and whatever of its entries no table uses.
func (j *job) addRelease(transaction *logentry.Transaction) {
	transaction.Catalog.ReleaseIDs = slices.Concat(transaction.Catalog.ReleaseIDs, j.listIDs())
	transaction.Records = append(slices.Clip(transaction.Records), logentry.RecordWrite{Name: j.getRecordName()}, commit.NewChangeLogRecord(j.LogID))
}

// hasCurrentTable reports whether no statement has changed the table since j began.
func (j *job) hasCurrentTable(state *statemachine.State) bool {
	table := state.Catalog.TableByID(j.TableID)
	return table != nil && table.Version == j.TableVersion
}

func (j *job) isResumable(state *statemachine.State) bool {
	return j.Fingerprint != "" && j.Owner.ClusterID == state.ClusterID && j.hasCurrentTable(state) && slices.Contains(state.Catalog.ReservedIDs, j.LogID)
}

// computeFingerprint digests everything besides the rows that the entries of p depend on.
func (e *execution) computeFingerprint(p plan) (string, error) {
	state, session := e.epoch.State(), e.Session
	// The stream's files bypass the change log, so the job of a migrated table requires that the stream has not advanced.
	var sourceGTIDs string
	if state.AccessPolicy.GetMode(p.Work.Old.Database) == state.AccessPolicy.Mode {
		sourceGTIDs = state.SourceGTIDSet().String()
	}
	if session.Time = session.Time.UTC(); !p.UsesTime {
		session.Time = time.Time{}
		if p.Work.MayUseDate() {
			year, month, day := e.Session.Time.In(cmp.Or(session.TimeZone, time.UTC)).Date()
			session.Time = time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
		}
	}
	encoded, err := json.Marshal([]any{[]byte(e.SQL), session, session.TimeZone.String(), p.Work.New, p.listReadTables(), e.isOffline, sourceGTIDs, statemachine.FunctionsVersion})
	return fmt.Sprintf("%x", sha256.Sum256(encoded)), err
}

// Progress describes a statement that works on rows.
type Progress struct {
	Table string `json:"table"`
	// ConnectionID is zero for a statement of the source, and for an interrupted one.
	ConnectionID uint32 `json:"connection_id,omitempty"`
	// State is the text for the process list.
	State string `json:"state"`
}

// ListProgress returns the unfinished statements as of their last checkpoints. Any node may call it.
func ListProgress(state *statemachine.State) (list []Progress) {
	for _, j := range listJobs(state) {
		if !j.hasCurrentTable(state) {
			continue
		}
		phase := "applying concurrent writes"
		switch {
		case j.Owner.Term != state.AppliedTerm:
			phase, j.ConnectionID = "interrupted", 0
		case j.ScannedPercent < 100:
			phase = "scanning"
		case len(j.UniqueSpans) > 0:
			phase = "checking unique keys"
		}
		list = append(list, Progress{
			Table: state.Catalog.TableByID(j.TableID).QualifiedName(), ConnectionID: j.ConnectionID,
			State: fmt.Sprintf("%s (%d%%, %d rows)", phase, j.ScannedPercent, j.ScannedRows),
		})
	}
	return list
}

// FindResumableTerm returns the last term in which a statement of connectionID has worked on the table, if that statement has not
// committed in state and its repetition would continue the work. The statement cannot commit in a later term by itself.
// A job from before firstTerm, in which the statement was first sent, is that of an earlier one and proves nothing.
func FindResumableTerm(state *statemachine.State, connectionID uint32, name ddl.Name, firstTerm uint64) (term uint64, isFound bool) {
	table := state.Catalog.Table(name.Database, name.Name)
	for _, j := range listJobs(state) {
		if j.ConnectionID == connectionID && j.Owner.Term >= firstTerm && table != nil && j.TableID == table.ID && j.isResumable(state) {
			term, isFound = max(term, j.Owner.Term), true
		}
	}
	return term, isFound
}
