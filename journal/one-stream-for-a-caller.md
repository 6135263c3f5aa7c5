# One stream for a caller
