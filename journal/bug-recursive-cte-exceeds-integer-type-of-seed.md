# A recursive CTE exceeded the integer type of its seed

**Found by** an independent model's test (`recursive_cte_exceeds_integer_type_of_seed.py`).

**Cause.** An integer was checked only against 64 bits.

**Fix.** It is checked against the seed's type: error 1264 in strict mode, and otherwise 1235, as for a `DECIMAL`.

**Tests.** The script, and `distinct_sums_and_recursive_integers.txt`. **Cost.** None.
