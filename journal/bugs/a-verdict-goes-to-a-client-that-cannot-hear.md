# A sweep gives its verdict to a client that cannot hear, and the others wait for its long lease

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Packets from the nodes to a client with a lease of 30 s were dropped, and 0.1 s later a cycle closed of which its transaction was the weaker member. Sweeps were running for other reasons. Nobody was told, and the other member waited while the cut lasted, in 6 of 10 scenes. A model-run check of the running system found it.

**Cause.** A sweep did without the victim's answer to its roll call if the victim's link had delivered anything lately (`attendance` in `owner/rollcall.go`). A client that cannot hear goes on sending. The verdict withdrew its call and was lost, so no edge was left when the client turned silent.

**Fix.** A client with a longer lease than the default must answer (`mayTellUnasked`). If it does not, it turns silent and is passed over. The default lease ends the wait in time by itself.

On an overloaded link it is still enough that the client's requests say that it has heard the owner in the last 0.2 s. To wait for the answer there too was tried, and took the slowest cycle of a simulated flood under long leases from 2.04 to 2.26 s. So a cut that begins in that moment, or while those requests queue, still loses the verdict. The README counts it with [a victim that fails while it is told](a-victim-that-fails-while-it-is-told-keeps-the-others-waiting.md).

**Cost.** If a sweep's victim has a longer lease and a round trip of over 0.2 s, its cycle takes that round trip and another sweep more.

**Test.** `TestASweepSendsNoVerdictToAMemberWithALongLeaseThatCannotHear` in `lab/sim/world/longlease_test.go`. `TestNoVerdictGoesToAMemberThatHasJustStoppedHearingOnAnOverloadedLink` in `overload_test.go` shows what is left.
