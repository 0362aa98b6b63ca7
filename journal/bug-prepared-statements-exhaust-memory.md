# Prepared statements exhausted memory

Found by an independent model's test.

Only their text was limited, while each keeps a syntax tree that is 50 times larger. The handles of a node, also those of SQL's `PREPARE`, now have an eighth of `--memory`.
A tree that handles share counts once, or a large pool with the same statements would be refused.

**Cost.** Error 1461 comes earlier on a small node.

**Test.** `test/repro/regression/prepared_statements_exhaust_memory.py`, which fails on 443ddc7.
