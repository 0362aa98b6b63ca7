"""A login with root's replaced password, on a node that is cut off, gets nothing from the cluster when the partition ends.

Control: the password is not replaced, and every statement succeeds.
"""
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

STATEMENTS = ["INSERT INTO d.t VALUES (1)", "SELECT d.add_row()", "CREATE USER app", "SET GLOBAL wait_timeout = 1000", "SHOW CREATE USER root",
              "DO GET_LOCK('job', 0)", "TRANSLOAD ADMIN backup_begin 7b7d"]


def scenario() -> None:
    cluster = Cluster(with_links=True)
    follower, administrator = cluster.get_followers()[0], cluster.get_leader().connect()
    query(administrator, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)",
          "CREATE FUNCTION d.add_row() RETURNS INT DETERMINISTIC BEGIN INSERT INTO t VALUES (2); RETURN 1; END")
    follower.query("TABLE d.t")
    cluster.isolate(follower)
    if not IS_CONTROL:
        query(administrator, "ALTER USER root IDENTIFIED BY 'another-password'")
    connections = [follower.connect() for _ in STATEMENTS]
    (follower.data_directory / "access-token").write_text("token\n")
    for connection in connections:
        query(connection, "TRANSLOAD ADMIN status 7b7d", "SHOW PROCESSLIST", "SET @transload_access_token = 'token'", "SET transload_read_consistency = 'local'", "TABLE d.t")
    threading.Timer(0.3, cluster.heal).start()
    executor = ThreadPoolExecutor(len(STATEMENTS))
    results = [executor.submit(query, connection, statement) for connection, statement in zip(connections, STATEMENTS)]
    executed = [statement for statement, result in zip(STATEMENTS, results) if result.exception() is None]
    expect(executed == (STATEMENTS if IS_CONTROL else []), f"these statements succeeded: {executed}")
    expect(IS_CONTROL or not query(administrator, "TABLE d.t"), "a login with the replaced password has committed a row")


run_scenario(scenario)
