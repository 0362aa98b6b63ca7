package statement

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

var testSession = ddl.Session{Origin: ddl.OriginStream, Database: "shop"}

func newPolicy(t *testing.T) Policy {
	schema := catalog.New()
	for _, text := range []string{
		"CREATE DATABASE shop", "CREATE TABLE parent (id INT PRIMARY KEY, size INT)", "CREATE TABLE stale (id INT)", "CREATE TABLE keyless (code INT) ENGINE=MyISAM",
		"CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)", "CREATE PROCEDURE résumé() DO 1",
		"CREATE TABLE zoned (seen TIMESTAMP NULL, day DATE AS (DATE(seen)) STORED)", "CREATE TRIGGER first BEFORE INSERT ON parent FOR EACH ROW DO 1",
	} {
		planned, err := ddl.Plan(schema, testSession, text)
		require.NoError(t, err, text)
		schema, err = schema.Apply(planned.Change)
		require.NoError(t, err, text)
	}
	policy := Policy{ServerVersion: 80402, Selection: source.Selection{Databases: []string{"shop"}, ExcludedTables: source.TableNames{{Database: "shop", Name: "scratch"}}}}
	var transaction logentry.Transaction
	err := (&Invalidation{Tables: []ddl.Name{{Database: "shop", Name: "stale"}}}).AddToTransaction(&transaction, schema, policy.Selection)
	require.NoError(t, err)
	policy.Schema, err = schema.Apply(transaction.Catalog)
	require.NoError(t, err)
	return policy
}

func classifyText(text string) *Classified {
	classified := &Classified{Statement: &binlog.Statement{SQL: text, Database: "shop"}, Session: testSession}
	classified.Classification, classified.ParseError = ddl.Classify(testSession, text)
	return classified
}

// formatNames returns the unqualified names of the tables and programs of invalidations.
func formatNames(invalidations ...*Invalidation) string {
	var names []string
	for _, invalid := range invalidations {
		for _, table := range invalid.Tables {
			names = append(names, table.Name)
		}
		for _, program := range invalid.Programs {
			names = append(names, program.Name)
		}
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), " ")
}

func TestDecide(t *testing.T) {
	policy := newPolicy(t)
	for text, expected := range map[string]struct {
		action Action
		names  string
	}{
		"ALTER TABLE parent ADD note INT":                      {Execute, ""},
		"DROP TABLE stale, scratch":                            {Execute, ""},
		"CREATE VIEW sizes AS SELECT size FROM parent":         {Execute, ""},
		"ALTER TABLE scratch ADD note INT":                     {Skip, ""},
		"CREATE TABLE other.items (id INT)":                    {Skip, ""},
		"DROP TRIGGER of_scratch":                              {Skip, ""},
		"CREATE INDEX by_id ON stale (id)":                     {Invalidate, "stale"},
		"CREATE TABLE twin LIKE stale":                         {Invalidate, "twin"},
		"CREATE VIEW every AS SELECT * FROM stale":             {Invalidate, "every"},
		"ALTER TABLE parent UNKNOWN CLAUSE, RENAME TO renamed": {Invalidate, "child parent renamed"},
		"DROP PROCEDURE resume":                                {Invalidate, "resume résumé"},
		"ALTER DATABASE shop UNKNOWN CLAUSE":                   {Stop, ""},
		"DROP TABLE parent, child UNKNOWN":                     {Stop, ""},
		"IMPORT TABLE FROM 'secret'":                           {Stop, ""},
	} {
		decision := policy.Decide(classifyText(text))
		require.Equal(t, expected.action, decision.Action, text)
		if expected.action == Stop {
			require.ErrorContains(t, decision, RestartHint, text)
		} else if invalid, isInvalid := errors.AsType[*Invalidation](decision); isInvalid || expected.names != "" {
			require.Subset(t, strings.Fields(formatNames(invalid)), strings.Fields(expected.names), text)
		}
	}
}

func TestStatementWithAPartialOrTemporaryEffectIsNotExecuted(t *testing.T) {
	failed, temporary := classifyText("DROP TABLE keyless, absent"), classifyText("CREATE TABLE twin LIKE parent")
	failed.ErrorNumber, temporary.IsSessionSpecific = sqlerror.NoSuchTable, true
	require.Equal(t, Invalidate, newPolicy(t).Decide(failed).Action)
	require.Equal(t, Invalidate, newPolicy(t).Decide(temporary).Action)
}

func TestRejectedTriggerInvalidatesAllTriggersOfItsTable(t *testing.T) {
	decision := newPolicy(t).DecideAfterRejection(classifyText("CREATE TRIGGER second BEFORE INSERT ON parent FOR EACH ROW DO 2"), binlog.ErrUnsupported)
	invalid, _ := errors.AsType[*Invalidation](decision)
	require.Equal(t, "first second", formatNames(invalid))
}

func TestListSideEffects(t *testing.T) {
	policy := newPolicy(t)
	for text, expected := range map[string]string{
		"REPAIR TABLE keyless, parent": "keyless",
		"CREATE TABLE other.merged (code INT) ENGINE=MERGE UNION=(shop.keyless, absent)": "keyless",
		"ALTER TABLE parent RENAME TO renamed, FORCE":                                    "child",
		"ALTER TABLE parent RENAME TO renamed":                                           "",
		"ALTER TABLE parent FORCE":                                                       "",
	} {
		require.Equal(t, expected, formatNames(policy.ListSideEffects(classifyText(text))...), text)
	}
}

func TestValidatePlan(t *testing.T) {
	policy := newPolicy(t)
	for text, expectedError := range map[string]string{
		"ALTER TABLE parent ADD note INT":                           "<nil>",
		"ALTER TABLE keyless ADD id INT AUTO_INCREMENT PRIMARY KEY": "numbering the rows",
		"ALTER TABLE zoned ADD note INT":                            "in its time zone",
	} {
		classified := classifyText(text)
		classified.TimeZone = "+02:00"
		planned, err := ddl.Plan(policy.Schema, testSession, text)
		require.NoError(t, err, text)
		require.Contains(t, fmt.Sprint(policy.ValidatePlan(classified, planned)), expectedError, text)
	}
}
