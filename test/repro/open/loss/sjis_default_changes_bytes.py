"""P2, MIG-3, MIG-10: a MINIMAL insert gets the source's default.

Trigger: a loaded sjis column has the default x'815f'. Control: x'8160'.
Expected: equal results after the cutover, or a refusal.
Actual: the cluster stores x'5c'.
Cause (lead): listDefaults in internal/migration/stream/rows.go uses a default that was loaded as Unicode text.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster(1)
    source.query(
        "CREATE DATABASE d", "CREATE DATABASE other", "USE d",
        "SET @bytes = '8160'" if IS_CONTROL else "SET @bytes = '815f'",
        "SET @ddl = CONCAT('CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(5) CHARSET sjis DEFAULT 0x', @bytes, ')')",
        "PREPARE ddl FROM @ddl",
        "EXECUTE ddl",
    )
    if cluster.run("migrate", "start", "--source", source.url, "--databases", "d", check=False).returncode and not IS_CONTROL:
        return
    cluster.run("migrate", "wait")
    source.query(
        "USE d",
        "SET binlog_row_image = MINIMAL",
        "INSERT INTO t (id) VALUES (1)",
    )
    if cluster.run("migrate", "cutover", check=IS_CONTROL).returncode:
        return
    expected, actual = (server.query("SELECT HEX(s) FROM d.t") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover the cluster has {actual}, and the source {expected}")


run_scenario(scenario)
