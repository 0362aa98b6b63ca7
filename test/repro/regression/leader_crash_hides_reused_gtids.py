"""A source that returns from a volume snapshot and reuses GTIDs stops the migration, although the leader failed together with it.

With --pause, `migrate pause` replaces the leader's crash. --control waits 3 s before the fault.
"""

import shutil
import signal
import sys
import time

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

SELECT_IDS = "SELECT id FROM shop.orders"


def scenario():
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    source.kill(signal.SIGTERM)
    shutil.copytree(source.data_directory, DIRECTORY / "snapshot")
    source.start()
    cluster.follow(source)
    leader = cluster.get_leader()
    time.sleep(2.5)
    source.query(*(f"INSERT INTO shop.orders VALUES ({row_id})" for row_id in range(10)))
    wait_until(lambda: len(leader.query(SELECT_IDS)) == 10, "the streamed rows")
    if IS_CONTROL:
        time.sleep(3)
    if "--pause" in sys.argv:
        cluster.run("migrate", "pause")
        source.kill()
    else:
        leader.kill()
        source.kill()
        cluster.start()
    shutil.rmtree(source.data_directory)
    shutil.move(DIRECTORY / "snapshot", source.data_directory)
    source.start()
    source.query(*(f"INSERT INTO shop.orders VALUES ({row_id})" for row_id in range(100, 120)))
    for command in ("resume", "wait", "cutover") if "--pause" in sys.argv else ("wait", "cutover"):
        result = cluster.run("migrate", command, check=False)
        if result.returncode:
            return print(f"migrate {command} refused: {result.stderr[-300:]}")
    missing = sorted(set(source.query(SELECT_IDS)) - set(cluster.nodes[0].query(SELECT_IDS)))
    expect(not missing, f"the cutover succeeded without the source's rows {[row[0] for row in missing]}")


run_scenario(scenario)
