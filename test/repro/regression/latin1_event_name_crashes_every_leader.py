"""CUT-2: an event with a non-ASCII latin1 name crashes no node, and a refused cutover leaves the source writable.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(3)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)",
                 "CREATE EVENT d.`aufräumen` ON SCHEDULE EVERY 1 DAY DO DELETE FROM d.t", charset="utf8mb4" if IS_CONTROL else "latin1")
    if cluster.run("migrate", "start", "--source", source.url, check=IS_CONTROL).returncode:
        return
    cluster.run("migrate", "wait")
    result = cluster.run("migrate", "cutover", check=IS_CONTROL)
    exited_count = sum(not node.is_running() for node in cluster.nodes)
    is_fenced = source.query("SELECT @@super_read_only")[0][0]
    expect(exited_count == 0, f"{exited_count} of 3 nodes have exited, and the source has super_read_only={is_fenced}")
    names = cluster.nodes[0].query("SELECT EVENT_NAME FROM information_schema.EVENTS")
    expect(not is_fenced if result.returncode else names == [("aufräumen",)], f"events {names}, super_read_only={is_fenced}: {result.stderr}")


run_scenario(scenario)
