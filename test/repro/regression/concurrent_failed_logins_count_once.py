"""Failed logins that arrive at several nodes at the same time all count."""
import threading

import pymysql

from harness import IS_CONTROL, Cluster, Server, expect, run_scenario


def try_login(node: Server, user: str, password: str) -> bool:
    try:
        node.connect(user=user, password=password).close()
        return True
    except pymysql.MySQLError as error:
        assert error.args[0] in (1045, 3955), error
        return False


def scenario() -> None:
    cluster, unblocked_count = Cluster(3), 0
    for user in (f"user{index}" for index in range(10)):
        cluster.nodes[0].query(f"CREATE USER {user} IDENTIFIED BY 'valid' FAILED_LOGIN_ATTEMPTS 3 PASSWORD_LOCK_TIME 1")
        for node in cluster.nodes:
            node.query("SHOW DATABASES")
        threads = [threading.Thread(target=try_login, args=(node, user, "wrong")) for node in cluster.nodes]
        for thread in threads:
            thread.start()
            if IS_CONTROL:
                thread.join()
        for thread in threads:
            thread.join()
        unblocked_count += try_login(cluster.nodes[0], user, "valid")
    expect(unblocked_count == 0, f"{unblocked_count} of 10 accounts are not blocked after 3 failed logins")


run_scenario(scenario)
