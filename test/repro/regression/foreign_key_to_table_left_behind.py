"""`start` and `cutover` refuse a foreign key to a table that is not migrated."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def insert_after_cutover(parent: str, flags: list[str], adds_key_later: bool) -> str | None:
    """Returns the error of an insert that the source would accept."""
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "CREATE DATABASE shared", f"CREATE TABLE {parent} (id INT PRIMARY KEY)", f"INSERT INTO {parent} VALUES (1)",
                 "CREATE TABLE d.orders (id INT PRIMARY KEY, country_id INT)")
    add_key = f"ALTER TABLE d.orders ADD FOREIGN KEY (country_id) REFERENCES {parent} (id)"
    if not adds_key_later:
        source.query(add_key)
    if cluster.run("migrate", "start", "--source", source.url, *([] if IS_CONTROL else flags), check=IS_CONTROL).returncode:
        return None
    cluster.run("migrate", "wait")
    if adds_key_later:
        source.query(add_key)
    if cluster.run("migrate", "cutover", check=IS_CONTROL).returncode:
        return None
    try:
        cluster.get_leader().query("INSERT INTO d.orders VALUES (1, 1)")
        return None
    except pymysql.MySQLError as error:
        return f"{' '.join(flags)}: error {error.args[0]}"


def scenario() -> None:
    errors = [insert_after_cutover("shared.countries", ["--databases", "d"], adds_key_later=False),
              insert_after_cutover("d.countries", ["--exclude-tables", "d.countries"], adds_key_later=True)]
    expect(not any(errors), f"the cutover succeeded, and inserts fail: {errors}")


run_scenario(scenario)
