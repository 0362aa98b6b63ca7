package source

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/mariadb"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// MariaDB sends its binlog from a position, with one GTID for each domain, and may skip sequence numbers. The migration asks for
// everything outside a set, and needs each number. So the request has the longest prefix of the set, and domainFeed does the rest.

// maxSkippedSequenceCount bounds the empty transactions for one gap.
const maxSkippedSequenceCount = 1_000_000

// transactionReader is the part of a BinlogStream that depends on the source's GTIDs.
type transactionReader interface {
	Next() (*binlog.Transaction, error)
	FileDigest() uint64
}

// domainFeed omits the transactions of a set, fills each gap with empty transactions, and translates statements.
type domainFeed struct {
	*binlog.Reader
	server  *profile.Profile
	omitted gtid.Set
	// clusterUUIDs is Config.ClusterUUIDs.
	clusterUUIDs [][16]byte
	// hasAnyTable asks the source, on a new connection.
	hasAnyTable func([]ddl.Name) (bool, error)
	// lastNumbers has the last sequence number of each domain that precedes pending.
	lastNumbers map[gtid.Source]uint64
	// pending has been read, and follows a gap.
	pending *binlog.Transaction
}

// listPrefixEnds returns, for each source of set, the number up to which set has all.
func listPrefixEnds(set gtid.Set) map[gtid.Source]uint64 {
	ends := map[gtid.Source]uint64{}
	for origin, interval := range set.Intervals() {
		if interval.First == 1 {
			ends[origin] = interval.Last
		}
	}
	return ends
}

// prepareDomainRequest makes the session ready for request, which then starts at or before the first transaction that omitted lacks.
func (c *Conn) prepareDomainRequest(ctx context.Context, omitted gtid.Set) (request binlog.DumpRequest, feed *domainFeed, err error) {
	const understandsGTIDs = "SET @mariadb_slave_capability = 4"
	feed = &domainFeed{server: c.profile, omitted: omitted.Clone(), clusterUUIDs: c.config.ClusterUUIDs, lastNumbers: listPrefixEnds(omitted)}
	feed.hasAnyTable = func(names []ddl.Name) (bool, error) { return hasAnyTable(ctx, c.config, names) }
	text, err := c.ReadVariable(ctx, "gtid_binlog_state")
	if err != nil {
		return request, nil, err
	}
	lastByServer, err := binlog.ParseMariaDBGTIDs(text)
	if err != nil {
		return request, nil, err
	}
	if position, isKnown := formatDomainPosition(feed.lastNumbers, lastByServer, feed.clusterUUIDs); isKnown {
		return request, feed, c.Execute(ctx, understandsGTIDs+", @slave_gtid_strict_mode = 0, @slave_connect_state = "+catalog.QuoteString(position))
	}
	files, err := c.Query(ctx, "SHOW BINARY LOGS")
	for index := len(files) - 1; index >= 0 && err == nil; index-- {
		var start gtid.Set
		if start, err = c.readPositionAt(ctx, files[index][0], uint64(len(binlog.FileMagic))); err == nil && omitted.ContainsSet(start) {
			request.FileName, feed.lastNumbers = files[index][0], listPrefixEnds(start)
			return request, feed, c.Execute(ctx, understandsGTIDs)
		}
	}
	if err == nil {
		err = mysql.NewError(sqlerror.BinlogReadFailed, "the source has purged required binary logs")
	}
	return request, nil, err
}

// formatDomainPosition returns ends with the server of each. The source skips a domain until that server reaches the number, so a wrong
// server would lose transactions. lastByServer, which is gtid_binlog_state, identifies it unless several servers have committed since.
func formatDomainPosition(ends map[gtid.Source]uint64, lastByServer []binlog.MariaDBGTID, clusterUUIDs [][16]byte) (position string, isKnown bool) {
	var elements []string
	for _, uuid := range clusterUUIDs {
		end := binlog.ClusterPosition{Number: ends[gtid.Source{UUID: uuid}]}.Encode(uuid)
		if end.Sequence > 0 && !slices.Contains(elements, end.String()) {
			elements = append(elements, end.String())
		}
	}
	for origin, end := range ends {
		candidates := slices.DeleteFunc(slices.Clone(lastByServer), func(last binlog.MariaDBGTID) bool { return last.Convert().Source != origin || last.Sequence < end })
		if index := slices.IndexFunc(candidates, func(last binlog.MariaDBGTID) bool { return last.Sequence == end }); index >= 0 {
			candidates = candidates[index : index+1]
		}
		if !binlog.IsMariaDBDomain(origin.UUID) {
			continue
		} else if len(candidates) != 1 {
			return "", false
		}
		candidates[0].Sequence = end
		elements = append(elements, candidates[0].String())
	}
	return strings.Join(elements, ","), true
}

// readPositionAt returns the transactions before an offset of a binlog file, which the source reads up to there.
func (c *Conn) readPositionAt(ctx context.Context, fileName string, offset uint64) (gtid.Set, error) {
	row, err := c.QueryRow(ctx, fmt.Sprintf("SELECT COALESCE(BINLOG_GTID_POS(%s, %d), 'NULL')", catalog.QuoteString(fileName), offset), 1)
	if err != nil {
		return gtid.Set{}, err
	} else if row[0] == "NULL" {
		return gtid.Set{}, fmt.Errorf("the source cannot read %s, which it may just have purged: %w", fileName, ErrRetry)
	}
	return c.parseMariaDBPosition(row[0])
}

func (c *Conn) readPurgedDomains(ctx context.Context) (gtid.Set, error) {
	files, err := c.Query(ctx, "SHOW BINARY LOGS")
	if err != nil || len(files) == 0 {
		return gtid.Set{}, err
	}
	return c.readPositionAt(ctx, files[0][0], uint64(len(binlog.FileMagic)))
}

// Next is binlog.Reader.Next.
func (f *domainFeed) Next() (*binlog.Transaction, error) {
	for {
		transaction, err := f.readNextNumber()
		if err != nil || transaction.Kind == binlog.KindHeartbeat {
			return transaction, err
		} else if f.omitted.Contains(transaction.GTID) {
			continue
		}
		if statement := transaction.Statement; statement != nil {
			err = f.translateStatement(statement, NewDDLSession(statement, transaction.ServerVersion, catalog.NameCaseSensitive))
		}
		return transaction, err
	}
}

// translateStatement has the tables of a rename copied again if the source still has one of them. Either a temporary table has hidden
// that one, or later DDL has reused its name.
func (f *domainFeed) translateStatement(statement *binlog.Statement, session ddl.Session) error {
	statement.SQL = mariadb.TranslateStatement(statement.SQL, session, f.server)
	names := mariadb.ListVacatedNames(statement.SQL, session)
	if len(names) == 0 {
		return nil
	}
	isDoubtful, err := f.hasAnyTable(names)
	if isDoubtful {
		statement.SQL = mariadb.MarkDoubtfulRename(statement.SQL)
	}
	return err
}

// hasAnyTable opens no table, so it waits for no lock.
func hasAnyTable(ctx context.Context, config Config, names []ddl.Name) (bool, error) {
	conn, err := Connect(ctx, config)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	var queries []string
	for _, name := range names {
		queries = append(queries, fmt.Sprintf("SELECT TABLE_NAME FROM information_schema.TABLES WHERE TABLE_SCHEMA = %s AND TABLE_NAME = %s",
			catalog.QuoteString(name.Database), catalog.QuoteString(name.Name)))
	}
	rowSets, err := conn.QueryAll(ctx, queries)
	return len(slices.Concat(rowSets...)) > 0, err
}

// readNextNumber returns the next result of the reader, or an empty transaction for a number that precedes it.
func (f *domainFeed) readNextNumber() (next *binlog.Transaction, err error) {
	if next, f.pending = f.pending, nil; next == nil {
		if next, err = f.readTransaction(); err != nil || next.Kind == binlog.KindHeartbeat || next.IsContinuation {
			return next, err
		}
	}
	id, last := next.GTID, f.lastNumbers[next.GTID.Source]
	switch {
	case id.Number <= last:
		return nil, fmt.Errorf("%w: transaction %s follows number %d of its domain; set gtid_strict_mode=ON on the source", binlog.ErrUnsupported, id, last)
	case id.Number-last-1 > maxSkippedSequenceCount && binlog.IsMariaDBDomain(id.UUID):
		return nil, fmt.Errorf("%w: transaction %s follows number %d of its domain, and the limit for a gap is %d", binlog.ErrUnsupported, id, last, maxSkippedSequenceCount)
	case id.Number > last+1:
		id.Number = last + 1
		f.pending, next = next, &binlog.Transaction{GTIDEvent: binlog.GTIDEvent{GTID: id, CommitTime: next.CommitTime}, FileName: next.FileName, ServerVersion: next.ServerVersion}
	}
	f.lastNumbers[id.Source] = id.Number
	return next, nil
}

// readTransaction gives a commit in a cluster's domain the GTID of the last transaction in it, and skips those that complete none.
func (f *domainFeed) readTransaction() (next *binlog.Transaction, err error) {
	for {
		if next, err = f.Reader.Next(); err != nil || next.Kind == binlog.KindHeartbeat {
			return next, err
		}
		index := slices.IndexFunc(f.clusterUUIDs, func(uuid [16]byte) bool {
			return binlog.ClusterPosition{}.Encode(uuid).Convert().Source == next.GTID.Source
		})
		if index < 0 {
			return next, nil
		}
		uuid, position := f.clusterUUIDs[index], binlog.DecodeClusterPosition(next.GTID.Number)
		if position.PartCount == 0 {
			next.GTID.UUID, next.GTID.Number = uuid, position.Number
			return next, nil
		}
		// This cluster, whose UUID is the last, has the rows of its own transactions. It may lack those of the original of its backup.
		if id := (gtid.GTID{Source: gtid.Source{UUID: uuid}, Number: position.Number + 1}); uuid != f.clusterUUIDs[len(f.clusterUUIDs)-1] && !f.omitted.Contains(id) {
			return nil, fmt.Errorf("%w: transaction %s of another cluster has rows outside InnoDB in commits of their own; run `transload migrate recopy --all`", binlog.ErrUnsupported, id)
		}
	}
}
