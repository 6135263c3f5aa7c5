# Some old folders name too few keepers, and start alone

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** One old folder of three started alone, lost a setting and lowered fences. It had been copied while the cluster had two nodes. So did copies of three folders of seven, made after an earlier release had stopped its nodes in turn.

**Cause.** A cluster of two leaves its second node out of the record, though it could be listed as absent. Earlier releases dropped each stopping keeper without a trace.

**Attempts.** None yet. [The proof for keepers that came later](copies-do-not-wait-for-a-keeper-that-had-left.md) does not reach the first case, as a second model found. It probably reaches the second.

**Test.** None yet.
