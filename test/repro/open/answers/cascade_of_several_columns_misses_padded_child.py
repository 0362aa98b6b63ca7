"""In a key of several columns, a cascade from a CHAR parent misses a VARCHAR child with some trailing spaces. InnoDB deletes it.

Control: the child has no trailing space.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = ["CREATE TABLE parent (n INT, code CHAR(5), PRIMARY KEY (n, code))",
         "CREATE TABLE child (id INT PRIMARY KEY, n INT, code VARCHAR(8), FOREIGN KEY (n, code) REFERENCES parent (n, code) ON DELETE CASCADE)",
         "SET foreign_key_checks = 0", "INSERT INTO parent VALUES (1, 'aa')", f"INSERT INTO child VALUES (1, 1, 'aa{'' if IS_CONTROL else ' '}')",
         "SET foreign_key_checks = 1"]

run_scenario(lambda: compare_statements(SETUP, ["DELETE FROM parent", "SELECT id FROM child"]))
