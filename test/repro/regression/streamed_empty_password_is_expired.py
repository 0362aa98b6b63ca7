"""An empty password that was set on the source works through the proxy, unless the source has expired it."""

from harness import IS_CONTROL, Cluster, MySQL, expect, pymysql, run_scenario, wait_until

NEW_PASSWORD = "second" if IS_CONTROL else ""


def check_login():
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY)", "CREATE USER probe IDENTIFIED BY 'first'")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    source.query(f"ALTER USER probe IDENTIFIED BY '{NEW_PASSWORD}'", "INSERT INTO shop.t VALUES (1)")
    wait_until(lambda: cluster.nodes[0].query("SELECT * FROM shop.t"), "the stream")
    source.query("SELECT 1", user="probe", password=NEW_PASSWORD)
    try:
        cluster.nodes[0].query("SELECT 1", user="probe", password=NEW_PASSWORD)
    except pymysql.MySQLError as error:
        expect(False, f"the source accepts the login, and the proxy gives {error}")
    source.query("ALTER USER probe IDENTIFIED WITH caching_sha2_password", "INSERT INTO shop.t VALUES (2)")
    wait_until(lambda: cluster.nodes[0].query("SELECT * FROM shop.t WHERE id = 2"), "the stream")
    for flag in "--enable", "--disable":
        cluster.run("migrate", "proxy", flag)
        try:
            cluster.nodes[0].query("SELECT 1", user="probe", password="")
        except pymysql.MySQLError:
            continue
        expect(False, f"after proxy {flag}, the node accepts an expired password")


run_scenario(check_login)
