"""USER() in an event's body, and in the triggers that it fires, is `event_scheduler@...` as in MySQL. The definer's host still selects the privileges."""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario, wait_until

FUNCTION = "CURRENT_USER()" if IS_CONTROL else "USER()"


def read_audit(server: Server) -> list[tuple]:
    server.query("CREATE DATABASE d", "USE d", "CREATE USER app@'10.1.1.1', app@'10.%'", "GRANT ALL ON d.* TO app@'10.%'", "CREATE TABLE audit (name TEXT)",
                 f"CREATE DEFINER = app@'10.1.1.1' EVENT e ON SCHEDULE AT NOW() + INTERVAL 1 SECOND DO INSERT INTO audit VALUES (SUBSTRING_INDEX({FUNCTION}, '@', 1))")
    return wait_until(lambda: server.query("TABLE d.audit"), "the run")


def scenario() -> None:
    expected, actual = read_audit(MySQL()), read_audit(Cluster(1).nodes[0])
    expect(actual == expected, f"the event stored {actual}, and in MySQL {expected}")


run_scenario(scenario)
