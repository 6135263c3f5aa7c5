//go:build next

package main

import sim "rowlock/lab/next"

var runSeed, sweepSeeds = sim.Run, sim.Sweep
