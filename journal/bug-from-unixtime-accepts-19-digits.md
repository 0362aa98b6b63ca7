# FROM_UNIXTIME of 19 digits stored NULL in a strict write

Found by the generated statements of test/differential, with seed 9401.

**Symptom.** `FROM_UNIXTIME('1700000000000000000')`, nanoseconds sent as a string, gave NULL without a warning, so a strict write stored it. MySQL fails with error 1292.

**Cause.** The warning began at the limit of a `BIGINT`. MySQL's begins at 10^18 for every argument that is not an integer.

**Fix.** `bindFromUnixTime` uses the bound of 18 digits. Values and index keys are unchanged, and there is no cost. Of the siblings, `MAKETIME` had that bound already, and `SEC_TO_TIME` agrees with MySQL on 12 such arguments.

**Test.** A line of `test/differential/testdata/functions.sql`, which fails without the fix.
