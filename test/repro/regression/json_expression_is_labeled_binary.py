"""A JSON result has the character set that MySQL reports, by which drivers decide whether to decode it, and MySQL's bytes."""
from harness import Cluster, MySQL, Server, expect, query, run_scenario

QUERIES = [
    "SELECT doc, doc->'$.city', JSON_OBJECT('city', city), CAST(doc AS JSON), COALESCE(doc), IF(id, doc, NULL), (SELECT doc FROM t) FROM t",
    "SELECT JSON_ARRAYAGG(city), JSON_OBJECTAGG(city, id), MAX(doc), ANY_VALUE(doc) FROM t",
    "SELECT JSON_ARRAYAGG(city) FROM t GROUP BY city",
    "SELECT doc, doc->'$.city' FROM t ORDER BY city",
    "SELECT * FROM v",
    "SELECT * FROM (SELECT doc, doc->'$.city' e FROM t) d",
    "SELECT * FROM (SELECT doc, doc->'$.city' e FROM t LIMIT 5) d",
    "SELECT doc, doc->'$.city' FROM t UNION ALL SELECT doc, doc FROM t",
    "SELECT DISTINCT doc, doc->'$.city' FROM t",
    "SELECT doc->'$.city', ROW_NUMBER() OVER (ORDER BY city) FROM t",
]


def read_results(server: Server) -> dict:
    server.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, doc JSON, city VARCHAR(20))",
                 """INSERT INTO t VALUES (1, '{"city": "Köln"}', 'Köln')""", "CREATE VIEW v AS SELECT doc, doc->'$.city' e FROM t")
    results = {}
    for character_set in "utf8mb4", "latin1", "NULL":
        with server.connect(database="d", use_unicode=False, conv={}) as connection:
            for text in QUERIES:
                rows = query(connection, "SET NAMES utf8mb4", f"SET character_set_results = {character_set}", text)
                with connection.cursor() as cursor:
                    cursor.execute(text)
                    results[character_set, text] = [field.charsetnr for field in cursor._result.fields], rows
    return results


def scenario() -> None:
    expected, actual = read_results(MySQL(["character_set_server=utf8mb4"])), read_results(Cluster(1).nodes[0])
    expect(actual == expected, "\n".join(f"{key}: {actual[key]}, in MySQL {expected[key]}" for key in expected if actual[key] != expected[key]))


run_scenario(scenario)
