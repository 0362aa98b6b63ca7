"""CUT-8: rollback returns every acknowledged write.

Harm: progress
Regression: no
Trigger: a session in Europe/Berlin inserts a keyless row whose stored column is the TIMESTAMPDIFF of a winter and a summer TIMESTAMP, and a
session in UTC deletes it. With --sql-mode, the writer differs by TIME_TRUNCATE_FRACTIONAL instead.
Expected: the old source applies the delete, or the cluster refuses it.
Actual: the delete is acknowledged, the reverse stream stops with 1032, and the rollback fails.
Control: the deleting session has the settings of the writer.
Cause: findTimeZone (engine/replica_time_zone.go) tries fixed offsets and the session's and global zone, under the session's sql_mode only.
If none reproduces the before image, it returns the session's offset, and CheckRow does not refuse the change.
"""

import subprocess
import sys

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

ZONE = "Europe/Berlin"
COLUMN, SETTING = (("DATETIME AS (c)", "sql_mode = 'TIME_TRUNCATE_FRACTIONAL'") if "--sql-mode" in sys.argv else
                   ("INT AS (TIMESTAMPDIFF(HOUR, a, b))", f"time_zone = '{ZONE}'"))


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    zone_sql = subprocess.check_output([f"{source.prefix}/bin/mysql_tzinfo_to_sql", f"/usr/share/zoneinfo/{ZONE}", ZONE], text=True)
    source.query("USE mysql", *filter(str.strip, zone_sql.split(";")))
    source.query("CREATE DATABASE d", f"CREATE TABLE d.t (a TIMESTAMP NULL, b TIMESTAMP NULL, c DATETIME(3), g {COLUMN} STORED)", f"SET {SETTING}",
                 "INSERT INTO d.t (a, b, c) VALUES ('2020-01-01 10:00', '2020-07-01 10:00', '2020-01-01 01:01:01.9')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    try:
        cluster.nodes[0].query(f"SET {SETTING}" if IS_CONTROL else "SET time_zone = '+00:00'", "DELETE FROM d.t")
    except pymysql.MySQLError as error:
        if error.args[0] != 1235:
            raise
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr.strip())


run_scenario(scenario)
