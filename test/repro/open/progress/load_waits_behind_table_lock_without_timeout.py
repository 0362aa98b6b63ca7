"""A load waits behind a table lock on the source for as long as it is held, whatever the source's lock_wait_timeout (K88).

The script observes the wait for 8 s. Control: no lock.
"""
# Depends on timing.
import subprocess

from harness import IS_CONTROL, Cluster, MySQL, Violation, query, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(["lock_wait_timeout=1"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    with source.connect() as connection:
        query(connection, "DO 0" if IS_CONTROL else "LOCK TABLES d.t WRITE")
        try:
            if cluster.run("migrate", "start", "--source", source.url, check=IS_CONTROL, timeout=8).returncode == 0:
                cluster.run("migrate", "wait", check=IS_CONTROL, timeout=8)
        except subprocess.TimeoutExpired as error:
            raise Violation(f"migrate {error.cmd[2]} has neither ended nor failed in 8 s: {cluster.run('migrate', 'status', check=False).stdout}") from error


run_scenario(check_scenario)
