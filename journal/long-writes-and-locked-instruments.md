# Long writes and many counters at a cutover
