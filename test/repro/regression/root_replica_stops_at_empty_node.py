"""A MySQL replica retries by itself while its node is being rebuilt.

Trigger: the replica logs in as root to a node that has no accounts yet. The control uses another account.
Actual: its I/O thread stops until START REPLICA.
Cause: root logs in with the bootstrap password. SELECT @@GLOBAL.SERVER_ID then gets error 1290, which a replica treats as fatal.
"""
import shutil

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until

STATUS_QUERY = "SELECT SERVICE_STATE, LAST_ERROR_MESSAGE FROM performance_schema.replication_connection_status WHERE LAST_ERROR_NUMBER"


def scenario() -> None:
    replica, cluster = MySQL(), Cluster()
    node = cluster.nodes[0]
    node.query(f"CREATE USER replicator IDENTIFIED BY '{PASSWORD}'", "GRANT REPLICATION SLAVE ON *.* TO replicator")
    for member in cluster.nodes:  # Without its peers, the rebuild lasts.
        member.kill()
    shutil.rmtree(node.data_directory)
    node.start()
    wait_until(lambda: node.connect(autocommit=None), "the empty node")
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_PASSWORD = '{PASSWORD}', "
                  f"SOURCE_USER = '{'replicator' if IS_CONTROL else 'root'}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")
    [(state, message)] = wait_until(lambda: replica.query(STATUS_QUERY), "the replica's first attempt")
    expect("fatal" not in message and state != "OFF", f"the replica does not retry: {message}")


run_scenario(scenario)
