"""`--load-from` refuses a replica with replica_exec_mode=IDEMPOTENT."""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    replica = MySQL(["replica_skip_errors=1032" if IS_CONTROL else "replica_exec_mode=IDEMPOTENT"])
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_AUTO_POSITION = 1", "START REPLICA")

    def replicate_statements(*statements: str) -> None:
        (executed,), = source.query(*statements, "SELECT @@gtid_executed")
        replica.query(f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{executed}')")

    replicate_statements("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)")
    replica.query("SET sql_log_bin = 0", "DELETE FROM d.t")
    replicate_statements("UPDATE d.t SET n = 1")
    result = cluster.run("migrate", "start", "--source", source.url, "--load-from", replica.url, check=False)
    if result.returncode:
        print(result.stderr.strip())
        return
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    actual = cluster.get_leader().query("SELECT * FROM d.t")
    expect(actual == [(1, 1)], f"the replica was accepted, and the cutover succeeded with the rows {actual}")


run_scenario(scenario)
