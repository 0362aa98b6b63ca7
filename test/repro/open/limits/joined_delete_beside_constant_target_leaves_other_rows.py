"""K7: if a target that a unique key selects cascades to a table of a converted LEFT JOIN, a joined DELETE can leave other rows than MySQL.

MySQL reads c through its index on a_id. With /*+ NO_INDEX(c) */ it leaves the rows that the cluster leaves.

Control: the foreign key from c to b does not exist.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = [
    "CREATE TABLE a (id INT PRIMARY KEY, v INT)",
    "INSERT a VALUES (1,2),(2,2),(3,0)",
    "CREATE TABLE b (id INT PRIMARY KEY, v INT, a_id INT, FOREIGN KEY (a_id) REFERENCES a (id) ON DELETE SET NULL)",
    "INSERT b VALUES (1,1,1),(2,1,2),(3,1,1),(4,1,3)",
    "CREATE TABLE c (id INT PRIMARY KEY, v INT, a_id INT, FOREIGN KEY (a_id) REFERENCES a (id) ON DELETE CASCADE, b_id INT"
    + (")" if IS_CONTROL else ", FOREIGN KEY (b_id) REFERENCES b (id) ON DELETE CASCADE)"),
    "INSERT c VALUES (1,2,2,3),(2,0,2,3),(3,0,2,2),(4,0,3,3),(5,1,3,3),(6,1,2,1)",
]

run_scenario(lambda: compare_statements(SETUP, ["DELETE b, a FROM a JOIN c ON c.a_id = a.id LEFT JOIN b ON b.v = c.v WHERE b.id = 1", "SELECT id FROM a ORDER BY id"]))
