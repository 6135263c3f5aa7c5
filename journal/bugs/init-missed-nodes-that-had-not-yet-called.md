# `rowlock init`, run straight after a start, founded a second cluster or left a backup out

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** An external etcd and the three seeds came back empty while three other nodes still served. A script started the seeds and ran `init` at once, which should have refused. It founded a second cluster, and a key was held twice, in three runs of four. In the same way it missed a backup in a node that it did not name, in five runs of eight, so a setting was lost and a fence repeated. With a pause of a few seconds before `init`, neither happened.

**Cause.** A node learns who has it as a seed only when that one greets it, and `init` went ahead as soon as the named nodes answered. Beside an external etcd, a node without a quorum greeted only one address in 1.2 s, drawn at random.

**Fix.** A node without a quorum calls its seeds every second. A node says in its answer to a greeting how much of its first 3 s is left. `init` waits that out, and then asks everyone again. `rowlock recover` has the same gap, by reading, and waits too. `rowlock up` starts every node itself, and does not wait.

**Cost.** `init` and `recover` take up to 3 s longer just after a node has started. Greetings have a new field, which 0.1.0 neither sends nor reads. A node that is paused or cut off for those 3 s is still out of reach, as the guarantees say.

**Test.** `TestInitStraightAfterAStartHearsOfTheNodesThatHaveItAsASeed` and `TestRecoverStraightAfterAStartHearsOfTheNodesThatHaveItAsASeed` in `internal/node/founding_test.go`.
