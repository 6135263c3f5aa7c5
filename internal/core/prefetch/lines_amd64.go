package prefetch

func lines(from, bytes uintptr)
