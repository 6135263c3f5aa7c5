//go:build !next

package main

import "rowlock/lab/sim"

var runSeed, sweepSeeds = sim.Run, sim.Sweep
