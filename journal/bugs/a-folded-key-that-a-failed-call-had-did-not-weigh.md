# A folded key did not weigh if a failed call had it in a weaker mode

Ids: none (found later). State: fixed.

**Found by** the simulator, in seeds 600035981, 610009867, 610136532, 610193210, 610237480 and 610276258 at de84848f.

**How it showed.** A transaction weighed one to three less than its keys, against rule 14.2. That could make it a victim in place of a lighter one.

**Cause.** A large call forgets its keys as they come, and leaves out of its weight those that are held already. [An earlier fix](keys-that-were-folded-beside-an-open-call-did-not-weigh.md) excepted those that an open call covers,
but not those that it has in a weaker mode. If that call failed, nothing counted them.

**Fix.** Only a key that a call below the floor holds is left out.

**Cost.** If both calls succeed the key counts twice, as it would if the range had come first (rule 14.3).

**Test.** `TestAFoldedKeyWeighsThoughAFailedCallHadItInAWeakerMode` in `lab/sim/world`. With the fix, the six seeds pass at de84848f.
