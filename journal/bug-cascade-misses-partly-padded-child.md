# The stream's search for children differed from InnoDB's

Scripts: `cascade_misses_partly_padded_child` and `cascade_uses_collation_of_child`.

- **Found by** an independent model's test.
- **Symptom.** A child that the source had deleted survived, or the reverse, and the cutover succeeded.
- **Cause.** From a `CHAR` parent under a NO PAD collation, InnoDB ignores any number of trailing spaces; the stream tried none and the full padding. With two collations, InnoDB searches the child's index under the parent's.
- **Fix.** `NewCascadeSearch` scans the values that start with the parent's, and compares them without their spaces. A cascade between two collations has the child copied again. A confirmation alone would miss both, since SQL on the source finds the same rows as the wrong search.
- **Siblings.** The cluster's own statements used only the two prefixes, because the wider scan would lock unrelated rows. They now also scan the two ranges beside the padded value, which are normally empty (`partly_padded_children.txt`; 450 generated cases equal MySQL).
  The same for keys of several columns was built and removed: InnoDB found only some of those rows, so the cluster deleted rows that MySQL kept in about 1 of 8 cases. A statement that meets such a row now gets error 1235.
- **Tests.** The scripts, and `TestCascadesEqualInnoDB`.
- **Cost.** A short value scans the children of longer ones. Two collations cost a recopy for each cascade until the source has one.
