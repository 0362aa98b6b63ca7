# One comparison state for each table
