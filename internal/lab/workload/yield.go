package workload

// isYield reports whether a call failed because its transaction yielded. The client cannot yield yet.
func isYield(error) bool { return false }
