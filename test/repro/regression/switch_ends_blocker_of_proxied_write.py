"""A proxied write that waits for an idle proxied transaction succeeds at a cutover and at a rollback, which end that transaction first.

Control: the write waits for nothing.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario

ROW_LOCK = ["BEGIN", "SELECT * FROM d.t FOR UPDATE"]


def scenario() -> None:
    source, cluster = MySQL(), Cluster(3)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    for switch, lock_statements in ("cutover", ROW_LOCK), ("rollback", ROW_LOCK), ("cutover", ["LOCK TABLES d.t READ"]):
        if switch == "cutover":
            cluster.run("migrate", "wait")
        holder, writer = (node.connect(user="app") for node in cluster.get_followers())
        query(holder, *(["DO 0"] if IS_CONTROL else lock_statements))
        write = ThreadPoolExecutor().submit(query, writer, "UPDATE d.t SET n = n + 1")
        time.sleep(1.2)
        cluster.run("migrate", switch)
        expect(write.exception() is None, f"the write behind {lock_statements} failed at the {switch}: {write.exception()}")


run_scenario(scenario)
