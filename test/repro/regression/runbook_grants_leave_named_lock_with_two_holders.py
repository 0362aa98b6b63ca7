"""The leader may not end a holder of a named lock on the fenced source, because that has SYSTEM_USER. The status must name the privilege.

CUT-15.
Control: the migration's account has SYSTEM_USER, and the holder is ended.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, query, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query(f"CREATE USER migrator IDENTIFIED BY '{PASSWORD}'", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON *.* TO migrator, app",
                 "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    if not IS_CONTROL:
        source.query("REVOKE SYSTEM_USER ON *.* FROM migrator")
    cluster.run("migrate", "start", "--source", source.url.replace("admin", "migrator"))
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    holder = source.connect(user="app")
    query(holder, "SELECT GET_LOCK('job', 0)")
    try:
        if IS_CONTROL:
            wait_until(lambda: source.query("SELECT IS_USED_LOCK('job')") != [(holder.thread_id(),)], "the end of the holder")
        else:
            wait_until(lambda: "SYSTEM_USER" in cluster.run("migrate", "status", check=False).stdout, "the missing privilege in the status")
    except TimeoutError as error:
        raise Violation(str(error)) from error


run_scenario(check_scenario)
