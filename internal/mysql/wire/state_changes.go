package wire

import "github.com/go-mysql-org/go-mysql/mysql"

// StateChanges are the encoded session state changes of an OK packet. Only a client with CLIENT_SESSION_TRACK may receive any.
type StateChanges []byte

// AppendVariable adds the value of a system variable, as SHOW VARIABLES prints it.
func (c StateChanges) AppendVariable(name, value string) StateChanges {
	// Drivers select their encoder by this value, and some know only the name that MySQL 5.7 reports.
	if name == "character_set_client" && value == "utf8mb3" {
		value = "utf8"
	}
	return AppendString(append(c, mysql.SESSION_TRACK_SYSTEM_VARIABLES), AppendString(AppendString(nil, name), value))
}

// AppendDatabase adds the default database. name is empty after that has been dropped.
func (c StateChanges) AppendDatabase(name string) StateChanges {
	return AppendString(append(c, mysql.SESSION_TRACK_SCHEMA), AppendString(nil, name))
}

// AppendGTIDs adds the GTID set that session_track_gtids selects, unless it is empty.
func (c StateChanges) AppendGTIDs(set string) StateChanges {
	const textEncoding = 0
	if set == "" {
		return c
	}
	return AppendString(append(c, mysql.SESSION_TRACK_GTIDS), AppendString([]byte{textEncoding}, set))
}
