package sqlerror

// MySQL's error numbers that several packages use. Any other number may be passed to New.
const (
	DatabaseExists       = 1007
	AccessDenied         = 1045
	NoDatabaseSelected   = 1046
	ColumnCannotBeNull   = 1048
	UnknownDatabase      = 1049
	TableExists          = 1050
	UnknownColumn        = 1054
	DuplicateEntry       = 1062
	ParseError           = 1064
	NoSuchThread         = 1094
	UnknownError         = 1105
	UnknownTable         = 1109
	TableFull            = 1114
	TooManyTables        = 1116
	NoSuchTable          = 1146
	AbortedConnection    = 1152
	UnknownKey           = 1176
	ErrorDuringCommit    = 1180
	UnknownVariable      = 1193
	LockWaitTimeout      = 1205
	WrongArguments       = 1210
	Deadlock             = 1213
	WrongUsage           = 1221
	SpecificAccessDenied = 1227
	NotSupportedYet      = 1235
	BinlogReadFailed     = 1236
	OutOfRange           = 1264
	DataTruncated        = 1265
	OptionPrevents       = 1290
	IncorrectValue       = 1292
	QueryInterrupted     = 1317
	IncorrectColumnValue = 1366
	DataTooLong          = 1406
	TableDefinitionStale = 1412
	RowIsReferenced      = 1451
	NoReferencedRow      = 1452
	ViewRecursion        = 1462
	WrongValue           = 1525
	NoPartition          = 1526
	WrongArgumentCount   = 1582
	QueryTimeout         = 3024
	InvalidJSONText      = 3140
	LockNoWait           = 3572
	IllegalFrame         = 3586
	CheckViolated        = 3819
	SchemaReadOnly       = 3989
)
