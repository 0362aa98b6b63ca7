"""P7, P1: a node with an old disk catches up before it votes.

Trigger: a node moves to a new machine with a copy of its data directory, and keeps its peer address. Later the move is undone:
the previous machine, which has not rebooted, starts again on its own directory. A second witness directory stands for the new
machine. In between, a write was acknowledged while the third node was down, and the leader has since crashed.
Control: the previous machine has rebooted, so the same old directory has no witness.
Expected: the old disk and the node that missed the write elect nobody, and the write is there when the leader returns.
Actual: they elect a leader, and the acknowledged write is lost on all three nodes. Only one disk was ever old.
Cause (proven): the witness of the previous machine matches the old directory, so internal/consensus/witness/witness.go:72 returns
Current and internal/consensus/store.go:200 skips the poll. The member kept its id on the new machine, and no peer records that.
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
    moved.kill(signal.SIGTERM)
    shutil.copytree(moved.data_directory, DIRECTORY / "new-machine")
    moved.start(f"--data-dir={DIRECTORY}/new-machine", f"--witness-dir={WITNESS_DIRECTORY}/new-machine")
    cluster.start()

    lagging.kill()
    leader.query("INSERT INTO d.t VALUES (2)")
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
