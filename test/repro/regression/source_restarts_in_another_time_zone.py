"""DDL converts values in the system time zone that the source had at that time, although a restart has changed it."""
import os
import signal

from harness import Cluster, MySQL, expect, run_scenario, wait_until

TABLES = "before_restart", "after_restart"


def restart_in_zone(source: MySQL, zone: str) -> None:
    source.kill(signal.SIGTERM)
    os.environ["TZ"] = zone
    source.start()


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.{table} (PRIMARY KEY (id)) SELECT 1 id, TIMESTAMP '2020-06-01 12:00:00' instant" for table in TABLES))
    cluster.follow(source)
    cluster.run("migrate", "pause")
    source.query("ALTER TABLE d.before_restart MODIFY instant TIMESTAMP NULL")
    restart_in_zone(source, "AAA-9")
    cluster.run("migrate", "resume")
    cluster.run("migrate", "wait")
    restart_in_zone(source, "AAA+5")
    source.query("ALTER TABLE d.after_restart MODIFY instant TIMESTAMP NULL")
    cluster.run("migrate", "wait")
    for table in TABLES:
        statement = f"SELECT UNIX_TIMESTAMP(instant) FROM d.{table}"
        expected, actual = source.query(statement), wait_until(lambda: cluster.nodes[0].query(statement), "the table")
        expect(actual == expected, f"{table}: expected {expected}, actual {actual}")


run_scenario(scenario)
