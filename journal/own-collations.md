# Collations that the collation library lacks

## Problem

Tables in `latin1_german2_ci`, the two `mysql500` collations and the two `czech_cs` ones could not be migrated, and the manual did not name them. The first three are common in old installations.

## Choice

`WEIGHT_STRING` of every character on MySQL 8.4 gave the rules.

| Collation | Rule | Result |
|---|---|---|
| `utf8mb3_general_mysql500_ci`, `ucs2_general_mysql500_ci` | The general collation, except that ß does not equal s | Supported |
| `latin1_german2_ci` | One weight for each byte, and two for ä, ö, ü and ß. `LIKE` compares single characters | Supported |
| `latin2_czech_cs`, `cp1250_czech_cs` | Several levels and a contraction, so single characters do not show the rule | Not attempted. The manual now names every refused collation |

A search of a prefix index for `Mueller` missed `Müller`, which MySQL found. Such an index part now gives no key range in `latin1_german2_ci`.
A member of an earlier release has no weights for these collations, so a definition or setting with one waits for the upgrade of every node.

## Tests

The transcript german2_and_mysql500_collations.txt, `TestCollationThatAnOldMemberLacksIsRejected`, and the existing comparison of key order with MySQL in types/rowcodec, which covers every supported collation.
