"""BINLOG-1: a replica of the cluster computes a zero STR_TO_DATE as a replica of MySQL does, whichever sql_mode has opened its table."""
from harness import PASSWORD, Cluster, MySQL, Server, expect, run_scenario, wait_until


def replicate_zero_dates(primary: Server) -> list[list[tuple]]:
    """Returns the rows of primary and of a new replica, after a reader with the writer's mode and after one with NO_ZERO_DATE."""
    replica, results = MySQL(["table_open_cache_instances=1"]), []

    def replicate_statements(*statements: str) -> None:
        [(executed,)] = primary.query(*statements, "SELECT @@gtid_executed")
        wait_until(lambda: replica.query(f"SELECT GTID_SUBSET('{executed}', @@gtid_executed)") == [(1,)], "replication")

    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {primary.port}, SOURCE_USER = '{primary.user}', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_AUTO_POSITION = 1", "START REPLICA")
    replicate_statements("CREATE DATABASE d", "CREATE TABLE d.t (input CHAR(10) PRIMARY KEY, day DATE AS (STR_TO_DATE(input, '%Y-%m-%d')) STORED)")
    for sql_mode in "''", "DEFAULT":
        replica.query(f"SET sql_mode = {sql_mode}", "FLUSH LOCAL TABLES", "TABLE d.t", "DO 1")
        replicate_statements("SET sql_mode = ''", "INSERT INTO d.t (input) VALUES ('0000-00-00')")
        results += [primary.query("TABLE d.t"), replica.query("TABLE d.t")]
        replicate_statements("TRUNCATE d.t")
    return results


def scenario() -> None:
    expected, actual = replicate_zero_dates(MySQL()), replicate_zero_dates(Cluster(1).nodes[0])
    expect(expected[2] != expected[3], f"the replica of MySQL has the row of its primary under NO_ZERO_DATE: {expected}")
    expect(actual == expected and actual[0] == actual[1], f"MySQL and its replica have {expected}, and the cluster and its replica {actual}")


run_scenario(scenario)
