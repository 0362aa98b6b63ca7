"""A table is copied again although the source cannot print a view on it."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9)) COLLATE utf8mb4_general_ci",
                 "CREATE TABLE archive LIKE t", "CREATE VIEW all_names AS SELECT name FROM t UNION SELECT name FROM archive")
    cluster.follow(source)
    for table in ("t", "archive") if IS_CONTROL else ("t",):
        source.query(f"ALTER TABLE d.{table} CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_ci")
    source.query("SET binlog_format = STATEMENT", "INSERT INTO d.t VALUES (1, 'a')")
    wait_until(lambda: cluster.get_status()["migration"].get("failure") or cluster.nodes[0].query("TABLE d.t"), "the recopy or a failure")
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().rpartition("\n")[2])


run_scenario(scenario)
