package source

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
)

// ReadObjectDefinition completes a definition that has only its kind and name.
func (c *Conn) ReadObjectDefinition(ctx context.Context, definition *Definition) error {
	return c.readDefinitions(ctx, []*Definition{definition})
}

// IsObjectRedefined reports whether DDL since the snapshot may have changed a view or stored program.
func (s *Snapshot) IsObjectRedefined(ctx context.Context, definition Definition) (bool, error) {
	err := s.confirmDictionaryRead(ctx, nil, func(history *ddlHistory) bool {
		return history.redefinedObjects[definition.getName()] || history.redefinedObjects[ddl.Name{Database: definition.Database}] ||
			history.relistedDatabases[definition.Database]
	})
	if errors.Is(err, ErrDefinitionChanged) {
		return true, nil
	}
	return false, err
}

var expandedQueryPattern = regexp.MustCompile(`"expanded_query": ("(?:[^"\\]|\\.)*")`)

// ExpandQuery returns MySQL's text of each block of query after name resolution, without executing it.
// It changes the session's default database and optimizer_switch: the text of a merged derived table or view could not be parsed again.
func (c *Conn) ExpandQuery(ctx context.Context, database, sqlMode, query string) (blocks []string, err error) {
	if c.profile.HasMariaDBSyntax { // Its trace has no text of a prepared query.
		return nil, nil
	}
	query = convertStringLiterals(query, lexer.ParseMode(sqlMode), c.convertsLiterals)
	addedModes := slices.DeleteFunc(strings.Split(sqlMode, ","), func(member string) bool { return slices.Contains(expressionModes, member) })
	err = c.Execute(ctx, "USE "+catalog.QuoteIdentifier(database), "SET SESSION TRANSACTION READ ONLY", fmt.Sprintf("SET @query = _utf8mb4 x'%x', @sql_mode = @@sql_mode, "+
		"optimizer_switch = 'derived_merge=off', optimizer_trace = 'enabled=on', optimizer_trace_offset = -2, optimizer_trace_limit = 2, optimizer_trace_max_mem_size = 16777216, sql_mode = TRIM(',' FROM CONCAT(@@sql_mode, ',', %s))",
		query, catalog.QuoteString(strings.Join(addedModes, ","))))
	if err != nil {
		return nil, err
	}
	var rows [][]string
	if err = c.Execute(ctx, "PREPARE expanded FROM @query"); err == nil {
		// After runAllowingAllDates, the last trace is that of its SET.
		rows, err = c.Query(ctx, "SELECT TRACE FROM information_schema.OPTIMIZER_TRACE WHERE MISSING_BYTES_BEYOND_MAX_MEM_SIZE = 0 AND QUERY NOT LIKE 'SET %'")
	}
	if len(rows) == 1 {
		blocks = listFinalBlocks(rows[0][0])
	}
	return blocks, cmp.Or(c.Execute(ctx, "SET sql_mode = @sql_mode, optimizer_trace = 'enabled=off'"), err)
}

// listFinalBlocks returns the last text of each query block in trace, or nil if that is not valid JSON.
// The order is that of the first texts, because MySQL traces a block again only if it removes parentheses or transforms a join.
func listFinalBlocks(trace string) (blocks []string) {
	for _, match := range expandedQueryPattern.FindAllStringSubmatch(trace, -1) {
		var block string
		if json.Unmarshal([]byte(match[1]), &block) != nil {
			return nil
		}
		label, _, _ := strings.Cut(block, "*/")
		if index := slices.IndexFunc(blocks, func(earlier string) bool { return strings.HasPrefix(earlier, label) }); index >= 0 {
			blocks[index] = block
		} else {
			blocks = append(blocks, block)
		}
	}
	return blocks
}
