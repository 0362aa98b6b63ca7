"""UPG-2: this release and 89daf07a forward to each other: large values, an idle transaction, and the end of a session."""
import os
import signal
import time

from harness import TRANSLOAD, Cluster, expect, query, run_scenario, wait_until

VALUE = "a" * 10_000_000
# This exceeds the silence after which a node closes the connection to a peer.
IDLE_SECONDS = 7


def scenario() -> None:
    cluster = Cluster(3, ["--memory=2GiB"], binary=os.environ["TRANSLOAD_89DAF07A"])
    upgraded, previous, _ = cluster.nodes
    previous.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, payload LONGTEXT)")
    upgraded.kill(signal.SIGTERM)
    upgraded.command[0] = TRANSLOAD
    cluster.start()
    for leader, follower in (previous, upgraded), (upgraded, previous):
        cluster.run("member", "transfer-leader", f"127.0.0.1:{leader.port}")
        wait_until(lambda expected=leader: cluster.get_leader() is expected, "the transfer")
        connection = follower.connect()
        query(connection, "DO GET_LOCK('a', 0)", "BEGIN", f"INSERT INTO d.t VALUES ({leader.port}, '{VALUE}')")
        time.sleep(IDLE_SECONDS)
        rows = query(connection, f"SELECT payload FROM d.t WHERE id = {leader.port} FOR UPDATE")
        expect(rows[0][0] == VALUE, "the forwarded value differs")
        query(connection, "COMMIT")
        connection.close()
        expect(leader.query("SELECT GET_LOCK('a', 30), RELEASE_LOCK('a')")[0][0] == 1, "the closed session keeps its lock")


run_scenario(scenario)
