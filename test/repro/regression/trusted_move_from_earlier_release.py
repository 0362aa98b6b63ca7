"""P7, P1: a move with --trust-disk of a directory that release 637b8e9 used last loses no write to the copy on the previous machine.

That release lets no witness expire, so the moved node takes no part until the operator declares the earlier copy deleted.
The script removes from the moved directory what that release did not store.
"""
import contextlib
import os
import shutil
import signal

from fixtures import remove_identity_fields
from harness import DIRECTORY, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until

READ = "SELECT id FROM d.t ORDER BY id"


def check_scenario() -> None:
    cluster = Cluster()
    leader, (moved, lagging) = cluster.get_leader(), cluster.get_followers()
    expected = leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)", READ)

    def move_node(machine: str, *flags: str) -> None:
        lagging.kill()
        moved.kill(signal.SIGTERM)
        shutil.copytree(moved.data_directory, DIRECTORY / machine)
        remove_identity_fields(DIRECTORY / machine, "expiring")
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
    moved.start()
    lagging.start()
    actual = wait_until(lambda: lagging.query(READ), "an election")
    expect(actual == expected, f"acknowledged rows: expected {expected}, actual {actual}")

    leader.start()
    wait_until(lambda: leader.query(READ), "the previous leader")
    move_node("third-machine", "--no-earlier-copy")
    wait_until(lambda: leader.query("REPLACE INTO d.t VALUES (3)", READ), "a write with the moved node")


run_scenario(check_scenario)
