"""K31: After a cutover, a new session of a MySQL 5.7 source gets a named lock that the cluster has granted. The leader must end that session.

Control: the session takes no lock, and stays.
"""
import contextlib
import signal

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, expect, query, run_scenario, wait_until

INSTRUMENT = "SELECT ENABLED FROM performance_schema.setup_instruments WHERE NAME = 'wait/lock/metadata/sql/mdl'"


def check_scenario() -> None:
    source, cluster = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER mover IDENTIFIED BY '{PASSWORD}'",
                 "GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD, LOCK TABLES, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT, SUPER ON *.* TO mover",
                 "GRANT UPDATE ON performance_schema.setup_instruments TO mover")
    source.url = source.url.replace("admin", "mover", 1)
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")

    def check_holder_is_ended(name: str) -> None:
        session = source.connect()
        [(connection_id,)] = query(session, "SELECT CONNECTION_ID()")
        if not IS_CONTROL:
            with contextlib.suppress(pymysql.OperationalError):  # The leader may end the session first.
                query(session, f"DO GET_LOCK('{name}', 0)")
        try:
            wait_until(lambda: source.query(f"SELECT IS_USED_LOCK('{name}')") != [(connection_id,)], "the end of the holder", 30)
        except TimeoutError:
            raise Violation(f"the fenced source's session keeps the lock {name}") from None

    check_holder_is_ended("cutover")
    source.kill(signal.SIGTERM)
    source.start("--super-read-only")
    check_holder_is_ended("restart")
    cluster.run("migrate", "rollback")
    expect(source.query(INSTRUMENT) == [("NO",)], "the rollback has left the instrument enabled")
    expect(source.query("SELECT COUNT(*) FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = 'd'") == [(0,)], "the rollback has left fence triggers")


run_scenario(check_scenario)
