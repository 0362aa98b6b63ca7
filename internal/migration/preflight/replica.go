package preflight

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
)

const replicaSubject = "--load-from"

// CheckReplica reports what keeps options.Replica from standing in for the source's snapshots.
func CheckReplica(ctx context.Context, options Options, nameCase catalog.NameCase) (*Report, error) {
	primary, replica := options.Source, *options.Replica
	conn, err := source.Connect(ctx, replica)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", replicaSubject, err)
	}
	defer conn.Close()
	options.Source = replica
	c := &checker{options: options, conn: conn, report: Report{SourceVersion: conn.ServerVersion(), NameCase: nameCase}}
	if !conn.Profile().SupportsLoadFromReplica {
		c.addError("version", "the load cannot read a "+conn.Profile().Name+" replica", "load without --load-from")
	} else if c.checkVersion() {
		if err := c.checkReplicaSettings(ctx); err != nil {
			return nil, fmt.Errorf("%s: %w", replicaSubject, err)
		}
	}
	// The warnings are about the cutover. No transaction originates on the replica, so it may lose some in a crash.
	c.report.Findings = slices.DeleteFunc(c.report.Findings, func(f Finding) bool { return f.Severity != SeverityError || f.Subject == "sync_binlog" })
	for i := range c.report.Findings {
		c.report.Findings[i].Subject = replicaSubject + ": " + c.report.Findings[i].Subject
	}
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	if err == nil {
		err = load.CheckReplicaGTIDSet(ctx, primary, executed)
	}
	if err != nil {
		c.addError(replicaSubject, err.Error(), "use a replica or a recent physical backup of the source that has no writes of its own")
	}
	c.addWarning(replicaSubject, "rows in which "+replica.String()+" has drifted from the source are copied as they are there",
		"only root can read a table until it has been compared with the source; run `transload migrate recopy` for one that differs")
	return &c.report, nil
}

func (c *checker) checkReplica(ctx context.Context) error {
	if c.options.Replica == nil {
		return nil
	}
	report, err := CheckReplica(ctx, c.options, c.report.NameCase)
	if err == nil {
		c.report.Findings = append(c.report.Findings, report.Findings...)
	}
	return err
}

func (c *checker) checkReplicaSettings(ctx context.Context) (err error) {
	if c.report.Databases, err = c.conn.ListDatabases(ctx, c.options.Databases); err != nil {
		return err
	}
	for _, check := range []func(context.Context) error{c.checkVariables, c.checkNameCase, c.checkBinlogFilters, c.checkReplication, c.checkConnectionLimit, c.checkApplier} {
		if err := check(ctx); err != nil {
			return err
		}
	}
	_, err = c.checkPrivileges(ctx)
	return err
}

// checkApplier refuses the settings under which the rows of a replica are no past state of its primary.
func (c *checker) checkApplier(ctx context.Context) error {
	if !c.conn.Profile().HasReplication {
		return nil
	}
	rules, err := ListSkipRules(ctx, c.conn, "TRUE")
	if err != nil {
		return err
	}
	if len(rules) > 0 {
		c.addError("replication filter", "with "+strings.Join(rules, ", ")+" the server records transactions without their changes", "use another replica")
	}
	rows, err := c.conn.Query(ctx, "SHOW GLOBAL VARIABLES LIKE '%\\_preserve\\_commit\\_order'")
	if err != nil || len(rows) == 0 || rows[0][1] == "ON" {
		return err
	}
	name := rows[0][0]
	workerCount, err := c.conn.ReadVariable(ctx, strings.Replace(name, "preserve_commit_order", "parallel_workers", 1))
	if err == nil && workerCount != "0" && workerCount != "1" {
		c.addError(name, "it is OFF, so the server commits in another order than the source", c.conn.Profile().FormatSettingHint(name+" = ON"))
	}
	return err
}
