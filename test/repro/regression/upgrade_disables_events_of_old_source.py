"""After a cutover by release 443ddc7, the upgraded leader keeps a restart of the old source from running its events, and a rollback restores them."""
import signal

from fixtures import open_migration
from harness import Cluster, MySQL, Violation, expect, run_scenario, wait_until

EVENTS_QUERY = "SELECT EVENT_NAME, STATUS, DEFINER, CHARACTER_SET_CLIENT, DATABASE_COLLATION FROM information_schema.EVENTS ORDER BY 1"
ENABLED_QUERY = "SELECT EVENT_NAME FROM information_schema.EVENTS WHERE STATUS = 'ENABLED'"
READ_ONLY_QUERY = "SELECT SCHEMA_NAME FROM information_schema.SCHEMATA_EXTENSIONS WHERE OPTIONS <> '' AND @@super_read_only"
EXPECTED_EVENTS = [("earlier_collation", "ENABLED", "admin@%", "utf8mb4", "latin1_swedish_ci"), ("ordinary", "ENABLED", "admin@%", "latin1", "utf8mb4_0900_ai_ci")]


def cut_over(cluster: Cluster, source: MySQL) -> None:
    schedule = "ON SCHEDULE EVERY 1 SECOND DO INSERT INTO d.runs VALUES ()"
    source.query("CREATE DATABASE d CHARACTER SET latin1", "CREATE TABLE d.runs (id INT AUTO_INCREMENT PRIMARY KEY)",
                 f"CREATE EVENT d.earlier_collation {schedule}", "ALTER DATABASE d CHARACTER SET utf8mb4", "SET NAMES latin1", f"CREATE EVENT d.ordinary {schedule}")
    assert source.query(EVENTS_QUERY) == EXPECTED_EVENTS
    cluster.follow(source)
    cluster.run("migrate", "cutover")


def scenario() -> None:
    cluster, source = open_migration("enabled-events", "443ddc7", cut_over)
    try:
        wait_until(lambda: source.query(ENABLED_QUERY) == [("earlier_collation",)] and source.query(READ_ONLY_QUERY), "the fence of the events")
    except TimeoutError as error:
        raise Violation(f"the old source has {source.query(EVENTS_QUERY)}") from error
    source.kill(signal.SIGTERM)
    source.start()
    cluster.run("migrate", "rollback", "--timeout", "100s")
    expect(not cluster.get_status()["migration"].get("source_only_gtid_set"), "the old source has committed a transaction after the cutover")
    expect(source.query(EVENTS_QUERY) == EXPECTED_EVENTS, f"after the rollback, the source has {source.query(EVENTS_QUERY)}")
    last_run = source.query("SELECT MAX(id) FROM d.runs")
    wait_until(lambda: source.query("SELECT MAX(id) FROM d.runs") != last_run, "a run on the source")


run_scenario(scenario)
