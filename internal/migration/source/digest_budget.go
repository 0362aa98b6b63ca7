package source

import (
	"cmp"
	"fmt"
	"strings"
	"sync"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/plancache"
)

// MySQL's digest table has a fixed number of rows, and each query that names another table takes one until the server restarts.
// A full table hides the application's new statements from its monitoring, and from the cutover's checks. The server records
// only EXECUTE for a prepared statement, and that needs no privilege. So once a process has used maxDirectDigestCount rows,
// it prepares its queries. That takes three commands, but no further round trip. See journal/digest-table.md.

const (
	maxDirectDigestCount = 64
	// maxPreparedQuerySize keeps the encoded text far below the smallest default of max_allowed_packet.
	maxPreparedQuerySize = 256 << 10
)

// digestBudget has the digests of the queries with a quoted name that this process has sent directly to one source.
type digestBudget struct {
	mutex   sync.Mutex
	digests map[uint64]bool
}

// reserve reports whether query may be sent directly.
func (b *digestBudget) reserve(query string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.digests) == maxDirectDigestCount {
		return false
	} else if b.digests == nil {
		b.digests = map[uint64]bool{}
	}
	b.digests[plancache.ComputeDigest(query, lexer.Mode{})] = true
	return true
}

// planCommands returns the commands that run query. Only the last one has rows.
func (c *Conn) planCommands(query string) []string {
	query = convertStringLiterals(query, lexer.Mode{}, c.convertsLiterals)
	if !c.Profile().HasActivityStatistics || len(query) > maxPreparedQuerySize || !strings.Contains(query, "`") || !isPreparable(query) || c.usage.digests.reserve(query) {
		return []string{query}
	}
	// Either literal has the same value in every sql_mode and character set.
	literal := "'" + strings.ReplaceAll(query, "'", "''") + "'"
	if strings.ContainsFunc(query, func(character rune) bool { return character == '\\' || character > '~' }) {
		literal = fmt.Sprintf("x'%x'", query)
	}
	return []string{"SET @transload_query = _binary " + literal, "PREPARE transload_query FROM @transload_query", "EXECUTE transload_query"}
}

// isPreparable selects the reads, and the statements on temporary tables, which are the only ones that the migration inserts into.
func isPreparable(query string) bool {
	cursor := lexer.NewCursor(query, lexer.Mode{})
	return cursor.IsAt("SELECT", "SHOW", "EXPLAIN", "WITH", "CHECKSUM", "(", "INSERT") || cursor.Peek().Is("TEMPORARY")
}

// needsDirectQuery reports whether the commands of planCommands have failed, without a row, only because they prepare their query.
func needsDirectQuery(err error) bool {
	number := GetErrorNumber(err)
	return number == mysql.ER_UNSUPPORTED_PS || number == mysql.ER_MAX_PREPARED_STMT_COUNT_REACHED || number == mysql.ER_NEED_REPREPARE
}

// readResults reads the responses to commandCount commands of planCommands. It returns the first error, and visits no row after one.
func (c *Conn) readResults(commandCount int, visit func(cells [][]byte) error) (err error) {
	for range commandCount {
		commandError := c.readResult(visit)
		if commandError != nil && GetErrorNumber(commandError) == 0 {
			return commandError
		} else if commandError != nil {
			err, visit = cmp.Or(err, commandError), func([][]byte) error { return nil }
		}
	}
	return err
}

// runCommands runs the result of planCommands.
func (c *Conn) runCommands(commands []string, visit func(cells [][]byte) error) error {
	isCompressed := c.isCompressed()
	for _, command := range commands {
		if err := c.sendCommand(command); err != nil {
			return err
		}
		if isCompressed { // That protocol numbers the packets of one command at a time.
			if err := c.readResult(visit); err != nil {
				return err
			}
		}
	}
	if isCompressed {
		return nil
	}
	return c.readResults(len(commands), visit)
}
