package admin

// Throttle is a limit that slows some work at present.
type Throttle struct {
	Target ThrottleTarget `json:"target"`
	Cause  string         `json:"cause"`
}

// ThrottleTarget is the work that a Throttle slows.
type ThrottleTarget string

// The values of Throttle.Target.
const (
	ThrottleCommits      ThrottleTarget = "commits"
	ThrottleTableWrites  ThrottleTarget = "table writes"
	ThrottleBulkFiles    ThrottleTarget = "bulk files"
	ThrottleLogins       ThrottleTarget = "logins"
	ThrottleTransactions ThrottleTarget = "new transactions"
	ThrottleStatements   ThrottleTarget = "long statements"
	ThrottleSourceReads  ThrottleTarget = "source reads"
)

// Pin keeps data on the reporter's disk that it would otherwise delete.
type Pin struct {
	Resource PinnedResource `json:"resource"`
	Cause    string         `json:"cause"`
	// Bytes and LimitBytes are zero for a checkpoint, which shares its files with the database. At LimitBytes the pin gives way.
	Bytes      int64 `json:"bytes,omitempty"`
	LimitBytes int64 `json:"limit_bytes,omitempty"`
}

// PinnedResource is the data that a Pin keeps.
type PinnedResource string

// The values of Pin.Resource.
const (
	PinnedRaftLog    PinnedResource = "Raft log"
	PinnedBinlog     PinnedResource = "binlog"
	PinnedCheckpoint PinnedResource = "checkpoint"
)
