import { type Grant, type Key, type Mode, type Table } from './values.js';
export interface CallOptions {
    /** Withdraws the call, and the transaction lives on. If the grant won the race, it goes with `release`. */
    signal?: AbortSignal;
}
export interface LockOptions extends CallOptions {
    /** Fail with `conflict` instead of waiting, as NOWAIT does. */
    noWait?: boolean;
}
/** A moment in a transaction that it can roll back to, any number of times. */
export interface Savepoint {
}
/** A transaction. Several of its calls may wait at once. It must be released. */
export declare class Txn {
    #private;
    private readonly leaseMs;
    private readonly lockTimeoutMs;
    private readonly roundTripMs;
    private readonly hasRenewals;
    private readonly whole?;
    private readonly cluster?;
    /** The name that it goes by in deadlocks and operators' tools. */
    readonly id: string;
    /** Aborts when the transaction is known to have lost its locks, or is released. Pass it to work that should then stop. */
    get signal(): AbortSignal;
    /**
     * Whether nobody else can have been granted any of its locks at this instant. It reads the clock, so it is right at once
     * after a pause. If it is false and `signal` has not aborted, the transaction is in doubt: `validate` waits for the answer.
     */
    get trusted(): boolean;
    /** The instant of `performance.now()` before which nobody else can be granted its locks, unless it lets them go itself. */
    get trustedUntil(): number;
    /** Waits until it can have all the keys. One call takes about 100,000 integer keys at most. */
    lock(table: Table, mode: Mode, keys: Key[], { noWait, signal }?: LockOptions): Promise<Grant>;
    /** Is `lock` for keys of several tables, or in several modes, with a grant for each request. It is granted whole or not at all. */
    lockAll(requests: {
        table: Table;
        mode: Mode;
        keys: Key[];
    }[], { signal }?: CallOptions): Promise<Grant[]>;
    /** Locks every key that a table has or could have. On a sharded table it brings no fence: also lock the keys that you write. */
    lockTable(table: Table, mode: Mode, { signal }?: CallOptions): Promise<Grant>;
    /** Locks every key from lo to hi, both included. Sharded tables take no ranges. */
    lockRange(table: number | bigint, mode: Mode, lo: Key, hi: Key, { signal }?: CallOptions): Promise<Grant>;
    /** Locks the first keys that it can have without waiting, at most limit of them, as SKIP LOCKED does. The limit may be Infinity. */
    lockAvailable(table: Table, mode: Mode, limit: number, keys: Key[], { signal }?: CallOptions): Promise<Grant & {
        keys: Key[];
    }>;
    /**
     * Marks the present: calls that were made before it are never rolled back to it, and later ones are. The node knows only the
     * order in which requests reach it, so this waits for earlier calls for locks to return, and later ones wait for this.
     * A later `noWait` or `lockAvailable` must not wait for another transaction, so it is `invalid` while such an earlier call might.
     */
    savepoint(): Promise<Savepoint>;
    /** Frees the locks and upgrades that came after the savepoint. A coarsened range stays. */
    rollbackTo(savepoint: Savepoint): Promise<void>;
    /** Is `rollbackTo` for just these keys, as READ COMMITTED needs for rows that did not match. No call for locks in the table may be out. */
    unlock(since: Savepoint, table: Table, keys: Key[]): Promise<void>;
    /** The gate before a commit: it resolves only if every lock has been held without a break. */
    validate({ signal }?: CallOptions): Promise<void>;
    /**
     * Ends the transaction. Once it has resolved, nothing of the transaction blocks anyone. It rejects if a lock had been lost,
     * or if the node has not said within 3 s; releasing then goes on in the background. Calling it again is harmless.
     */
    release(): Promise<void>;
}
