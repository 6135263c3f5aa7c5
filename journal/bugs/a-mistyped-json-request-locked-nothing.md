# A mistyped JSON request succeeded, and locked nothing or the wrong table

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** `Lock` with `key` for `keys`, or `Table` for `table`, and `LockRange` with `sharded`, all succeeded. A rival was granted the key that was meant, and the first caller's `Validate` passed.

**Cause.** The JSON codec of the library connect discards unknown fields.

**Fix.** The gateway has a codec that refuses them, and names the field. The stream, which never took JSON, now says so.
The first version also served the handler that refuses an `Unlock` unread. That skips the keys on purpose, and an existing test caught it.

**Cost.** A caller cannot send a later release's field to an older node in JSON.

**Test.** `TestAJSONRequestWithAFieldThatItsMessageLacksIsRefused` in `internal/node/gateway`.
