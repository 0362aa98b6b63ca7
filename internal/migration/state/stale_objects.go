package state

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
)

// StaleObjects are the tables, views and stored programs of which the old source has missed changes, and that must be rebuilt there.
type StaleObjects struct {
	Keys []catalog.ObjectKey `json:"keys"`
	// GTIDNumber is that of the first transaction of the cluster that the source may have missed.
	GTIDNumber uint64 `json:"gtid_number"`
	// Cause is the source's first error.
	Cause string `json:"cause"`
	// StorageOptions outlast a rebuild that ends between its DROP and CREATE.
	StorageOptions []StorageOptions `json:"storage_options,omitempty"`
}

// StorageOptions are the options of a table on the source that the cluster's definition lacks.
type StorageOptions struct {
	Key         catalog.ObjectKey `json:"key"`
	IsEncrypted bool              `json:"is_encrypted,omitempty"`
	// DataDirectory is a quoted string, or empty.
	DataDirectory string `json:"data_directory,omitempty"`
}

// StorageOptionsFound precedes the DROP of stale tables. The first options of each table are kept.
type StorageOptionsFound struct{ Options []StorageOptions }

func (e StorageOptionsFound) apply(t *transition) error {
	if !t.HasStaleObjects() {
		return ErrSuperseded
	}
	stale := &t.Reverse.Stale
	added := slices.DeleteFunc(slices.Clone(e.Options), func(options StorageOptions) bool {
		return slices.ContainsFunc(stale.StorageOptions, func(recorded StorageOptions) bool { return recorded.Key == options.Key })
	})
	if len(added) == 0 {
		return ErrNoChange
	}
	stale.StorageOptions = slices.Concat(stale.StorageOptions, added)
	return nil
}

// HasStaleObjects reports whether a rollback must wait for a rebuild. The source's applier may have a filter meanwhile.
func (r *Record) HasStaleObjects() bool { return r.Reverse != nil && len(r.Reverse.Stale.Keys) > 0 }

// StaleObjectsFound precedes the statements with which the old source skips their changes.
type StaleObjectsFound StaleObjects

func (e StaleObjectsFound) apply(t *transition) error {
	const maxCauseLength = 1000
	if t.Reverse == nil || t.Phase != PhaseCompleted {
		return ErrSuperseded
	} else if len(e.Keys) == 0 {
		return ErrNoChange
	}
	stale := &t.Reverse.Stale
	for _, key := range e.Keys {
		if !slices.Contains(stale.Keys, key) {
			stale.Keys = append(slices.Clip(stale.Keys), key)
		}
	}
	stale.GTIDNumber, stale.Cause = min(cmp.Or(stale.GTIDNumber, e.GTIDNumber), e.GTIDNumber), cmp.Or(stale.Cause, e.Cause[:min(len(e.Cause), maxCauseLength)])
	// The filter also skips a GRANT on a stale table, and DROP revokes those on a routine.
	t.Reverse.NeedsAccountComparison, t.effects.ComparisonCause = true, "the old source skips changes that it has rejected"
	return nil
}

// AccountStatementSkipped precedes the skip of an account statement that the old source has rejected.
type AccountStatementSkipped struct{}

func (AccountStatementSkipped) apply(t *transition) error {
	if t.Reverse == nil || t.Phase != PhaseCompleted {
		return ErrSuperseded
	}
	t.Reverse.NeedsAccountComparison = true
	return nil
}

// StaleObjectsRebuilt says that the source has the definitions of Keys, and the cluster's binlog their rows.
type StaleObjectsRebuilt struct{ Keys []catalog.ObjectKey }

func (e StaleObjectsRebuilt) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	stale := &t.Reverse.Stale
	if stale.Keys = slices.DeleteFunc(slices.Clone(stale.Keys), func(key catalog.ObjectKey) bool { return slices.Contains(e.Keys, key) }); len(stale.Keys) == 0 {
		*stale = StaleObjects{}
	}
	t.effects.ComparisonCause = "objects of the old source were rebuilt"
	return nil
}
