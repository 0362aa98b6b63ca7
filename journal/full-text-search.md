# Full-text search

**Problem.** MediaWiki's search returned HTTP 500 after a cutover, because `MATCH ... AGAINST` got error 1235. A dozen files assumed one entry for each row and index.

## Storage

`rowcodec.EntryEncoder` returns all entries of a row in key order. The commit path, the load, online builds, `verify` and `CHECK TABLE` call it.
An update merges the two lists, and so writes only the words that changed. An entry is the word's sort key, the primary key and a frequency.

| Option | Why it was not chosen |
|---|---|
| Posting lists, as in InnoDB | Each commit would read and rewrite lists that all writers share, and `verify` could not sum hashes by row. Entries take more space; that was not measured. |
| Positions in the entries | Any edit near the start of a page would rewrite all its entries. A phrase is tested on the row instead, as in InnoDB. |
| Index every word, and apply stopwords and lengths in the search | `thé` and `the` have one key in `utf8mb4_0900_ai_ci`, and InnoDB indexes only the first. Each index stores its `catalog.WordRules` instead. |

If those rules are not the cluster's, or an index has no entries yet, a search scans the table with the same encoder. So an upgrade costs time, and no answer.

## The value of MATCH

It is a function of the row's text and of the statistics of one search. A lookup by primary key would be cheaper, but the key is not visible through a view,
in a grouped query or in a table without one. The text also lets a locking read test the newest version of a row.
The InnoDB evaluator therefore runs on the index, and again on a source of one document. A scan of the matches passes the known relevance on.

## What the generator found

`TestFullTextSearch` compares rows and `float32` relevance in five collations. The last large runs had no difference in 3,000 InnoDB searches.

- A word that a query repeats counts its documents repeatedly. A prefix has the frequency of a document's first matching word.
- Parentheses complete the operands before them: `-a +(b)` returns rows with `a`. My first guess was that only a group without an operator does, which failed about 15 of 1,500 searches.
- Word characters are those of Unicode 5.0 in the Basic Multilingual Plane, with three exceptions. A probe of all 63,488 code points showed that.
- MySQL 8.4.2 contradicts itself. An index that `ALTER TABLE` builds ignores case in a binary collation, and misses a phrase after an empty column. A second one built that way had stopwords.
  We follow the index that `INSERT` fills. `n IN (SELECT n FROM t WHERE MATCH ...)` lost a row in MySQL, and does not here.
- MediaWiki 1.39 creates its table with MyISAM, which has another grammar, other stopwords and another formula. The plan had covered only InnoDB.
  MyISAM's results for nested operators depend on its plan, so they stay refused: 12 to 14% of the generated searches.

## MediaWiki

MediaWiki 1.39.17 ran 28 searches on both sides while following, after the cutover and after the rollback, with edits in each phase and three nodes.
All had the same pages and totals, with MyISAM and with InnoDB. The order differed in 5 or 6 with MyISAM, where the sampled relevances were equal, so those are probably ties.
It differed in 10 with InnoDB. That was not examined; InnoDB also counts the replaced rows in its relevance.

## Speed

One million rows of 12 words, with Zipf's distribution over 200,000 words. Medians of 60 searches, alternated with MySQL 8.4.2, on a host with a load average above 50.
"First" evaluates each row's text, and fetches each row. "Now" runs equal searches once, reuses their relevance, and reads no row for a count or a list of keys.

| Search | Rows | First: MySQL, Transload (ms) | Now: MySQL, Transload (ms) |
|---|---|---|---|
| One rare word | 13 | 3.2, 2.3 | 1.7, 0.7 |
| Two rare words, with text and relevance | 34 | 4.9, 4.7 | 2.3, 2.6 |
| `+rare +common` | 7 | 19.7, 15.5 | 14.9, 11.4 |
| `+common +rare` | 6 | 39.2, 50.3 | 28.9, 32.4 |
| Prefix | 173 | 4.0, 9.5 | 2.9, 1.6 |
| Phrase | 1 | 13.1, 6.0 | 8.6, 4.5 |
| Top 10 of about 3,000 | 10 | 3.8, 31.7 | 3.0, 18.4 |
| Count of about 3,000 | 1 | 3.5, 22.2 | 1.9, 3.9 |

Each column is one run, and the changes were not measured separately.

What stands in the way: `+common +rare` keeps a candidate for each posting of its first word, where it could start with the rarest.
A top 10 fetches every match, where MySQL passes the `LIMIT` into the search. Both sides estimate the row count at this size, so their relevances differ.
