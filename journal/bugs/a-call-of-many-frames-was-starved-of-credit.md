# A call of many frames was starved of credit

Ids: none (found later). State: fixed.

**Found by** the simulator, in one of about 500,000 seeds.

**How it showed.** A far client had credit for one request. One of its calls sent a frame every 0.8 s, and its cycle stood for 6 s.

**Cause.** A holder's request leaves without credit once it has waited for a second. But the client looked only at the front of the line, and a request goes to the back after each frame. There it stood behind younger ones.

**Fix.** The client looks through the first slice of the line.

**Cost.** That is up to one slice for each tick, while a link lacks credit.

**Test.** `TestACallOfManyFramesIsNotStarvedOfCredit` in `lab/sim/world`.
