# Thin clients

- **Problem.** With 200 clients the night's p99 was 5 ms, where four have 1.1.
- **Options.** Fewer packets, fewer hand-offs, less garbage, and other rules for spinning.
- **Choice.** [`ReleaseLater`](release-later.md), [callers that lead](leading-callers.md), and packed keys that make no garbage.
- **Deciding number.** A short transaction's garbage falls from 730 bytes to 545, with its generator's.
- **Status.** The rules for spinning are being measured.
