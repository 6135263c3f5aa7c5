import { now, timeAsleep } from './clock.js';
import { patienceOf } from './deadline.js';
import { RowlockError } from './errors.js';
import { patienceMs } from './link.js';
import { giveUpAfterMs, type Stream } from './stream.js';
import { grantFrom, int32, int64, isInt, keyFrom, keyTo, tableTo, type Grant, type Key, type Message, type Mode, type Table } from './values.js';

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
  /** @internal */ readonly txn: Txn;
  /** @internal */ readonly number: number;
}

/** @internal */
export interface Terms {
  leaseMs: number;
  lockTimeoutMs: number;
  /** Withdraws all its calls. */
  signal?: AbortSignal;
  /** The name or the id that its grants must have. */
  cluster?: string;
  /** Takes over a release that has failed. No lease would end these locks. */
  keepReleasing(prepared: Prepared): void;
}

/** @internal A prepared transaction, for as long as nobody attaches it. */
export interface Prepared {
  name: string;
  revision: string;
}

// How far a transaction has got. It never goes back.
enum Stage { begun, asking, holding, prepared }

const timeoutGraceMs = 2000; // beyond the lock timeout, for a silent node. TCP is by then over a cut of a second.
const releaseWithinMs = 3000; // longer than a failover
const leaseRanOut = 'its caller was silent for its lease'; // the node gives this reason only if it knows of no loss

/** A transaction. Its calls take effect in the order in which they are made, and several may wait at once. It must be released. */
export class Txn {
  /** @internal How long its granted calls stood in queues. */
  waitedMs = 0;
  /** @internal */
  readonly number: number;

  readonly #stream: Stream<Txn>;
  readonly #terms: Terms;
  readonly #ended = new AbortController();
  readonly #abandoned = new AbortController(); // ends its calls, which a node that is silent never would
  #id = '';
  #revision = '';
  readonly #names: string[] = []; // one for each call that may have prepared or attached it
  #stage = Stage.begun;
  #trustedUntil = 0;
  #silence?: RowlockError; // of its node, if that has ended it
  #finished?: Promise<void>;
  #released?: Promise<void>;

  /** @internal `open` must follow at once. */
  constructor(stream: Stream<Txn>, terms: Terms) {
    [this.#stream, this.#terms] = [stream, terms];
    this.number = stream.join(this);
  }

  /** The name that it goes by in deadlocks and operators' tools. */
  get id(): string {
    return this.#id;
  }

  /** Aborts when the transaction is known to have lost its locks, or is released. Pass it to work that should then stop. */
  get signal(): AbortSignal {
    return this.#ended.signal;
  }

  /**
   * Whether nobody else can have been granted any of its locks at this instant. It reads the clock, so it is right at once
   * after a pause or a suspension. If it is false and `signal` has not aborted, the transaction is in doubt: `validate` waits for the answer.
   */
  get trusted(): boolean {
    return !this.signal.aborted && now() < this.#trustedUntil;
  }

  /** The instant of `performance.now()` before which nobody else can be granted its locks, unless it lets them go itself. Read it anew after a suspension. */
  get trustedUntil(): number {
    return this.#trustedUntil && this.#trustedUntil - timeAsleep();
  }

  /** Waits until it can have all the keys. One call takes about 100,000 integer keys at most. */
  async lock(table: Table, mode: Mode, keys: Key[], { noWait, signal }: LockOptions = {}): Promise<Grant> {
    const ints = keys.every(isInt) ? keys.map(int64) : undefined, lock = { ...tableTo(table), mode, keys: ints ? [] : keys.map(keyTo), noWait };
    return grantFrom((await this.#lock({ lock, ints }, signal, () => (ints ?? lock.keys).length > 0)).grants[0], (ints ?? lock.keys).length);
  }

  /** Is `lock` for keys of several tables, or in several modes, with a grant for each request. It is granted whole or not at all. */
  async lockAll(requests: { table: Table; mode: Mode; keys: Key[] }[], { signal }: CallOptions = {}): Promise<Grant[]> {
    const asked = requests.map(({ table, mode, keys }) => ({ ...tableTo(table), mode, keys: keys.map(keyTo) }));
    const { grants } = await this.#lock({ lockAll: { requests: asked } }, signal, () => asked.some(({ keys }) => keys.length > 0));
    return asked.map(({ keys }, i) => grantFrom(grants[i], keys.length));
  }

  /** Locks every key that a table has or could have. On a sharded table it brings no fence: also lock the keys that you write. */
  async lockTable(table: Table, mode: Mode, { signal }: CallOptions = {}): Promise<Grant> {
    return grantFrom((await this.#lock({ lockTable: { ...tableTo(table), mode } }, signal)).grants[0], 0);
  }

  /** Locks every key from lo to hi, both included. On a sharded table it brings no fence, like `lockTable`. */
  async lockRange(table: Table, mode: Mode, lo: Key, hi: Key, { noWait, signal }: LockOptions = {}): Promise<Grant> {
    return grantFrom((await this.#lock({ lockRange: { ...tableTo(table), mode, lo: keyTo(lo), hi: keyTo(hi), noWait } }, signal)).grants[0], 0);
  }

  /** Locks the range of all keys that begin with prefix. */
  async lockPrefix(table: Table, mode: Mode, prefix: Uint8Array, { signal }: CallOptions = {}): Promise<Grant> {
    if (isInt(prefix)) throw new RowlockError('invalid', 'a prefix must be a Uint8Array');
    return grantFrom((await this.#lock({ lockPrefix: { ...tableTo(table), mode, prefix } }, signal)).grants[0], 0);
  }

  /** Locks the first keys that it can have without waiting, at most limit of them, as SKIP LOCKED does. The limit may be Infinity. */
  async lockAvailable(table: Table, mode: Mode, limit: number, keys: Key[], { signal }: CallOptions = {}): Promise<Grant & { keys: Key[] }> {
    limit = int32('the limit', Math.floor(Math.min(limit, 2 ** 31 - 1))); // that is more keys than a request can have
    const reply = await this.#lock({ lockAvailable: { ...tableTo(table), mode, limit, keys: keys.map(keyTo) } }, signal, (taken) => taken.keys.length > 0);
    return { ...grantFrom(reply.grants[0], reply.keys.length), keys: reply.keys.map(keyFrom) };
  }

  /** Marks the present: calls that were made before it are never rolled back to it, and later ones are. */
  async savepoint(): Promise<Savepoint> {
    return { txn: this, number: (await this.#call({ savepoint: {} })).savepoint };
  }

  /** Frees the locks and upgrades that came after the savepoint. A coarsened range stays. */
  async rollbackTo(savepoint: Savepoint): Promise<void> {
    await this.#call({ rollbackTo: { savepoint: this.#numberOf(savepoint) } });
  }

  /** Is `rollbackTo` for just these keys, as READ COMMITTED needs for rows that did not match. No call for locks in the table may be out. */
  async unlock(since: Savepoint, table: Table, keys: Key[]): Promise<void> {
    await this.#call({ unlock: { ...tableTo(table), keys: keys.map(keyTo), savepoint: this.#numberOf(since) } });
  }

  /** The gate before a commit: it resolves only if every lock has been held without a break. */
  async validate({ signal }: CallOptions = {}): Promise<void> {
    await this.#call({ validate: {} }, signal);
  }

  /** Gives it a name. Its locks then outlive this process and any one node, until `release` here or after `Client.attach`. Make no other call while it is out. */
  async prepare(name: string, { signal }: CallOptions = {}): Promise<void> {
    const answer = this.#call({ prepare: { name } }, signal);
    this.#names.push(name);
    await answer.catch((err: unknown) => {
      if (err instanceof RowlockError && err.kind === 'invalid' && !this.signal.aborted) this.#names.splice(this.#names.indexOf(name), 1);
      throw err;
    });
    this.#stage = Stage.prepared;
  }

  /**
   * Ends the transaction. Once it has resolved, nothing of the transaction blocks anyone. It rejects if a lock had been lost,
   * or if the node has not said within 3 s; releasing then goes on in the background. Calling it again is harmless.
   */
  release(): Promise<void> {
    const { trusted, signal } = this, loss: RowlockError | undefined = signal.reason?.kind === 'aborted' ? signal.reason : undefined;
    const intact = trusted || (this.#stage < Stage.holding && !signal.aborted);
    this.ended(new RowlockError('invalid', 'the transaction has been released'));
    this.#finished ??= this.#finish({ release: { trusted } });
    return (this.#released ??= this.#finished.catch((err: RowlockError) => {
      new Set(this.#names).forEach((name) => this.#terms.keepReleasing({ name, revision: this.#revision }));
      const why = loss ?? err, lostTouch = why === this.#silence || why === this.#stream.ended || why.message.includes(leaseRanOut);
      const keepsItsLocks = this.#stage === Stage.prepared && lostTouch;
      const lostItsStreamAfterwards = intact && err === this.#stream.ended;
      throw keepsItsLocks || lostItsStreamAfterwards ? new RowlockError('unavailable', err.message) : why;
    }));
  }

  /** @internal Ends it unasked, as its lease would. Its caller may still be at work, and must not be told that its locks lasted. */
  abandon(why: RowlockError): void {
    this.ended(why);
    this.#abandoned.abort(why.kind === 'invalid' && this.mayBePrepared ? new RowlockError('unavailable', why.message) : why); // what its calls do may stay
    this.#finished ??= this.#finish({ abandon: {} }).catch(() => Promise.reject(new RowlockError('aborted', why.message)));
    this.#finished.catch(() => {});
  }

  /** @internal Sends its first command, and returns the revision that an attach is told. If that has taken nothing, it gets no id. */
  async open(first: Message): Promise<string> {
    const notBegun = () => this.ended(new RowlockError('aborted', 'it has not begun'));
    if (first.attach) this.#names.push(first.attach.name);
    try {
      const signals = [this.#terms.signal, this.#abandoned.signal];
      const { txnId, revision } = await this.#stream.call({ ...first, txn: this.number }, { signals, silenceMs: patienceMs });
      [this.#id, this.#revision] = [txnId, revision || txnId];
      if (first.attach && !txnId) notBegun();
      else if (first.attach) this.#stage = Stage.prepared;
      return revision;
    } catch (err) {
      notBegun(); // if it does after all, the stream abandons it
      throw err;
    }
  }

  /** @internal Whether a call of `prepare` may have taken effect, whatever became of its answer. */
  get mayBePrepared(): boolean {
    return this.#names.length > 0;
  }

  /** @internal */
  get leaseMs(): number {
    return this.#terms.leaseMs;
  }

  /** @internal */
  get stream(): Stream<Txn> {
    return this.#stream;
  }

  /** @internal */
  trust(until: number): void {
    this.#trustedUntil = Math.max(this.#trustedUntil, until);
  }

  /** @internal */
  ended(why: RowlockError): void {
    if (why.kind === 'deadlock' && this.#stage === Stage.prepared) return; // that fails only its calls
    this.#stream.members.delete(this.number);
    this.#ended.abort(why);
  }

  /** @internal Locks are worth waiting a lease for. Without any, it is better to begin again at a node that can serve. */
  troubled(silentMs: number, cutOffMs: number): void {
    const { leaseMs } = this.#terms, node = `node ${this.#stream.address}`;
    if (!this.#id) return;
    if (silentMs >= (this.#stage >= Stage.holding ? leaseMs : Math.min(leaseMs, giveUpAfterMs))) {
      this.abandon((this.#silence = new RowlockError('aborted', `${node} was silent for ${Math.round(silentMs)} ms`)));
    } else if (cutOffMs > patienceMs && this.#stage === Stage.asking) {
      this.abandon(new RowlockError('unavailable', `${node} is cut off from its cluster`));
    }
  }

  async #finish(command: Message): Promise<void> {
    await this.#stream.call({ ...command, txn: this.number }, { totalMs: releaseWithinMs });
  }

  #call(command: Message, signal?: AbortSignal, silenceMs?: number): Promise<Message> {
    this.signal.throwIfAborted();
    return this.#stream.call({ ...command, txn: this.number }, { signals: [signal, this.#terms.signal, this.#abandoned.signal], silenceMs });
  }

  // A silent node cannot count the lock timeout. The call may have been granted there, so it fails with `unavailable`, and not with `timeout`.
  async #lock(command: Message, signal?: AbortSignal, tookAny: (reply: Message) => boolean = () => true): Promise<Message> {
    this.#stage = Math.max(this.#stage, Stage.asking);
    command.patienceMs = patienceOf([signal, this.#terms.signal]);
    const reply = await this.#call(command, signal, Math.min((this.#terms.lockTimeoutMs || Infinity) + timeoutGraceMs, giveUpAfterMs));
    const grants: Message[] = reply.grants;
    if (tookAny(reply)) this.#stage = Math.max(this.#stage, Stage.holding);
    grants.forEach((grant) => this.#checkCluster(grant.cluster));
    this.waitedMs += grants.reduce((longest, grant) => Math.max(longest, grant.waitedMs), 0);
    return reply;
  }

  #checkCluster(id: string): void {
    const { cluster } = this.#terms;
    if (!cluster || !id || `${id}/`.startsWith(`${cluster}/`)) return;
    const why = new RowlockError('invalid', `node ${this.#stream.address} belongs to the cluster ${id}, and the client is for ${cluster}: correct its addresses, or the option cluster`);
    this.abandon(why);
    throw why;
  }

  #numberOf(savepoint: Savepoint): number {
    if (savepoint.txn !== this) throw new RowlockError('invalid', 'the savepoint is not of this transaction');
    return savepoint.number;
  }
}
