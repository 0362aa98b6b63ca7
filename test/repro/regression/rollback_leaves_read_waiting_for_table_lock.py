"""A read that waits for LOCK TABLES ... WRITE returns when a rollback has ended that lock."""
import concurrent.futures

from harness import Cluster, MySQL, expect, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    holder = node.connect()
    query(holder, "LOCK TABLES d.t WRITE")
    read = concurrent.futures.ThreadPoolExecutor().submit(node.query, "SELECT * FROM d.t")
    wait_until(lambda: "Waiting for table metadata lock" in str(node.query("SHOW PROCESSLIST")), "the read to wait")
    cluster.run("migrate", "rollback")
    expect(concurrent.futures.wait([read], timeout=30).done and read.result() == [], "the read still waits 30 s after the rollback")


run_scenario(scenario)
