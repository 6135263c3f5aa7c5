import { setMaxListeners } from 'node:events';
import { setImmediate, setTimeout as sleep } from 'node:timers/promises';
import { mayBeAway, Moved, patienceMs, unless } from './connection.js';
import { RowlockError } from './errors.js';
import { grantFrom, int32, keyFrom, keyTo, tableTo } from './values.js';
// A rollback is given up once it has failed between so many answers of its node, which takes 3 s or more.
const maxRebuffs = 30;
const noRoom = 'this node has no more room'; // in the node's answer to one that might fit later
// A node's `timeout` may be this late, beyond a round trip, before its call is given up. TCP is by then over a cut of a second.
const timeoutGraceMs = 2000;
/** A transaction. Several of its calls may wait at once. It must be released. */
export class Txn {
    connection;
    leaseMs;
    lockTimeoutMs;
    roundTripMs;
    hasRenewals;
    whole;
    cluster;
    /** The name that it goes by in deadlocks and operators' tools. */
    id;
    /** @internal How long its granted calls stood in queues. */
    waitedMs = 0;
    /** @internal Whether another node might serve it, should its own be cut off. */
    hasAlternative = false;
    /** @internal What its node said, if it ended because that had no room for its unlock. Another attempt would need as much. */
    lackOfRoom;
    #handle; // a secret, so no log of this object shows it
    #ended = new AbortController();
    #hungUp = new AbortController(); // ends its calls, which a node that is silent never would
    #knows = 'no'; // that the node has ended it; a victim's time to undo begins once the node sees that
    #calls = 0; // under way
    #locking = new Map();
    #cancelled; // tables in which a call has returned before the node had done with it
    #savepoints = Promise.resolve(); // settles with the latest
    #refusals = 0; // of rollbacks. Each makes the next request a new attempt.
    #granted = false; // any lock
    #trustedUntil = 0;
    #heardAt = performance.now();
    #rollbacks = Promise.resolve(0); // the number of the latest, once the node has done it
    #released;
    #takenAway; // why its locks were released before its caller asked
    #releasing = false; // its caller waits for the answer, so its lease must last
    /** @internal */
    constructor(
    /** @internal */ connection, begun, leaseMs, lockTimeoutMs, roundTripMs, // as long as its Begin took
    hasRenewals, // whether its connection carries KeepAlives, for any transaction
    whole, cluster) {
        this.connection = connection;
        this.leaseMs = leaseMs;
        this.lockTimeoutMs = lockTimeoutMs;
        this.roundTripMs = roundTripMs;
        this.hasRenewals = hasRenewals;
        this.whole = whole;
        this.cluster = cluster;
        this.#handle = begun.txn;
        this.id = begun.id;
        setMaxListeners(0, this.#hungUp.signal);
    }
    /** Aborts when the transaction is known to have lost its locks, or is released. Pass it to work that should then stop. */
    get signal() {
        return this.#ended.signal;
    }
    /**
     * Whether nobody else can have been granted any of its locks at this instant. It reads the clock, so it is right at once
     * after a pause. If it is false and `signal` has not aborted, the transaction is in doubt: `validate` waits for the answer.
     */
    get trusted() {
        return !this.signal.aborted && performance.now() < this.#trustedUntil;
    }
    /** The instant of `performance.now()` before which nobody else can be granted its locks, unless it lets them go itself. */
    get trustedUntil() {
        return this.#trustedUntil;
    }
    /** Waits until it can have all the keys. One call takes about 100,000 integer keys at most. */
    async lock(table, mode, keys, { noWait, signal } = {}) {
        const request = { ...tableTo(table), mode, keys: keys.map(keyTo), noWait };
        return grantFrom((await this.#callForLocks('Lock', request, signal)).grant, request.keys.length);
    }
    /** Is `lock` for keys of several tables, or in several modes, with a grant for each request. It is granted whole or not at all. */
    async lockAll(requests, { signal } = {}) {
        const asked = requests.map(({ table, mode, keys }) => ({ ...tableTo(table), mode, keys: keys.map(keyTo) }));
        const { grants } = await this.#callForLocks('LockAll', { requests: asked }, signal);
        return asked.map(({ keys }, i) => grantFrom(grants[i], keys.length));
    }
    /** Locks every key that a table has or could have. On a sharded table it brings no fence: also lock the keys that you write. */
    async lockTable(table, mode, { signal } = {}) {
        return grantFrom((await this.#callForLocks('LockTable', { ...tableTo(table), mode }, signal)).grant, 0);
    }
    /** Locks every key from lo to hi, both included. Sharded tables take no ranges. */
    async lockRange(table, mode, lo, hi, { signal } = {}) {
        if (typeof table === 'object')
            throw new RowlockError('invalid', 'a sharded table takes no ranges');
        return grantFrom((await this.#callForLocks('LockRange', { ...tableTo(table), mode, lo: keyTo(lo), hi: keyTo(hi) }, signal)).grant, 0);
    }
    /** Locks the first keys that it can have without waiting, at most limit of them, as SKIP LOCKED does. The limit may be Infinity. */
    async lockAvailable(table, mode, limit, keys, { signal } = {}) {
        limit = int32('the limit', Math.floor(Math.min(limit, 2 ** 31 - 1))); // that is more keys than a request can have
        const reply = await this.#callForLocks('LockAvailable', { ...tableTo(table), mode, limit, keys: keys.map(keyTo) }, signal);
        return { ...grantFrom(reply.grant, reply.keys.length), keys: reply.keys.map(keyFrom) };
    }
    /**
     * Marks the present: calls that were made before it are never rolled back to it, and later ones are. The node knows only the
     * order in which requests reach it, so this waits for earlier calls for locks to return, and later ones wait for this.
     * A later `noWait` or `lockAvailable` must not wait for another transaction, so it is `invalid` while such an earlier call might.
     */
    async savepoint() {
        this.#locking.forEach((call) => (call.holdsUpSavepoint = call.mayWait));
        const marked = Promise.allSettled([this.#savepoints, this.#rollbacks, ...this.#locking.keys()]).then(() => this.#ask('Savepoint'));
        this.#savepoints = marked.catch(() => { });
        return { txn: this, number: (await marked).savepoint };
    }
    /** Frees the locks and upgrades that came after the savepoint. A coarsened range stays. */
    rollbackTo(savepoint) {
        return this.#free('RollbackTo', savepoint, {});
    }
    /** Is `rollbackTo` for just these keys, as READ COMMITTED needs for rows that did not match. No call for locks in the table may be out. */
    async unlock(since, table, keys) {
        const request = { ...tableTo(table), keys: keys.map(keyTo) }, name = nameOf(request);
        this.signal.throwIfAborted();
        if ([...this.#locking.values()].some(({ tables }) => tables.includes(name))) {
            throw new RowlockError('invalid', `unlock must wait until the transaction's calls on table ${name} have returned`);
        }
        await this.#free('Unlock', since, request);
    }
    /** The gate before a commit: it resolves only if every lock has been held without a break. */
    async validate({ signal } = {}) {
        await this.#ask('Validate', signal);
    }
    /**
     * Ends the transaction. Once it has resolved, nothing of the transaction blocks anyone. It rejects if a lock had been lost,
     * or if the node has not said within 3 s; releasing then goes on in the background. Calling it again is harmless.
     */
    release() {
        return this.#takenAway ? this.#releaseOnce().then(() => Promise.reject(this.#takenAway)) : this.#releaseOnce();
    }
    /** @internal Releases it unasked, as for a client that closes. Its caller may still be at work, and must not be told that its locks lasted. */
    takeAway(why) {
        if (!this.#released)
            this.#takenAway = new RowlockError('aborted', why.message);
        this.hangUp(why);
        return this.#releaseOnce();
    }
    #releaseOnce() {
        this.#ended.abort(new RowlockError('invalid', 'the transaction has been released'));
        this.#knows = 'acknowledged';
        return (this.#released ??= this.#release().finally(() => (this.#releasing = false)));
    }
    // A node that is only cut off keeps the locks for the whole lease, so it is worth asking for that long. But nobody waits for
    // that: if the node is dead, no answer will come. Closing the connection ends the attempts, and a process can exit between two rounds of them.
    #release() {
        this.#releasing = true;
        return new Promise((resolve, reject) => {
            let inBackground = false;
            const giveUp = () => {
                inBackground = true;
                reject(new RowlockError('unavailable', `node ${this.connection.address} has not confirmed the release`));
            };
            let asked = 0, failure; // of the last attempt
            const ask = (nodeIsBack = false) => {
                asked = performance.now();
                return inBackground && !nodeIsBack ? inNextRound(() => this.#askToRelease(true)) : this.#askToRelease(false);
            };
            const askInTurn = async () => {
                const awaited = !inBackground, repeats = this.connection.repeats[awaited ? 'awaited' : 'background'];
                const needless = () => this.#leaseIsOver || (awaited && inBackground); // the latter is repeated in the other queue
                if (!(await repeats.inTurn(() => ask(this.connection.heardSince(asked)), needless)))
                    throw failure;
            };
            // At a node that answers others, the failure was that of a backlog, and to wait for a turn would only make it later.
            const attempt = () => (mayBeAway(failure) && !this.connection.heardSince(asked) ? askInTurn() : ask());
            const timer = setTimeout(giveUp, 2 * patienceMs);
            this.#insist(() => attempt().catch((err) => Promise.reject((failure = err))), { ref: false }).then(resolve, reject).finally(() => clearTimeout(timer));
        });
    }
    // In the background it gets no KeepAlives, which would keep the process alive. So nothing else may find that its channel is dead.
    async #askToRelease(inRound) {
        const sent = performance.now();
        try {
            await this.connection.call('Release', { txn: this.#handle }, { impatient: true, movable: true });
        }
        catch (err) {
            const probe = this.connection.startAfreshIfReachable(sent, this.hasRenewals);
            if (inRound)
                await probe; // a dial keeps the process alive even if its socket does not, so it must not cover the round's pause
            throw err;
        }
    }
    // Is for a request that neither takes nor frees a lock, and so can simply be repeated.
    async #ask(method, signal) {
        for (;;) {
            try {
                return await this.#call(method, {}, signal);
            }
            catch (err) {
                if (!(err instanceof Moved) || this.#withdrawn(err, signal))
                    throw err;
            }
        }
    }
    async #call(method, request, signal) {
        this.signal.throwIfAborted();
        const sent = performance.now();
        this.#calls++;
        try {
            const locks = method.startsWith('Lock');
            const limits = { signals: [signal, this.whole, this.#hungUp.signal], movable: !locks, timeoutMs: locks ? this.lockTimeoutMs : 0 };
            const reply = await this.connection.call(method, { ...request, txn: this.#handle }, limits);
            this.renewed(sent, reply);
            return reply;
        }
        catch (err) {
            if (this.#withdrawn(err, signal))
                throw err;
            if (err instanceof RowlockError && (err.kind === 'aborted' || err.kind === 'deadlock'))
                this.#learn(err);
            throw err;
        }
        finally {
            this.#calls--;
        }
    }
    // The reason of a caller's signal may be any error, such as another transaction's end. It is no answer of the node's.
    #withdrawn(err, signal) {
        return [signal, this.whole].some((given) => given?.aborted && given.reason === err);
    }
    // A node that is silent cannot count the lock timeout. The call is then withdrawn, just as by its caller's signal.
    // It may have been granted, so it must not fail with `timeout`, which says that it changed nothing.
    // The node counts from the request's arrival, so the count begins anew once that has left. One that never left fails with `timeout`.
    async #callForLocks(method, request, signal) {
        if (!this.lockTimeoutMs || signal?.aborted)
            return this.#lockInTurn(method, request, signal);
        const limit = new AbortController(), withdraw = () => limit.abort(signal.reason);
        const allowedMs = Math.min(this.lockTimeoutMs + this.roundTripMs + timeoutGraceMs, 2 ** 31 - 1);
        let timer, sent = false, returned = false;
        const giveUpIn = (ms, mayExtend = true) => {
            clearTimeout(timer);
            if (returned)
                return;
            const due = performance.now() + ms;
            const mine = (timer = setTimeout(async () => {
                if (mayExtend && performance.now() - due > 100)
                    return giveUpIn(timeoutGraceMs, false); // this process was busy, which says nothing of the node
                await setImmediate(); // which lets the socket be read, however late the timer was
                if (timer !== mine)
                    return;
                if (sent)
                    limit.abort(new RowlockError('unavailable', `node ${this.connection.address} has not answered within the lock timeout`));
                else
                    limit.abort(new RowlockError('timeout', 'the call waited for an earlier savepoint or rollback for longer than the lock timeout'));
            }, ms));
        };
        const sending = () => {
            sent = true;
            giveUpIn(allowedMs);
            void setImmediate().then(() => giveUpIn(allowedMs)); // a request leaves only when the event loop turns
        };
        giveUpIn(allowedMs);
        signal?.addEventListener('abort', withdraw);
        try {
            return await this.#lockInTurn(method, request, limit.signal, sending);
        }
        finally {
            returned = true;
            clearTimeout(timer);
            signal?.removeEventListener('abort', withdraw);
        }
    }
    async #lockInTurn(method, request, signal, sending) {
        const tables = (request.requests ?? [request]).map(nameOf), mayWait = !request.noWait && method !== 'LockAvailable';
        if (!mayWait && [...this.#locking.values()].some((call) => call.holdsUpSavepoint)) {
            this.signal.throwIfAborted();
            throw new RowlockError('invalid', 'a call that may not wait cannot follow a savepoint that waits for an earlier call: await the savepoint first');
        }
        const turn = unless([signal, this.whole], Promise.all([this.#rollbacks, this.#savepoints]));
        const call = turn.then(([rollbacks]) => (sending?.(), this.#call(method, { ...request, rollbacks }, signal)));
        this.#locking.set(call, { tables, mayWait, holdsUpSavepoint: false });
        try {
            const reply = await call;
            const grants = reply.grants ?? [reply.grant];
            this.#granted = true;
            grants.forEach((grant) => this.#checkCluster(grant.cluster));
            this.waitedMs += grants.reduce((longest, grant) => Math.max(longest, grant.waitedMs), 0);
            return reply;
        }
        finally {
            this.#locking.delete(call);
            if (signal?.aborted)
                tables.forEach((table) => (this.#cancelled ??= new Set()).add(table));
        }
    }
    #checkCluster(id) {
        if (!this.cluster || !id || `${id}/`.startsWith(`${this.cluster}/`))
            return;
        const why = new RowlockError('invalid', `node ${this.connection.address} belongs to the cluster ${id}, and the client is for ${this.cluster}: correct its addresses, or the option cluster`);
        this.takeAway(why).catch(() => { });
        throw why;
    }
    // Requests that free locks are numbered, and later calls wait for them. So one that is repeated frees no later lock.
    async #free(method, savepoint, request) {
        if (savepoint.txn !== this)
            throw new RowlockError('invalid', 'the savepoint is not of this transaction');
        const before = this.#rollbacks;
        const done = before.then(async (last) => {
            await this.#freeInTurn(method, { ...request, savepoint: savepoint.number, rollbacks: last + 1 });
            return last + 1;
        });
        this.#rollbacks = done.catch(() => before);
        await done;
    }
    async #freeInTurn(method, request) {
        for (const began = performance.now();; await sleep(5)) {
            let copies = 0;
            try {
                return await this.#insist(() => (copies++, this.#call(method, { ...request, attempt: this.#refusals })), { rebuffs: maxRebuffs });
            }
            catch (err) {
                const refused = err instanceof RowlockError && (err.kind === 'invalid' || err.kind === 'limit') && !this.#withdrawn(err);
                // The refusal of the only copy changed nothing. After any other failure nobody knows what the transaction holds:
                // a repeat may have been refused by a proxy, or for its certificate, after the node had done an earlier copy.
                if (!refused || copies > 1)
                    this.#ended.abort(new RowlockError('aborted', `its ${method} failed: ${err}`));
                if (!refused && err instanceof RowlockError && err.message.includes(noRoom))
                    this.lackOfRoom = err.message;
                if (!refused)
                    throw err;
                this.signal.throwIfAborted();
                this.#refusals++;
                const overtookCancellation = method === 'Unlock' && this.#cancelled?.has(nameOf(request)) && err.message.includes('must wait');
                if (!overtookCancellation)
                    throw err;
                if (performance.now() - began > 3 * patienceMs)
                    throw new RowlockError('unavailable', 'the node has not withdrawn a cancelled call');
            }
        }
    }
    // Repeats a request whose outcome is unknown, for as long as the node may still have the transaction.
    // One that keeps failing while the node answers KeepAlives would keep its locks alive for ever, so rebuffs bounds that.
    async #insist(request, { ref = true, rebuffs = Infinity } = {}) {
        for (let heardAt = this.#heardAt;; await sleep(50, undefined, { ref })) {
            try {
                return void (await request());
            }
            catch (err) {
                if (this.#withdrawn(err))
                    throw err;
                if (err instanceof Moved)
                    continue; // the node may well answer: behind a backlog, the lease only seems to be over
                if (!(err instanceof RowlockError) || err.kind !== 'unavailable' || this.#leaseIsOver)
                    throw err;
                if (this.#heardAt > heardAt && --rebuffs === 0)
                    throw err;
                heardAt = this.#heardAt;
            }
        }
    }
    get #leaseIsOver() {
        return performance.now() - this.#heardAt > this.leaseMs;
    }
    /** @internal */
    get handle() {
        return this.#handle;
    }
    /** @internal Whether nothing waits for its node any more. Until then only a KeepAlive can find that the node is silent. */
    get settled() {
        return this.signal.aborted && this.#calls === 0 && !this.#releasing && !this.unacknowledged;
    }
    /** @internal */
    get unacknowledged() {
        return this.#knows === 'unacknowledged';
    }
    /** @internal */
    acknowledged() {
        this.#knows = 'acknowledged';
    }
    #learn(end) {
        if (this.#knows === 'no')
            this.#knows = 'unacknowledged';
        this.#ended.abort(end);
    }
    /** @internal Trust is counted from when the request was SENT: the reply may have been under way for any time. */
    renewed(sent, { trustMs = 0, ended }) {
        this.#heardAt = Math.max(this.#heardAt, sent);
        if (trustMs > 0)
            this.#trustedUntil = Math.max(this.#trustedUntil, sent + trustMs); // else another may have had the locks by `sent`
        if (ended)
            this.#learn(new RowlockError('aborted', ended));
    }
    /** @internal Its node is cut off from the cluster. That ends any transaction with locks, but a first call would wait for ever. */
    stranded() {
        const waitsForFirst = this.#locking.size > 0 && this.#trustedUntil === 0;
        if (waitsForFirst && this.hasAlternative)
            this.hangUp(new RowlockError('unavailable', `node ${this.connection.address} is cut off from its cluster`));
    }
    /** @internal A KeepAlive has failed. Locks are worth waiting a lease for. Without any, it is better to begin again at a node that answers. */
    unanswered() {
        if (!this.#granted && this.connection.lost)
            this.hangUp(new RowlockError('aborted', `only other nodes than its own answer at ${this.connection.address}`));
        if (this.#leaseIsOver)
            this.hangUp(new RowlockError('aborted', `node ${this.connection.address} was silent for the lease of ${this.leaseMs} ms`));
    }
    /** @internal */
    hangUp(why) {
        this.#knows = 'acknowledged';
        this.#ended.abort(why);
        this.#hungUp.abort(why);
    }
}
const nameOf = ({ table, sharded }) => (sharded ? `${table} (sharded)` : table);
// A call that is out keeps the process alive, and attempts that each kept their own time would always overlap. So those that
// nobody waits for go out together, also to different nodes, and each round is followed by a pause in which the process can exit.
const round = [];
let nextRound;
async function inNextRound(attempt) {
    await (nextRound ??= Promise.allSettled(round.splice(0)).then(async () => {
        await sleep(50, undefined, { ref: false });
        nextRound = undefined;
    }));
    const outcome = attempt();
    round.push(outcome);
    return outcome;
}
