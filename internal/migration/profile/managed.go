package profile

// ChannelControl says who configures, starts and stops the channel of the reverse stream. Its values are stored.
type ChannelControl string

const (
	// ControlByStatements means that the leader runs the replication statements, on a channel of its own.
	ControlByStatements ChannelControl = ""
	// ControlByProcedures means that the leader calls the Procedures of a managed service, which use the default channel.
	ControlByProcedures ChannelControl = "procedures"
	// ControlByOperator means that the operator configures the default channel, and the leader only observes it.
	ControlByOperator ChannelControl = "operator"
)

// IsManaged reports whether the account lacks the privileges for the replication statements.
func (c ChannelControl) IsManaged() bool { return c != ControlByStatements }

// Procedures are the names, in the database mysql, with which Amazon RDS and Aurora control replication.
type Procedures struct {
	// FollowByGTID takes a host, port, user, password and TLS flag. On RDS it also takes a delay, which HasDelay shows.
	FollowByGTID string
	HasDelay     bool
	// FollowByPosition takes a host, port, user, password, binlog file, offset and TLS flag.
	FollowByPosition string
	// Start and Stop concern both threads, and Reset removes the configuration. They take no argument.
	Start, Stop, Reset string
	// AddPurgedGTIDs takes a server UUID and the ends of an interval. It is empty before RDS for MySQL 8.0.37, and on Aurora.
	AddPurgedGTIDs string
}

// FindProcedures returns nil unless parameterCounts, which has the procedures of the database mysql by name, includes a complete set.
func FindProcedures(parameterCounts map[string]int) *Procedures {
	const countWithoutDelay = 5
	exists := func(name string) bool {
		_, isListed := parameterCounts[name]
		return isListed
	}
	// RDS uses the first word from MySQL 8.4, and Aurora from its version 3.
	for _, word := range []string{"source", "master"} {
		found := &Procedures{
			FollowByGTID: "rds_set_external_" + word + "_with_auto_position", FollowByPosition: "rds_set_external_" + word,
			Start: "rds_start_replication", Stop: "rds_stop_replication", Reset: "rds_reset_external_" + word,
		}
		found.HasDelay = parameterCounts[found.FollowByGTID] > countWithoutDelay
		if name := "rds_set_external_source_gtid_purged"; exists(name) {
			found.AddPurgedGTIDs = name
		}
		if exists(found.FollowByGTID) && exists(found.FollowByPosition) && exists(found.Start) && exists(found.Stop) && exists(found.Reset) {
			return found
		}
	}
	return nil
}
