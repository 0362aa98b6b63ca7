"""Behind a waiting DDL statement, the relay log gets only about 32 of the source's separate commits. A leader crash discards the rest.

--control keeps the leader, and the same promotion then has all rows.
"""
import contextlib
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until

ROW_COUNT = 200


def run_promotion():
    source, cluster = MySQL(), Cluster(1, flags=["--log-level=debug"])
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    node, writer = cluster.nodes[0], source.connect()
    holder = node.connect()
    query(holder, "LOCK TABLES shop.orders READ")
    query(writer, "ALTER TABLE shop.orders ADD note INT")
    for order_id in range(ROW_COUNT):
        query(writer, f"INSERT INTO shop.orders (id) VALUES ({order_id})")
        time.sleep(0.005)  # The leader receives each commit separately.
    [(executed,)] = source.query("SELECT @@gtid_executed")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: any("replicated received" in line and executed in line for line in node.log_path.read_text().splitlines()), "the relay log")
    source.kill()
    if IS_CONTROL:
        query(holder, "UNLOCK TABLES")
    else:
        node.kill()
        cluster.start()
    cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")
    [(row_count,)] = node.query("SELECT COUNT(*) FROM shop.orders")
    expect(row_count == ROW_COUNT, f"the cluster has {row_count} of {ROW_COUNT} rows that had waited")


run_scenario(run_promotion)
