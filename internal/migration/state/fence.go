package state

import (
	"maps"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
)

// Fence says how to make the source writable again.
type Fence struct {
	// IsExternal means that the operator fences and unfences the source.
	IsExternal       bool `json:"is_external,omitempty"`
	WasReadOnly      bool `json:"was_read_only,omitempty"`
	WasSuperReadOnly bool `json:"was_super_read_only,omitempty"`
	// ChannelControl is managed only with IsExternal. It needs logentry.FeatureManagedReverseStream.
	ChannelControl profile.ChannelControl `json:"channel_control,omitempty"`
	// PersistedValue is what SET PERSIST had stored for super_read_only before the fence.
	PersistedValue PersistedValue `json:"persisted_value,omitempty"`
	// StopsEventScheduler means that event_scheduler was ON, and is OFF for as long as the source is fenced.
	StopsEventScheduler bool `json:"stops_event_scheduler,omitempty"`
	// DispatchedTime, in Unix seconds, is a time up to which the source's scheduler has started or skipped every run, or 0.
	DispatchedTime int64 `json:"dispatched_time,omitempty"`
	// EnablesLockInstrument means that the source's instrument for metadata locks was off, and is on for as long as the source is fenced.
	EnablesLockInstrument bool `json:"enables_lock_instrument,omitempty"`
	// DisabledEvents has, by qualified name, the earlier source.EventState.AlteredAt of each event that the attempt may have disabled.
	DisabledEvents map[string]int64 `json:"disabled_events,omitempty"`
	// DisabledCreationTimes identify those events after a rename. They omit the times of events that had that status before.
	DisabledCreationTimes []int64 `json:"disabled_creation_times,omitempty"`
	// IsMariaDB describes the source. It needs logentry.FeatureMariaDBSource.
	IsMariaDB bool `json:"is_mariadb,omitempty"`
	// ExemptAccounts are the quoted accounts and roles of MariaDB that lose READ_ONLY ADMIN for as long as the source is fenced.
	ExemptAccounts []string `json:"exempt_accounts,omitempty"`
	// Schemas is nil unless the migrated databases are made read-only too.
	Schemas *SchemaFence `json:"schemas,omitempty"`
	// DirectTriggers is nil unless release 89daf07a has created fence triggers in the freeze.
	DirectTriggers *DirectTriggerFence `json:"direct_triggers,omitempty"`
}

// DirectTriggerFence is recorded before any trigger is created.
type DirectTriggerFence struct {
	// TrustedFunctionCreators is the source's own log_bin_trust_function_creators.
	TrustedFunctionCreators bool `json:"trusted_function_creators,omitempty"`
}

// PersistedValue is a value of performance_schema.persisted_variables. It is empty if that was not read.
type PersistedValue string

// The known values.
const (
	NotPersisted PersistedValue = "none"
	PersistedOn  PersistedValue = "ON"
	PersistedOff PersistedValue = "OFF"
)

// SchemaFence is recorded before any database is changed.
type SchemaFence struct {
	// AlreadyReadOnly are the databases that stay read-only when the fence is lifted.
	AlreadyReadOnly []string `json:"already_read_only,omitempty"`
	// IsSupplementary means that super_read_only survives a restart with the same options. The fence is then set and lifted outside the freezes.
	IsSupplementary bool `json:"is_supplementary,omitempty"`
}

// RequiresSchemaFence reports whether only Schemas keeps the source fenced after an ordinary restart.
func (f Fence) RequiresSchemaFence() bool { return f.Schemas != nil && !f.Schemas.IsSupplementary }

// HasSupplementarySchemaFence reports whether Schemas only guards against a restart with other options.
func (f Fence) HasSupplementarySchemaFence() bool {
	return f.Schemas != nil && f.Schemas.IsSupplementary
}

// IsDisabledOnReplica accepts each version's name for that status.
func IsDisabledOnReplica(event source.EventState) bool {
	return event.Status != catalog.EventEnabled && event.Status != catalog.EventDisabled
}

// HasDisabled reports whether event has its status from disableSourceEvents.
func (f Fence) HasDisabled(event source.EventState) bool {
	_, isListed := f.DisabledEvents[event.QualifiedName()]
	return (isListed || slices.Contains(f.DisabledCreationTimes, event.CreatedAt)) && IsDisabledOnReplica(event)
}

// SchemaFencePlanned precedes the statements that make the databases of an old source read-only.
type SchemaFencePlanned struct{ Schemas *SchemaFence }

func (e SchemaFencePlanned) apply(t *transition) error {
	planned := *e.Schemas
	if earlier := t.Fence.Schemas; earlier != nil { // That fence has made further databases read-only.
		planned.AlreadyReadOnly, planned.IsSupplementary = earlier.AlreadyReadOnly, planned.IsSupplementary && earlier.IsSupplementary
	}
	t.Fence.Schemas = &planned
	return nil
}

// EventFencePlanned precedes the statements that disable Events on the source.
type EventFencePlanned struct {
	Events []source.EventState
	// CreationTimes are added to Fence.DisabledCreationTimes.
	CreationTimes  []int64
	StopsScheduler bool
}

func (e EventFencePlanned) apply(t *transition) error {
	disabled := map[string]int64{}
	for _, event := range e.Events {
		disabled[event.QualifiedName()] = event.AlteredAt
	}
	maps.Copy(disabled, t.Fence.DisabledEvents)
	t.Fence.DisabledEvents, t.Fence.DisabledCreationTimes = disabled, slices.Concat(t.Fence.DisabledCreationTimes, e.CreationTimes)
	t.Fence.StopsEventScheduler = t.Fence.StopsEventScheduler || e.StopsScheduler
	return nil
}

// LateRunsCreated precedes the statements that enable late runs of the times up to LastTime, in Unix seconds.
type LateRunsCreated struct{ LastTime int64 }

func (e LateRunsCreated) apply(t *transition) error {
	t.LastLateRunTime = max(t.LastLateRunTime, e.LastTime)
	return nil
}

// SourceWritesDetected has the gtid_executed of an old source that may have committed despite its fence.
type SourceWritesDetected struct{ ExecutedGTIDSet gtid.Set }

func (e SourceWritesDetected) apply(t *transition) error {
	sourceOnly := e.ExecutedGTIDSet.Subtract(t.ImplicitTruncations).Subtract(t.cluster.ExecutedGTIDSet).String()
	if sourceOnly == "" || sourceOnly == t.SourceOnlyGTIDSet {
		return ErrNoChange
	}
	t.SourceOnlyGTIDSet = sourceOnly
	return nil
}
