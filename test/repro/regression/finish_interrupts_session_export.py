"""`migrate finish` waits until a slow node has exported the state of a proxied session whose long read has just ended."""
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pymysql

from harness import PASSWORD, Cluster, MySQL, Violation, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster, pool = MySQL(), Cluster(), ThreadPoolExecutor()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    leader = cluster.get_leader()
    follower = next(node for node in cluster.nodes if node is not leader)
    long_read = pool.submit(query, follower.connect(user="app", database="d"), "SELECT SLEEP(600)", "SELECT 1")
    [(read_id,)] = wait_until(lambda: source.query("SELECT ID FROM information_schema.PROCESSLIST WHERE STATE = 'User sleep' AND USER = 'app'"), "the read")
    cluster.run("migrate", "cutover")
    finish = pool.submit(cluster.run, "migrate", "finish")
    time.sleep(3)  # Until then, finish reaches its wait for the read.
    follower.process.send_signal(signal.SIGSTOP)
    source.query(f"KILL QUERY {read_id}")
    wait([finish], timeout=1)
    follower.process.send_signal(signal.SIGCONT)
    finish.result()
    try:
        long_read.result()
    except pymysql.MySQLError as error:
        raise Violation(f"the session failed: {error}") from error


run_scenario(scenario)
