package comparison

import (
	"context"
	"crypto/rand"
	"encoding/json"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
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
	// InitialResult is the value of verifyRecordName when the verification began.
	InitialResult []byte          `json:"initial_result,omitempty"`
	Comparison    json.RawMessage `json:"comparison"`
}

func readVerifyProgress(applied *statemachine.State, request VerifyRequest) (progress verifyProgress) {
	err := json.Unmarshal(applied.Record(verifyProgressRecordName), &progress)
	if err != nil || progress.Version != verifyProgressVersion || request.ID == "" || progress.RequestID != request.ID {
		return verifyProgress{Version: verifyProgressVersion, RequestID: request.ID, InitialResult: applied.Record(verifyRecordName)}
	}
	return progress
}

func (c *Comparer) runResumableVerification(ctx context.Context, current state.Record, progress *verifyProgress, revisions map[uint32]string) (*verify.Report, error) {
	options := c.newVerifyOptions(current)
	options.Progress, options.Revisions = progress.Comparison, revisions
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
