# pgfence could not read several ids of an enum, or of uint8

Ids: none (found later). State: fixed.

**Found by** a model-run check of b8a2a260.

**How it showed.** One id worked. Several gave `cannot find encode plan` for a named string type, and `malformed array literal` for `uint8`.

**Cause.** pgx encoded the whole slice. It knows no array of an enum, and takes a `[]uint8` for a `bytea`.

**Fix.** Each id is encoded as a single one is, and the texts are put into an array.

**Test.** `TestKeysOfAnyTypeWork` in `pgfence`, whose scenes for both failed before.
