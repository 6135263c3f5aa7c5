import { setTimeout as sleep } from 'node:timers/promises';
import { Connection, Moved, patienceMs } from './connection.js';
import { RowlockError } from './errors.js';
import { Txn } from './txn.js';
import { int32 } from './values.js';
/**
 * From `run`, if the work had returned but `release` failed. The work may have committed, so do not repeat it, and do not report it as failed.
 * It is no RowlockError, so a `run` around it does not repeat it either.
 */
export class ReleaseError extends Error {
    result;
    name = 'ReleaseError';
    /** Whether the transaction is known to have lost locks before its release. */
    aborted;
    constructor(result, cause) {
        super(`the work has returned, so do not repeat it, but its release has failed: ${cause}`, { cause });
        this.result = result;
        this.aborted = cause instanceof RowlockError && (cause.kind === 'aborted' || cause.kind === 'deadlock');
    }
}
const defaultLeaseMs = 1500;
const keepAliveEveryMs = 100;
const maxKeepAlive = 10_000; // transactions in one request
// To renew more transactions than this takes real time, at both ends. If a round of KeepAlives did not wait for the last, they
// could pile up until none was answered in time. It does not wait longer than a cut of a second leaves of the default lease.
const crowd = 1000;
const crowdPatienceMs = 350;
const releasePatienceMs = 250; // a failed attempt waits this long for its release, which then goes on in the background
/** A client of one cluster. One is enough for a process. */
export class Client {
    #connections = [];
    #replaced = new Set(); // they take no new transactions, and stay for those that they have
    #open = new Set();
    #cutOffSince = new Map(); // of nodes that say so
    #rounds = new Map(); // the latest KeepAlives
    #timer;
    #cluster;
    #current;
    #closed = false;
    /** Each address is the host:port of a node's HTTP port. New transactions begin at the first, and at the next once that is away, or cut off from the cluster. */
    constructor(addresses, { credentials, cluster } = {}) {
        if (addresses.length === 0)
            throw new RowlockError('invalid', 'a client needs the address of a node');
        try {
            for (const address of addresses)
                this.#connections.push(new Connection(address, credentials));
        }
        catch (err) {
            this.#connections.forEach((connection) => connection.close());
            throw err;
        }
        this.#current = this.#connections[0];
        this.#cluster = cluster;
        this.#timer = setInterval(() => this.#keepAlive(), keepAliveEveryMs).unref(); // last, since nobody can close a client whose constructor throws
    }
    /**
     * Calls work in a new transaction, and releases that whatever happens. If work throws a retryable RowlockError, run backs off
     * and calls it again, until options.signal aborts. After a yield it first waits, holding nothing, until the obstacle has gone.
     *
     * Once work has returned it may have committed, so it is never called again, and the signal no longer counts: see ReleaseError.
     */
    async run(work, options = {}) {
        let { retryOf } = options;
        for (let limitMs = 0, yielded = false;;) {
            let txn;
            let result;
            try {
                txn = await this.begin({ ...options, mayYield: options.mayYield ?? true, retryOf });
                if (yielded)
                    await txn.lock(0, 'EXCLUSIVE', []); // a call for no keys only waits
                result = await work(txn);
            }
            catch (thrown) {
                const err = lossBehind(thrown, txn);
                await Promise.race([txn?.release().catch(() => { }), sleep(releasePatienceMs, undefined, { ref: false })]);
                if (!(err instanceof RowlockError && err.retryable))
                    throw err;
                if (txn?.lackOfRoom)
                    throw new RowlockError('limit', txn.lackOfRoom);
                options.signal?.throwIfAborted(); // its reason may be retryable itself, and then no attempt would wait for anything
                retryOf = txn ?? retryOf;
                if (!(yielded = err.kind === 'yield')) {
                    limitMs = backOff(limitMs, err, txn?.waitedMs ?? 0);
                    await sleep(Math.random() * limitMs, undefined, { signal: options.signal }).catch(() => { });
                }
                continue;
            }
            await txn.release().catch((cause) => Promise.reject(new ReleaseError(result, cause)));
            return result;
        }
    }
    /** Starts a transaction, which is kept alive until it is released. It fails with `unavailable` if no node answers. */
    async begin({ retryOf, signal, leaseMs = defaultLeaseMs, lockTimeoutMs = 0, priority = 0, ...request } = {}) {
        const numbers = {
            leaseMs: int32('leaseMs', Math.ceil(leaseMs)),
            lockTimeoutMs: lockTimeoutMs === Infinity ? 0 : int32('lockTimeoutMs', Math.ceil(lockTimeoutMs)),
            priority: int32('priority', priority, -(2 ** 31)),
        };
        let lastResort; // one that answers, though it is cut off from the cluster
        for (let left = this.#connections.length, moved = false;;) {
            if (this.#closed)
                throw closed();
            const connection = left > 0 ? this.#current : lastResort, sent = performance.now();
            try {
                const earlier = retryOf?.connection === connection ? retryOf.handle : undefined; // another node has never heard of it
                const limits = { signals: [signal], impatient: true, movable: true };
                const begun = await connection.call('Begin', { ...request, ...numbers, retryOf: earlier, acknowledges: true }, limits);
                if (this.#closed)
                    throw closed();
                if (!connection.adopts(begun)) {
                    connection.disown(begun);
                    this.#replace(connection);
                    throw new Moved();
                }
                const txn = new Txn(connection, begun, leaseMs || defaultLeaseMs, numbers.lockTimeoutMs, performance.now() - sent, () => this.#hasOpenAt(connection), signal, this.#cluster);
                this.#open.add(txn);
                if (!begun.cutOff)
                    this.#cutOffSince.delete(connection);
                txn.hasAlternative = this.#connections.length > 1; // also at the last resort, since the others may be back soon
                if (!(begun.cutOff && txn.hasAlternative && left > 0))
                    return txn;
                txn.release().catch(() => { });
                lastResort ??= connection;
            }
            catch (err) {
                if (!(err instanceof RowlockError) || err.kind !== 'unavailable' || err === signal?.reason)
                    throw err;
                if (err instanceof Moved && !moved) {
                    moved = true;
                    continue;
                }
                if (!this.#hasOpenAt(connection))
                    connection.startAfresh(sent); // otherwise KeepAlives see to that
                if (left <= (lastResort ? 0 : 1)) {
                    this.#leave(connection);
                    throw err;
                }
            }
            this.#leave(connection);
            left--;
        }
    }
    #hasOpenAt(connection) {
        for (const txn of this.#open)
            if (txn.connection === connection && !txn.settled)
                return true;
        return false;
    }
    // Its address leads to other nodes now. New transactions can begin there, while the old ones go on looking for their own.
    #replace(connection) {
        const i = this.#connections.indexOf(connection);
        if (i < 0 || this.#closed)
            return;
        this.#connections[i] = connection.another();
        this.#replaced.add(connection);
        if (this.#current === connection)
            this.#current = this.#connections[i];
    }
    /** Ends the transactions that are still open, and closes the connections. They lose their locks, so their own `release` rejects. */
    async close() {
        this.#closed = true;
        await Promise.allSettled([...this.#open].map((txn) => txn.takeAway(closed())));
        clearInterval(this.#timer); // only now, since it is KeepAlives that take those releases off a silent channel
        [...this.#connections, ...this.#replaced].forEach((connection) => connection.close());
    }
    #leave(away) {
        if (this.#current === away)
            this.#current = this.#connections[(this.#connections.indexOf(away) + 1) % this.#connections.length];
    }
    // One request to each node renews all its transactions, those that wait included.
    #keepAlive() {
        for (const txn of this.#open)
            if (txn.settled)
                this.#open.delete(txn);
        for (const connection of this.#replaced) {
            if (!connection.unused || this.#hasOpenAt(connection))
                continue;
            connection.close();
            [this.#replaced, this.#rounds, this.#cutOffSince].forEach((all) => all.delete(connection));
        }
        for (const connection of [...this.#connections, ...this.#replaced]) {
            const txns = [...this.#open].filter((txn) => txn.connection === connection);
            const last = this.#rounds.get(connection);
            if (txns.length > crowd && last?.out && performance.now() - last.sent < crowdPatienceMs)
                continue;
            const round = { sent: performance.now(), out: 0 };
            this.#rounds.set(connection, round);
            for (let i = 0; i < txns.length; i += maxKeepAlive) {
                round.out++;
                void this.#renew(connection, txns.slice(i, i + maxKeepAlive)).finally(() => round.out--);
            }
        }
    }
    async #renew(connection, txns) {
        const sent = performance.now();
        try {
            const ended = txns.filter((txn) => txn.unacknowledged);
            const { renewals, cutOff } = await connection.keepAlive({ txns: txns.map((txn) => txn.handle), acknowledged: ended.map((txn) => txn.handle) });
            ended.forEach((txn) => txn.acknowledged());
            txns.forEach((txn, i) => txn.renewed(sent, renewals[i]));
            if (!cutOff)
                this.#cutOffSince.delete(connection);
            else if (!this.#cutOffSince.has(connection))
                this.#cutOffSince.set(connection, sent);
            else if (sent - this.#cutOffSince.get(connection) > patienceMs)
                txns.forEach((txn) => txn.stranded());
        }
        catch (err) {
            if (!(err instanceof Moved))
                this.#leave(connection);
            if (connection.lost)
                this.#replace(connection);
            txns.forEach((txn) => txn.unanswered());
        }
    }
}
const closed = () => new RowlockError('invalid', 'the client has been closed');
// Node's own functions wrap the reason of a signal in an AbortError, so work that was stopped by txn.signal throws that.
function lossBehind(thrown, txn) {
    return thrown instanceof Error && !(thrown instanceof ReleaseError) && txn?.signal.aborted && thrown.cause === txn.signal.reason ? thrown.cause : thrown;
}
// Returns the longest that the next attempt should wait, as the Go client does. A victim that had to queue for its locks
// is likely one of a crowd, which only backing off can thin. After an outage the pause stays short, to notice soon that it is over.
function backOff(lastMs, err, waitedMs) {
    const doubled = Math.max(2 * lastMs, 1);
    return err.kind === 'deadlock' ? Math.min(Math.max(doubled, 32 * (waitedMs - 5)), 2000) : Math.min(doubled, 200);
}
