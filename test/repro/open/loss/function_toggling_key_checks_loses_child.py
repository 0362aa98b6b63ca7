"""P2, MIG-10: a delete under foreign_key_checks = 0 does not cascade.

Trigger: a stored function deletes one parent with the checks on, and another with them off. Control: a procedure does.
Expected: equal results after the cutover, or a refusal.
Actual: the cluster also deletes the second parent's child.
Cause: MySQL logs both deletes in one rows event with the first one's flags (seen in SHOW BINLOG EVENTS), which
internal/migration/stream/decode.go:167 trusts. The binlog lacks the information, so this may only need a documented limit.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster(1)
    source.query(
        "CREATE DATABASE d", "CREATE DATABASE other", "USE d",
        "CREATE TABLE p (id INT PRIMARY KEY)",
        "CREATE TABLE t (p INT PRIMARY KEY, FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE)",
        "INSERT INTO p VALUES (1), (2)",
        "INSERT INTO t VALUES (1), (2)",
        "CREATE PROCEDURE clean() BEGIN DELETE FROM p WHERE id = 1; SET foreign_key_checks = 0; DELETE FROM p WHERE id = 2; END",
        "CREATE FUNCTION f() RETURNS INT DETERMINISTIC BEGIN CALL clean(); RETURN 1; END",
    )
    if cluster.run("migrate", "start", "--source", source.url, "--databases", "d", check=False).returncode and not IS_CONTROL:
        return
    cluster.run("migrate", "wait")
    source.query(
        "USE d",
        "CALL clean()" if IS_CONTROL else "SELECT f()",
    )
    if cluster.run("migrate", "cutover", check=IS_CONTROL).returncode:
        return
    expected, actual = (server.query("SELECT * FROM d.t") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover the cluster has {actual}, and the source {expected}")


run_scenario(scenario)
