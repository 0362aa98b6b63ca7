"""A restore must keep the name of an event's time zone, although the binlog has only its offset.

BACKUP-4. Control: the events are created before the backup.
"""
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, Server, expect, run_scenario, wait_until

STATEMENTS = [statement for index, zone in enumerate(["SYSTEM", "UTC", "+00:00", "+05:30", "Europe/Berlin", "Etc/GMT-3"])
              for statement in (f"SET time_zone = '{zone}'", f"CREATE EVENT d.e{index} ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01' DO DO 0")]


def check_scenario() -> None:
    cluster, restored = Cluster(1), Server("restored", "root")
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", *(STATEMENTS if IS_CONTROL else []))
    cluster.run("backup", "--output", str(DIRECTORY / "backup"))
    node.query(*([] if IS_CONTROL else STATEMENTS), "SET time_zone = SYSTEM", "ALTER EVENT d.e3 COMMENT 'same zone'")
    subprocess.run([TRANSLOAD, "restore", "--data-dir", restored.data_directory, "--input", DIRECTORY / "backup", "--replay-from", node.url],
                   check=True, capture_output=True)
    restored.command = [TRANSLOAD, "node", f"--data-dir={restored.data_directory}", f"--listen={restored.address}"]
    restored.start()
    statement = "SELECT EVENT_NAME, TIME_ZONE, STARTS FROM information_schema.EVENTS ORDER BY 1"
    expected_rows, restored_rows = node.query(statement), wait_until(lambda: restored.query(statement), "the restored node")
    expect(restored_rows == expected_rows, f"the restored events are {restored_rows}, expected {expected_rows}")


run_scenario(check_scenario)
