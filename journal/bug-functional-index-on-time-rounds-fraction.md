# A functional index on `TIME(x)` rounded to seconds

**Found by** an independent model's test. With a unique index on `TIME(datetime6)`, distinct times collided, and `REPLACE` deleted another row.

**Cause.** MySQL prints an index expression after it has resolved it, as `cast(a as time(6))`, and other expressions before, as `cast(a as time)`. The cluster always printed the second.

**Fix.** `resolveWrittenPart` binds each call of `TIME`, and of its sibling `TIMESTAMP`, for its fractional digits. A replay of `96ea947` keeps that release's text, and so does an existing index: drop and add it.

**Test.** The transcript `functional_key_types.txt`. **Cost.** No query uses a new index on `TIMESTAMP(x)` unless it writes the cast, as was already so for a loaded table.
