"""K104: an event with an interval under 10 seconds skipped the times that fell within an aborted cutover.

Trigger: a table lock keeps the cutover from fencing the source until its timeout, and the event's first time passes meanwhile.
Expected: that time runs late.
Control: the interval is 10 seconds.
"""
import concurrent.futures

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(["general_log=ON", "log_output=TABLE"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE TABLE d.runs (id INT AUTO_INCREMENT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    with source.connect() as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        query(connection, "LOCK TABLES mysql.help_keyword WRITE")
        executor.submit(cluster.run, "migrate", "cutover", "--timeout", "60s", check=False)
        wait_until(lambda: source.query("SELECT 1 WHERE @@event_scheduler = 'OFF'"), "the attempt")
        source.query(f"CREATE EVENT d.e ON SCHEDULE EVERY {10 if IS_CONTROL else 9} SECOND STARTS NOW() + INTERVAL 2 SECOND "
                     "DO INSERT INTO d.runs VALUES ()", "DO SLEEP(3)")
        cluster.run("migrate", "abort")
    # The event's next regular time may follow at once, so only the one-time event proves a late run.
    expect(source.query("SELECT 1 FROM mysql.general_log WHERE argument LIKE 'CREATE%EVENT%transload_late_%'"), "the time within the attempt has no late run")
    wait_until(lambda: source.query("TABLE d.runs"), "the late run")


run_scenario(scenario)
