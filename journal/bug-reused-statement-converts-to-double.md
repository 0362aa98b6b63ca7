# A reused statement converted text operands to DOUBLE

Found by an independent model's test.

After one execution with a DOUBLE, `FIND_IN_SET(?, tags)` searched for 0 instead of `'abc'`, and a date with a fraction was stored in a string column as a number. Every function with a numeric result counted as a numeric use of its placeholders.

**Fix.** Those that read text no longer do. Date functions [still do](bug-remaining-parameter-conversions.md).

**Cost.** None. **Test.** `sql/engine/testdata/text_operands.txt`.
