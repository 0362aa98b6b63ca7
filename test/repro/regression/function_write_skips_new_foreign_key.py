"""A write in a stored function that waits behind DDL obeys the new foreign keys and triggers."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, Server, expect, query, run_scenario


def write_behind_ddl(node: Server, blocker_sql: str, ddl: str, write: str) -> bool:
    """Reports whether the write waited for the DDL and both succeeded."""
    blocker = node.connect(database="d")
    query(blocker, "BEGIN", blocker_sql)
    with ThreadPoolExecutor() as pool:
        ddl_future = pool.submit(node.query, ddl, database="d")
        time.sleep(1.5)
        write_future = pool.submit(node.query, write, database="d")
        time.sleep(1.5)
        has_waited = not write_future.done()
        query(blocker, "COMMIT")
        print(f"{ddl}: {ddl_future.exception() or 'OK'}\n{write}: {write_future.exception() or 'OK'}")
        return has_waited and not ddl_future.exception() and not write_future.exception()


def scenario() -> None:
    node = Cluster().get_leader()
    node.query(
        "CREATE DATABASE d", "USE d", "CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE TABLE audit (id INT PRIMARY KEY)",
        "CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, KEY (parent_id))",
        "INSERT INTO parent VALUES (1)", "INSERT INTO child VALUES (1, 1)",
        "CREATE FUNCTION remove_parent(n INT) RETURNS INT MODIFIES SQL DATA BEGIN DELETE FROM parent WHERE id = n; RETURN 1; END",
        "CREATE FUNCTION add_parent(n INT) RETURNS INT MODIFIES SQL DATA BEGIN INSERT INTO parent VALUES (n); RETURN 1; END")
    problems = []
    if write_behind_ddl(node, "INSERT INTO parent VALUES (2)", "ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent (id)",
                        "DELETE FROM parent WHERE id = 1" if IS_CONTROL else "SELECT remove_parent(1)"):
        if orphans := node.query("SELECT * FROM d.child WHERE parent_id NOT IN (SELECT id FROM d.parent)"):
            problems.append(f"child rows {orphans} violate the new foreign key")
    if write_behind_ddl(node, "INSERT INTO parent VALUES (3)",
                        "CREATE TRIGGER log_insert AFTER INSERT ON parent FOR EACH ROW INSERT INTO audit VALUES (NEW.id)",
                        "INSERT INTO parent VALUES (4)" if IS_CONTROL else "SELECT add_parent(4)"):
        if not node.query("SELECT * FROM d.audit WHERE id = 4"):
            problems.append("an insert that waited for CREATE TRIGGER did not fire the trigger")
    expect(not problems, "; ".join(problems))


run_scenario(scenario)
