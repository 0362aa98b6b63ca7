"""`promote --external-fence` succeeds although the primary has returned while the command waited for the standby's archive.

STANDBY-3. Control: the primary stays down.
"""
import subprocess
import time

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario


def check_scenario() -> None:
    primary, standby = Cluster(1), Cluster(1)
    primary.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    standby.follow(primary.nodes[0])
    archive, hidden_archive = DIRECTORY / "archive", DIRECTORY / "hidden"
    standby.run("archive", "enable", "--to", str(archive), "--ship-interval", "100ms")
    archive.rename(hidden_archive)
    primary.nodes[0].kill()
    command = [TRANSLOAD, "migrate", "promote", "--external-fence", "--accept-differences", "--accept-data-loss", "--cluster", standby.addresses]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as promotion:
        time.sleep(2)  # If the command is slower, its first check refuses it.
        if not IS_CONTROL:
            primary.start()
        hidden_archive.rename(archive)
        error = promotion.communicate()[1]
    expect(promotion.returncode == 0 if IS_CONTROL else "is running" in error, f"promote exited with {promotion.returncode}: {error}")


run_scenario(check_scenario)
