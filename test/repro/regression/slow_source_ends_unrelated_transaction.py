"""A cutover that times out behind a slow proxied write ends an unrelated idle transaction if the source answers slowly.

Trigger: the link to the source slows down after the drain has begun. Control: it does not.
"""
import concurrent.futures

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, Link, MySQL, expect, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster, executor = MySQL(), Cluster(1), concurrent.futures.ThreadPoolExecutor()
    link = Link(source.port)
    source.url = source.url.replace(source.address, f"127.0.0.1:{link.port}")
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)", "CREATE TABLE d.report LIKE d.orders",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable", "--drain-timeout=2s")
    idle, writer = (cluster.nodes[0].connect(user="app") for _ in range(2))
    query(idle, "BEGIN", "INSERT INTO d.orders VALUES (1)")
    executor.submit(query, writer, "INSERT INTO d.report SELECT SLEEP(60)")
    wait_until(lambda: source.query("SELECT 1 FROM information_schema.PROCESSLIST WHERE STATE = 'User sleep'"), "the slow write")
    cutover = executor.submit(cluster.run, "migrate", "cutover", "--timeout=6s", check=False)
    wait_until(lambda: cluster.get_status()["migration"]["phase"] == "cutting_over", "the drain")
    link.delay_seconds = 0 if IS_CONTROL else 0.2
    assert cutover.result().returncode != 0
    try:
        query(idle, "COMMIT")
    except pymysql.MySQLError as error:
        expect(False, f"the aborted cutover ended an unrelated transaction: {error}")


run_scenario(scenario)
