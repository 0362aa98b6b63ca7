"""A switchover lets a run that has committed finish, repeats one that has not, and runs no time that the primary has skipped."""
import contextlib
import time

from harness import Cluster, expect, query, run_scenario, wait_until

ROW_COUNT = 100


def check_scenario() -> None:
    east, west = Cluster(1), Cluster(1)
    primary, standby = east.nodes[0], west.nodes[0]
    primary.query("CREATE DATABASE d", "CREATE TABLE d.invoices (id INT PRIMARY KEY)", "CREATE TABLE d.runs (id SERIAL, name CHAR(9))")
    west.follow(primary)
    primary.query("SET GLOBAL event_scheduler = OFF", "CREATE EVENT d.skipped ON SCHEDULE EVERY 1 DAY DO INSERT INTO d.runs (name) VALUES ('skipped')")
    time.sleep(2)
    primary.query("SET GLOBAL event_scheduler = ON")
    has_skipped = not primary.query("DO SLEEP(1)", "SELECT 1 FROM information_schema.EVENTS WHERE LAST_EXECUTED IS NOT NULL")
    with primary.connect() as holder:
        query(holder, "DO GET_LOCK('pending', 0)",
              "CREATE EVENT d.pending ON SCHEDULE EVERY 1 DAY DO BEGIN DO GET_LOCK('pending', 600); INSERT INTO d.runs (name) VALUES ('pending'); END",
              "CREATE EVENT d.billing ON SCHEDULE AT NOW() DO BEGIN DECLARE i INT DEFAULT 0; "
              f"WHILE i < {ROW_COUNT} DO INSERT INTO d.invoices VALUES (i); DO SLEEP(0.04); SET i = i + 1; END WHILE; END")
        wait_until(lambda: primary.query("SELECT * FROM d.invoices"), "the first commit of d.billing")
        west.run("standby", "switchover", "--primary", east.addresses, "--reverse-source", standby.url, "--timeout", "100s")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: standby.query("SELECT * FROM d.runs WHERE name = 'pending'"), "the run of d.pending", 20)
    actual = standby.query("SELECT COUNT(*), (SELECT SUM(name = 'pending') FROM d.runs), (SELECT SUM(name = 'skipped') FROM d.runs) FROM d.invoices")[0]
    expected = (ROW_COUNT, 1, 0 if has_skipped else 1)
    expect(actual == expected, f"the counts of invoices, runs of d.pending and runs of d.skipped are {actual}, expected {expected}")


run_scenario(check_scenario)
