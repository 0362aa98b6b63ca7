"""An update of a row that fits the old source's max_allowed_packet must not make a rollback compare all tables.

SHOW BINLOG EVENTS cannot pass an event above that limit. A transaction that is skipped behind it must still be found.
Control: both images of the row fit max_allowed_packet together.
"""
import re

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

VALUE_SIZE = 1_500_000 if IS_CONTROL else 2_500_000


def check_scenario() -> None:
    source, cluster = MySQL(["max_allowed_packet=4M"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, b LONGBLOB)", f"INSERT INTO d.t VALUES (1, REPEAT('a', {VALUE_SIZE}))")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query(f"UPDATE d.t SET b = REPEAT('b', {VALUE_SIZE})")
    cluster.run("migrate", "rollback")
    expect("could not be checked" not in cluster.nodes[0].log_path.read_text(), "the update has made every table pending")

    cluster.run("migrate", "cutover")
    uuid, executed = cluster.nodes[0].query("SELECT @@server_uuid, @@gtid_executed")[0]
    last_number = int(re.search(uuid + r":(?:\d+-)?(\d+)", executed)[1])
    cluster.nodes[0].query(f"UPDATE d.t SET b = REPEAT('c', {VALUE_SIZE})")
    source.query(f"DO WAIT_FOR_EXECUTED_GTID_SET('{uuid}:{last_number + 1}')", f"SET gtid_next = '{uuid}:{last_number + 2}'", "BEGIN", "COMMIT")
    cluster.nodes[0].query("INSERT INTO d.t VALUES (2, '')")
    result = cluster.run("migrate", "rollback", check=False)
    expect("differ" in result.stderr, f"expected a refusal for the skipped insert, actual {result.stderr!r}")
    expect("could not be checked" not in cluster.nodes[0].log_path.read_text(), "the binlog was not read")


run_scenario(check_scenario)
