"""A rehearsal with a rebuilding `migrate resend` is rolled back and discarded. A resend in the next migration, from another server, must return.

Control: the leader restarts between the migrations.
"""
import subprocess

from harness import IS_CONTROL, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    staging, production, cluster = MySQL(), MySQL(), Cluster(1)
    node = cluster.nodes[0]
    for source in staging, production:
        source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    cluster.follow(staging)
    cluster.run("migrate", "cutover")
    staging.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "ALTER SCHEMA d READ ONLY = 0", "ALTER TABLE d.t ADD extra INT", "SET GLOBAL super_read_only = ON")
    cluster.run("migrate", "resend", "--tables", "d.t")
    cluster.run("migrate", "rollback")
    cluster.run("migrate", "abort", "--discard")
    if IS_CONTROL:
        node.kill()
        cluster.start()
    cluster.follow(production)
    cluster.run("migrate", "cutover")
    try:
        cluster.run("migrate", "resend", "--tables", "d.t", timeout=45)
    except subprocess.TimeoutExpired:
        raise Violation(f"resend has not returned after 45 s; status: {cluster.run('migrate', 'status', check=False).stdout}") from None


run_scenario(check_scenario)
