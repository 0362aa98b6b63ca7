# A switch lost character_set_database, or refused a binary user variable

Found by an independent model's test.

**Cause.** The proxy never moved `character_set_database`, which usually follows `USE`. It moved text as `_utf8mb4 X'..'`, which both sides validate, although the client's plain literal was not.

**Fix.** The variable moves once the client has assigned it. Invalid UTF-8 moves as a plain literal under `NO_BACKSLASH_ESCAPES`. Invalid text in other multibyte character sets still ends the session with 1152, because a lead byte could hide the closing quote.

**Test.** `test/repro/regression/proxy_move_loses_character_set_state.py`. **Cost.** Two statements for each such variable.
