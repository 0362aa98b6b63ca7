"""MIG-20: an idle migration does not lock its account after a change of the password."""
import time

from harness import Cluster, MySQL, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)",
                 "CREATE USER migrator IDENTIFIED BY 'old' FAILED_LOGIN_ATTEMPTS 2 PASSWORD_LOCK_TIME 1", "GRANT ALL ON *.* TO migrator")
    source.url = f"mysql://migrator:old@{source.address}"
    cluster.follow(source)
    wait_until(lambda: not cluster.get_status()["migration"].get("unchecked_tables"), "the comparison")
    source.query("SET sql_log_bin = 0", "ALTER USER migrator IDENTIFIED BY 'new'", "SET GLOBAL read_only = ON")
    time.sleep(15)
    cluster.run("migrate", "resume", "--source", f"mysql://migrator:new@{source.address}")


run_scenario(scenario)
