# A far client's deafness was reported late

Ids: none (found later). State: fixed.

**Found by** the simulator, in seed 908185649 at d16f9a84.

**How it showed.** A member's client heard no replies, and its cycle stood for over 2 s with no other fault.

**Cause.** A client said that a reply was due only after 0.1 s and the time that its connection had taken to make, which was 0.3 s here. Its renewals counted as signs of life until then. Its lease was stretched to 1.85 s too, which leaves nothing to spare.

**Fix.** A far client says so with every request, and a near one after 0.1 s.

**Test.** `TestAFarClientThatHearsNothingIsSilentFromItsFirstUnansweredRequest` in `lab/sim/world`.
