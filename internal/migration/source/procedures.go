package source

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/migration/profile"
)

// ReadProcedures returns the replication procedures of a managed service that the account sees, or nil.
func (c *Conn) ReadProcedures(ctx context.Context) (*profile.Procedures, error) {
	rows, err := c.Query(ctx, "SELECT ROUTINE_NAME, (SELECT COUNT(*) FROM information_schema.PARAMETERS p WHERE p.SPECIFIC_SCHEMA = 'mysql' AND p.SPECIFIC_NAME = r.SPECIFIC_NAME) "+
		"FROM information_schema.ROUTINES r WHERE ROUTINE_SCHEMA = 'mysql' AND ROUTINE_TYPE = 'PROCEDURE'")
	parameterCounts := map[string]int{}
	for _, row := range rows {
		parameterCounts[row[0]], _ = strconv.Atoi(row[1]) // COUNT is a number.
	}
	return profile.FindProcedures(parameterCounts), err
}

// CallProcedure runs a procedure of the database mysql, and discards its results. Its error omits arguments, which are SQL literals.
func (c *Conn) CallProcedure(ctx context.Context, name string, arguments ...string) error {
	const headerSize = 4
	defer context.AfterFunc(ctx, c.Close)()
	err := c.sendQuery("CALL mysql." + name + "(" + strings.Join(arguments, ", ") + ")")
	// An OK packet follows the last result set. readResult reports a failure of Peek.
	for isLast := false; err == nil && !isLast; {
		start, _ := c.input.Peek(headerSize + 1)
		isLast = len(start) > headerSize && start[headerSize] == mysql.OK_HEADER
		err = c.readResult(func([][]byte) error { return nil })
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("call mysql.%s on the source: %w", name, err))
	}
	return nil
}
