"""The old source rejects DROP DATABASE because of a foreign file. Once that is removed, a repeated rollback must succeed."""
from harness import Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE DATABASE e", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE TABLE e.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    foreign_file = source.data_directory / "e" / "notes.txt"
    foreign_file.write_text("notes")
    cluster.nodes[0].query("DROP DATABASE e", "INSERT INTO d.t VALUES (1)")
    wait_until(lambda: "rmdir" in cluster.run("migrate", "status").stdout, "the applier's error")
    expect(cluster.run("migrate", "rollback", "--timeout", "2s", check=False).returncode != 0, "the rollback has passed the rejected statement")
    foreign_file.unlink()
    result = cluster.run("migrate", "rollback", "--timeout", "30s", check=False)
    expect(result.returncode == 0, f"the second rollback has failed: {result.stderr}")
    expect(source.query("SELECT id FROM d.t") == [(1,)] and not source.query("SHOW DATABASES LIKE 'e'"), "the source lacks a change of the cluster")


run_scenario(check_scenario)
