"""P7, P1: a directory that stayed on the previous machine at a move under 443ddc7 elects no leader after the upgrade.

A witness is valid only until a reboot, so this has no fixture. It removes from the directories of 89daf07a what 443ddc7 did not store.
"""
import os
import shutil
import signal

from fixtures import remove_identity_fields
from harness import DIRECTORY, TRANSLOAD, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until

READ = "SELECT id FROM d.t ORDER BY id"


def scenario() -> None:
    cluster = Cluster(binary=os.environ["TRANSLOAD_89DAF07A"])
    holder, moved, lagging = cluster.nodes
    wait_until(lambda: holder.query("CREATE DATABASE IF NOT EXISTS d", "CREATE TABLE IF NOT EXISTS d.t (id INT PRIMARY KEY)", "REPLACE INTO d.t VALUES (1)", READ), "a write")
    moved.kill(signal.SIGTERM)
    shutil.copytree(moved.data_directory, DIRECTORY / "new-machine")
    moved.command += [f"--data-dir={DIRECTORY}/new-machine", f"--witness-dir={WITNESS_DIRECTORY}/new-machine"]
    cluster.start()
    for node in cluster.nodes:
        node.kill(signal.SIGTERM)
        node.command[0] = TRANSLOAD
    for directory in DIRECTORY / "new-machine", *(node.data_directory for node in cluster.nodes):
        remove_identity_fields(directory, "incarnation")
        (directory / "raft/incarnations").unlink(missing_ok=True)
    cluster.start()

    # Each write needs the link between moved and the other running node.
    for stopped, row_id in (holder, 2), (lagging, 3):
        cluster.start()
        stopped.kill()
        wait_until(lambda: moved.query(f"REPLACE INTO d.t VALUES ({row_id})", READ), "a write")
    moved.kill()
    holder.kill()
    del moved.command[-2:]
    moved.start()
    lagging.start()
    wait_until(lambda: "discarding the witness" in moved.log_path.read_text() or lagging.query(READ), "a refusal or an election")

    holder.start()
    rows = wait_until(lambda: holder.query(READ), "a read")
    expect(rows == [(1,), (2,), (3,)], f"rows 1 to 3 were acknowledged, and the cluster has {rows}")


run_scenario(scenario)
