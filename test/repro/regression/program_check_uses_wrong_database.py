"""DDL-6: the old source's syntax check accepts a program that mixes qualified and unqualified names."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    body = f"DELETE t FROM {'t' if IS_CONTROL else 'd.t'} JOIN d.u USING (id)"
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u LIKE t", f"CREATE PROCEDURE p1() {body}", "CALL p1()")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    try:
        cluster.nodes[0].query("USE d", f"CREATE PROCEDURE p2() {body}", "CALL p2()")
    except pymysql.NotSupportedError as error:
        expect(False, f"the source accepts the procedure, and the cluster answers {error}")
    cluster.run("migrate", "rollback")


run_scenario(scenario)
