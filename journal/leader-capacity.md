# The leader on the fastest machine

A busy leader hands over to a voter with much more processor capacity.
