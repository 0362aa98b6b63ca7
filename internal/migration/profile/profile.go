// Package profile describes a source as plain data: its statements, its features and its known defects.
//
// It is the only package of the migration that tests a product or a version, which test/repository enforces. Other code reads a
// field that names the difference. A feature is false, and a statement empty, for a product that does not set it.
package profile

import (
	"strings"
	"sync"
	"time"

	"github.com/transload/transload/internal/mysql/binlog"
)

// Profile is immutable, and shared by all connections to servers of one version.
type Profile struct {
	// Name is the product, with the release series if that matters to an operator.
	Name string
	// SQLVersion is the version as versioned comments write it, such as 80402. It is only
	// passed on to the SQL layer, which has its own rules for each version.
	SQLVersion int
	// EmulatedVersion is the transload_mysql_version with which the cluster behaves most like the server.
	EmulatedVersion int
	// DefinitionVersion is the ddl.Session.ServerVersion for the output of SHOW CREATE TABLE, and ProgramVersion that for views and
	// stored programs. Each is zero if that output has its present meaning.
	DefinitionVersion, ProgramVersion int
	// IsCluster is true for the built-in upstream and for another Transload cluster.
	IsCluster bool
	// Rejection is set if the server cannot be migrated.
	Rejection *Note
	// ReverseStreamRejection says why the server cannot follow the cluster, or is empty.
	ReverseStreamRejection string
	// Differences are what an application may notice after the cutover, since the cluster behaves as MySQL 8.4.
	Differences []Note
	// HeartbeatPeriod is requested for a binlog stream.
	HeartbeatPeriod time.Duration

	Features
	Defects
	Statements
	Settings Settings
}

// Note is a problem with its remedy.
type Note struct{ Subject, Problem, Hint string }

// Settings relates the server's global variables to those of MySQL 8.
type Settings struct {
	// Obsolete variables are aliases, or do not change the result of a statement.
	Obsolete []string
	// CoveredDefaults are default values that need no finding, because the cluster has their effect or Differences names it.
	CoveredDefaults map[string]string
	// Renamed has MySQL's name for a variable.
	Renamed map[string]string
	// ListsAllNotable means that a variable which MySQL lacks matters to an application only if it is in CoveredDefaults.
	ListsAllNotable bool
	// TruncatesFractions means that the server truncates fractional seconds unless its sql_mode has TIME_ROUND_FRACTIONAL.
	TruncatesFractions bool
	// Required are the variables that only this product has, and that a migration depends on.
	Required []RequiredVariable
}

// RequiredVariable has the value that SELECT must show. A Hint that starts with SET gets the server's scope.
type RequiredVariable struct{ Name, Value, Consequence, Hint string }

// identity selects a Profile.
type identity struct {
	isCluster, isMariaDB bool
	version              int
}

var profilesByIdentity sync.Map

// ForServer returns the profile of a server that has announced version in its handshake.
func ForServer(version string) *Profile {
	return getProfile(identity{
		isCluster: strings.Contains(strings.ToLower(version), "transload"), isMariaDB: strings.Contains(version, "MariaDB"), version: binlog.ParseServerVersion(version),
	})
}

// ForBinlog returns the profile of the server that has logged a transaction with the binlog.Transaction.ServerVersion version.
// A cluster counts as the MySQL whose version it announces, and so does the version zero.
func ForBinlog(version int) *Profile {
	if version == 0 {
		version = clusterVersion
	}
	return getProfile(identity{isMariaDB: version >= firstMariaDBVersion && version < endOfMariaDBVersions, version: version})
}

func getProfile(server identity) *Profile {
	cached, exists := profilesByIdentity.Load(server)
	if !exists {
		cached, _ = profilesByIdentity.LoadOrStore(server, newProfile(server))
	}
	return cached.(*Profile)
}

func newProfile(server identity) *Profile {
	switch {
	case server.isCluster:
		return newCluster(server.version)
	case server.isMariaDB:
		return newMariaDB(server.version)
	case server.version < firstMySQL8Version:
		return newMySQL57(server.version)
	default:
		return newMySQL8(server.version)
	}
}
