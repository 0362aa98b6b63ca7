"""An event with an interval of one second skips the times within an aborted cutover, and gets no late run (K104).

Trigger: a table lock keeps the cutover from fencing the source, and times of the event pass meanwhile.
Control: the interval is 9 seconds.
"""
# Depends on timing.
import concurrent.futures

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(["general_log=ON", "log_output=TABLE"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.runs (id INT AUTO_INCREMENT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    with source.connect() as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        query(connection, "LOCK TABLES mysql.help_keyword WRITE")
        executor.submit(cluster.run, "migrate", "cutover", "--timeout", "60s", check=False)
        wait_until(lambda: source.query("SELECT 1 WHERE @@event_scheduler = 'OFF'"), "the attempt")
        source.query(f"CREATE EVENT d.e ON SCHEDULE EVERY {9 if IS_CONTROL else 1} SECOND STARTS NOW() + INTERVAL 2 SECOND DO INSERT INTO d.runs () VALUES ()",
                     "DO SLEEP(4)")
        cluster.run("migrate", "abort")
    wait_until(lambda: source.query("TABLE d.runs"), "a run")
    # The event's next regular time may follow at once, so only the one-time event proves a late run.
    expect(source.query("SELECT 1 FROM mysql.general_log WHERE argument LIKE 'CREATE%EVENT%transload_late_%'"), "the times within the attempt have no late run")


run_scenario(check_scenario)
