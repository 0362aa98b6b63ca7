"""An update of a row that fits the old source's max_allowed_packet must not make a rollback compare all tables.

SHOW BINLOG EVENTS cannot pass an event above that limit, so the leader cannot rule out a skipped transaction behind it.
Control: both images of the row fit max_allowed_packet together.
"""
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


run_scenario(check_scenario)
