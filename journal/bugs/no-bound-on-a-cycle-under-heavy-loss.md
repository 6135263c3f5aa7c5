# Under heavy packet loss a cycle can stand for over 2 s, and no protocol can prevent that

Ids: d14. State: a physical limit, which the contract states.

**Found by** the review of 01b90d7.

**How it showed.** With a tenth of all packets lost and a round trip of 30 ms, 177 of 11,200 simulated rings took over 2 s from their closing calls to the victim's error. The slowest took 3.2 s.

**Cause.** The closing call must reach an owner, and the verdict must reach the victim's client. TCP sends a lost packet again after 200 ms and doubles that each time, so four losses in a row stall a stream for 3 s. Detection itself was never the slow part: from the last call's arrival to the verdict's leaving took 1.3 s at most.

**Fix.** None is possible. Take a run in which every packet to and from one client is lost for 2 s, which has a chance above zero at any rate of loss. That client sees just the same whether its call is on a cycle or waits for a holder that is at work. If it aborts in both runs, it breaks rule 13 in one of them. If it aborts in neither, its verdict is late in the other. Only its lease ends the wait, and stalls that follow one another, each shorter than a lease, escape that. So the bound is 2 s plus the stalls of the links that the closing call, the probes and the verdict must cross. The misses can be made rarer: in the review's model, sending every frame on two connections left 2 of the 177. Dialling sooner made it eight times worse. Neither was built.

**Cost.** None.

**Test.** `TestARingIsBrokenInTimeThoughLinksStallOneAfterAnother` in `lab/sim/world/tangle_test.go` shows it for stalls. `BenchmarkRingsOnALossyNetwork` measures it under loss.

**In the third core.** `TestARingIsBrokenInTimeThoughLinksStallOneAfterAnother` passes, in 1.51 s, since a cycle is no longer followed from client to client. Longer stalls still have no bound, and no protocol can give one. Rule 12.5 states it.
