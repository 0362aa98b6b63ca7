"""K59: A standby keeps accepting the password that `root` had on its primary before a change there.

Control: the password is changed on both.
"""
import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until

CHANGE = "ALTER USER CURRENT_USER() IDENTIFIED BY 'another-password'"


def check_scenario() -> None:
    primary, standby = Cluster(1), Cluster(1)
    primary.nodes[0].query("CREATE DATABASE d")
    standby.follow(primary.nodes[0])
    with standby.nodes[0].connect() as session, session.cursor() as cursor:
        primary.nodes[0].query(CHANGE, "CREATE DATABASE later")
        wait_until(lambda: cursor.execute("SHOW DATABASES LIKE 'later'"), "the stream")
        if IS_CONTROL:
            cursor.execute(CHANGE)
    try:
        standby.nodes[0].query("SELECT 1")
    except pymysql.OperationalError:
        return
    expect(False, "the standby accepts the replaced password")


run_scenario(check_scenario)
