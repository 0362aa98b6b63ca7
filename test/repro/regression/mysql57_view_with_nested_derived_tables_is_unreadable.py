"""Without a default database, MySQL 5.7 fails SHOW CREATE VIEW for nested derived tables with error 1046. That stopped the preflight and `verify`.

Control: the views have one derived table.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

BODY = "SELECT * FROM (SELECT id FROM t) x" if IS_CONTROL else "SELECT * FROM (SELECT * FROM (SELECT id FROM t) x) y"


def check_scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", f"CREATE VIEW loaded AS {BODY}")
    result = cluster.run("migrate", "start", "--source", source.url, check=False)
    expect(result.returncode == 0, f"migrate start: {result.stderr}")
    cluster.run("migrate", "wait")
    source.query("USE d", f"CREATE VIEW streamed AS {BODY}")
    for arguments in ("verify",), ("cutover", "--source-restarts-read-only", "--no-reverse-stream"):
        result = cluster.run("migrate", *arguments, check=False)
        expect(result.returncode == 0, f"migrate {arguments[0]}: {result.stdout + result.stderr}")
    rows = cluster.nodes[0].query("SELECT * FROM d.loaded, d.streamed")
    expect(rows == [(1, 1)], f"rows: expected [(1, 1)], actual {rows}")


run_scenario(check_scenario)
