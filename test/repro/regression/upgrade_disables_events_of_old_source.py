"""After a cutover by release 443ddc7, the upgraded leader keeps a restart of the old source from running its events, and a rollback restores them."""
import os
import signal

from harness import TRANSLOAD, Cluster, MySQL, Violation, expect, run_scenario, wait_until

EVENTS_QUERY = "SELECT EVENT_NAME, STATUS, DEFINER, CHARACTER_SET_CLIENT, DATABASE_COLLATION FROM information_schema.EVENTS ORDER BY 1"
ENABLED_QUERY = "SELECT EVENT_NAME FROM information_schema.EVENTS WHERE STATUS = 'ENABLED'"
READ_ONLY_QUERY = "SELECT SCHEMA_NAME FROM information_schema.SCHEMATA_EXTENSIONS WHERE OPTIONS <> '' AND @@super_read_only"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1, binary=os.environ["TRANSLOAD_443DDC7"])
    schedule = "ON SCHEDULE EVERY 1 SECOND DO INSERT INTO d.runs VALUES ()"
    source.query("CREATE DATABASE d CHARACTER SET latin1", "CREATE TABLE d.runs (id INT AUTO_INCREMENT PRIMARY KEY)",
                 f"CREATE EVENT d.earlier_collation {schedule}", "ALTER DATABASE d CHARACTER SET utf8mb4", "SET NAMES latin1", f"CREATE EVENT d.ordinary {schedule}")
    expected_events = source.query(EVENTS_QUERY)
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node = cluster.nodes[0]
    node.kill(signal.SIGTERM)
    node.command[0] = cluster.binary = TRANSLOAD
    cluster.start()
    try:
        wait_until(lambda: source.query(ENABLED_QUERY) == [("earlier_collation",)] and source.query(READ_ONLY_QUERY), "the fence of the events")
    except TimeoutError as error:
        raise Violation(f"the old source has {source.query(EVENTS_QUERY)}") from error
    source.kill(signal.SIGTERM)
    source.start()
    cluster.run("migrate", "rollback", "--timeout", "100s")
    expect(not cluster.get_status()["migration"].get("source_only_gtid_set"), "the old source has committed a transaction after the cutover")
    expect(source.query(EVENTS_QUERY) == expected_events, f"after the rollback, the source has {source.query(EVENTS_QUERY)}")
    last_run = source.query("SELECT MAX(id) FROM d.runs")
    wait_until(lambda: source.query("SELECT MAX(id) FROM d.runs") != last_run, "a run on the source")


run_scenario(scenario)
