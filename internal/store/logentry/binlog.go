package logentry

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
)

// BinlogDetails selects the binlog encoding of format version 8. A transaction without it is encoded as earlier releases do, so
// that every member derives the same bytes.
type BinlogDetails struct {
	// GTIDCount is the number of binlog transactions: one for a Statement, and one for each group of VisitRowGroups.
	GTIDCount uint64
	// Settings are those that RowChange.SettingsNumber refers to.
	Settings []RowSettings
	// StatementTime, unless zero, is the value of NOW(6) in the Statement.
	StatementTime time.Time
	// InvokerUser and InvokerHost are the account that executed the Statement.
	InvokerUser, InvokerHost string
	// NamesDatabase tells that Statement.Database is the database that the statement creates, alters or drops.
	NamesDatabase bool
	// FollowsSource marks an empty transaction before which the binlog lacks transactions of the source.
	FollowsSource bool
	// LogsAllRowIDs gives the updates and deletes of a table without a key their hidden row IDs. It is false in entries of release 637b8e9.
	LogsAllRowIDs bool
}

// RowSettings are the session settings under which a replica evaluates the generated columns and checks of a row.
type RowSettings struct{ TimeZone, SQLMode string }

// AddRowSettings returns the RowChange.SettingsNumber of settings in all, which becomes BinlogDetails.Settings.
func AddRowSettings(all *[]RowSettings, settings RowSettings) (number uint32) {
	if settings == (RowSettings{}) {
		return 0
	}
	index := slices.Index(*all, settings)
	if index < 0 {
		index, *all = len(*all), append(*all, settings)
	}
	return uint32(index + 1)
}

// CountGTIDs returns how many of the cluster's own GTIDs the transaction takes.
func (t *Transaction) CountGTIDs() uint64 {
	if t.Binlog != nil {
		return t.Binlog.GTIDCount
	}
	return selectFlag(t.Origin == OriginClient, 1)
}

// VisitRows is the RowSource of Rows or RowFiles.
func (t *Transaction) VisitRows(visit func(rows []RowChange) error) error {
	if t.RowFiles != nil {
		return t.RowFiles.VisitRows(visit)
	}
	return visit(t.Rows)
}

// ListNontransactionalTables returns the IDs of the changed tables whose engine in MySQL is not InnoDB.
func (t *Transaction) ListNontransactionalTables(schema *catalog.Catalog) (ids []uint32) {
	var lastID uint32
	for id := range t.ScanTableIDs {
		if id == lastID {
			continue
		}
		if table := schema.TableByID(id); table != nil && !table.HasTransactionalEngine() && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
		lastID = id
	}
	return ids
}

// VisitRowGroups calls visit with runs of rows that have one table and one SettingsNumber, grouped by GTID. A MySQL replica
// ends a GTID with the first statement that changes a nontransactional table. So each such table has its own group, and
// another at each change of the settings. The rows of all other tables follow as one group.
func (t *Transaction) VisitRowGroups(nontransactionalIDs []uint32, visit func(rows []RowChange, startsGroup bool) error) error {
	const transactionalIndex = -1
	for pass := range len(nontransactionalIDs) + 1 {
		selectedIndex := pass
		if pass == len(nontransactionalIDs) {
			selectedIndex = transactionalIndex
		}
		hasGroup, settingsNumber := false, uint32(0)
		err := t.VisitRows(func(rows []RowChange) (err error) {
			for len(rows) > 0 && err == nil {
				first, length := &rows[0], 1
				for length < len(rows) && rows[length].TableID == first.TableID && rows[length].SettingsNumber == first.SettingsNumber {
					length++
				}
				if slices.Index(nontransactionalIDs, first.TableID) == selectedIndex {
					err = visit(rows[:length], !hasGroup || selectedIndex != transactionalIndex && first.SettingsNumber != settingsNumber)
					hasGroup, settingsNumber = true, first.SettingsNumber
				}
				rows = rows[length:]
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Flags of BinlogDetails.
const (
	namesDatabase = 1 << iota
	logsAllRowIDs
)

func appendBinlogDetails(dst []byte, details *BinlogDetails) []byte {
	dst = binary.AppendUvarint(dst, details.GTIDCount)
	dst = binary.AppendUvarint(dst, selectFlag(details.NamesDatabase, namesDatabase)|selectFlag(details.LogsAllRowIDs, logsAllRowIDs))
	dst = binary.AppendUvarint(dst, selectFlag(details.FollowsSource, 1))
	dst = binary.AppendUvarint(dst, selectFlag(!details.StatementTime.IsZero(), uint64(details.StatementTime.UnixMicro())))
	dst = appendBytes(appendBytes(dst, details.InvokerUser), details.InvokerHost)
	return appendList(dst, details.Settings, func(dst []byte, settings RowSettings) []byte {
		return appendBytes(appendBytes(dst, settings.TimeZone), settings.SQLMode)
	})
}

func (d *Decoder) readBinlogDetails() *BinlogDetails {
	gtidCount, flags := d.readNumber(), d.readNumber()
	details := &BinlogDetails{GTIDCount: gtidCount, NamesDatabase: flags&namesDatabase != 0, LogsAllRowIDs: flags&logsAllRowIDs != 0, FollowsSource: d.readNumber() != 0}
	if microseconds := d.readNumber(); microseconds != 0 {
		details.StatementTime = time.UnixMicro(int64(microseconds))
	}
	details.InvokerUser, details.InvokerHost = string(d.readBytes()), string(d.readBytes())
	for range d.readCount() {
		details.Settings = append(details.Settings, RowSettings{TimeZone: string(d.readBytes()), SQLMode: string(d.readBytes())})
	}
	return details
}
