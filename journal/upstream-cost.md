# What a takeover costs the built-in upstream

## Digests that timed out

A comparison of 1.5 TB on one host ran at 120 MB/s, with 7 failed statements a second on the source. Its 16 digests shared one or two [slots](admission-control.md), which serve the shortest statement first.
A digest of 32 MB reached its limit of 1.5 s, and was repeated with an eighth of its rows. That one was served at once, and its rate sized the next query at 32 MB again. So over half of the hashing was discarded.

The rate is now the rows of the recent queries divided by their time, including the attempts that timed out.

## The cost of a digest

SHA-256 was 22% of a digest's 3.0 s for each GB. The rest was a copy of each value into a register, a second one in `CONCAT_WS`, and the five calls around it with their intermediate strings.
`executor.RowHash` recognizes that expression, and hashes the stored cells. A function that only Transload has would do the same, but the migration would then need a second encoding for its own kind of source.

In [the run of 1.5 TB](full-size.md), a GB then took 1.1 s, of which SHA-256 was 59%. Hardly any digest timed out. The two changes were not timed apart.
