# Old folders started without a coordinator that had once been given up

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One of five coordinators was given up, and the other folders were copied. It returned, and saved a setting. After a power loss the copies started without it, and the setting was gone. Among three coordinators, `give-up` succeeded, and a start waited all the same.

**Cause.** `give-up` had begun to take a coordinator. That stays listed, and so stays given up, for as long as it is away.

**Fix.** It refuses a coordinator again. A copy still does not wait for [any other keeper that it has as given up](copies-do-not-wait-for-a-keeper-that-had-left.md).

**Cost.** A full start waits for a dead coordinator until that has been replaced.

**Test.** `TestOneOfThreeKeepersIsReplacedOnlyOnceItIsGivenUp` in `internal/node`.
