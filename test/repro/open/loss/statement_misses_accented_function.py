"""P2, MIG-14: a write in statement format invalidates every table that it may change.

Trigger: it calls a stored function without the accent in its name, as MySQL allows. Control: the exact name.
Expected: equal results after the cutover, or a refusal.
Actual: the function's update is lost.
Cause (by reading): internal/migration/stream/programs.go looks routines up with NewObjectKey, which keeps accents.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster(1)
    source.query(
        "CREATE DATABASE d", "CREATE DATABASE other", "USE d",
        "CREATE TABLE t (id INT PRIMARY KEY, n INT)",
        "INSERT INTO t VALUES (1, 0)",
        "CREATE FUNCTION `numéro`() RETURNS INT DETERMINISTIC BEGIN UPDATE t SET n = n + 1; RETURN 1; END",
    )
    if cluster.run("migrate", "start", "--source", source.url, "--databases", "d", check=False).returncode and not IS_CONTROL:
        return
    cluster.run("migrate", "wait")
    source.query("CREATE TABLE d.u (n INT)")
    cluster.run("migrate", "verify", check=False)
    wait_until(lambda: not cluster.get_status()["migration"].get("unchecked_tables"), "the comparison after DDL")
    source.query(
        "USE d",
        "SET binlog_format = STATEMENT",
        "INSERT INTO u VALUES (`numéro`())" if IS_CONTROL else "INSERT INTO u VALUES (numero())",
    )
    if cluster.run("migrate", "cutover", check=IS_CONTROL).returncode:
        return
    expected, actual = (server.query("SELECT * FROM d.t") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover the cluster has {actual}, and the source {expected}")


run_scenario(scenario)
