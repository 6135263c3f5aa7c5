// The values that callers see, and their forms in locks.proto.
import { RowlockError, type Kind } from './errors.js';

/** An integer, or at most 4 KiB of bytes. An integer stands for 8 bytes that sort as it does, so keys of 8 bytes come back as bigints. */
export type Key = number | bigint | Uint8Array;

/** A table's number. A sharded table spreads its keys over all shards, and is a different table from the whole one of that number. */
export type Table = number | bigint | { sharded: number | bigint };

/** PostgreSQL's four row-lock strengths, from the weakest: FOR KEY SHARE, FOR SHARE, FOR NO KEY UPDATE and FOR UPDATE. `INCREMENT` is for changes that commute. */
export type Mode = 'KEY_SHARE' | 'SHARED' | 'NO_KEY_UPDATE' | 'EXCLUSIVE' | 'INCREMENT';

/** Includes both its ends. */
export interface Range {
  lo: Key;
  hi: Key;
}

export interface Grant {
  /** Larger than that of every earlier conflicting grant of the same keys. A sharded table has `fences` instead. */
  fence: bigint;
  /** One for each key asked for, or for each key taken, on any kind of table. */
  fences: bigint[];
  /** The id of the cluster that made the grant, or '' for a call of no keys. Storage should accept the fences of one id only. */
  cluster: string;
  /** The ranges that the transaction now holds in the table in the two writing modes: the lowest 16. */
  ranges: (Range & { mode: Mode })[];
  /** What it retains in the table: one for a key, and two for a range. */
  entries: number;
  /** The budget that applied to this call. An adaptive one is 16,000,000, or 10,000 where it has fallen. It can be 0 for a call of no keys. */
  budget: number;
  waitedMs: number;
  /** A limit has made `lockAvailable` leave out keys that were free. */
  truncated: boolean;
}

/** One step of a cycle, or of a yield: waiter asked for keys, and holder has them. */
export interface Wait {
  waiter: string;
  /** The waiter's. */
  label: string;
  /** It is empty, and there are no keys, if the shard did not answer. */
  holder: string;
  table: Table;
  mode: Mode;
  keys?: Range;
  /** They meet in a coarsened range, the holder's or the one that the waiter needs, and so may share no row. */
  gap: boolean;
}

/** Who was in the way of a call, and at which key. */
export interface Blocked {
  table: Table;
  key: Key;
  /** What the call asked for. */
  mode: Mode;
  /** It is empty if the call waited outside a jammed table. */
  holder: string;
  /** The holder's. */
  label: string;
  /** As in a `Wait`. */
  gap: boolean;
  /** The holder did not have the key, but had a call ahead in its queue, or blocked one. */
  queued: boolean;
}

/** A message of locks.proto, which is loaded at run time. Its 64-bit numbers are strings. */
export type Message = Record<string, any>; // eslint-disable-line @typescript-eslint/no-explicit-any

// The encoder would round or wrap a bad number, and so lock another key than the caller meant.
export function int64(n: number | bigint): string {
  if (typeof n === 'bigint' ? BigInt.asIntN(64, n) !== n : !Number.isSafeInteger(n)) {
    throw new RowlockError('invalid', `${n} is neither a safe integer nor a bigint of 64 bits`);
  }
  return n.toString();
}

/** Refuses a number that the encoder would round or wrap to fit a field of 32 bits. */
export function int32(name: string, n: number, least = 0): number {
  if (!Number.isInteger(n) || n < least || n >= least + 2 ** 32) throw new RowlockError('invalid', `${name} cannot be ${n}`);
  return n;
}

export const isInt = (key: Key): key is number | bigint => !(key instanceof Uint8Array);

export const keyTo = (key: Key): Message => (isInt(key) ? { int: int64(key) } : { bytes: key });

export const tableTo = (table: Table): Message =>
  typeof table === 'object' ? { table: int64(table.sharded), sharded: true } : { table: int64(table) };

export const keyFrom = (key: Message): Key => (key.int == null ? key.bytes : BigInt(key.int));

const rangeFrom = (range: Message): Range => ({ lo: keyFrom(range.lo), hi: keyFrom(range.hi) });

export function grantFrom(grant: Message, keys: number): Grant {
  const fence = BigInt(grant.fence);
  const fences = grant.fences.length > 0 ? grant.fences.map(BigInt) : Array(keys).fill(fence);
  const ranges = grant.ranges.map((range: Message, i: number) => ({ ...rangeFrom(range), mode: grant.rangeModes[i] }));
  const { cluster, entries, waitedMs, truncated } = grant;
  return { fence, fences, cluster, ranges, entries, budget: Number(grant.budget), waitedMs, truncated };
}

const tableFrom = (table: string, sharded: boolean): Table => (sharded ? { sharded: BigInt(table) } : BigInt(table));

function waitFrom({ waiter, label, holder, table, sharded, mode, keys, gap }: Message): Wait {
  return { waiter, label, holder, table: tableFrom(table, sharded), mode, keys: keys ? rangeFrom(keys) : undefined, gap };
}

function blockedFrom({ table, sharded, key, mode, holder, label, gap, queued }: Message): Blocked {
  return { table: tableFrom(table, sharded), key: keyFrom(key), mode, holder, label, gap, queued };
}

// By the numbers of gRPC's status codes. Any other may be a proxy's, and says only that the node was not reached.
const kinds: Record<number, Kind> = { 3: 'invalid', 4: 'timeout', 5: 'notFound', 7: 'invalid', 8: 'limit', 9: 'conflict', 10: 'aborted', 12: 'invalid', 16: 'invalid' };

export function errorFrom({ code, message, deadlock, yield: yielded, blocked }: Message): RowlockError {
  const err = new RowlockError(deadlock ? 'deadlock' : yielded ? 'yield' : (kinds[code] ?? 'unavailable'), message);
  if (deadlock) err.cycle = deadlock.cycle.map(waitFrom);
  if (yielded) [err.stuck, err.heldUp] = [waitFrom(yielded.stuck), waitFrom(yielded.heldUp)];
  if (blocked) err.blocked = blockedFrom(blocked);
  return err;
}
