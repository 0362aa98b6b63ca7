"""Nested stored functions with deep expressions crash no node, from a SELECT or from an event."""
import contextlib
import time

import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, expect, run_scenario

FUNCTION_COUNT = 120
OPERATOR_COUNT = 10 if IS_CONTROL else 19_000


def scenario() -> None:
    cluster = Cluster()
    leader = cluster.get_leader()
    leader.query("CREATE DATABASE d", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT CREATE ROUTINE, EXECUTE, EVENT ON d.* TO app")

    def run_as_app(statement: str) -> None:
        with contextlib.suppress(pymysql.MySQLError):
            cluster.get_leader().query(statement, user="app", database="d")

    def count_crashes() -> list[int]:
        return [node.log_path.read_text().count("fatal error:") for node in cluster.nodes]

    for number in range(FUNCTION_COUNT + 1):
        body = "~" * OPERATOR_COUNT + f"f{number - 1}(a)" if number else "a"
        run_as_app(f"CREATE FUNCTION f{number}(a INT) RETURNS INT DETERMINISTIC RETURN {body}")
    run_as_app(f"SELECT f{FUNCTION_COUNT}(0)")
    time.sleep(1)
    print("crashes of each node after the SELECT:", count_crashes())
    cluster.start()
    run_as_app(f"CREATE EVENT once ON SCHEDULE AT NOW() + INTERVAL 1 SECOND DO DO f{FUNCTION_COUNT}(0)")
    deadline = time.monotonic() + (10 if IS_CONTROL else 35)
    while time.monotonic() < deadline:
        time.sleep(1)
        for node in cluster.nodes:
            if not node.is_running():
                node.start()
    expect(not any(count_crashes()), f"crashes of each node, with restarts as by a supervisor: {count_crashes()}")


run_scenario(scenario)
