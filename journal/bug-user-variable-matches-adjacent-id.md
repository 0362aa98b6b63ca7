# A text variable matches an adjacent 64-bit id

Open. Found by an independent model's test.

After `SET @id = '9007199254740993'`, `id = @id` also matches the key below it, and may violate `ORDER BY id`. By reading, the exact comparison requires `IsConstant`, which excludes user variables. No fix was attempted, for lack of time.

**Test.** `test/repro/open/loss/user_variable_matches_adjacent_id.py`.

**Later.** [Closed](conditions-that-select-other-rows.md), with other tests.
