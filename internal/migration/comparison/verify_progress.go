package comparison

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// verifyProgressRecordName exists while a verification is unfinished.
	verifyProgressRecordName = state.RecordPrefix + "verify_progress"
	verifyProgressVersion    = 1
)

// VerifyRequest is the argument of Comparer.Verify.
type VerifyRequest struct {
	// ID lets a repeated request continue an unfinished verification. Any other request compares all rows.
	ID string `json:"id,omitempty"`
}

// NewVerifyRequest returns a request with a new ID.
func NewVerifyRequest() VerifyRequest { return VerifyRequest{ID: rand.Text()} }

type verifyProgress struct {
	Version   int    `json:"version"`
	RequestID string `json:"request_id"`
	// Position is that of the first call. A later request for the rows of a table discards its progress.
	Position comparisonstate.Position `json:"position"`
	// InitialResult is the value of verifyRecordName when the verification began.
	InitialResult []byte          `json:"initial_result,omitempty"`
	Comparison    json.RawMessage `json:"comparison"`
}

func readVerifyProgress(applied *statemachine.State, request VerifyRequest, position comparisonstate.Position) (progress verifyProgress) {
	err := json.Unmarshal(applied.Record(verifyProgressRecordName), &progress)
	if err != nil || progress.Version != verifyProgressVersion || request.ID == "" || progress.RequestID != request.ID || progress.Position.SeriesID != position.SeriesID {
		return verifyProgress{Version: verifyProgressVersion, RequestID: request.ID, Position: position, InitialResult: applied.Record(verifyRecordName)}
	}
	return progress
}

func (c *Comparer) runResumableVerification(ctx context.Context, current state.Record, progress *verifyProgress) (*verify.Report, error) {
	options := c.newVerifyOptions(current)
	options.Progress, options.Revisions = progress.Comparison, map[uint32]string{}
	applied := c.store.Machine.State()
	snapshot := comparisonstate.Read(applied)
	for _, table := range applied.Catalog.AllTables() {
		options.Revisions[table.ID] = fmt.Sprint(table.GetRowsVersion(), max(snapshot.GetTable(table).RowsRequested, progress.Position.Generation))
	}
	options.SaveProgress = func(comparison []byte) {
		progress.Comparison = comparison
		c.saveComparisonProgress(verifyProgressRecordName, progress)
		failpoint.Trigger("verify-after-save")
	}
	return verify.Run(ctx, options)
}

// saveComparisonProgress stores progress as JSON in the record name. A failure only means that more rows are compared again.
func (c *Comparer) saveComparisonProgress(name string, progress any) {
	_ = c.store.CommitWrites(nil, func(recorded state.Record, transaction *logentry.Transaction) error {
		if !recorded.HasSecondCopy() {
			return state.ErrNoChange
		}
		encoded, err := json.Marshal(progress)
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: name, Value: encoded})
		return err
	})
}
