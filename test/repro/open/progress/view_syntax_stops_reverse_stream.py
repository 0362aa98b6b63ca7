"""CUT-8, DDL-6: DDL that the old source would reject is refused, so that a rollback stays possible.

Trigger: after the cutover, CREATE VIEW with `SUM (DISTINCT n)`, which only Transload's parser accepts.
With --time-zone, a change of DATETIME to TIMESTAMP in a session with a named zone, while the old
source has no zone tables, as after a default installation. Control: no space, and a numeric zone.
Expected: the DDL is refused, or the rollback succeeds.
Actual: the old source's applier stops, and the rollback is refused until a manual repair.
docs/schema-changes.md states both limits.
Cause (documented): the statement's text, or the name of the zone, reaches the binlog unchanged, and
internal/migration/source_restrictions.go does not ask the old source about either.
"""
import sys

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT, due DATETIME)", "INSERT INTO d.t VALUES (1, 1, '2020-06-01')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    statements = [f"CREATE VIEW d.v AS SELECT SUM{'' if IS_CONTROL else ' '}(DISTINCT n) AS total FROM d.t"]
    if "--time-zone" in sys.argv:
        statements = [f"SET time_zone = '{'+01:00' if IS_CONTROL else 'Europe/Berlin'}'", "ALTER TABLE d.t MODIFY due TIMESTAMP NULL"]
    try:
        cluster.nodes[0].query(*statements)
    except pymysql.MySQLError as error:
        print("refused:", error)
    cluster.nodes[0].query("INSERT INTO d.t (id) VALUES (2)")
    result = cluster.run("migrate", "rollback", "--timeout", "15s", check=False)
    expect(result.returncode == 0, result.stderr.strip()[-500:])


run_scenario(scenario)
