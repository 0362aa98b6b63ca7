"""MIG-20: a replica of the source can reconnect after the cutover of a cluster that had committed over 10,000 transactions (K98).

Control: it has committed none.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until

CLIENT_COUNT, INSERTS_PER_CLIENT = 32, 320


def check_scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    node = cluster.nodes[0]
    replica.query("SET GLOBAL sync_binlog = 0, innodb_flush_log_at_trx_commit = 0")
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    if not IS_CONTROL:
        node.query("CREATE DATABASE trial", "CREATE TABLE trial.t (id SERIAL)")
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            list(pool.map(lambda _: node.query(*["INSERT INTO trial.t VALUES ()"] * INSERTS_PER_CLIENT), range(CLIENT_COUNT)))
        node.query("DROP DATABASE trial")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query("INSERT INTO shop.orders VALUES (1)")
    wait_until(lambda: source.query("TABLE shop.orders"), "the reverse stream")
    cluster.run("migrate", "rollback")
    replica.query("STOP REPLICA", "START REPLICA")
    source.query("INSERT INTO shop.orders VALUES (2)")

    def get_error() -> str:
        return replica.query("SELECT LAST_ERROR_MESSAGE FROM performance_schema.replication_connection_status")[0][0]

    wait_until(lambda: get_error() or len(replica.query("SELECT id FROM shop.orders")) == 2, "the replica")
    expect(not get_error(), f"the source's replica has stopped: {get_error()}")


run_scenario(check_scenario)
