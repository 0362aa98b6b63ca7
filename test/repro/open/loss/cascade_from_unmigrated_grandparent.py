"""P2, MIG-10: a cascade on the source also changes the cluster's rows.

Trigger: during the migration, a table gets a cascading key to an unmigrated table, whose own parent then loses a row.
Control: the row is deleted from the direct parent, and the cutover is refused.
Expected: equal results after the cutover, or a refusal.
Actual: the deleted row survives.
Cause (by reading): internal/migration/stream/decode.go:133 sees only direct references, and the cutover does not repeat the preflight's check.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster(1)
    source.query(
        "CREATE DATABASE d", "CREATE DATABASE other", "USE d",
        "CREATE TABLE other.g (id INT PRIMARY KEY)",
        "CREATE TABLE other.p (id INT PRIMARY KEY, g INT, FOREIGN KEY (g) REFERENCES other.g (id) ON DELETE CASCADE)",
        "CREATE TABLE t (id INT PRIMARY KEY, p INT, KEY (p))",
        "INSERT INTO other.g VALUES (1), (2)",
        "INSERT INTO other.p VALUES (1, 1), (2, 2)",
        "INSERT INTO t VALUES (1, 1), (2, 2)",
    )
    if cluster.run("migrate", "start", "--source", source.url, "--databases", "d", check=False).returncode and not IS_CONTROL:
        return
    cluster.run("migrate", "wait")
    source.query("ALTER TABLE d.t ADD FOREIGN KEY (p) REFERENCES other.p (id) ON DELETE CASCADE")
    cluster.run("migrate", "verify", check=False)
    wait_until(lambda: not cluster.get_status()["migration"].get("unchecked_tables"), "the comparison after DDL")
    source.query(
        "USE d",
        "DELETE FROM other.p WHERE id = 1" if IS_CONTROL else "DELETE FROM other.g WHERE id = 1",
    )
    if cluster.run("migrate", "cutover", check=False).returncode:
        return
    expected, actual = (server.query("SELECT * FROM d.t") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover the cluster has {actual}, and the source {expected}")


run_scenario(scenario)
