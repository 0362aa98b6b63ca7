"""A proxied write that waits for an idle proxied transaction succeeds at a cutover and at a rollback, which end that transaction first.
A cutover also ends such a transaction of a direct client.

Control: the write waits for nothing.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario

ROW_LOCK = ["BEGIN", "SELECT * FROM d.t FOR UPDATE"]
TABLE_LOCK = ["LOCK TABLES d.t READ"]
CASES = [("cutover", ROW_LOCK, False), ("rollback", ROW_LOCK, False), ("cutover", ROW_LOCK, True), ("rollback", ["DO 0"], False), ("cutover", TABLE_LOCK, False)]


def scenario() -> None:
    source, cluster = MySQL(), Cluster(3)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    for switch, lock_statements, is_direct in CASES:
        if switch == "cutover":
            cluster.run("migrate", "wait")
        holder, writer = (node.connect(user="app") for node in cluster.get_followers())
        if is_direct:
            holder, unrelated = source.connect(user="app"), source.connect(user="app")
            query(unrelated, "BEGIN", "SELECT * FROM d.t")
        query(holder, *(["DO 0"] if IS_CONTROL else lock_statements))
        write = ThreadPoolExecutor().submit(query, writer, "UPDATE d.t SET n = n + 1")
        time.sleep(1.2)
        cluster.run("migrate", switch)
        expect(write.exception() is None, f"the write behind {lock_statements} failed at the {switch}: {write.exception()}")
        if is_direct:
            query(unrelated, "COMMIT")
    rows = cluster.get_leader().query("SELECT n FROM d.t")
    expect(rows == [(len(CASES),)], f"n: expected {len(CASES)}, actual {rows}")


run_scenario(scenario)
