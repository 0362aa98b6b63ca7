"""`cutover --no-reverse-stream` must name the missing grant and change nothing, if its account cannot store the fence in the source's data.

--control grants REPLICATION_SLAVE_ADMIN.
"""
import signal

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, expect, run_scenario


def run_cutover():
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)", f"CREATE USER mover IDENTIFIED BY '{PASSWORD}'",
                 "GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD, LOCK TABLES, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT, XA_RECOVER_ADMIN, "
                 f"SYSTEM_VARIABLES_ADMIN, CONNECTION_ADMIN{', REPLICATION_SLAVE_ADMIN' if IS_CONTROL else ''} ON *.* TO mover")
    source.url = source.url.replace("admin:", "mover:")
    cluster.follow(source)
    result = cluster.run("migrate", "cutover", "--no-reverse-stream", check=IS_CONTROL)
    if result.returncode:
        expect("GRANT REPLICATION_SLAVE_ADMIN, RELOAD ON *.*" in result.stderr, result.stderr)
        source.query("INSERT INTO shop.orders VALUES (2)", "GRANT REPLICATION_SLAVE_ADMIN ON *.* TO mover")
        cluster.run("migrate", "cutover", "--no-reverse-stream")
    cluster.nodes[0].kill()
    source.kill(signal.SIGTERM)
    source.start("--persisted-globals-load=OFF")
    try:
        source.query("INSERT INTO shop.orders VALUES (1)")
    except pymysql.MySQLError:
        return
    raise Violation("the old source accepts writes after the cutover")


run_scenario(run_cutover)
