"""SEC-2, SEC-3, SQL-1: an account has the same privileges after the cutover as on the source.

Trigger: the source has app@'%' with database and table grants, and app@'127.0.0.%' (or app@localhost), as
which the client logs in. MySQL matches database, table and routine grants by user name and client address,
so those of app@'%' apply. Control: the grants are given to the narrower account itself.
Expected: the same statements work after the cutover, or the preflight names the account.
Actual: the preflight is silent, and after the cutover each statement gets 1142.
Cause (proven by reading): internal/sql/accounts/access.go:25 uses only the grants of the authenticated account and its roles.
"""
import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario

STATEMENTS = ["INSERT INTO shop.orders VALUES ()", "SELECT * FROM stock.items"]


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    grantee = "app@'127.0.0.%'" if IS_CONTROL else "app@'%'"
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id SERIAL PRIMARY KEY)", "CREATE DATABASE stock",
                 "CREATE TABLE stock.items (id INT PRIMARY KEY)",
                 f"CREATE USER app@'%' IDENTIFIED BY '{PASSWORD}', app@'127.0.0.%' IDENTIFIED BY '{PASSWORD}'",
                 f"GRANT ALL ON shop.* TO {grantee}", f"GRANT SELECT ON stock.items TO {grantee}")
    source.query(*STATEMENTS, user="app")
    report = cluster.run("migrate", "check", "--source", source.url, check=False)
    if "127.0.0.%" in report.stdout + report.stderr:
        return
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    errors = []
    for statement in STATEMENTS:
        try:
            cluster.get_leader().query(statement, user="app")
        except pymysql.MySQLError as error:
            errors.append(error.args)
    expect(not errors, f"statements that the source accepts are denied after the cutover: {errors}")


run_scenario(scenario)
