"""Three values differ from MySQL's, which derives their type or time zone before the execution. Each line of the failure is one."""
from harness import run_scenario
from oracle import compare_statements

SETUP = ["CREATE TABLE t (id INT PRIMARY KEY, j JSON, content VARBINARY(9))", "INSERT INTO t VALUES (1, JSON_QUOTE('1'), NULL)", "SET time_zone = '+00:00'"]
STATEMENTS = [
    "PREPARE instant FROM 'SELECT TIMESTAMP ''2024-01-01 10:00:00+00:00'''", "SET time_zone = '+02:00'", "EXECUTE instant",
    "PREPARE search FROM 'SELECT id FROM t WHERE j = COALESCE(?, j)'", "SET @number = 1", "EXECUTE search USING @number",
    "SET @field = CAST(NULL AS CHAR)", "LOAD DATA LOCAL INFILE 'latin1.txt' INTO TABLE t CHARACTER SET latin1 (id, @field) SET content = @field",
    "SELECT HEX(content) FROM t WHERE id = 2",
]

run_scenario(lambda: compare_statements(SETUP, STATEMENTS, {"latin1.txt": "2\té\n".encode("latin1")}))
