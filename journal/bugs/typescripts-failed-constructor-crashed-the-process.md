# A TypeScript `Client` whose constructor had failed crashed the process later

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the system as a new user would.

**How it showed.** `new Client([])` threw, and the program caught that. 100 ms later the process ended with a `TypeError`.

**Cause.** The timer for KeepAlives was started by a field's initializer, before the constructor checked anything. It then ran on half an object, which nobody could close.

**Fix.** The timer starts last, and the connections that were made before a failure are closed.

**Cost.** None.

**Test.** `TestATypeScriptConstructorThatFailsLeavesNoTimer` in `internal/node/gateway/typescript_test.go`.
