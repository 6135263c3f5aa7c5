# A node refused the lists in its file

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** No node started from the `node.yaml` of the operator's guide: `join takes a plain value`. So no node that was set up by the guide came back after an upgrade to de84848f.

**Cause.** d862dba8 refused a list for a setting of one value, and knew the others by their Go type. But `main` wraps each list's value, which hides that type. The test built its own flags without that wrapping, and no test gave the program itself a file with a list.

**Fix.** Both places know a list by the name of its type, through one function.

**Cost.** None.

**Test.** `TestTheProgramReadsListsFromItsFile`, and `TestAFlagBeatsTheEnvironmentWhichBeatsTheFile`, which now wraps its flags as `main` does. Both failed without the fix.
