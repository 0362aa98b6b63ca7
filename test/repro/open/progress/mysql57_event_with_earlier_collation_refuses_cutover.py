"""MySQL 5.7 has an event from before a change of its database's collation. ALTER EVENT would apply the new one to it, so the cutover
cannot disable it, and is refused. Expected: a cutover and a rollback that keep its status and collation.

Control: the collation has not changed.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

EVENTS = "SELECT STATUS, DATABASE_COLLATION FROM information_schema.EVENTS"


def check_scenario() -> None:
    source, cluster = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON", "event_scheduler=ON"], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d CHARACTER SET latin1", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE EVENT d.nightly ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01' DO DELETE FROM d.t",
                 *[] if IS_CONTROL else ["ALTER DATABASE d CHARACTER SET utf8mb4"])
    expected = source.query(EVENTS)
    cluster.follow(source)
    result = cluster.run("migrate", "cutover", "--source-restarts-read-only", check=False)
    expect(result.returncode == 0, result.stderr)
    cluster.run("migrate", "rollback")
    expect(source.query(EVENTS) == expected, f"the event after the rollback: expected {expected}, actual {source.query(EVENTS)}")


run_scenario(check_scenario)
