# Replaced generations kept their caches

Found by an independent model's test.

Each install of a snapshot beside an open reader added a whole storage budget. Generations now share one block cache, in which Pebble also reserves their memtables, and a replaced one drops its row cache.

**Test.** `test/repro/regression/replaced_generations_keep_their_caches.py`.
