"""The stream reports GTIDs that the source adds to gtid_purged while it is connected."""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)")
    cluster.follow(source)
    source.query("SET GLOBAL gtid_purged = '+aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:1-5'", "INSERT INTO d.orders VALUES (1)")
    if IS_CONTROL:
        cluster.nodes[0].kill()
        cluster.start()
    time.sleep(3)
    result = cluster.run("migrate", "wait", "--timeout", "20s", check=False)
    status = cluster.get_status()["migration"]
    expect(result.returncode == 0 or status.get("failure"), f"the migration neither catches up nor reports a failure: {status.get('stream')}")


run_scenario(scenario)
