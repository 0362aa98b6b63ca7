package txn

import (
	"bytes"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Prediction is a dry run, on the client's node, of an UPDATE in a transaction that is open on the leader. It succeeds only if the
// statement changes one of Rows and no index entry, so that the leader can repeat it without a wait. See journal/predicted-statements.md.
type Prediction struct {
	// CatalogVersion is that of the leader.
	CatalogVersion uint64
	// Rows has each LockedRow by its key.
	Rows map[string][]byte

	// TableID and Key identify the changed row after a success.
	TableID       uint32
	Key           []byte
	before, after rowcodec.Row
}

// IsPredicting reports whether the statement is a Prediction.
func (t *Transaction) IsPredicting() bool { return t.dryRun != nil && t.dryRun.prediction != nil }

// getPrediction accepts a nil s.
func (s *Session) getPrediction() *Prediction {
	if s == nil || s.shared == nil {
		return nil
	}
	return s.shared.Prediction
}

// beginPrediction is CatalogForWrite for prediction.
func (t *Transaction) beginPrediction(prediction *Prediction) (*catalog.Catalog, error) {
	t.dryRun, t.statement.catalog = &dryRunRow{prediction: prediction}, t.manager.pipeline.Machine().State().Catalog
	if t.statement.catalog.Version != prediction.CatalogVersion {
		return nil, ErrOutsideDryRun
	}
	return t.statement.catalog, nil
}

// recordPredictedUpdate makes the checks that the leader will make.
func (t *Transaction) recordPredictedUpdate(table *catalog.Table, before, after rowcodec.Row) error {
	if t.manager.pipeline.Machine().State().AccessPolicy.GetMode(table.Database) != logentry.AccessOpen {
		return ErrOutsideDryRun
	}
	if rules := t.options.Session.ReplicaRules; rules != nil {
		if _, err := rules.CheckRow(table, before, after); err != nil {
			return err
		}
	}
	prediction := t.dryRun.prediction
	prediction.TableID, prediction.Key, prediction.before, prediction.after = table.ID, t.dryRun.key, before, after
	return nil
}

// SharesChangeWith reports whether both predictions give one column of one row the same new value.
func (p *Prediction) SharesChangeWith(other *Prediction) bool {
	if !bytes.Equal(p.Key, other.Key) {
		return false
	}
	isEqual := func(a, b rowcodec.Value) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }
	for column, value := range p.after {
		if !isEqual(value, p.before[column]) && isEqual(value, other.after[column]) {
			return true
		}
	}
	return false
}
