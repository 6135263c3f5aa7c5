// The values that callers see, and their forms in locks.proto.
import { RowlockError } from './errors.js';
// The encoder would round or wrap a bad number, and so lock another key than the caller meant.
function int64(n) {
    if (typeof n === 'bigint' ? BigInt.asIntN(64, n) !== n : !Number.isSafeInteger(n)) {
        throw new RowlockError('invalid', `${n} is neither a safe integer nor a bigint of 64 bits`);
    }
    return n.toString();
}
/** Refuses a number that the encoder would round or wrap to fit a field of 32 bits. */
export function int32(name, n, least = 0) {
    if (!Number.isInteger(n) || n < least || n >= least + 2 ** 32)
        throw new RowlockError('invalid', `${name} cannot be ${n}`);
    return n;
}
// The bytes are copied, since a request is encoded later, and its caller may have reused them by then.
export const keyTo = (key) => (key instanceof Uint8Array ? { bytes: Buffer.from(key) } : { int: int64(key) });
export const tableTo = (table) => typeof table === 'object' ? { table: int64(table.sharded), sharded: true } : { table: int64(table) };
export const keyFrom = (key) => (key.int == null ? key.bytes : BigInt(key.int));
const rangeFrom = (range) => ({ lo: keyFrom(range.lo), hi: keyFrom(range.hi) });
export function grantFrom(grant, keys) {
    const fence = BigInt(grant.fence);
    const fences = grant.fences.length > 0 ? grant.fences.map(BigInt) : Array(keys).fill(fence);
    const ranges = grant.ranges.map((range, i) => ({ ...rangeFrom(range), mode: grant.rangeModes[i] }));
    return { fence, fences, cluster: grant.cluster, ranges, entries: grant.entries, waitedMs: grant.waitedMs };
}
export function waitFrom({ waiter, label, holder, table, sharded, mode, keys }) {
    return { waiter, label, holder, table: sharded ? { sharded: BigInt(table) } : BigInt(table), mode, keys: keys ? rangeFrom(keys) : undefined };
}
