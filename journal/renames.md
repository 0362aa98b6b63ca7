# Tree-wide renames, and names for MySQL's error numbers

**Problem.** A design review counted about 3,000 uses of metaphors and vague words in identifiers: `position` for an index, a GTID set or an offset; `Gate`, `refuse`, `remedy`, `trial`.
MySQL's error numbers were bare literals, or private constants with different names in several packages.

**Options.** Renaming by hand would have conflicted with all other work for hours. A textual replacement cannot tell a column index from a binlog position.
A throwaway program on `go/types` chose each name from the old name, its type and its package, and ran once, in a minute. It changed 5,033 identifiers,
and replaced 611 literals and 143 constants with those of `sqlerror`.

**Checks.** The compiler does not notice a new name that shadows another. The program therefore checked the tree again, and compared the definition of every identifier before and after.
It also listed each renamed exported field without a tag. Two of those are encoded by `gob`, which matches fields by name and ignores unknown ones:
`Positions` in the Raft log's summaries, and `Obstacle` in a proxied session's state. Renaming them would have silently dropped stored and transmitted data, so they keep their names.

**Not renamed.** JSON tags, flags, messages and test names; the packages `witness` and `rehearsal`, whose names are in a flag and in the status; `position` where it means a binlog position or SQL's `POSITION`.
Prose in comments still has the old words.
