# A full MEMORY table stopped the old source

Found by an independent model's test of an earlier fix (`full_nontransactional_table_stops_reverse_stream.py`).

The limit ignored ALTER TABLE, and the intermediate size of a transaction. Both now count, at the cost of one scan for such DDL.

**Sibling.** [A MyISAM table with a small MAX_ROWS](bug-full-myisam-table-stops-reverse-stream.md).

**Test.** `test/repro/regression/full_nontransactional_table_stops_reverse_stream.py`.
