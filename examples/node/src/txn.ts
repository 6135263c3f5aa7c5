import { setMaxListeners } from 'node:events';
import { setTimeout as sleep } from 'node:timers/promises';
import { patienceMs, type Connection } from './connection.js';
import { RowlockError } from './errors.js';
import { grantFrom, int32, keyFrom, keyTo, tableTo, type Grant, type Key, type Message, type Mode, type Table } from './values.js';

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

/** A transaction. Several of its calls may wait at once. It must be released. */
export class Txn {
  /** The name that it goes by in deadlocks and operators' tools. */
  readonly id: string;
  /** @internal How long its granted calls stood in queues. */
  waitedMs = 0;

  readonly #handle: string; // a secret, so no log of this object shows it
  readonly #ended = new AbortController();
  readonly #hungUp = new AbortController(); // ends its calls, which a node that is silent never would
  #knows: 'no' | 'unacknowledged' | 'acknowledged' = 'no'; // that the node has ended it; a victim's time to undo begins once the node sees that
  #calls = 0; // under way
  #trustedUntil = 0;
  #heardAt = performance.now();
  #rollbacks = Promise.resolve(0); // the number of the latest, once the node has done it
  #released?: Promise<void>;

  /** @internal */
  constructor(
    /** @internal */ readonly connection: Connection,
    begun: Message,
    private readonly leaseMs: number,
    private readonly whole?: AbortSignal,
  ) {
    this.#handle = begun.txn;
    this.id = begun.id;
    setMaxListeners(0, this.#hungUp.signal);
  }

  /** Aborts when the transaction is known to have lost its locks, or is released. Pass it to work that should then stop. */
  get signal(): AbortSignal {
    return this.#ended.signal;
  }

  /**
   * Whether nobody else can have been granted any of its locks at this instant. It reads the clock, so it is right at once
   * after a pause. If it is false and `signal` has not aborted, the transaction is in doubt: `validate` waits for the answer.
   */
  get trusted(): boolean {
    return !this.signal.aborted && performance.now() < this.#trustedUntil;
  }

  /** The instant of `performance.now()` before which nobody else can be granted its locks, unless it lets them go itself. */
  get trustedUntil(): number {
    return this.#trustedUntil;
  }

  /** Waits until it can have all the keys. One call takes about 100,000 integer keys at most. */
  async lock(table: Table, mode: Mode, keys: Key[], { noWait, signal }: LockOptions = {}): Promise<Grant> {
    const reply = await this.#callForLocks('Lock', { ...tableTo(table), mode, keys: keys.map(keyTo), noWait }, signal);
    return grantFrom(reply.grant, keys.length);
  }

  /** Is `lock` for keys of several tables, or in several modes, with a grant for each request. It is granted whole or not at all. */
  async lockAll(requests: { table: Table; mode: Mode; keys: Key[] }[], { signal }: CallOptions = {}): Promise<Grant[]> {
    const asked = requests.map(({ table, mode, keys }) => ({ ...tableTo(table), mode, keys: keys.map(keyTo) }));
    const { grants } = await this.#callForLocks('LockAll', { requests: asked }, signal);
    return requests.map(({ keys }, i) => grantFrom(grants[i], keys.length));
  }

  /** Locks every key that a table has or could have. On a sharded table it brings no fence: also lock the keys that you write. */
  async lockTable(table: Table, mode: Mode, { signal }: CallOptions = {}): Promise<Grant> {
    return grantFrom((await this.#callForLocks('LockTable', { ...tableTo(table), mode }, signal)).grant, 0);
  }

  /** Locks every key from lo to hi, both included. Sharded tables take no ranges. */
  async lockRange(table: number | bigint, mode: Mode, lo: Key, hi: Key, { signal }: CallOptions = {}): Promise<Grant> {
    if (typeof table === 'object') throw new RowlockError('invalid', 'a sharded table takes no ranges');
    return grantFrom((await this.#callForLocks('LockRange', { ...tableTo(table), mode, lo: keyTo(lo), hi: keyTo(hi) }, signal)).grant, 0);
  }

  /** Locks the first keys that it can have without waiting, at most limit of them, as SKIP LOCKED does. The limit may be Infinity. */
  async lockAvailable(table: Table, mode: Mode, limit: number, keys: Key[], { signal }: CallOptions = {}): Promise<Grant & { keys: Key[] }> {
    limit = int32('the limit', Math.floor(Math.min(limit, 2 ** 31 - 1))); // that is more keys than a request can have
    const reply = await this.#callForLocks('LockAvailable', { ...tableTo(table), mode, limit, keys: keys.map(keyTo) }, signal);
    return { ...grantFrom(reply.grant, reply.keys.length), keys: reply.keys.map(keyFrom) };
  }

  async savepoint(): Promise<Savepoint> {
    return { txn: this, number: (await this.#call('Savepoint')).savepoint };
  }

  /** Frees the locks and upgrades that came after the savepoint. A coarsened range stays. */
  rollbackTo(savepoint: Savepoint): Promise<void> {
    return this.#free('RollbackTo', savepoint, {});
  }

  /** Is `rollbackTo` for just these keys, as READ COMMITTED needs for rows that did not match. No call for locks in the table may be out. */
  async unlock(since: Savepoint, table: Table, keys: Key[]): Promise<void> {
    await this.#free('Unlock', since, { ...tableTo(table), keys: keys.map(keyTo) });
  }

  /** The gate before a commit: it resolves only if every lock has been held without a break. */
  async validate({ signal }: CallOptions = {}): Promise<void> {
    await this.#call('Validate', {}, signal);
  }

  /**
   * Ends the transaction. Once it has resolved, nothing of the transaction blocks anyone. It rejects if a lock had been lost,
   * or if the node has not said within 3 s; releasing then goes on in the background. Calling it again is harmless.
   */
  release(): Promise<void> {
    this.#ended.abort(new RowlockError('invalid', 'the transaction has been released'));
    this.#knows = 'acknowledged';
    return (this.#released ??= this.#release());
  }

  // A node that is only cut off keeps the locks for the whole lease, so it is worth asking for that long. But nobody waits for
  // that: if the node is dead, no answer will come. Closing the connection ends the attempts, and they keep no process alive.
  #release(): Promise<void> {
    return new Promise((resolve, reject) => {
      const giveUp = () => reject(new RowlockError('unavailable', `node ${this.connection.address} has not confirmed the release`));
      const timer = setTimeout(giveUp, 2 * patienceMs);
      const request = () => this.connection.call('Release', { txn: this.#handle }, { impatient: true });
      this.#insist(request, { ref: false }).then(resolve, reject).finally(() => clearTimeout(timer));
    });
  }

  async #call(method: string, request: Message = {}, signal?: AbortSignal): Promise<Message> {
    this.signal.throwIfAborted();
    const sent = performance.now();
    this.#calls++;
    try {
      const reply = await this.connection.call(method, { ...request, txn: this.#handle }, { signals: [signal, this.whole, this.#hungUp.signal] });
      this.renewed(sent, reply);
      return reply;
    } catch (err) {
      if (err instanceof RowlockError && (err.kind === 'aborted' || err.kind === 'deadlock')) this.#learn(err);
      throw err;
    } finally {
      this.#calls--;
    }
  }

  async #callForLocks(method: string, request: Message, signal?: AbortSignal): Promise<Message> {
    const reply = await this.#call(method, { ...request, rollbacks: await this.#rollbacks }, signal);
    this.waitedMs += (reply.grants ?? [reply.grant]).reduce((longest: number, grant: Message) => Math.max(longest, grant.waitedMs), 0);
    return reply;
  }

  // Requests that free locks are numbered, and later calls wait for them. So one that is repeated frees no later lock.
  async #free(method: string, savepoint: Savepoint, request: Message): Promise<void> {
    if (savepoint.txn !== this) throw new RowlockError('invalid', 'the savepoint is not of this transaction');
    const before = this.#rollbacks;
    const done = before.then(async (last) => {
      await this.#insist(() => this.#call(method, { ...request, savepoint: savepoint.number, rollbacks: last + 1 }));
      return last + 1;
    });
    this.#rollbacks = done.catch((err) => {
      // A refusal changed nothing. After any other failure nobody knows what the transaction holds.
      if (err?.kind !== 'invalid') this.#ended.abort(new RowlockError('aborted', `its ${method} failed: ${err}`));
      return before;
    });
    await done;
  }

  // Repeats a request whose outcome is unknown, for as long as the node may still have the transaction.
  async #insist(request: () => Promise<unknown>, { ref = true } = {}): Promise<void> {
    for (; ; await sleep(50, undefined, { ref })) {
      try {
        return void (await request());
      } catch (err) {
        if (!(err instanceof RowlockError) || err.kind !== 'unavailable' || this.#leaseIsOver) throw err;
      }
    }
  }

  get #leaseIsOver(): boolean {
    return performance.now() - this.#heardAt > this.leaseMs;
  }

  /** @internal */
  get handle(): string {
    return this.#handle;
  }

  /** @internal Whether nothing waits for its node any more. Until then only a KeepAlive can find that the node is silent. */
  get settled(): boolean {
    return this.signal.aborted && this.#calls === 0 && !this.unacknowledged;
  }

  /** @internal */
  get unacknowledged(): boolean {
    return this.#knows === 'unacknowledged';
  }

  /** @internal */
  acknowledged(): void {
    this.#knows = 'acknowledged';
  }

  #learn(end: RowlockError): void {
    if (this.#knows === 'no') this.#knows = 'unacknowledged';
    this.#ended.abort(end);
  }

  /** @internal Trust is counted from when the request was SENT: the reply may have been under way for any time. */
  renewed(sent: number, { trustMs = 0, ended }: Message): void {
    this.#heardAt = Math.max(this.#heardAt, sent);
    if (trustMs > 0) this.#trustedUntil = Math.max(this.#trustedUntil, sent + trustMs); // else another may have had the locks by `sent`
    if (ended) this.#learn(new RowlockError('aborted', ended));
  }

  /** @internal A KeepAlive has failed. */
  unanswered(): void {
    if (this.#leaseIsOver) this.hangUp(new RowlockError('aborted', `node ${this.connection.address} was silent for the lease of ${this.leaseMs} ms`));
  }

  /** @internal */
  hangUp(why: RowlockError): void {
    this.#knows = 'acknowledged';
    this.#ended.abort(why);
    this.#hungUp.abort(why);
  }
}
