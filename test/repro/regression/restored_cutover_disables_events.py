"""EVENT-3: a cluster that is restored from before the cutover of its lost original runs the events after its own cutover.

Control: the original is lost before its cutover, which disables the source's events.
"""

import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario


def scenario():
    source, original, restored = MySQL(), Cluster(1), Cluster(1, start=False)
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.runs (id INT AUTO_INCREMENT PRIMARY KEY)",
                 "CREATE EVENT shop.record_run ON SCHEDULE EVERY 1 SECOND DO INSERT INTO shop.runs VALUES ()")
    original.follow(source)
    original.run("backup", "--output", f"{DIRECTORY}/backup")
    if not IS_CONTROL:
        original.run("migrate", "cutover")
    original.nodes[0].kill()
    node = restored.nodes[0]
    subprocess.run([TRANSLOAD, "restore", *node.command[2:], "--input", f"{DIRECTORY}/backup"], check=True, capture_output=True)
    restored.start()
    restored.run("migrate", "resume")
    restored.run("migrate", "wait")
    source.query("STOP REPLICA", "RESET REPLICA ALL")
    output = restored.run("migrate", "cutover").stdout
    status = node.query("SELECT CONCAT(status, ' ', @@event_scheduler) FROM information_schema.events")[0][0]
    expect(status == "ENABLED ON", f"the event and the scheduler are {status} after a cutover that printed {output!r}")


run_scenario(scenario)
