"""BINLOG-1: a replica's database filter applies to the target of CREATE and DROP DATABASE."""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, replica = MySQL() if IS_CONTROL else Cluster(1).get_leader(), MySQL()

    def wait_for_replica() -> list[tuple]:
        """Returns the errors of the applier."""
        [(executed,)] = source.query("SELECT @@global.gtid_executed")
        errors = "SELECT last_error_message FROM performance_schema.replication_applier_status_by_worker WHERE last_error_number"
        wait_until(lambda: replica.query(errors) or replica.query(f"SELECT GTID_SUBSET('{executed}', @@gtid_executed)") == [(1,)], "the replica")
        return replica.query(errors)

    replica.query("CREATE DATABASE reports", "CREATE TABLE reports.history (id INT)", "CHANGE REPLICATION FILTER REPLICATE_WILD_DO_TABLE = ('shop.%')",
                  f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_USER = '{source.user}', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")
    source.query("CREATE DATABASE shop", "CREATE DATABASE reports", "USE shop", "DROP DATABASE reports", "CREATE TABLE orders (id INT)")
    failures = [message for (message,) in wait_for_replica()]
    if not replica.query("SHOW DATABASES LIKE 'reports'"):
        failures.append("the replica dropped its database `reports`, which its filter excludes")
    expect(not failures, "; ".join(failures))


run_scenario(scenario)
