import type { ChannelCredentials } from '@grpc/grpc-js';
import { Txn } from './txn.js';
export interface ClientOptions {
    /**
     * For a cluster with TLS: `grpc.credentials.createSsl(ca, key, certificate)`.
     * TLS keeps strangers out, and is off by default because it needs certificates (journal/trust-model.md). Its cost here was not
     * measured.
     */
    credentials?: ChannelCredentials;
    /**
     * The cluster's name, or its whole id as `rowlock status` shows it. A grant of another cluster ends its transaction with `invalid`.
     * It is off by default because only the caller knows it. Give it wherever more than one cluster can be reached
     * (journal/pinning-the-cluster.md).
     */
    cluster?: string;
}
export interface TxnOptions {
    /** A name for people, in deadlocks and operators' tools. */
    label?: string;
    /** A deadlock's victim has the lowest priority, then has locked the fewest keys, then is the youngest. */
    priority?: number;
    /** How long its locks are kept while this process is silent: 1,500 by default. A blocked event loop is silent. */
    leaseMs?: number;
    /**
     * How long each call for locks may take before it fails with `timeout`. If its node has not answered two seconds and a round
     * trip later, it is withdrawn as by a `signal`, and fails with `unavailable`. A wait behind a savepoint or rollback is counted apart.
     * There is no limit by default, since deadlocks are broken without one. Set it for work that had better fail than be late. Its
     * gain was not measured, and it has no journal entry.
     */
    lockTimeoutMs?: number;
    /**
     * Whether its calls may fail with `yield`. It is on under `run`, and off under `begin`.
     * Without yields, 9,214 bystanders of one settlement timed out in 25 s (journal/yielding.md). Under `begin` the caller must retry
     * by itself, so turn it on there if yours does.
     */
    mayYield?: boolean;
    /** An earlier attempt at the same work, whose age it keeps. `run` sets this itself. */
    retryOf?: Txn;
    /** Withdraws all its calls, and ends the retries of `run`. */
    signal?: AbortSignal;
}
/**
 * From `run`, if the work had returned but `release` failed. The work may have committed, so do not repeat it, and do not report it as failed.
 * It is no RowlockError, so a `run` around it does not repeat it either.
 */
export declare class ReleaseError<T = unknown> extends Error {
    readonly result: T;
    name: string;
    /** Whether the transaction is known to have lost locks before its release. */
    readonly aborted: boolean;
    constructor(result: T, cause: unknown);
}
/** A client of one cluster. One is enough for a process. */
export declare class Client {
    #private;
    /** Each address is the host:port of a node's HTTP port. New transactions begin at the first, and at the next once that is away, or cut off from the cluster. */
    constructor(addresses: string[], { credentials, cluster }?: ClientOptions);
    /**
     * Calls work in a new transaction, and releases that whatever happens. If work throws a retryable RowlockError, run backs off
     * and calls it again, until options.signal aborts. After a yield it first waits, holding nothing, until the obstacle has gone.
     *
     * Once work has returned it may have committed, so it is never called again, and the signal no longer counts: see ReleaseError.
     */
    run<T>(work: (txn: Txn) => Promise<T>, options?: TxnOptions): Promise<T>;
    /** Starts a transaction, which is kept alive until it is released. It fails with `unavailable` if no node answers. */
    begin({ retryOf, signal, leaseMs, lockTimeoutMs, priority, ...request }?: TxnOptions): Promise<Txn>;
    /** Ends the transactions that are still open, and closes the connections. They lose their locks, so their own `release` rejects. */
    close(): Promise<void>;
}
