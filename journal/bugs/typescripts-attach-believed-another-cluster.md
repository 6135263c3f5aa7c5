# TypeScript's attach believed another cluster

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code.

**How it showed.** A client with the option `cluster` got `notFound` from a node of another. A recovery takes that to mean that the work is finished.

**Cause.** The option was checked only against grants, and an attach has none.

**Fix.** The request names the cluster that it is for, and any other refuses it. A check of the answer would come after the transaction had been taken.

**Cost.** One more field in the public API.

**Test.** "a grant has the id of its cluster" in `client.test.ts`.
