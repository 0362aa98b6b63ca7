"""The cluster accepts a DROP DATABASE that the old source rejects because of a foreign file. The reverse stream stops, and the rollback is refused.

Control: the database's directory has no such file.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE DATABASE e", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    if not IS_CONTROL:
        (source.data_directory / "e" / "notes.txt").write_text("notes")
    cluster.nodes[0].query("DROP DATABASE e", "INSERT INTO d.t VALUES (1)")
    wait_until(lambda: source.query("TABLE d.t") or "rmdir" in cluster.run("migrate", "status").stdout, "the row or the applier's error")
    result = cluster.run("migrate", "rollback", "--timeout", "60s" if source.query("TABLE d.t") else "3s", check=False)
    expect(result.returncode == 0, result.stderr)


run_scenario(check_scenario)
