"""A rebooted node beside an empty disk elects a leader that lacks acknowledged writes (K134).

Two of three nodes acknowledge a row. One then loses its disk, and the other reboots with an old copy. The nodes must wait.
With the current directory back, `member proceed-without` must recover the row.

Control: the second node reboots with its current directory at once.
"""
import shutil
import signal

import pymysql

from harness import DIRECTORY, IS_CONTROL, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until


def check_scenario() -> None:
    cluster = Cluster()
    wiped, rebooted, lagging = cluster.nodes
    wiped.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    wait_until(lambda: not any(node["learner"] for node in cluster.get_status()["nodes"]), "three voters")
    for node in lagging, rebooted:
        node.query("SELECT * FROM d.t")
        node.kill(signal.SIGTERM)
    shutil.copytree(rebooted.data_directory, DIRECTORY / "old")
    rebooted.start()
    wait_until(lambda: wiped.query("REPLACE INTO d.t VALUES (1)", "SELECT * FROM d.t"), "a write")
    wiped.kill()
    rebooted.kill()
    shutil.rmtree(wiped.data_directory)
    rebooted.data_directory.rename(DIRECTORY / "current")
    wiped.start()
    lagging.start()
    empty_address = f"127.0.0.1:{cluster.peer_ports[0]}"

    def has_decided() -> bool:
        status = cluster.get_status()
        return bool(status.get("leader")) or f"proceed-without {empty_address}`" in rebooted.log_path.read_text()

    for directory_name in ["current"] if IS_CONTROL else ["old", "current"]:
        rebooted.kill()
        shutil.rmtree(WITNESS_DIRECTORY / str(rebooted.port))
        shutil.rmtree(rebooted.data_directory, ignore_errors=True)
        (DIRECTORY / directory_name).rename(rebooted.data_directory)
        rebooted.log_path.unlink()
        rebooted.start()
        wait_until(has_decided, "a leader, or a request for the operator")
        try:
            expect(lagging.query("SELECT * FROM d.t") == [(1,)], "a leader was elected without the acknowledged row")
        except pymysql.OperationalError:
            pass
    if not cluster.get_status().get("leader"):
        cluster.run("member", "proceed-without", empty_address, "--accept-risk")
    for node in cluster.nodes:
        rows = wait_until(lambda: [node.query("SELECT * FROM d.t")], "a read")[0]
        expect(rows == [(1,)], f"{node.address}: expected row 1, got {rows}")


run_scenario(check_scenario)
