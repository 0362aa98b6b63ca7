# A substituted engine skipped cascades

Found by an independent model's test (`substituted_engine_skips_cascades.py`).

**Symptom.** The source turned `ENGINE=MyISAM` into InnoDB. The cluster then kept the children of its deleted rows.

**Cause.** [An earlier fix](bug-cascade-from-myisam-parent.md) runs no cascade from a parent outside InnoDB, and the catalog took its engine from the logged text.

**Fix.** The stream copies such a table again, which gives it the source's definition.

**Test.** The script, now in test/repro/regression.

**Cost.** One recopy of that table.
