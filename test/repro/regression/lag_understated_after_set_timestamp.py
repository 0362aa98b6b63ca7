"""On MySQL 5.7, a transaction under a future SET TIMESTAMP does not hide later lag."""
import time

from harness import IS_CONTROL, Cluster, Link, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(node_count=1)
    link = Link(source.port)
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)")
    cluster.run("migrate", "start", "--source", source.url.replace(str(source.port), str(link.port)))
    cluster.run("migrate", "wait")
    source.query(f"SET TIMESTAMP = {'DEFAULT' if IS_CONTROL else 'UNIX_TIMESTAMP() + 86400'}", "INSERT INTO d.orders VALUES (1)")
    wait_until(lambda: cluster.nodes[0].query("SELECT * FROM d.orders"), "the first row")
    link.cut()
    source.query("INSERT INTO d.orders VALUES (2)")
    time.sleep(5)
    lag = cluster.get_status()["migration"]["stream"]["lag_seconds"]
    expect(lag >= 4, f"lag_seconds is {lag}, although a transaction has been unapplied for 5 s")


run_scenario(scenario)
