import { setTimeout as sleep } from 'node:timers/promises';
import type { ChannelCredentials } from '@grpc/grpc-js';
import { RowlockError } from './errors.js';
import { endpointsOf } from './link.js';
import { Stream } from './stream.js';
import { Txn, type Prepared } from './txn.js';
import { int32 } from './values.js';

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
  /**
   * Whether standbys keep its locks too from the first, and not only once it coarsens or has worked for a second. It is off by default
   * because each call then waits for one more round trip between nodes (journal/mirroring.md). Set it for work that is costly to repeat.
   */
  durable?: boolean;
  /** An earlier attempt at the same work, whose age it keeps. `run` sets this itself. */
  retryOf?: Txn;
  /** Withdraws all its calls, and ends the retries of `run`. */
  signal?: AbortSignal;
}

/**
 * From `run`, if the work had returned but `release` failed. The work may have committed, so do not repeat it, and do not report it as failed.
 * It is no RowlockError, so a `run` around it does not repeat it either.
 */
export class ReleaseError<T = unknown> extends Error {
  override name = 'ReleaseError';
  /** Whether the transaction is known to have lost locks before its release. */
  readonly aborted: boolean;

  constructor(readonly result: T, cause: unknown) {
    super(`the work has returned, so do not repeat it, but its release has failed: ${cause}`, { cause });
    this.aborted = cause instanceof RowlockError && (cause.kind === 'aborted' || cause.kind === 'deadlock');
  }
}

const defaultLeaseMs = 1500;
const releasePatienceMs = 250; // a failed attempt waits this long for its release, which then goes on in the background
const releaseAgainMs = 1000; // a try keeps the process alive, so there is a pause between two

/** A client of one cluster. One is enough for a process. */
export class Client {
  readonly #addresses: string[];
  readonly #options: ClientOptions;
  readonly #latest = new Map<string, Stream<Txn>>(); // by address
  #streams: Stream<Txn>[] = []; // with those that have been retired
  readonly #left = new WeakSet<Stream<Txn>>(); // those whose trouble has cost their address its turn already
  #current = 0;
  #closed = false;

  /** Each address is the host:port of a node's HTTP port. New transactions begin at the first, and at the next once that is away, or cut off from the cluster. */
  constructor(addresses: string[], options: ClientOptions = {}) {
    if (addresses.flatMap(endpointsOf).length === 0) throw new RowlockError('invalid', 'a client needs the address of a node');
    if (options.credentials && !('_createSecureConnector' in options.credentials)) throw new RowlockError('invalid', 'the credentials must be those of @grpc/grpc-js 1.13 or later');
    [this.#addresses, this.#options] = [[...addresses], { ...options }];
  }

  /**
   * Calls work in a new transaction, and releases that whatever happens. If work throws a retryable RowlockError, run backs off
   * and calls it again, until options.signal aborts. After a yield it first waits, holding nothing, until the obstacle has gone.
   *
   * Once work has returned it may have committed, so it is never called again, and the signal no longer counts: see ReleaseError.
   * Nor is it called again once it has asked to prepare the transaction, since another client may then have attached that and finished the work.
   */
  async run<T>(work: (txn: Txn) => Promise<T>, options: TxnOptions = {}): Promise<T> {
    let { retryOf } = options;
    for (let limitMs = 0, yielded = false; ; ) {
      let txn: Txn | undefined;
      let result: T;
      try {
        txn = await this.begin({ ...options, mayYield: options.mayYield ?? true, retryOf });
        if (yielded) await txn.lock(0, 'EXCLUSIVE', []); // a call for no keys only waits
        result = await work(txn);
      } catch (thrown) {
        const err = lossBehind(thrown, txn);
        await Promise.race([txn?.release().catch(() => {}), sleep(releasePatienceMs, undefined, { ref: false })]);
        if (!(err instanceof RowlockError && err.retryable) || txn?.mayBePrepared) throw err;
        options.signal?.throwIfAborted(); // its reason may be retryable itself, and then no attempt would wait for anything
        retryOf = txn ?? retryOf;
        if (!(yielded = err.kind === 'yield')) {
          limitMs = backOff(limitMs, err, txn?.waitedMs ?? 0);
          await sleep(Math.random() * limitMs, undefined, { signal: options.signal }).catch(() => {});
        }
        continue;
      }
      await txn.release().catch((cause) => Promise.reject(new ReleaseError(result, cause)));
      return result;
    }
  }

  /** Starts a transaction, which is kept alive until it is released. It fails with `unavailable` if no node answers. */
  async begin({ retryOf, signal, label, mayYield, durable, priority = 0, ...limits }: TxnOptions = {}): Promise<Txn> {
    const times = timesOf(limits), begin = { ...times, label, mayYield, durable, priority: int32('priority', priority, -(2 ** 31)) };
    let lastResort: number | undefined; // a node that answers, though it is cut off from the cluster
    const order = this.#order();
    for (let left = order.length; ; left--) {
      const at = order.shift() ?? lastResort!, txn = this.#newTxn(at, times, signal), { stream } = txn;
      try {
        await txn.open({ begin, retryOf: retryOf?.stream === stream ? retryOf.number : 0 });
        if (!stream.cutOff || this.#addresses.length === 1 || left === 0) return txn;
        txn.release().catch(() => {});
        lastResort ??= at;
      } catch (err) {
        if (!(err instanceof RowlockError && err.retryable) || err === signal?.reason) throw err;
        if (left <= (lastResort === undefined ? 1 : 0)) throw new RowlockError('unavailable', err.message);
      }
      this.#leave(at);
    }
  }

  /**
   * Takes over the transaction that was prepared under a name, with its id and all its locks. To get a key's fence, lock it again.
   * It fails with `notFound` if there is none, and with `aborted` if locks were lost. After `unavailable` it may be repeated.
   */
  async attach(name: string, { signal, ...limits }: Pick<TxnOptions, 'leaseMs' | 'lockTimeoutMs' | 'signal'> = {}): Promise<Txn> {
    const times = timesOf(limits);
    for (let revision = ''; ; ) { // by naming what it has seen, a try that was given up takes nothing from a later one
      const found = await this.#attachAt({ name, revision }, times, signal);
      if (found instanceof Txn) return found;
      revision = found;
    }
  }

  /** Ends the transactions that are still open, and closes the connections. Their own `release` rejects, and only prepared ones keep their locks. */
  async close(): Promise<void> {
    this.#closed = true;
    this.#streams.forEach((stream) => stream.members.forEach((txn) => txn.abandon(closed())));
    while (this.#streams.some((stream) => stream.awaited)) await sleep(5);
    this.#streams.forEach((stream) => stream.end(new RowlockError('aborted', closed().message)));
  }

  // Returns the transaction, or the other revision that it has.
  async #attachAt(prepared: Prepared & { keepRevision?: boolean }, times: ReturnType<typeof timesOf>, signal?: AbortSignal): Promise<Txn | string> {
    const [at] = this.#order(), txn = this.#newTxn(at, times, signal);
    const revision = await txn.open({ attach: { ...prepared, ...times, cluster: this.#options.cluster } }).catch((thrown: Error) => {
      const err = thrown === txn.stream.ended && !this.#closed ? new RowlockError('unavailable', thrown.message) : thrown; // the loss of a stream costs it no lock
      if (err instanceof RowlockError && err.kind === 'unavailable' && err !== signal?.reason) this.#leave(at);
      throw err;
    });
    return txn.id ? txn : revision;
  }

  // Its own node may be gone, or have forgotten it. If another client has attached it since, it is that one's to release.
  // A try keeps the revision, so one whose answer is lost does not look like such a client.
  async #keepReleasing(prepared: Prepared, times: ReturnType<typeof timesOf>): Promise<void> {
    for (;;) {
      await sleep(releaseAgainMs, undefined, { ref: false });
      try {
        const found = await this.#attachAt({ ...prepared, keepRevision: true }, times);
        if (found instanceof Txn) await found.release().catch(() => {}); // which comes back here by itself
        return;
      } catch (err) {
        if (!(err instanceof RowlockError && (err.kind === 'unavailable' || err.kind === 'limit'))) return;
      }
    }
  }

  // No address is left out, since its trouble may be long ago.
  #order(): number[] {
    const stream = this.#latest.get(this.#addresses[this.#current]);
    if ((stream?.away || stream?.cutOff) && !this.#left.has(stream)) this.#leave(this.#current);
    return this.#addresses.map((_, i) => (this.#current + i) % this.#addresses.length);
  }

  #leave(at: number): void {
    const stream = this.#latest.get(this.#addresses[at]);
    if (stream) this.#left.add(stream);
    if (this.#current === at) this.#current = (at + 1) % this.#addresses.length;
  }

  // A stream stays with its node, even if that is away or cut off. Behind a balancer, a new one at the same address may find another.
  #newTxn(at: number, times: ReturnType<typeof timesOf>, signal?: AbortSignal): Txn {
    if (this.#closed) throw closed();
    const address = this.#addresses[at];
    let stream = this.#latest.get(address);
    if (!stream || stream.away || stream.stranded || stream.ended) {
      if (stream) stream.retired = true;
      this.#latest.set(address, (stream = new Stream(address, this.#options.credentials)));
      this.#streams = [...this.#streams.filter((other) => !other.ended), stream];
    }
    return new Txn(stream, {
      ...times, leaseMs: times.leaseMs || defaultLeaseMs, signal, cluster: this.#options.cluster,
      keepReleasing: (prepared) => void this.#keepReleasing(prepared, times),
    });
  }
}

function timesOf({ leaseMs = defaultLeaseMs, lockTimeoutMs = 0 }: TxnOptions) {
  return { leaseMs: int32('leaseMs', Math.ceil(leaseMs)), lockTimeoutMs: lockTimeoutMs === Infinity ? 0 : int32('lockTimeoutMs', Math.ceil(lockTimeoutMs)) };
}

const closed = () => new RowlockError('invalid', 'the client has been closed');

// Node's own functions wrap the reason of a signal in an AbortError, so work that was stopped by txn.signal throws that.
function lossBehind(thrown: unknown, txn?: Txn): unknown {
  return thrown instanceof Error && !(thrown instanceof ReleaseError) && txn?.signal.aborted && thrown.cause === txn.signal.reason ? thrown.cause : thrown;
}

// Returns the longest that the next attempt should wait, as the Go client does. A victim that had to queue for its locks
// is likely one of a crowd, which only backing off can thin. After an outage the pause stays short, to notice soon that it is over.
function backOff(lastMs: number, err: RowlockError, waitedMs: number): number {
  const doubled = Math.max(2 * lastMs, 1);
  return err.kind === 'deadlock' ? Math.min(Math.max(doubled, 32 * (waitedMs - 5)), 2000) : Math.min(doubled, 200);
}
