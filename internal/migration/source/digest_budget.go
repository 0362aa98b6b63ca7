package source

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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

	preparation        = "PREPARE transload_query FROM @transload_query"
	timeoutRestoration = "SET lock_wait_timeout = @transload_timeout"
	execution          = "EXECUTE transload_query"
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
	if !c.profile.HasActivityStatistics || c.profile.LacksPerformanceSchema || len(query) > maxPreparedQuerySize || !strings.Contains(query, "`") || !isPreparable(query) || c.usage.digests.reserve(query) {
		return []string{query}
	}
	// Either literal has the same value in every sql_mode and character set.
	literal := "'" + strings.ReplaceAll(query, "'", "''") + "'"
	if strings.ContainsFunc(query, func(character rune) bool { return character == '\\' || character > '~' }) {
		literal = fmt.Sprintf("x'%x'", query)
	}
	assignment := "SET @transload_query = _binary " + literal
	if !strings.Contains(query, "MAX_EXECUTION_TIME(") {
		return []string{assignment, preparation, execution}
	}
	// That hint does not limit the wait of PREPARE for a metadata lock.
	return []string{assignment + ", @transload_timeout = @@lock_wait_timeout, lock_wait_timeout = 1", preparation, timeoutRestoration, execution}
}

// isPreparable selects the reads, and the statements on temporary tables, which are the only ones that the migration inserts into.
func isPreparable(query string) bool {
	cursor := lexer.NewCursor(query, lexer.Mode{})
	return cursor.IsAt("SELECT", "SHOW", "EXPLAIN", "WITH", "CHECKSUM", "(", "INSERT") || cursor.Peek().Is("TEMPORARY")
}

// errPreparationFailed means that the commands of planCommands have failed, without a row, only because they prepare their query.
var errPreparationFailed = errors.New("the query must be sent directly")

// readResults reads the responses to the result of planCommands, and calls beforeRead before each. It returns the first error,
// and visits no row after one.
func (c *Conn) readResults(commands []string, beforeRead func(command string) error, visit func(cells [][]byte) error) (err error) {
	for _, command := range commands {
		if err := beforeRead(command); err != nil {
			return err
		}
		commandError := c.readResult(visit)
		switch number := GetErrorNumber(commandError); {
		case commandError == nil:
			continue
		case number == 0:
			return commandError
		case len(commands) > 1 && (number == mysql.ER_UNSUPPORTED_PS || number == mysql.ER_MAX_PREPARED_STMT_COUNT_REACHED || number == mysql.ER_NEED_REPREPARE),
			number == mysql.ER_LOCK_WAIT_TIMEOUT && command == preparation && slices.Contains(commands, timeoutRestoration):
			commandError = fmt.Errorf("%w: %w", errPreparationFailed, commandError)
		}
		err, visit = cmp.Or(err, commandError), func([][]byte) error { return nil }
	}
	return err
}

// skipCommand is the beforeRead of commands that have been sent.
func skipCommand(string) error { return nil }

// runCommands runs the result of planCommands.
func (c *Conn) runCommands(commands []string, visit func(cells [][]byte) error) error {
	if c.isCompressed() { // That protocol numbers the packets of one command at a time.
		return c.readResults(commands, c.sendCommand, visit)
	}
	for _, command := range commands {
		if err := c.sendCommand(command); err != nil {
			return err
		}
	}
	return c.readResults(commands, skipCommand, visit)
}
