import type { Wait } from './values.js';
/**
 * - `deadlock`: the transaction is a victim, and keeps its locks for under a second to undo its work.
 * - `aborted`: it has lost its locks, or is about to, and must not commit.
 * - `unavailable`: a shard or the node cannot be reached now.
 * - `yield`: it holds others up while it waits for something long, and should let go.
 * - `conflict`, `timeout`, `limit`, `invalid`: the call changed nothing, and the transaction lives on.
 */
export type Kind = 'deadlock' | 'aborted' | 'unavailable' | 'yield' | 'conflict' | 'timeout' | 'limit' | 'invalid';
export declare class RowlockError extends Error {
    readonly kind: Kind;
    name: string;
    /** Of a deadlock: its first 8 waits, beginning with the victim's. */
    cycle?: Wait[];
    /** Of a yield: what the call waited for. */
    stuck?: Wait;
    /** Of a yield: another transaction's wait for a lock of this one. */
    heldUp?: Wait;
    constructor(kind: Kind, message: string);
    /** Whether to release the transaction and begin again, as `run` does. */
    get retryable(): boolean;
}
