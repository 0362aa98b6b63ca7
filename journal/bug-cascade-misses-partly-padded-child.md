# The stream's search for children differed from InnoDB's

Scripts: `cascade_misses_partly_padded_child` and `cascade_uses_collation_of_child`.

- **Found by** an independent model's test.
- **Symptom.** A child that the source had deleted survived, or the reverse, and the cutover succeeded.
- **Cause.** From a `CHAR` parent under a NO PAD collation, InnoDB ignores any number of trailing spaces; the stream tried none and the full padding. With two collations, InnoDB searches the child's index under the parent's.
- **Fix.** `NewCascadeSearch` scans the values that start with the parent's, and compares them without their spaces. A cascade between two collations has the child copied again. A confirmation alone would miss both, since SQL on the source finds the same rows as the wrong search.
- **Siblings.** The cluster's own statements still use the two prefixes, because the wider scan would lock unrelated rows.
- **Tests.** The scripts, and `TestCascadesEqualInnoDB`.
- **Cost.** A short value scans the children of longer ones. Two collations cost a recopy for each cascade until the source has one.
