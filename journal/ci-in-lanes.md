# CI runs in lanes, each on cores of its own

- **Problem.** `.ci/run` took 50 minutes on 32 cores. It ran one kind of test at a time, so that nothing would starve a real lease, and most cores were idle.
- **Options.** Run everything at once; make single tests quicker; or run groups of packages side by side, each pinned to its own cores.
- **Choice.** The last, with the longest package split in two. No test's limits, timing, workload or seeds changed.
- **Deciding number.** A whole run took 15 min 14 s on 22 cores of a busy machine. On 32 cores it took 10 min 3 s, at b1ded984.
- **Status.** It stands. A machine with under four cores leaves out four lanes. The two lanes of crowds have gone, since both of their tests are now known issues and run with those.

*The code of what lost.* The old script is at ae9974d2, and lanes that may pass each other are at 73820823. Running everything at once was not built: [earlier searches](tests-that-fail-by-chance.md) had shown what starved cores cost.

## The lanes

[`.ci/lanes.sh`](../.ci/lanes.sh) hands out the cores of its affinity mask. A package is a simulation if its tests do not link `net`, so a new one needs no entry anywhere.
These are seconds, from one run each, at 73820823. The machine's other cores were in use.

| lane | cores | plain | with `-race` | plain on two cores |
| --- | --- | --- | --- | --- |
| simulations | 4; the plain lane now has 8 | 367 | 187 | |
| `internal/node`, in halves | 4 each | 240, 256 | 242, 265 | 277, 311 |
| the other real processes | 4; 8 with `-race` | 239 | 184 | 517, and 736 with `-race` |
| floods | 4; 8 with `-race` | 145 | 183 | 153 |
| faults | 4 | 115 | 133 | 174 |
| crowds | 4; now 16 with `-race` | 70 | 79 | 74 |
| planted bugs | 4 | 215 | | |
| known issues | 4 | 180 | | 339 |
| the known issue that needs 16 cores | 16 | 90 | | it skips |
| `go test ./...` | 4 | 305 | | 575 |
| linters; other modules | 4 | 72 on seven cores; 20 | | 164; 22 |

That is 18,000 seconds of cores, and in the script's order 615 s on 32. Installing and compiling add 26 s when Go's cache has the dependencies.
On two cores the sum is about 85 minutes, if the lanes that need only CPU take twice their time on four.

## What each change gained by itself

| change | before | after |
| --- | --- | --- |
| Lanes side by side | 3,541 s, the lanes' times in a row | 888 s on 22 cores |
| `internal/node` in halves. It runs four tests at once, on any number of cores | 480 s, and 486 s with `-race` | 256 s and 265 s |
| No race detector for `lab/sim/world`, whose tests have one goroutine each | 527 s, and 483 s of CPU | none. The seeds of `lab/sim` still run worlds side by side under it |
| `t.Parallel` in 290 more tests of worlds | 291 s in a full lane of four cores | 307 s there, so nothing. Alone, the package now keeps 4.6 of six cores busy |
| Compiling before the lanes start | not measured: each lane would compile the same packages | 22 s on 22 cores |
| One binary for each package's known issues | 94 links of 1.3 to 4.5 s of CPU | about ten |
| No lane passes another | both lanes of eight cores were passed by all others, and ran alone for the last 150 s | not measured; it is in the computed 615 s |

The script also gained checks: the README's own command, and linters for the files behind build tags, for macOS and Windows, and for the other modules.

## What was not worth doing

- **A recorded seed for each planted bug.** The 58 bugs take 14 s each, with the build, and most are caught in the first twentieth of their seeds. Any change to the core would outdate the records.
- **Offences in parallel.** They are floods, and would starve each other's bystanders. One by one they are not the longest lane.

## Wrong guesses

- **That lanes on separate cores share nothing.** Each run of the gateway's tests rebuilt the TypeScript library in place, under the others' feet. That build now writes nothing while it is current. One known issue pinned itself to cores 0 to 15, whoever had them.
- **That four cores are enough for any test.** Under the race detector the jam's 50,000 callers came within 1.4 times their limit on four, in six runs that all passed. On ten, the nearest in two runs was 1.9 times. That lane now has 16.
- **That a small machine is only slower.** On two cores, under the race detector, the floods failed two runs of two and the jam two of three: the test's own process falls behind.
  The faults failed their one run. A call had waited 0.83 s with nothing in its way, and the cause has not been traced.
  With two packages at once on those cores, four other tests lost a lease or timed out, and with one at a time none did. Other work disturbed the first of those runs, so it proves little.
  Each package now gets two cores. Under four cores, the race detector is left out for `internal/node`, the floods and the faults, and the script says so.

## Four groups

At f9e8262d, seven tests with real leases failed on a host that was short of CPU. That host took 14% from eight busy cores, and 32% from all 32. So the simulations held up the other lanes, though they shared no core.
They now run first, and the floods and faults run last. `clusters -race` runs by itself, since two of its tests failed beside the other lanes. Every lane has at least the cores that it had. Four of the seven failures were also traced to bugs, which are fixed.

## The disk

A run at ba6fb30a filled its disk, and 30 tests failed for want of space. From cold caches that run writes 9 GB of builds, 1.4 GB of modules and up to 3 GB of the tests' own files.
Over half of the builds are the linters' and the planted bugs', which no later lane uses. A whole run now has a cache of its own, and empties it after the first group. It also leaves out debug information, which is 22% of a build.
Each step prints the free space. The same cold run showed that the TPC-C test failed unless go-tpc's modules had been downloaded before.

With that, a whole run from cold build caches at 6774b9d9 took 6.5 GB at its peak. Three older tests of `clustertest` failed in it, once each. None could be made to fail again, in 7 to 31 runs on crowded cores.

- `TestALostLockIsReportedUnderEveryLease` and `TestALostOwnerAbortsOnlyThoseThatHeldLocksThere` failed in the README's lane. Both would if their process stood still: a waiter that is not heard gets its edges reported, and a client does not count its own pause against a shard.
  That is a guess from the code. Emptying the cache had left that lane 200 s of CPU in compiling and vetting, just while they ran. That work now comes before the lanes.
- `TestCallersThatWaitForLocksAreNoOverload` had calls refused under the race detector, beside seven other packages. It took 30 s, and alone it takes 13 to 21, as at ba6fb30a. A burst that goes on growing for 11 s counts as a surge, which may be why.
  `clustertest` now has lanes of its own. That is isolation, and no fix.
