package ddl

import "github.com/transload/transload/internal/sql/ddl/syntax"

// ParseProgram returns the clauses of the CREATE statement of a view or stored program, as Plan would store them.
func ParseProgram(session Session, sql string) (*syntax.Program, error) {
	statement, _, err := session.parse(sql)
	if err != nil {
		return nil, err
	}
	return &statement.Program, nil
}
