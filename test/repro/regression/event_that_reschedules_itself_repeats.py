"""A one-time event that gives itself a new schedule ran again. MySQL has disabled it by then, and drops it unless it is preserved.

EVENT-1: events work as in MySQL 8.4. --mysql runs the same statements on MySQL.
Control: the body does not alter its event.
"""
import sys

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

CASES = {"dropped": ("NOT PRESERVE", ""), "enabled_and_dropped": ("NOT PRESERVE", "ENABLE"), "disabled": ("PRESERVE", ""), "enabled": ("PRESERVE", "ENABLE")}


def check_scenario() -> None:
    server = MySQL() if "--mysql" in sys.argv else Cluster(1).nodes[0]
    server.query("CREATE DATABASE d", "CREATE TABLE d.runs (name TEXT)")
    for name, (completion, status) in CASES.items():
        alteration = "DO 0" if IS_CONTROL else f"ALTER EVENT {name} ON SCHEDULE AT NOW() + INTERVAL 1 DAY {status}"
        server.query(f"CREATE EVENT d.{name} ON SCHEDULE AT NOW() + INTERVAL 2 SECOND ON COMPLETION {completion} "
                     f"DO BEGIN {alteration}; INSERT INTO runs VALUES ('{name}'); END")
    wait_until(lambda: len(server.query("TABLE d.runs")) == len(CASES), "the runs")
    expected = [("disabled", "DISABLED"), ("enabled", "DISABLED" if IS_CONTROL else "ENABLED")]

    def list_events() -> list[tuple]:
        return server.query("SELECT event_name, status FROM information_schema.events ORDER BY event_name")
    try:
        wait_until(lambda: list_events() == expected, "the completions")
    finally:
        expect(list_events() == expected, f"events: expected {expected}, actual {list_events()}")


run_scenario(check_scenario)
