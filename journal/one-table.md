# One table, and lists for the write-back
