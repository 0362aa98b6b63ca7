"""A client that disconnects while its CALL or multi-statement request waits in GET_LOCK(name, -1) or SLEEP keeps its locks without a bound.

Trigger: the request is a CALL or has two statements. Through a follower it need not write; on the leader it must have committed before.
Control: the wait is a separate request.
Expected: as in MySQL (within 5 s) and 96ea947 (at once), the wait ends and the session's named lock is released.
Before the fix: the lock stays until the wait ends or an administrator sends KILL.
--mysql runs the same requests on MySQL.
"""
import sys
from concurrent.futures import ThreadPoolExecutor

from pymysql.constants import CLIENT, COMMAND

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario, wait_until

CASES = {
    "procedure_lock": ("follower", "CALL wait_for_lock('{name}')"),
    "procedure_sleep": ("follower", "CALL sleep_with_lock('{name}')"),
    "statements": ("follower", "DO GET_LOCK('{name}', 0); DO GET_LOCK('busy', -1)"),
    "after_commit": ("leader", "INSERT INTO t VALUES (1); CALL wait_for_lock('{name}')"),
}


def is_lock_released(server: Server, name: str, request: str) -> bool:
    client = server.connect(database="d", client_flag=CLIENT.MULTI_STATEMENTS)
    if IS_CONTROL:
        query(client, f"DO GET_LOCK('{name}', 0)")
        request = "DO GET_LOCK('busy', -1)"
    client._execute_command(COMMAND.COM_QUERY, request.format(name=name))
    wait_until(lambda: server.query(f"SELECT IS_USED_LOCK('{name}')")[0][0], "the client's lock")
    client._force_close()
    return server.query(f"SELECT GET_LOCK('{name}', 60)") == [(1,)]


def check_scenario() -> None:
    if "--mysql" in sys.argv:
        servers = dict.fromkeys(("leader", "follower"), MySQL())
    else:
        cluster = Cluster(3)
        servers = {"leader": cluster.get_leader(), "follower": cluster.get_followers()[0]}
    holder = servers["leader"].connect()
    query(holder, "CREATE DATABASE d", "CREATE TABLE d.t (id INT)", "DO GET_LOCK('busy', 0)",
          "CREATE PROCEDURE d.wait_for_lock(name TEXT) BEGIN DO GET_LOCK(name, 0); DO GET_LOCK('busy', -1); END",
          "CREATE PROCEDURE d.sleep_with_lock(name TEXT) BEGIN DO GET_LOCK(name, 0); DO SLEEP(3600); END")
    with ThreadPoolExecutor(len(CASES)) as executor:
        results = {name: executor.submit(is_lock_released, servers[role], name, request) for name, (role, request) in CASES.items()}
    retained = [name for name, result in results.items() if not result.result()]
    expect(not retained, f"60 s after the disconnect, the lock is still held in the cases {retained}")


run_scenario(check_scenario)
