# A dump changed the index of an ENUM value

Found by a tester, on real processes.

Its text does not tell equal labels apart. `IsExactInDump` now has such a table read from the source.

**Test.** `test/repro/regression/dump_changes_index_of_equal_enum_labels.py`.
