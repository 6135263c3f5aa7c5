import type { Blocked, Wait } from './values.js';

/**
 * - `deadlock`: the transaction is a victim, and keeps its locks for at most 0.8 s to undo its work.
 * - `aborted`: it has lost its locks, or is about to, and must not commit.
 * - `unavailable`: a shard or the node cannot be reached now.
 * - `yield`: it holds others up while it waits for something long, and should let go.
 * - `conflict`, `timeout`, `limit`, `invalid`: the call changed nothing, and the transaction lives on.
 * - `notFound`: `attach` knows no such name.
 */
export type Kind = 'deadlock' | 'aborted' | 'unavailable' | 'yield' | 'conflict' | 'timeout' | 'limit' | 'invalid' | 'notFound';

export class RowlockError extends Error {
  override name = 'RowlockError';
  /** Of a deadlock: its first 8 waits, beginning with the victim's. */
  cycle?: Wait[];
  /** Of a yield: what the call waited for. */
  stuck?: Wait;
  /** Of a yield: another transaction's wait for a lock of this one. */
  heldUp?: Wait;
  /** Of a conflict or a timeout: who was in the way. */
  blocked?: Blocked;

  constructor(readonly kind: Kind, message: string) {
    super(message);
  }

  /** Whether to release the transaction and begin again, as `run` does. */
  get retryable(): boolean {
    return ['deadlock', 'aborted', 'unavailable', 'yield'].includes(this.kind);
  }
}
