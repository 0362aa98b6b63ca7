"""A cutover that a long proxied write makes time out leaves the unrelated idle proxied transactions open.

Trigger: plain use. A slow INSERT ... SELECT with autocommit, which waits for no lock, runs through one node; a transaction on another table is idle on another.
The control sends the slow write directly to the source.
"""
import concurrent.futures
import time

import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario


def scenario():
    source, cluster = MySQL(), Cluster(3)
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)", "CREATE TABLE d.report (n INT PRIMARY KEY)",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    idle = cluster.nodes[0].connect(user="app")
    query(idle, "BEGIN", "INSERT INTO d.orders VALUES (1)")
    writer = (source if IS_CONTROL else cluster.nodes[1]).connect(user="app")
    long_write = concurrent.futures.ThreadPoolExecutor().submit(query, writer, "INSERT INTO d.report SELECT SLEEP(15)")
    time.sleep(1)
    result = cluster.run("migrate", "cutover", "--timeout", "5s", check=False)
    print(result.stdout, result.stderr, long_write.exception())
    assert result.returncode != 0
    try:
        query(idle, "COMMIT")
    except pymysql.MySQLError as error:
        expect(False, f"a cutover that never fenced the source ended an unrelated transaction: {error}")


run_scenario(scenario)
