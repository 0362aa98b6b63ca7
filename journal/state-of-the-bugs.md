# The state of the bugs
