# A zone that the source had not loaded stopped it

Found by an independent model's test of an earlier fix (`zone_missing_on_source_stops_reverse_stream.py`).

Any loaded zone counted as all of them. The scope record now lists the names of a partial set, and rows rarely need one. [The logged zone must reproduce the row](bug-delete-in-other-zone-stops-reverse-stream.md).

**Test.** `test/repro/regression/zone_missing_on_source_stops_reverse_stream.py`.
