"""A procedure in a transaction of an account other than root reads its snapshot without a round trip for each statement.

Trigger: the account app calls a procedure with 500 reads, on links with 5 ms of delay. Control: root calls it.
"""
import time

from harness import IS_CONTROL, PASSWORD, Cluster, expect, run_scenario

READ_COUNT, DELAY_SECONDS = 500, 0.005


def scenario() -> None:
    cluster = Cluster(with_links=True)
    leader = cluster.get_leader()
    leader.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1)",
                 "CREATE PROCEDURE p() BEGIN DECLARE i, r INT DEFAULT 0; START TRANSACTION; "
                 f"WHILE i < {READ_COUNT} DO SELECT v INTO r FROM t WHERE id = 1; SET i = i + r; END WHILE; COMMIT; END",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    for link in cluster.links.values():
        link.delay_seconds = DELAY_SECONDS
    start_time = time.monotonic()
    leader.query("CALL p()", user="root" if IS_CONTROL else "app", database="d")
    seconds = time.monotonic() - start_time
    print(summary := f"{READ_COUNT} reads in one CALL took {seconds:.2f} s")
    expect(seconds < READ_COUNT * DELAY_SECONDS, summary)


run_scenario(scenario)
