"""If the old source restarts while a member runs release 443ddc7, its MEMORY tables are refilled once that member is upgraded."""
import os
import signal

from harness import TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(binary=os.environ["TRANSLOAD_443DDC7"])
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    source.query("CREATE TABLE d.cache (id INT PRIMARY KEY) ENGINE = MEMORY", "INSERT INTO d.cache VALUES (1)")
    cluster.run("migrate", "cutover")

    def upgrade_node(node) -> None:
        node.kill(signal.SIGTERM)
        node.command[0] = cluster.binary = TRANSLOAD
        cluster.start()

    first, second, last = cluster.nodes
    upgrade_node(first)
    upgrade_node(second)
    wait_until(lambda: cluster.run("member", "transfer-leader", first.address, check=False).returncode == 0, "an upgraded leader")
    source.kill()
    source.start()
    first.query("INSERT INTO d.t VALUES (1)")
    wait_until(lambda: source.query("SELECT 1 FROM d.t WHERE IS_USED_LOCK('transload.control')"), "the leader's session")
    wait_until(lambda: cluster.get_status().get("migration", {}).get("reverse_stream", {}).get("running"), "the reverse stream")
    upgrade_node(last)
    result = cluster.run("migrate", "rollback", "--timeout", "50s", check=False)
    expect(result.returncode == 0, result.stderr)
    expect(source.query("TABLE d.cache") == [(1,)], "the source lacks the row")


run_scenario(scenario)
