"""P7, P1: a move with --trust-disk loses no write to the directory on a machine that still has release 637b8e9.

That release lets no witness expire, so the moved node takes no part until the operator declares the earlier copy deleted.
"""
import contextlib
import os
import shutil
import signal

from harness import DIRECTORY, TRANSLOAD, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until

READ = "SELECT id FROM d.t ORDER BY id"


def check_scenario() -> None:
    cluster = Cluster(binary=os.environ["TRANSLOAD_637B8E9"])
    leader, (moved, lagging) = cluster.get_leader(), cluster.get_followers()
    expected = leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)", READ)

    def move_node(machine: str, *flags: str) -> None:
        lagging.kill()
        moved.kill(signal.SIGTERM)
        shutil.copytree(moved.data_directory, DIRECTORY / machine)
        moved.command[0] = TRANSLOAD
        flags = (f"--data-dir={DIRECTORY / machine}", f"--witness-dir={WITNESS_DIRECTORY / machine}", "--trust-disk", *flags)
        moved.start(*flags)
        # An aged witness skips the delay of --trust-disk.
        paths = wait_until(lambda: [path for path in (WITNESS_DIRECTORY / machine).glob("*") if path.stat().st_size], "the witness")
        moved.kill()
        for path in paths:
            os.utime(path, (0, path.stat().st_mtime - 60))
        moved.start(*flags)

    move_node("second-machine")
    with contextlib.suppress(TimeoutError):
        expected = wait_until(lambda: leader.query("REPLACE INTO d.t VALUES (2)", READ), "a write", 5)
    moved.kill()
    leader.kill()
    moved.command[0] = cluster.binary
    moved.start()
    lagging.start()
    actual = wait_until(lambda: lagging.query(READ), "an election")
    expect(actual == expected, f"acknowledged rows: expected {expected}, actual {actual}")

    leader.start()
    wait_until(lambda: leader.query(READ), "the previous leader")
    move_node("third-machine", "--no-earlier-copy")
    wait_until(lambda: leader.query("REPLACE INTO d.t VALUES (3)", READ), "a write with the moved node")


run_scenario(check_scenario)
