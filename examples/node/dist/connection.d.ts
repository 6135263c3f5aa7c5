import grpc from '@grpc/grpc-js';
import { RowlockError } from './errors.js';
import { type Message } from './values.js';
/** A node that has not answered a request that never waits for locks after this long is taken to be away. */
export declare const patienceMs = 1500;
export interface Limits {
    signals?: (AbortSignal | undefined)[];
    impatient?: boolean;
    /** It fails with Moved as soon as its channel has been replaced. That is for requests that can be repeated at no cost. */
    movable?: boolean;
    /** It looks for its node behind a balancer for no longer than this, unless that is 0. */
    timeoutMs?: number;
}
/** The outcome of a request is unknown, because its channel has been replaced. That says nothing against the node. */
export declare class Moved extends RowlockError {
    constructor();
}
/** Whether a request's failure suggests that its node is away. */
export declare const mayBeAway: (err: unknown) => boolean;
/**
 * Bounds the repeats of Release that are out at one node. At a dead one each fails at once, so thousands would take the whole
 * event loop. While they fail, few are out, and each keeps its place for a pause. Any answer of the node makes room for many.
 */
declare class Repeats {
    #private;
    /** Resolves to false if the attempt has become needless while it waited, and was not made. */
    inTurn(attempt: () => Promise<void>, needless: () => boolean): Promise<boolean>;
    answered(): void;
}
/**
 * The way to one node. After a cut, TCP can take longer than a lease to retransmit, and a firewall that has lost a connection
 * drops it for ever. But a new one gets through at once. So when the channel is silent:
 *
 * 1. Each KeepAlive also tries a new channel. The first that reaches the same node takes all later requests.
 * 2. Movable requests that were out are repeated there by their callers, unless the old channel brings answers after all.
 * 3. Calls for locks stay, since a repeat could take more than it reports. They fail if their channel stays silent.
 *
 * Behind a balancer, any new connection of TCP may lead to another node. Answers name their node, so a request that has gone
 * astray is repeated on new channels until one leads to the right node. That node may be dead, so the request soon fails with
 * `unavailable`, as it would at the node's own address, and only KeepAlives go on looking.
 */
export declare class Connection {
    #private;
    readonly address: string;
    private readonly credentials;
    readonly repeats: {
        awaited: Repeats;
        background: Repeats;
    };
    constructor(address: string, credentials?: grpc.ChannelCredentials);
    /** Rejects with a RowlockError, or with the reason of a signal, which also withdraws the call. */
    call(method: string, request: Message, limits?: Limits): Promise<Message>;
    /** Reports whether an answer to Begin is from this connection's node. The first decides which that is. */
    adopts({ node }: Message): boolean;
    /** Gives up a transaction that has begun at another node. If this does not reach that node, its lease runs out there. */
    disown({ txn }: Message): void;
    /** Whether for long only other nodes have answered. Its own may be dead, or only out of reach. */
    get lost(): boolean;
    /** Whether it has had no request for long. One that is being repeated pauses only briefly. */
    get unused(): boolean;
    /** Returns a new connection to the same address, which may come to have another node. */
    another(): Connection;
    keepAlive(request: Message): Promise<Message>;
    /** Replaces a channel that has long left a request of that time unanswered. The new one may lead to another node, so no transaction may be open. */
    startAfresh(sent: number): void;
    /** Is startAfresh for a request that nobody waits for, and which must keep no process alive. It leaves a channel to its KeepAlives. */
    startAfreshIfReachable(sent: number, hasRenewals: () => boolean): Promise<void>;
    heardSince(sent: number): boolean;
    close(): void;
}
/** Is the promise, unless a signal aborts first. */
export declare function unless<T>(signals: (AbortSignal | undefined)[], promise: Promise<T>): Promise<T>;
export {};
