"""P7, P1: a node with an old disk catches up before it votes.

Trigger: while one node of three is down, a second moves to a new machine and starts with --trust-disk. After a write, the leader stops,
and the second node starts on its previous machine beside the one that was down.
Control: the previous machine has rebooted.
"""
import contextlib
import shutil
import signal

from harness import DIRECTORY, IS_CONTROL, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until

READ = "SELECT id FROM d.t ORDER BY id"


def scenario() -> None:
    cluster = Cluster()
    leader, (moved, lagging) = cluster.get_leader(), cluster.get_followers()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    lagging.kill()
    moved.kill(signal.SIGTERM)
    shutil.copytree(moved.data_directory, DIRECTORY / "new-machine")
    moved.start(f"--data-dir={DIRECTORY}/new-machine", f"--witness-dir={WITNESS_DIRECTORY}/new-machine", "--trust-disk")
    wait_until(lambda: leader.query("REPLACE INTO d.t VALUES (2)", READ), "a write")

    moved.kill()
    leader.kill()
    if IS_CONTROL:
        shutil.rmtree(WITNESS_DIRECTORY / str(moved.port))
    moved.start()
    lagging.start()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: lagging.query(READ), "an election", 8)

    leader.start()
    rows = wait_until(lambda: leader.query(READ), "a read")
    expect(rows == [(1,), (2,)], f"rows 1 and 2 were acknowledged, and the cluster has {rows}")


run_scenario(scenario)
