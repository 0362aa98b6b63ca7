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

// AppendChangeFlag adds the report of session_track_state_change.
func (c StateChanges) AppendChangeFlag() StateChanges {
	return AppendString(append(c, mysql.SESSION_TRACK_STATE_CHANGE), "1")
}

// TransactionTrackingVariable has a value of TransactionTracking.
const TransactionTrackingVariable = "session_track_transaction_info"

// TransactionTracking selects the reports about a session's transaction. The empty value selects none.
type TransactionTracking string

// The values of TransactionTracking.
const (
	TrackNoTransactions   TransactionTracking = "OFF"
	TrackTransactionState TransactionTracking = "STATE"
	TrackCharacteristics  TransactionTracking = "CHARACTERISTICS"
)

// AppendTransactionState adds the eight flags of state, if tracking selects them.
func (c StateChanges) AppendTransactionState(tracking TransactionTracking, state string) StateChanges {
	if tracking != TrackTransactionState && tracking != TrackCharacteristics {
		return c
	}
	return AppendString(append(c, mysql.SESSION_TRACK_TRANSACTION_STATE), AppendString(nil, state))
}

// AppendCharacteristics adds the statements that start an equal transaction, if tracking selects them.
func (c StateChanges) AppendCharacteristics(tracking TransactionTracking, statements string) StateChanges {
	if tracking != TrackCharacteristics {
		return c
	}
	return AppendString(append(c, mysql.SESSION_TRACK_TRANSACTION_CHARACTERISTICS), AppendString(nil, statements))
}
