"""A top-level key external-fence in the configuration file does not make a cutover skip the fence."""
import pymysql

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, Violation, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    config_path = DIRECTORY / "transload.toml"
    config_path.write_text(("[migrate.promote]\n" if IS_CONTROL else "") + "external-fence = true\n")
    if cluster.run("migrate", "cutover", "--config", str(config_path), check=IS_CONTROL).returncode:
        return
    cluster.get_leader().query("INSERT INTO d.t VALUES (1)")
    try:
        source.query("INSERT INTO d.t VALUES (2)")
    except pymysql.MySQLError:
        return
    raise Violation("both the cluster and the source acknowledged a write after the cutover")


run_scenario(scenario)
