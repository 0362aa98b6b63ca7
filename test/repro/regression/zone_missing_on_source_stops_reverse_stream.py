"""CUT-8: a zone that the old source has not loaded does not stop it."""
import contextlib
import subprocess

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

LOADED_ZONE = "America/New_York"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    zone_sql = subprocess.check_output([f"{source.prefix}/bin/mysql_tzinfo_to_sql", f"/usr/share/zoneinfo/{LOADED_ZONE}", LOADED_ZONE], text=True)
    source.query("USE mysql", *filter(str.strip, zone_sql.split(";")), "CREATE DATABASE d",
                 "CREATE TABLE d.t (id INT PRIMARY KEY, starts TIMESTAMP, ends TIMESTAMP, CHECK (starts < ends))")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    with contextlib.suppress(pymysql.NotSupportedError):
        cluster.nodes[0].query(f"SET time_zone = '{LOADED_ZONE if IS_CONTROL else 'Europe/Berlin'}'", "INSERT INTO d.t VALUES (1, '2024-01-01', '2024-07-01')",
                               "ALTER TABLE d.t MODIFY ends DATETIME")
    result = cluster.run("migrate", "rollback", "--timeout", "10s", check=False)
    expect(result.returncode == 0, result.stderr.strip())


run_scenario(scenario)
