package logentry

import (
	"fmt"
	"slices"
)

// AccessMode says who may read and write the databases of a AccessPolicy. The values are stored.
type AccessMode uint8

const (
	// AccessOpen accepts clients and refuses upstream transactions.
	AccessOpen AccessMode = iota
	// AccessLoading accepts upstream transactions and refuses client reads and writes.
	AccessLoading
	// AccessFollowing accepts upstream transactions and client reads, and refuses client writes.
	AccessFollowing
	// AccessFrozen is AccessFollowing, except that client writes wait for the next mode.
	AccessFrozen
	// AccessReadOnly refuses upstream transactions and client writes.
	AccessReadOnly
)

// AcceptsSource reports whether transactions of OriginSource may commit in mode m.
func (m AccessMode) AcceptsSource() bool {
	return m == AccessLoading || m == AccessFollowing || m == AccessFrozen
}

func (m AccessMode) String() string {
	names := [...]string{"open", "loading", "following", "frozen", "read-only"}
	if int(m) >= len(names) {
		return fmt.Sprintf("GateMode(%d)", uint8(m))
	}
	return names[m]
}

// AccessPolicy is the replicated access mode. The zero value is open.
type AccessPolicy struct {
	Mode AccessMode
	// Databases are those that Mode applies to for clients. If it is empty, Mode applies to all.
	Databases []string
}

// GetMode returns the mode that applies to clients of database.
func (g AccessPolicy) GetMode(database string) AccessMode {
	if len(g.Databases) == 0 || slices.Contains(g.Databases, database) {
		return g.Mode
	}
	return AccessOpen
}
