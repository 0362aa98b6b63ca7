"""`cutover --no-reverse-stream` must not print that a restart with other options accepts no write, if its account cannot set that fence.

--control grants REPLICATION_SLAVE_ADMIN.
"""
import signal

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def run_cutover():
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)", f"CREATE USER mover IDENTIFIED BY '{PASSWORD}'",
                 "GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD, LOCK TABLES, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT, XA_RECOVER_ADMIN, "
                 f"SYSTEM_VARIABLES_ADMIN, CONNECTION_ADMIN{', REPLICATION_SLAVE_ADMIN' if IS_CONTROL else ''} ON *.* TO mover")
    source.url = source.url.replace("admin:", "mover:")
    cluster.follow(source)
    output = cluster.run("migrate", "cutover", "--no-reverse-stream").stdout
    output += cluster.run("migrate", "status").stdout
    cluster.nodes[0].kill()
    source.kill(signal.SIGTERM)
    source.start("--persisted-globals-load=OFF")
    try:
        source.query("INSERT INTO shop.orders VALUES (1)")
    except pymysql.MySQLError:
        return
    expect("accepts no write" not in output, f"the source accepted a write after this output: {output}")


run_scenario(run_cutover)
