"""A cluster that is restored from a backup of a running migration sends nothing to the source."""
import subprocess
import time

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    source, cluster, backup = MySQL(["log_output=TABLE"]), Cluster(1), str(DIRECTORY / "backup")
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("backup", "--output", backup)
    cluster.nodes[0].kill()
    restored = Cluster(1, start=False)
    with source.connect() as observer:
        query(observer, "SET GLOBAL general_log = ON")
        subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup], check=True, capture_output=True)
        if not IS_CONTROL:
            restored.start()
        time.sleep(5)
        commands = query(observer, "SELECT command_type, LEFT(argument, 60), COUNT(*) FROM mysql.general_log "
                                   "WHERE thread_id > CONNECTION_ID() GROUP BY 1, 2")
    expect(not commands, f"the source received {commands}")


run_scenario(scenario)
