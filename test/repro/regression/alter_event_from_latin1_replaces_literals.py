"""ALTER EVENT ... ENABLE from a latin1 session must not turn the non-Latin literals of the event's body into question marks.

Control: the statement alters the event from a utf8mb4 session.
"""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario, wait_until


def run_event(server: Server) -> tuple:
    server.query("CREATE DATABASE d", "CREATE TABLE d.log (note VARCHAR(40))", "CREATE TABLE d.jobs (state VARCHAR(40))", "INSERT INTO d.jobs VALUES ('??')",
                 "CREATE EVENT d.e ON SCHEDULE EVERY 1 SECOND DISABLE DO BEGIN DELETE FROM d.jobs WHERE state = '完了'; INSERT INTO d.log VALUES ('完了'); END")
    server.query(f"SET NAMES {'utf8mb4' if IS_CONTROL else 'latin1'}", "ALTER EVENT d.e ENABLE")
    return wait_until(lambda: server.query("SELECT note, (SELECT COUNT(*) FROM d.jobs) FROM d.log"), "the event")[0]


def check_scenario() -> None:
    expected, actual = run_event(MySQL()), run_event(Cluster(1).nodes[0])
    expect(actual in (expected, ("完了", 1)), f"note and remaining job count: MySQL {expected}, cluster {actual}")


run_scenario(check_scenario)
