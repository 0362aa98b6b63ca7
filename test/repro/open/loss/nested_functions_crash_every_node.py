"""LIMIT-3: excess nesting gets error 1436, 1462 or 1235, and a panic fails only its statement.

Trigger: an account with privileges on one database defines 120 functions, each of which calls the one
before it below 19,000 unary operators. Both numbers are within the documented limits (300 and 20,000).
It calls the last one in a SELECT, and then from a one-time event. Control: 10 operators in each function.
Expected: a result or an error (MySQL gives 1436), and all nodes stay up.
Actual: the SELECT ends its node with "fatal error: stack overflow". The event ends the leader, then each
node that becomes leader, and again after every restart, so the cluster stays down.
Cause (proven by the crash's stack): internal/sql/engine/function_placement.go:60 analyzes a called function from
within ast.Walk of its caller, so the heights of all trees add up on one stack, beyond Go's 1 GB, which
recover cannot catch. Evaluation nests in the same way (engine/program.go:134 counts only programs).
internal/sql/events/scheduler.go:197 repeats a run that has not committed on every leader, without a bound.
"""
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
