"""K31: The fenced source grants a named lock that the cluster has granted, until the leader's next search ends that session.

Control: the second session asks the cluster.
"""
# Depends on timing.
from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    sessions = [server.connect() for server in (cluster.nodes[0], cluster.nodes[0] if IS_CONTROL else source)]
    results = [query(session, "SELECT GET_LOCK('job', 0)")[0][0] for session in sessions]
    expect(results == [1, 0], f"GET_LOCK: expected [1, 0], actual {results}")


run_scenario(check_scenario)
