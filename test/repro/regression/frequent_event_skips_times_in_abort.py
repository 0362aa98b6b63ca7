"""docs/reference/events.md: an event with an interval under 10 seconds skips the times that fall within an aborted cutover.

Trigger: a table lock keeps the cutover from fencing the source until its timeout, and the event's first time passes meanwhile.
Expected: that time runs late. Actual: it never runs.
Control: the interval is 10 seconds.
"""
# Depends on timing.
import concurrent.futures
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE TABLE d.runs (id INT AUTO_INCREMENT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    with source.connect() as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        query(connection, "LOCK TABLES mysql.help_keyword WRITE")
        executor.submit(cluster.run, "migrate", "cutover", "--timeout", "60s", check=False)
        wait_until(lambda: source.query("SELECT 1 WHERE @@event_scheduler = 'OFF'"), "the attempt")
        source.query(f"CREATE EVENT d.e ON SCHEDULE EVERY {10 if IS_CONTROL else 9} SECOND STARTS NOW() + INTERVAL 5 SECOND "
                     "DO INSERT INTO d.runs VALUES ()", "DO SLEEP(6)")
        cluster.run("migrate", "abort")
    time.sleep(3)
    expect(source.query("TABLE d.runs"), "the time within the attempt has not run")


run_scenario(scenario)
