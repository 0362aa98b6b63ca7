# `ROUND(a/b, 6)` had false digits after a takeover from MySQL 5.7 or 8.0.21

**Found by** an independent model's test of [an earlier fix](bug-mysql57-groups-are-not-sorted.md).

**Showed.** `ROUND(5/3, 6)` returned and stored 1.666700, where the source has 1.666667.

**Cause.** Before 8.0.22, MySQL rounds the digits that a quotient has beyond its type. The cluster rounded to the type's scale as 8.4 does, and then padded the result.

**Fix.** The operand is widened first. A digit count that is a text or a decimal counts too.

**Siblings.** 280 forms were compared with 5.7.20 and 8.0.21. The remaining differences need more than 65 digits, as in `ROUND(DECIMAL(60,2), 12)`. A digit count in a variable is not padded.

**A second regression**, from another independent test: `ROUND(double, 2)` kept its zeros in a `UNION`. MySQL 5.7 drops the fixed scale if the types differ and need more than 17 characters, and so does the cluster now.
Applied to every `DOUBLE`, that rule broke `AVG` and `COALESCE`, whose lengths are not 5.7's, so it covers only `ROUND` and `TRUNCATE`. Arithmetic, functions, `SUM` and `AVG` of those inherit the mark.
The zeros beside a text operand were [a bug at every version](bug-double-keeps-scale-in-text-union.md). Of 186 such unions, 112 differed from 5.7.20; four do now, where it sends a binary string.

**Test.** `TestGroupsAndNumbersFollowMySQL57`. **Cost.** One cast.
