// Package preflight finds, before anything is loaded, what would keep a migration from being exact.
package preflight

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/accounts"
)

// Severity says whether a finding prevents the migration.
type Severity string

// The severities.
const (
	// SeverityError prevents the migration.
	SeverityError Severity = "error"
	// SeverityWarning names something that the cluster will lack or do differently.
	SeverityWarning Severity = "warning"
)

// Finding is one problem with its remedy.
type Finding struct {
	Severity Severity `json:"severity"`
	// Subject is the variable, privilege, object or account.
	Subject string `json:"subject"`
	Problem string `json:"problem"`
	Hint    string `json:"remedy"`
	// Exclusion is the value of --exclude that accepts the finding. It is empty if nothing does.
	Exclusion string `json:"exclusion,omitempty"`
}

func (f Finding) String() string {
	text := fmt.Sprintf("%s: %s: %s. Remedy: %s.", f.Severity, f.Subject, f.Problem, f.Hint)
	if f.Severity == SeverityError && f.Exclusion != "" {
		text += " Pass --exclude " + f.Exclusion + " to migrate without it."
	}
	return text
}

// Report is the result of Run. It never contains a password.
type Report struct {
	// Findings has the errors first.
	Findings      []Finding        `json:"findings"`
	SourceVersion string           `json:"source_version,omitempty"`
	Databases     []string         `json:"databases,omitempty"`
	TableCount    int              `json:"table_count"`
	NameCase      catalog.NameCase `json:"lower_case_table_names"`
	// StatementCount is the number of statements from the source's digest table that were planned.
	StatementCount int `json:"statement_count"`
	// The estimates rest on the source's statistics. EstimatedSeconds covers the load and the comparison, at an assumed rate unless IsRateMeasured.
	EstimatedRows    int64   `json:"estimated_rows"`
	EstimatedBytes   int64   `json:"estimated_bytes"`
	EstimatedSeconds float64 `json:"estimated_seconds"`
	IsRateMeasured   bool    `json:"rate_measured"`
	// Rollback is nil only for a version that cannot be migrated.
	Rollback *Rollback `json:"rollback,omitempty"`
	// RetentionSeconds is zero if the source never purges by age.
	RetentionSeconds float64 `json:"retention_seconds"`
}

// Err returns an error that lists the findings of SeverityError, or nil if there are none.
func (r *Report) Err() error {
	var lines []string
	for _, finding := range r.Findings {
		if finding.Severity == SeverityError {
			lines = append(lines, finding.String())
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return fmt.Errorf("the source cannot be migrated yet:\n%s", strings.Join(lines, "\n"))
}

// Options configures Run.
type Options struct {
	Source source.Config
	// Replica is the server that the load will read in place of Source, or nil.
	Replica *source.Config
	source.Selection
	// DumpPath names the dump that will be loaded, if any.
	DumpPath string
	// ListFreeBytes, if set, returns the free disk space of each reachable node, by SQL address.
	ListFreeBytes func(context.Context) map[string]int64
	// MaxBytesPerSecond is the throttle of the load. Zero is unlimited.
	MaxBytesPerSecond int64
	// MeasuresReadRate lets Run read rows of a large source for a few seconds, to estimate the duration.
	MeasuresReadRate bool
	// StoresUnencrypted accepts tables that the source encrypts at rest.
	StoresUnencrypted bool
	// Exclusions are the values of Finding.Exclusion that the operator has accepted.
	Exclusions []string
	// MaxConnections is the number of clients that a node accepts. Zero skips its check.
	MaxConnections int
	// Definitions is nil to skip the check of expressions, views and stored programs.
	Definitions DefinitionChecker
	// HasAccount reports whether the cluster has an account. It is nil to skip the check of definers.
	HasAccount func(accounts.Name) bool
	// Statements is nil to skip the check of the statements that the source has executed.
	Statements StatementChecker
}

// DefinitionChecker finds the definitions that the cluster stores but cannot execute.
type DefinitionChecker interface {
	FindUnsupportedDefinitions(ctx context.Context, schema *catalog.Catalog, report func(kind, database, name string, cause error))
	ListColumnsComparingByDefaultCollation(ctx context.Context, schema *catalog.Catalog, tables []*catalog.Table) map[*catalog.Table][]string
	ListVirtualColumnsDifferingInVersion(ctx context.Context, schema *catalog.Catalog, tables []*catalog.Table, mysqlVersion int) map[*catalog.Table][]string
}

type checker struct {
	options    Options
	conn       *source.Conn
	report     Report
	lockedCopy lockedCopyPlan
	// accountFailures is load.ServerState.AccountFailures.
	accountFailures map[accounts.Name]error
	// accountsSize is load.ServerState.GetAccountsSize.
	accountsSize int
	// plannedCatalog has the definitions as the load would create them. It is nil if the schema cannot be read.
	plannedCatalog *catalog.Catalog
	// targets are its tables with their sizes.
	targets []*scan.Target
}

// Run checks the source. It changes nothing and takes no lasting lock. An error means that the
// checks could not be run.
func Run(ctx context.Context, options Options) (*Report, error) {
	conn, err := source.Connect(ctx, options.Source)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	c := &checker{options: options, conn: conn, report: Report{Findings: []Finding{}, SourceVersion: conn.ServerVersion()}}
	if !c.checkVersion() {
		return &c.report, nil
	}
	if c.report.NameCase, err = conn.ReadNameCase(ctx); err != nil {
		return nil, err
	}
	c.options.Selection = options.FoldNames(c.report.NameCase)
	if c.report.Databases, err = conn.ListDatabases(ctx, c.options.Databases); err != nil {
		return nil, err
	}
	for _, check := range []func(context.Context) error{
		c.checkVariables, c.checkBinlogFilters, c.checkReplication, c.checkConnectionLimit, c.checkClientCapacity,
		c.checkServerState, c.checkPrivilegesAndSchema, c.checkFence, c.checkDump, c.checkReplica,
		c.checkDifferences, c.checkRollback, c.checkLockInstrument, c.checkOldTemporalColumns, c.checkStatementSessions,
	} {
		if err := check(ctx); err != nil {
			return nil, err
		}
	}
	c.reportUnusedExclusions()
	if err := c.estimateTakeover(ctx); err != nil {
		return nil, err
	}
	slices.SortStableFunc(c.report.Findings, func(a, b Finding) int { return strings.Compare(string(a.Severity), string(b.Severity)) })
	return &c.report, nil
}

func (c *checker) addError(subject, problem, hint string) {
	c.report.Findings = append(c.report.Findings, Finding{Severity: SeverityError, Subject: subject, Problem: problem, Hint: hint})
}

func (c *checker) addWarning(subject, problem, hint string) {
	c.report.Findings = append(c.report.Findings, Finding{Severity: SeverityWarning, Subject: subject, Problem: problem, Hint: hint})
}
