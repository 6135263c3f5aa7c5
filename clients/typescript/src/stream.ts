import type { ChannelCredentials } from '@grpc/grpc-js';
import { now } from './clock.js';
import { RowlockError } from './errors.js';
import { encode, endpointsOf, Link, patienceMs, type LinkEvents } from './link.js';
import { errorFrom, type Message } from './values.js';

/** What a stream needs of a transaction. */
export interface Member {
  readonly leaseMs: number;
  trust(until: number): void;
  ended(why: RowlockError): void;
  /** Its node has been silent, or cut off from the cluster, for so long. */
  troubled(silentMs: number, cutOffMs: number): void;
}

/** When to stop waiting for an answer. The command is then cancelled. */
export interface Limits {
  signals?: (AbortSignal | undefined)[];
  silenceMs?: number;
  totalMs?: number;
}

// A command that has no answer yet.
interface Pending {
  bytes: Buffer;
  end: number; // the weight of all commands up to it
  due: number; // it may leave once the node has read up to this weight
  txn?: number;
  sent: number;
  waiter?: Waiter;
}

interface Waiter {
  resolve(answer: Message): void;
  reject(why: unknown): void;
  silenceMs: number;
  leftMs: number;
  id?: number; // of its command, once that has been sent
}

// Limits are counted in ticks, of which a blocked event loop gets only one. So its own delays are not held against the node.
const tickMs = 100;
const redialAfterMs = 150; // beyond a round trip
const redialEveryMs = 2000; // once the node is away. A dial keeps the process alive, so there is a pause between two.
const lastChanceMs = 1000; // but for so long before a lease ends, it dials at every tick again
export const giveUpAfterMs = 4000;
const maxBatchBytes = 2 ** 20;
const usualBatchBytes = 2 ** 14; // so that the node answers while the rest is on its way
// The node keeps each answer until a later batch says that it was read. That word must not wait behind a whole burst.
// So only a window of commands is on its way, and a command that is answered at once marks each quarter of that.
const windowWeight = 2 ** 19, markEvery = windowWeight / 4;
const commandWeight = 256; // beside its bytes: about those of a refusal
const maxRenewals = 4; // that are out
const maxOpenings = 128; // likewise. In a burst the rest wait here, and do not hold up the calls and renewals of those that have locks.

/**
 * All the transactions at one node. After a cut, TCP can take longer than a lease to retransmit, but a new connection gets through at once.
 * So while the node is silent the stream dials again, and moves to the first link that answers. The node sees to it that nothing is lost or done twice.
 */
export class Stream<T extends Member> implements LinkEvents {
  readonly members = new Map<number, T>();
  /** The node says that it has lost touch with its cluster. */
  cutOff = false;
  /** New transactions had better begin elsewhere. */
  away = false;
  /** It gets no new transactions, and ends with its last. */
  retired = false;
  ended?: RowlockError;

  readonly #pending = new Map<number, Pending>();
  readonly #renewals = new Set<number>(); // the ids of those among them
  readonly #openings = new Set<number>(); // and of those that are the first of a transaction
  readonly #unopened = new Map<Waiter, Message>();
  readonly #waiters = new Set<Waiter>();
  readonly #dials = new Set<Link>();
  readonly #ticker = setInterval(() => this.#tick(), tickMs).unref();
  readonly #began = performance.now();
  #link?: Link;
  #name = '';
  #unsent: Pending[] = [];
  #weight = 0; // of all commands
  #weightRead = 0; // of those that the node is known to have read
  #lastId = 0;
  #lastTxn = 0;
  #received = 0;
  #silentMs = 0;
  #restarts = 0; // how often it has left a silent link since the node last caught up
  #lastResent = 0; // the id of the last command before the latest move
  #cutOffMs = 0;
  #roundTripMs = 0; // at most
  #longestLeaseMs = 0; // since it was last idle

  constructor(readonly address: string, private readonly credentials?: ChannelCredentials) {
    this.#dial();
  }

  /** Returns the number for a new transaction, whose first command must follow at once. */
  join(member: T): number {
    this.#longestLeaseMs = Math.max(this.#longestLeaseMs, member.leaseMs);
    this.members.set(++this.#lastTxn, member);
    return this.#lastTxn;
  }

  /** Rejects with a RowlockError, or with the reason of a signal. */
  async call(command: Message, { signals = [], silenceMs = giveUpAfterMs, totalMs = Infinity }: Limits = {}): Promise<Message> {
    signals.forEach((signal) => signal?.throwIfAborted());
    if (this.ended) throw this.ended;
    let waiter!: Waiter;
    const answer = new Promise<Message>((resolve, reject) => (waiter = { resolve, reject, silenceMs, leftMs: totalMs }));
    const withdraw = (why: unknown) => this.#withdraw(waiter, why);
    const listeners = signals.flatMap((signal) => (signal ? [listenersOf(signal).add(withdraw)] : []));
    this.#waiters.add(waiter);
    this.#ticker.ref();
    try {
      if (command.begin || command.attach) this.#unopened.set(waiter, command);
      else this.#send(command, waiter);
      this.#openMore();
      return await answer;
    } finally {
      listeners.forEach((all) => all.delete(withdraw));
      this.#waiters.delete(waiter);
      if (!this.awaited) this.#ticker.unref();
    }
  }

  /** It is cut off, and old enough that another may be dialled in its place. */
  get stranded(): boolean {
    return this.cutOff && performance.now() - this.#began > patienceMs;
  }

  /** Whether anyone waits for an answer. */
  get awaited(): boolean {
    return this.#waiters.size > 0;
  }

  /** Fails all that is left. The node releases it when its leases end, unless it is prepared. */
  end(why: RowlockError): void {
    this.ended ??= why;
    clearInterval(this.#ticker);
    [this.#link, ...this.#dials].forEach((link) => link?.close());
    this.#link = undefined;
    this.members.forEach((member) => member.ended(why));
    this.#waiters.forEach((waiter) => waiter.reject(why));
  }

  heard(link: Link, { stream, cutOff, answers }: Message): void {
    if (link !== this.#link) this.#moveTo(link, stream);
    this.#dials.forEach((other) => other.close());
    this.#dials.clear();
    [this.#silentMs, this.away, this.cutOff] = [0, false, cutOff];
    this.#received += answers.length;
    for (const answer of answers) this.#take(answer);
    this.#openMore();
    if (this.#unsent[0]?.due <= this.#weightRead) this.#flush();
  }

  stirred(): void {
    this.#silentMs = 0;
  }

  failed(link: Link, why: RowlockError): void {
    const dialled = this.#dials.delete(link);
    if (dialled) this.away = this.#dials.size === 0 || this.away;
    else this.#link = undefined;
    if (why.kind === 'aborted' || this.#idle || (this.away && !this.#name)) this.end(why);
  }

  get #idle(): boolean {
    return this.members.size + this.#pending.size === 0;
  }

  #dial(): void {
    for (const endpoint of endpointsOf(this.address)) this.#dials.add(new Link(endpoint, this.credentials, this.#name, this));
  }

  #moveTo(link: Link, name: string): void {
    this.#dials.delete(link);
    if (this.#link) this.#restarts++;
    this.#lastResent = this.#lastId;
    this.#link?.close();
    this.#roundTripMs = Math.min(this.#roundTripMs || Infinity, performance.now() - link.dialled);
    [this.#link, this.#name, this.#unsent] = [link, name, [...this.#pending.values()]];
    this.#flush();
  }

  #openMore(): void {
    for (const [waiter, command] of this.#openings.size < maxOpenings ? this.#unopened : []) {
      this.#unopened.delete(waiter);
      this.#send(command, waiter, this.#openings);
      if (this.#openings.size === maxOpenings) return;
    }
  }

  #send(command: Message, waiter?: Waiter, counted?: Set<number>, due = this.#weight - windowWeight): void {
    const id = ++this.#lastId, bytes = encode({ commands: [{ ...command, id }] });
    if (bytes.length > maxBatchBytes) return waiter?.reject(new RowlockError('limit', `the request has ${bytes.length} bytes, and may have 1 MiB: name fewer keys at once`));
    if (waiter) waiter.id = id;
    counted?.add(id);
    const weight = commandWeight + bytes.length, pending = { bytes, end: (this.#weight += weight), due, txn: command.txn, sent: now(), waiter };
    this.#pending.set(id, pending);
    if (this.#unsent.push(pending) === 1) setImmediate(() => this.#unsent.length > 0 && this.#flush());
    if (pending.end % markEvery < weight) this.#send({ cancel: 0 }, undefined, undefined, due);
  }

  // It sends at least one batch, since even an empty one renews the leases.
  #flush(): void {
    const firstHeld = this.#unsent.findIndex(({ due }) => due > this.#weightRead);
    const unsent = this.#unsent.splice(0, firstHeld < 0 ? Infinity : firstHeld).map(({ bytes }) => bytes);
    for (let from = 0, to = 0; this.#link && (to === 0 || from < unsent.length); from = to) {
      for (let bytes = unsent[to++]?.length; to < unsent.length && (bytes += unsent[to].length) <= usualBatchBytes; ) to++;
      this.#link.send([encode({ received: this.#received }), ...unsent.slice(from, to)]);
    }
  }

  // Trust is counted from when the command was first SENT: its answer may have been under way for any time.
  #take(answer: Message): void {
    const id = Number(answer.id), failure = answer.failure ? errorFrom(answer.failure) : undefined;
    if (id === 0) return this.members.get(Number(answer.ended))?.ended(failure!);
    const { txn = 0, sent, end, waiter } = this.#pending.get(id)!, member = this.members.get(txn);
    this.#weightRead = Math.max(this.#weightRead, end);
    if (id > this.#lastResent) this.#restarts = 0;
    this.#pending.delete(id);
    this.#renewals.delete(id);
    this.#openings.delete(id);
    this.#roundTripMs = Math.min(this.#roundTripMs, now() - sent);
    answer.renewed.forEach((number: string, i: number) => this.members.get(Number(number))?.trust(sent + answer.renewedMs[i]));
    if (answer.trustMs > 0) member?.trust(sent + answer.trustMs);
    if (failure?.kind === 'aborted' || failure?.kind === 'deadlock') member?.ended(failure);
    if (answer.txnId && !member) this.#send({ txn, abandon: {} }); // an attach was quicker than its cancellation
    if (failure) waiter?.reject(failure);
    else waiter?.resolve(answer);
  }

  #withdraw(waiter: Waiter, why: unknown): void {
    waiter.reject(why);
    this.#unopened.delete(waiter);
    if (waiter.id) this.#send({ cancel: waiter.id });
  }

  #tick(): void {
    if (this.#idle) {
      this.#longestLeaseMs = 0;
      if (this.retired) this.end(new RowlockError('aborted', 'its stream has ended'));
      return;
    }
    if (!this.#name) return; // its first dial keeps its own time
    if (this.members.size > 0 && this.#renewals.size < maxRenewals) this.#send({ renew: {} }, undefined, this.#renewals);
    this.#flush();
    const silentMs = Math.max(0, this.#silentMs - this.#roundTripMs);
    this.#cutOffMs = this.cutOff ? this.#cutOffMs + tickMs : 0;
    this.#silentMs += tickMs;
    this.away ||= silentMs >= patienceMs;
    if (this.#isDialDue(silentMs)) this.#dial();
    this.#giveUp(silentMs);
  }

  #isDialDue(silentMs: number): boolean {
    if (this.#link && silentMs < this.#restarts * redialAfterMs) return false; // the route may be too thin to carry one frame any sooner
    if (silentMs < patienceMs) return !this.#link || silentMs >= redialAfterMs;
    return this.#silentMs % redialEveryMs === 0 || [...this.members.values()].some(({ leaseMs }) => leaseMs - silentMs <= lastChanceMs);
  }

  #giveUp(silentMs: number): void {
    if (silentMs + this.#cutOffMs > tickMs) this.members.forEach((member) => member.troubled(silentMs, this.#cutOffMs));
    for (const waiter of this.#waiters) {
      if (silentMs >= waiter.silenceMs || (waiter.leftMs -= tickMs) < 0) this.#withdraw(waiter, new RowlockError('unavailable', `node ${this.address} has not answered`));
    }
    if (silentMs > Math.max(this.#longestLeaseMs, patienceMs)) this.end(new RowlockError('aborted', `node ${this.address} was silent for the lease`));
  }
}

// Thousands of calls may share a signal, which is slow to take that many listeners, and warns of a leak.
const listeners = new WeakMap<AbortSignal, Set<(why: unknown) => void>>();

function listenersOf(signal: AbortSignal): Set<(why: unknown) => void> {
  if (!listeners.has(signal)) {
    listeners.set(signal, new Set());
    signal.addEventListener('abort', () => listeners.get(signal)!.forEach((listener) => listener(signal.reason)));
  }
  return listeners.get(signal)!;
}
