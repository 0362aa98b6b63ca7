"""K8: Before `migrate finish`, the old source restarts with --no-defaults while the cluster is down.
It acknowledges an application's write, which the cluster never gets.

P8: the source and the cluster never both accept writes to the migrated databases.
Control: the source restarts with its option file.
"""
import signal

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT, INSERT ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query("INSERT INTO d.t VALUES (1)", user="app")
    cluster.nodes[0].kill()
    source.kill(signal.SIGTERM)
    if not IS_CONTROL:
        source.command = [source.command[0], "--no-defaults", *(f"--{option}" for option in source.option_path.read_text().split()[1:])]
    source.start()
    try:
        source.query("INSERT INTO d.t VALUES (2)", user="app")
    except pymysql.MySQLError:
        return
    raise Violation(f"the old source accepts writes after the cutover, and has {source.query('TABLE d.t')}")


run_scenario(check_scenario)
