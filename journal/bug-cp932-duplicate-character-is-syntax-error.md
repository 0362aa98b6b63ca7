# Cp932 duplicate character is syntax error

Found by an independent model's test (`cp932_duplicate_character_is_syntax_error.py`).

**Symptom.** Trigger: a literal has a character with two codes in cp932, such as 0xEEE0 (U+9AD9 of the name Takahashi; Python's codec writes this code), in a JSON path, an alias, SEPARATOR, SHOW ... LIKE or the second statement of a routine. Result: error 1064, or 1235 for the routine.

**Cause.** An earlier fix introduced it. decodeStatements (server/text_decoder.go, f5e4ab4) adds the introducer _cp932 where the grammar allows none; after a semicolon within CREATE it also forgets the first keyword.

**Fix.** An introducer is added only where the previous token begins an operand, and never in a definition.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
