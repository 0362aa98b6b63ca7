# A cascade kept all child rows in memory

Found by an independent model's test.

A node with a budget of 256 MiB reached 966 MiB. `findRows` kept each decoded row, although only its key is used. It now keeps the keys, and the test peaks at 167 MiB.

**Test.** `test/repro/regression/cascade_holds_all_children_in_memory.py`.
