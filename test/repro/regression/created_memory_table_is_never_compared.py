"""A cutover compares a MEMORY table that the stream has created, which a restart of the source has emptied."""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

STATEMENTS = "CREATE TABLE d.locks (id INT PRIMARY KEY) ENGINE=MEMORY", "INSERT INTO d.locks VALUES (1), (2)"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", *(STATEMENTS if IS_CONTROL else ()))
    cluster.follow(source)
    if not IS_CONTROL:
        source.query(*STATEMENTS)
    wait_until(lambda: cluster.nodes[0].query("TABLE d.locks"), "the rows")
    time.sleep(8)  # The background comparison of the definition must precede the restart.
    source.kill()
    source.start()
    result = cluster.run("migrate", "cutover", check=False)
    if result.returncode and "locks" in result.stderr:
        print(result.stderr)
        return
    expected, actual = (server.query("TABLE d.locks") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover the cluster has {actual} and the source {expected}")


run_scenario(scenario)
