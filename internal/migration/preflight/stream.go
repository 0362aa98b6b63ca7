package preflight

import (
	"context"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
)

// CheckStream returns an error unless the binlog of the source is fit for a running migration to continue
// from. isReplacement says that the data was copied from another server, whose replica this one was.
func CheckStream(ctx context.Context, config source.Config, selection source.Selection, nameCase catalog.NameCase, isReplacement bool) error {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close()
	c := &checker{options: Options{Source: config, Selection: selection}, conn: conn, report: Report{SourceVersion: conn.ServerVersion(), NameCase: nameCase}}
	if !c.checkVersion() {
		return c.report.Err()
	}
	if c.report.Databases = selection.Databases; len(selection.Databases) == 0 {
		if c.report.Databases, err = conn.ListDatabases(ctx, nil); err != nil {
			return err
		}
	}
	checks := []func(context.Context) error{c.checkVariables, c.checkNameCase, c.checkBinlogFilters, c.checkReplication, c.checkAccount}
	if isReplacement && conn.Profile().HasReplication {
		checks = append(checks, c.checkSkippedChanges)
	}
	for _, check := range checks {
		if err := check(ctx); err != nil {
			return err
		}
	}
	return c.report.Err()
}

func (c *checker) checkSkippedChanges(ctx context.Context) error {
	rules, err := ListSkipRules(ctx, c.conn, "TRUE")
	if len(rules) > 0 {
		c.addError("replication filter", "with "+strings.Join(rules, ", ")+" the server may have recorded transactions without their changes",
			"use another replica, or remove the rules and run `transload migrate verify` after the switch")
	}
	return err
}

func listFilters(ctx context.Context, conn *source.Conn, channelCondition string) ([][]string, error) {
	if conn.Profile().NeedsReplay { // No filter applies to a client.
		return nil, nil
	} else if !conn.Profile().HasChannelFilters {
		return listMySQL57Filters(ctx, conn)
	}
	return conn.Query(ctx, "SELECT FILTER_NAME, FILTER_RULE FROM performance_schema.replication_applier_global_filters "+
		"UNION SELECT FILTER_NAME, FILTER_RULE FROM performance_schema.replication_applier_filters WHERE "+channelCondition)
}

// ListSkipRules returns the settings under which a replica records a GTID without applying its changes:
// the global ones, and those of the channels that meet an SQL condition.
func ListSkipRules(ctx context.Context, conn *source.Conn, channelCondition string) ([]string, error) {
	rows, err := listFilters(ctx, conn, channelCondition)
	if err != nil {
		return nil, err
	}
	variables, err := conn.Query(ctx, "SHOW GLOBAL VARIABLES WHERE Variable_name REGEXP '^(replica|slave)_(skip_errors|exec_mode|run_triggers_for_rbr)$'")
	var rules []string
	for _, row := range append(rows, variables...) {
		if row[1] != "" && row[1] != "OFF" && row[1] != "NO" && row[1] != "STRICT" {
			rules = append(rules, row[0]+"="+row[1])
		}
	}
	return rules, err
}
