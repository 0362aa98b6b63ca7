# The second check of a login was weaker than the first

- **Found by:** An independent model's test.
- **Symptom:** A discarded or expired password logged in on a cut-off node, and the session wrote once the node had caught up.
- **Cause:** The second check compared only the primary hash, the lock and TLS, for the account of the same name.
- **Fix:** The login remembers the hash that it matched. `recheckLogin` matches the user and address again, and requires that hash and an unexpired password.
- **Siblings:** A new account with a more specific host also ends the session. A login with a password that has since become the retained one now stays valid.
- **Tests:** `discarded_password_survives_second_check.py`, `expired_password_survives_second_check.py`.
- **Cost:** None.
