package promotion

import (
	"fmt"
	"strings"
	"time"

	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

// validateNoKnownLoss fails if a promotion would drop missing, a prepared XA transaction, or transactions that the leader could not have seen.
// isSourceContained is the result of containsFencedSource.
func (p *Promoter) validateNoKnownLoss(current *state.Record, missing gtid.Set, isSourceContained bool) error {
	const hint = "If a replica of the source has them, run `transload migrate resume --source URL` with its address; otherwise pass --accept-data-loss"
	applied := p.store.Machine.State()
	var findings []string
	if !missing.IsEmpty() {
		findings = append(findings, fmt.Sprintf("the cluster lacks at least %d transactions of the source: %.*s", missing.Count(), comparison.MaxDifferenceLength, missing))
	}
	if xids := stream.ListPreparedXIDs(applied); len(xids) > 0 {
		findings = append(findings, "the source has prepared XA transactions that the cluster would discard: "+strings.Join(xids, " and "))
	}
	if !isSourceContained && !p.hasWatchedSource(current, applied) {
		findings = append(findings, "this leader was not following the source when it was lost, so the cluster may lack any number of its transactions")
	}
	if len(findings) == 0 {
		return nil
	}
	return fmt.Errorf("cannot promote: %s. %s", strings.Join(findings, "; "), hint)
}

// hasWatchedSource is false if the source may have accepted writes for any length of time without this leader's knowledge.
func (p *Promoter) hasWatchedSource(current *state.Record, applied *statemachine.State) bool {
	if applied.AccessPolicy.Mode.AcceptsSource() {
		return p.config.Lag.HasWatchedSource() && current.IsMigrating()
	}
	return current.GetFenceGuarantee() == state.FencedContinuously || current.Attempt != nil && p.config.HasConnected(current.AttemptNumber)
}

// listPromotionNotes describes what a cluster that is promoted in applied may lack.
func (p *Promoter) listPromotionNotes(applied *statemachine.State) []string {
	notes := []string{"The cluster was promoted without the source, so it may lack the source's last writes, and rollback is not possible."}
	if sampleTime := p.config.Lag.GetLastSampleTime(); sampleTime.IsZero() {
		notes = append(notes, "This leader has never read the source's GTID set. Every transaction beyond the applied GTID set is missing, and their number is unknown.")
	} else {
		notes = append(notes, fmt.Sprintf("The leader last read the source's GTID set at %s, %s before the promotion. Any later write may be missing.",
			sampleTime.UTC().Format(time.RFC3339), time.Since(sampleTime).Round(100*time.Millisecond)))
	}
	if xids := stream.ListPreparedXIDs(applied); len(xids) > 0 {
		notes = append(notes, "The cluster lacks these prepared XA transactions: "+strings.Join(xids, " and ")+".")
	}
	return notes
}

func rejectAmbiguousRows(applied *statemachine.State) error {
	if backlog := confirm.ReadBacklog(applied); backlog != nil && len(backlog.AmbiguousTables) > 0 {
		return fmt.Errorf("cannot promote: the source has not confirmed the ambiguous rows of %s. Pass --accept-differences to promote the cluster as it is",
			strings.Join(backlog.AmbiguousTables, ", "))
	}
	return nil
}

// checkAccountsForPromotion refuses accounts that may give access which the source has revoked.
func checkAccountsForPromotion(applied *statemachine.State) error {
	if id := applied.Record(stream.StaleAccountsRecordName); id != nil {
		return fmt.Errorf("transaction %s of the source may have changed accounts, which could not be read again; pass --accept-differences, and then check the accounts", id)
	}
	return nil
}
