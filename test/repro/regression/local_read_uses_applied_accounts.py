"""Local reads on a follower that is cut off meet an account change exactly when reads on a partitioned MySQL replica do.
A new login needs the node's access token for them.

Trigger: a privilege is revoked, and the administrator's password is replaced, during the partition. Control: no partition.
"""
from collections.abc import Callable

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, Link, MySQL, Server, expect, query, run_scenario, wait_until


def get_error_number(connect: Callable[[], pymysql.Connection], *statements: str) -> int:
    try:
        query(connect(), *statements, "SELECT * FROM d.t")
    except pymysql.MySQLError as error:
        return error.args[0]
    return 0


def observe_reads(primary: Server, replica: Server, user: str, settings: list[str], partition: Callable[[], None], heal: Callable[[], None]) -> list[int]:
    """Returns the error numbers of an open session and of a new login, during the partition and after it."""
    administrator = primary.connect()
    query(administrator, "CREATE DATABASE d", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT ON d.* TO app", "CREATE TABLE d.t (id INT)")
    wait_until(lambda: get_error_number(replica.connect) == 0, "the table")
    reader = replica.connect(user="app")
    query(reader, *settings, "SELECT * FROM d.t")

    def read() -> list[int]:
        return [get_error_number(lambda: reader), get_error_number(replica.connect, *settings)]

    if not IS_CONTROL:
        partition()
    query(administrator, "REVOKE SELECT ON d.* FROM app", f"ALTER USER {user} IDENTIFIED BY 'another-password'")
    during_partition = [] if IS_CONTROL else read()
    heal()
    wait_until(lambda: get_error_number(replica.connect, *settings) == 1045, "the new password")
    return during_partition + read()


def scenario() -> None:
    primary, replica, cluster = MySQL(), MySQL(), Cluster(with_links=True)
    link, follower = Link(primary.port), cluster.get_followers()[0]
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {link.port}, SOURCE_USER = 'admin', SOURCE_CONNECT_RETRY = 1, "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")
    expected = observe_reads(primary, replica, "admin", [], link.cut, link.heal)
    (follower.data_directory / "access-token").write_text("token")
    settings = ["SET transload_read_consistency = 'local', @transload_access_token = 'token'"]
    actual = observe_reads(cluster.get_leader(), follower, "root", settings, lambda: cluster.isolate(follower), cluster.heal)
    print(summary := f"MySQL replica: {expected}, follower: {actual}")
    expect(actual == expected, summary)


run_scenario(scenario)
