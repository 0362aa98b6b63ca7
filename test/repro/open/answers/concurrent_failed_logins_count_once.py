"""SEC-3; docs/security.md: failed logins "count over all nodes that reach each other within 1 s".

Trigger: an account has FAILED_LOGIN_ATTEMPTS 3. Three logins with a wrong password arrive at the same time, one at each node. No fault.
Expected: the account is blocked (3955).
Actual: the next login succeeds for most of ten accounts.
Control: the three logins run one after the other.
Cause: since 90e2cc3, recordLogin (server/resource_limits.go) reads the newest count, adds one and sends it with Version+1. Concurrent
writers produce equal versions, which MergeFailedLogins ignores, so their failures count once. (443ddc7 counted per node.)
"""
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
