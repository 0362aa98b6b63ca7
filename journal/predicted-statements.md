# Statements that a follower answers itself

A follower predicts the outcome of the `UPDATE` of a locked row, and the leader verifies it.
