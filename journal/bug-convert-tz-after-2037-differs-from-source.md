# Zone rules continued after 2037

**Found by** an independent model's test (`convert_tz_after_2037_differs_from_source.py`).

**Showed.** `CONVERT_TZ` of a summer date in 2040 differed from MySQL's by an hour.

**Cause.** MySQL's zone tables end with the last 32-bit second, and its offset then stays. Go extends the rules.

**Fix.** `ConvertToZone` and `ConvertToInstant` use that last offset. This covers `FROM_UNIXTIME`, `UNIX_TIMESTAMP` and literals with an offset too.
An upgrade already rebuilds the indexes on `CONVERT_TZ` with a named zone. A `STORED` column keeps its value.

**Test.** The script. **Cost.** None.
