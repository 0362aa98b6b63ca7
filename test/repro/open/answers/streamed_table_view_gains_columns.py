"""P3, MIG-3: a streamed view keeps the columns that it had at its creation.

Trigger: CREATE VIEW ... AS TABLE, and then ADD COLUMN. Control: AS SELECT *.
Expected: equal results after the cutover, or a refusal.
Actual: the cluster's view also shows the new column.
Cause (lead): internal/sql/engine/definitions.go:62 does not expand the implicit wildcard of TABLE.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster(1)
    source.query(
        "CREATE DATABASE d", "CREATE DATABASE other", "USE d",
        "CREATE TABLE t (id INT PRIMARY KEY)",
        "INSERT INTO t VALUES (1)",
    )
    if cluster.run("migrate", "start", "--source", source.url, "--databases", "d", check=False).returncode and not IS_CONTROL:
        return
    cluster.run("migrate", "wait")
    source.query(
        "USE d",
        "CREATE VIEW v AS SELECT * FROM t" if IS_CONTROL else "CREATE VIEW v AS TABLE t",
        "ALTER TABLE t ADD salary INT DEFAULT 7",
    )
    if cluster.run("migrate", "cutover", check=IS_CONTROL).returncode:
        return
    expected, actual = (server.query("SELECT * FROM d.v") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover the cluster has {actual}, and the source {expected}")


run_scenario(scenario)
