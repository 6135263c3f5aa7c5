import { setImmediate, setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import grpc from '@grpc/grpc-js';
import loader from '@grpc/proto-loader';
import { RowlockError } from './errors.js';
import { reach } from './reach.js';
import { waitFrom } from './values.js';
const types = loader.loadSync(fileURLToPath(new URL('locks.proto', import.meta.url)), { longs: String, enums: String, defaults: true });
const Locks = grpc.makeClientConstructor(types['rowlock.v1.Locks'], 'Locks');
/** A node that has not answered a request that never waits for locks after this long is taken to be away. */
export const patienceMs = 1500;
/** The outcome of a request is unknown, because its channel has been replaced. That says nothing against the node. */
export class Moved extends RowlockError {
    constructor() {
        super('unavailable', 'the connection was silent, and has been replaced');
    }
}
/** Another node than the one that was meant has answered. It does not know the transaction, so the request has done nothing. */
class Astray extends RowlockError {
    constructor() {
        super('unavailable', 'another node has answered');
    }
}
/** Whether a request's failure suggests that its node is away. */
export const mayBeAway = (err) => err instanceof RowlockError && err.kind === 'unavailable' && !(err instanceof Moved);
const fewestRepeats = 16;
const mostRepeats = 1024;
/**
 * Bounds the repeats of Release that are out at one node. At a dead one each fails at once, so thousands would take the whole
 * event loop. While they fail, few are out, and each keeps its place for a pause. Any answer of the node makes room for many.
 */
class Repeats {
    #limit = fewestRepeats;
    #out = 0;
    #waiting = [];
    /** Resolves to false if the attempt has become needless while it waited, and was not made. */
    async inTurn(attempt, needless) {
        const waits = this.#out >= this.#limit;
        if (waits)
            await new Promise((resolve) => this.#waiting.push(resolve));
        else
            this.#out++;
        if (waits && needless()) {
            this.#leave(this.#limit);
            return false;
        }
        try {
            await attempt();
        }
        catch (err) {
            if (mayBeAway(err))
                setTimeout(() => this.#leave(fewestRepeats), 50).unref();
            else
                this.#leave(this.#limit);
            throw err;
        }
        this.#leave(mostRepeats);
        return true;
    }
    answered() {
        this.#admit(mostRepeats);
    }
    #leave(limit) {
        this.#out--;
        this.#admit(limit);
    }
    #admit(limit) {
        for (this.#limit = limit; this.#out < limit && this.#waiting.length > 0; this.#out++)
            this.#waiting.shift()();
    }
}
// After so long without an answer to any KeepAlive, each also tries a new channel. Once the default lease is over, few do.
const silentAfterMs = 300;
const eagerForMs = 1500;
const redialEveryMs = 1000;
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
export class Connection {
    address;
    credentials;
    repeats = { awaited: new Repeats(), background: new Repeats() }; // apart, since the latter keep their places while they wait for a round
    #node; // the one that answered the first Begin
    #astraySince; // since when only nodes of other names have answered
    #answeredAt = 0; // with a success, by its own node
    #redial;
    #channel;
    #channels = new Set(); // also those that are being tried, and those that have been left
    #closed = false;
    #renewals = 0; // that are out
    #silentSince = 0;
    #redialled = 0;
    #probing = false;
    #strangerAt = -Infinity; // when another node last answered on a new channel
    constructor(address, credentials = grpc.credentials.createInsecure()) {
        this.address = address;
        this.credentials = credentials;
        this.#channel = this.#open();
    }
    /** Rejects with a RowlockError, or with the reason of a signal, which also withdraws the call. */
    call(method, request, limits) {
        if (this.#closed)
            return Promise.reject(new RowlockError('aborted', `the connection to node ${this.address} has been closed`));
        return method === 'Begin' ? this.#channel.call(method, request, limits) : this.#callItsNode(method, request, limits);
    }
    /** Reports whether an answer to Begin is from this connection's node. The first decides which that is. */
    adopts({ node }) {
        return (this.#node ??= node) === (node ?? this.#node);
    }
    /** Gives up a transaction that has begun at another node. If this does not reach that node, its lease runs out there. */
    disown({ txn }) {
        this.#channel.call('Release', { txn }, { impatient: true }).catch(() => { });
    }
    /** Whether for long only other nodes have answered. Its own may be dead, or only out of reach. */
    get lost() {
        return performance.now() - (this.#astraySince ?? Infinity) > patienceMs;
    }
    /** Whether it has had no request for long. One that is being repeated pauses only briefly. */
    get unused() {
        return !this.#redial && [...this.#channels].every((channel) => channel.unused);
    }
    /** Returns a new connection to the same address, which may come to have another node. */
    another() {
        return new Connection(this.address, this.credentials);
    }
    async #callItsNode(method, request, limits = {}) {
        const deadline = performance.now() + Math.min(limits.timeoutMs || Infinity, patienceMs);
        for (;;) {
            const channel = this.#channel;
            try {
                return await this.#callOn(channel, method, request, limits);
            }
            catch (err) {
                if (!(err instanceof Astray))
                    throw err;
                const redial = channel === this.#channel ? (this.#redial ??= this.#leaveAstray(channel)) : undefined;
                if (limits.impatient)
                    await redial;
                else if (performance.now() > deadline)
                    throw err;
                else
                    await unless(limits.signals ?? [], Promise.race([redial, sleep(Math.max(0, deadline - performance.now()) + 1, undefined, { ref: false })]));
                if (this.#closed || (limits.impatient && performance.now() > deadline))
                    throw err;
            }
        }
    }
    async #callOn(channel, method, request, limits) {
        try {
            const reply = await channel.call(method, request, limits, this.#node);
            this.#astraySince = undefined;
            this.#answeredAt = performance.now();
            this.repeats.awaited.answered();
            this.repeats.background.answered();
            return reply;
        }
        catch (err) {
            if (err instanceof Astray)
                this.#astraySince ??= performance.now();
            throw err;
        }
    }
    // The pauses allow some thirty tries in the default lease, and after a few seconds two a second.
    async #leaveAstray(channel) {
        await sleep(Math.min(5 + (performance.now() - (this.#astraySince ?? performance.now())) / 8, 500));
        this.#redial = undefined;
        if (channel === this.#channel)
            this.#moveTo(this.#open());
    }
    async keepAlive(request) {
        const now = performance.now(), channel = this.#channel;
        if (this.#renewals++ === 0) {
            this.#silentSince = now;
            this.#astraySince = undefined; // that was in an earlier silence
        }
        const attempts = [this.#callItsNode('KeepAlive', request, { impatient: true })];
        const silentMs = now - this.#silentSince;
        if (silentMs > silentAfterMs && !this.#redial && (silentMs < eagerForMs || now - this.#redialled > redialEveryMs)) {
            this.#redialled = now;
            attempts.push(this.#keepAliveAnew(request, channel));
        }
        try {
            const reply = await Promise.any(attempts);
            this.#silentSince = performance.now();
            return reply;
        }
        catch (all) {
            const [first] = all.errors;
            throw channel === this.#channel || first instanceof Astray ? first : new Moved();
        }
        finally {
            this.#renewals--;
        }
    }
    async #keepAliveAnew(request, silent) {
        const began = performance.now();
        // A balancer that has just answered needs no probe. If it takes its nodes in turn, probes could use up every turn of the right one.
        if (began - this.#strangerAt > silentAfterMs)
            await reach(this.address, patienceMs);
        const fresh = this.#open();
        try {
            const reply = await this.#callOn(fresh, 'KeepAlive', request, { impatient: true });
            if (this.#channel === silent && this.#silentSince < began)
                this.#moveTo(fresh);
            return reply;
        }
        catch (err) {
            if (err instanceof Astray)
                this.#strangerAt = performance.now();
            throw err;
        }
        finally {
            if (this.#channel !== fresh)
                this.#drop(fresh);
        }
    }
    /** Replaces a channel that has long left a request of that time unanswered. The new one may lead to another node, so no transaction may be open. */
    startAfresh(sent) {
        if (this.#ignored(sent))
            this.#moveTo(this.#open());
    }
    /** Is startAfresh for a request that nobody waits for, and which must keep no process alive. It leaves a channel to its KeepAlives. */
    async startAfreshIfReachable(sent, hasRenewals) {
        if (this.#probing || this.#closed || !this.#ignored(sent) || hasRenewals())
            return;
        this.#probing = true;
        const reachable = await reach(this.address, patienceMs).then(() => true, () => false);
        this.#probing = false;
        if (reachable && !hasRenewals())
            this.startAfresh(sent);
    }
    heardSince(sent) {
        return this.#answeredAt > sent;
    }
    #ignored(sent) {
        return this.#channel.heardAt < sent && performance.now() - sent > silentAfterMs;
    }
    #moveTo(fresh) {
        const left = this.#channel;
        this.#channel = fresh;
        void left.drain().then(() => this.#drop(left));
    }
    #open() {
        const channel = new Channel(this.address, this.credentials);
        this.#channels.add(channel);
        if (this.#closed)
            this.#drop(channel);
        return channel;
    }
    #drop(channel) {
        this.#channels.delete(channel);
        channel.close();
    }
    close() {
        this.#closed = true;
        this.#channels.forEach((channel) => this.#drop(channel));
    }
}
/** One connection of TCP at a time, which gRPC opens again whenever it breaks. */
class Channel {
    /** When it last brought a success, or was made. */
    heardAt = performance.now();
    #stub;
    #sockets = new Set(); // gRPC would leave one open for ever, if its node is paused during the handshake
    #calls = new Set(); // that are out
    // Keeps the process alive while a call is out. A socket cannot be relied on for that: with TLS, Node can miss a reset, and end no stream.
    #anchor = setInterval(() => { }, 2 ** 30).unref();
    #usedAt = performance.now();
    #closed = false;
    constructor(address, credentials) {
        this.#stub = new Locks(address, watched(credentials, (socket) => this.#own(socket)), {
            // By default gRPC stays away for a second after a break, and then longer. A lease does not last that long.
            'grpc.initial_reconnect_backoff_ms': 50,
            'grpc.max_reconnect_backoff_ms': 200,
            'grpc.max_receive_message_length': -1, // an answer that gRPC refused would hide a grant
            'grpc.use_local_subchannel_pool': 1, // or all channels to one address would be the same
        });
    }
    #own(socket) {
        this.#sockets.add(socket.once('close', () => this.#sockets.delete(socket)));
        socket.unref(); // a handshake with a paused node must not keep the process alive
        if (this.#closed)
            socket.destroy();
    }
    get unused() {
        return this.#calls.size === 0 && performance.now() - this.#usedAt > patienceMs;
    }
    /** The reply has the name of its node added. It fails with Astray if that is not the one that is meant, and both have names. */
    call(method, request, { signals = [], impatient = false, movable = false } = {}, meant = '') {
        return new Promise((resolve, reject) => {
            let node = '';
            signals.forEach((signal) => signal?.throwIfAborted());
            const options = impatient ? { deadline: Date.now() + patienceMs } : {};
            const call = this.#stub[method](request, options, (err, reply) => {
                signals.forEach((signal) => signal?.removeEventListener('abort', cancel));
                this.#calls.delete(out);
                if (this.#calls.size === 0)
                    this.#anchor.unref();
                this.#usedAt = performance.now();
                node ||= nodeIn(err?.metadata);
                const astray = meant && node && node !== meant;
                if (!err)
                    this.heardAt = performance.now();
                if (!err && !astray)
                    return resolve(Object.assign(reply, { node }));
                const ended = signals.find((signal) => signal?.aborted);
                reject(ended ? ended.reason : astray ? new Astray() : errorFrom(err, impatient));
            });
            call.on('metadata', (headers) => (node = nodeIn(headers)));
            const cancel = () => call.cancel();
            const out = { movable, fail: (why) => (reject(why), cancel()) };
            this.#calls.add(out);
            this.#anchor.ref();
            signals.forEach((signal) => signal?.addEventListener('abort', cancel));
        });
    }
    /** Resolves once no call is out. It fails them if two questions in a row go unanswered, by when TCP is over a cut of a second. */
    async drain() {
        // A busy process or node makes a sound channel seem silent. Its answers are then on the way, and repeats would only add to the backlog.
        while (this.#calls.size > 0 && (await this.#bringsAnswers()))
            ;
        for (const call of [...this.#calls])
            if (call.movable)
                call.fail(new Moved());
        for (let unanswered = 0; this.#calls.size > 0 && unanswered < 2; await sleep(silentAfterMs, undefined, { ref: false })) {
            const sent = performance.now();
            await this.call('KeepAlive', {}, { impatient: true }).catch(() => { });
            unanswered = this.heardAt < sent ? unanswered + 1 : 0;
        }
        for (const call of [...this.#calls])
            call.fail(new Moved());
    }
    async #bringsAnswers() {
        const began = performance.now();
        await sleep(50);
        await setImmediate(); // which lets the socket be read, however late the timer was
        return this.heardAt > began - silentAfterMs;
    }
    close() {
        this.#closed = true;
        this.#stub.close();
        clearInterval(this.#anchor);
        for (const call of [...this.#calls])
            call.fail(new RowlockError('unavailable', 'the connection has been closed'));
        this.#sockets.forEach((socket) => socket.destroy());
    }
}
/** Is the promise, unless a signal aborts first. */
export function unless(signals, promise) {
    return new Promise((resolve, reject) => {
        signals.forEach((signal) => signal?.throwIfAborted());
        const abort = () => reject(signals.find((signal) => signal?.aborted).reason);
        signals.forEach((signal) => signal?.addEventListener('abort', abort));
        promise.finally(() => signals.forEach((signal) => signal?.removeEventListener('abort', abort))).then(resolve, reject);
    });
}
const nodeIn = (headers) => String(headers?.get('rowlock-node')[0] ?? '');
// Credentials are the only part of gRPC that is shown its sockets.
function watched(credentials, see) {
    const _createSecureConnector = (...args) => {
        const connector = credentials._createSecureConnector(...args);
        return Object.assign(Object.create(connector), { connect: (socket) => (see(socket), connector.connect(socket)) });
    };
    return Object.assign(Object.create(credentials), { _createSecureConnector });
}
// Any other code comes from a connection that broke.
const kinds = {
    [grpc.status.ABORTED]: 'aborted',
    [grpc.status.FAILED_PRECONDITION]: 'conflict',
    [grpc.status.DEADLINE_EXCEEDED]: 'timeout',
    [grpc.status.RESOURCE_EXHAUSTED]: 'limit',
    [grpc.status.INVALID_ARGUMENT]: 'invalid',
    [grpc.status.UNIMPLEMENTED]: 'invalid',
    [grpc.status.UNAUTHENTICATED]: 'invalid',
    [grpc.status.PERMISSION_DENIED]: 'invalid',
};
function errorFrom(err, impatient) {
    const deadlock = detailOf(err, 'rowlock.v1.Deadlock');
    if (deadlock)
        return Object.assign(new RowlockError('deadlock', err.details), { cycle: deadlock.cycle.map(waitFrom) });
    const why = detailOf(err, 'rowlock.v1.Yield');
    if (why)
        return Object.assign(new RowlockError('yield', err.details), { stuck: waitFrom(why.stuck), heldUp: waitFrom(why.heldUp) });
    const silent = impatient && err.code === grpc.status.DEADLINE_EXCEEDED;
    return new RowlockError(silent ? 'unavailable' : (kinds[err.code] ?? 'unavailable'), err.details);
}
// The standard envelope of a status's details, which grpc-js leaves to its users.
const { Status } = loader.fromJSON({
    nested: {
        Status: { fields: { details: { rule: 'repeated', type: 'Any', id: 3 } } },
        Any: { fields: { typeUrl: { type: 'string', id: 1 }, value: { type: 'bytes', id: 2 } } },
    },
});
const decode = (type, bytes) => type.deserialize(bytes);
function detailOf(err, type) {
    const [status] = err.metadata?.get('grpc-status-details-bin') ?? [];
    const detail = status && decode(Status, status).details?.find((d) => d.typeUrl.endsWith('/' + type));
    return detail && decode(types[type], detail.value);
}
