// These need a cluster with a budget of 3, at ROWLOCK_HTTP. The gateway's Go tests start one and run them.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { inspect } from 'node:util';
import { Client, ReleaseError, RowlockError, type Key, type Mode, type Table } from '../index.js';

const address = process.env.ROWLOCK_HTTP!;
const client = new Client([address]);
after(() => client.close());

let lastTable = 500_000;
const newTable = () => ++lastTable;

async function free(table: Table, key: Key, mode: Mode = 'EXCLUSIVE'): Promise<boolean> {
  return client.run((txn) => txn.lock(table, mode, [key], { noWait: true }).then(() => true, (err) => (err.kind === 'conflict' ? false : Promise.reject(err))));
}

const blockEventLoop = (ms: number) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);

test('a prefix keeps others from its keys, and their errors name its holder', async () => {
  const table = newTable(), bytes = (text: string) => Buffer.from(text);
  await client.run(async (holder) => {
    await holder.lockPrefix(table, 'SHARED', bytes('ab'));
    const blocked = { table: BigInt(table), key: bytes('abc'), mode: 'EXCLUSIVE', holder: holder.id, label: 'scan', gap: false, queued: false };
    await assert.rejects(client.run((txn) => txn.lockRange(table, 'EXCLUSIVE', bytes('abc'), bytes('b'), { noWait: true })), { kind: 'conflict', blocked });
    assert.ok(await free(table, bytes('ac')));
  }, { label: 'scan' });
});

test('run returns the result, passes on other errors, and releases either way', async () => {
  const table = newTable();
  assert.equal(await client.run(async (txn) => (await txn.lock(table, 'EXCLUSIVE', [1, 2])).entries), 2);
  await assert.rejects(client.run((txn) => txn.lock(table, 'EXCLUSIVE', [1]).then(() => Promise.reject(new Error('no funds')))), /no funds/);
  assert.ok(await free(table, 1));
});

test('keys, ranges and fences keep all their bits', async () => {
  const table = newTable(), big = 2n ** 63n - 1n, txn = await client.begin();
  assert.deepEqual((await txn.lock(table, 'EXCLUSIVE', [-5, 0, 7, big - 1n])).ranges, [{ lo: -5n, hi: big - 1n, mode: 'EXCLUSIVE' }]);
  assert.ok(await free(table, big));
  assert.deepEqual((await txn.lockRange(newTable(), 'EXCLUSIVE', Buffer.from('a'), Buffer.from('b'))).ranges, [{ lo: Buffer.from('a'), hi: Buffer.from('b'), mode: 'EXCLUSIVE' }]);
  const { fences } = await txn.lock({ sharded: table }, 'EXCLUSIVE', [1, 2, 3]);
  assert.deepEqual((await txn.lockRange({ sharded: newTable() }, 'EXCLUSIVE', 1, 9)).ranges, [{ lo: 1n, hi: 9n, mode: 'EXCLUSIVE' }]);
  assert.ok(fences.length === 3 && fences.every((fence) => fence > 0n));
  assert.doesNotMatch(inspect([client, txn, txn.stream], { depth: null }), /\/[A-Z2-7]{26}/, "a log would show the stream's secret name");
  await txn.release();
});

test('a mistake gets one error and costs no lock', async () => {
  const table = newTable(), txn = await client.begin();
  await txn.lock(table, 'SHARED', [1]);
  for (const key of [2 ** 53, 0.5, 2n ** 63n]) await assert.rejects(txn.lock(table, 'SHARED', [key]), { kind: 'invalid' });
  const text = 'accounts/1' as unknown as Uint8Array; // as JavaScript allows
  await assert.rejects(txn.lock(table, 'SHARED', [text]), { kind: 'invalid' });
  await assert.rejects(txn.lockPrefix(table, 'SHARED', text), { kind: 'invalid' });
  await assert.rejects(txn.lock(table, 'UPDATE' as Mode, [2]), { kind: 'invalid' });
  await assert.rejects(txn.lock(table, 'SHARED', [2, 3, 4]), { kind: 'limit' });
  await assert.rejects(client.begin({ leaseMs: 1 }), { kind: 'invalid' });
  assert.ok(!(await free(table, 1)));
  await txn.release();
  await assert.rejects(txn.validate(), { kind: 'invalid' });
});

test('a wait ends at a timeout or a signal, and locked keys can be skipped', async () => {
  const table = newTable(), holder = await client.begin(), txn = await client.begin({ lockTimeoutMs: 300 });
  await holder.lock(table, 'EXCLUSIVE', [1]);
  await assert.rejects(txn.lock(table, 'SHARED', [1]), { kind: 'timeout' });
  await assert.rejects(txn.lock(table, 'SHARED', [1], { signal: AbortSignal.timeout(20) }), { name: 'TimeoutError' });
  await assert.rejects(client.run((t) => t.lock(table, 'SHARED', [1]), { signal: AbortSignal.timeout(20) }), { name: 'TimeoutError' });
  assert.deepEqual((await txn.lockAvailable(table, 'EXCLUSIVE', 2, [1, 3, 2, 4])).keys, [3n, 2n]);
  await Promise.all([holder.release(), txn.release()]);
});

test('lockAvailable says when the budget has cut it short', async () => {
  const table = newTable(), holder = await client.begin(), txn = await client.begin();
  await holder.lock(table, 'EXCLUSIVE', [1]);
  assert.equal((await txn.lockAvailable(table, 'EXCLUSIVE', 2, [0, 1])).truncated, false);
  const { keys, truncated, budget } = await txn.lockAvailable(table, 'EXCLUSIVE', Infinity, [0, 1, 2, 3, 4, 5]);
  assert.deepEqual([keys, truncated, budget], [[0n, 2n, 3n], true, 3]);
  await Promise.all([holder.release(), txn.release()]);
});

test('no number is wrapped to 32 bits', async () => {
  const txn = await client.begin({ lockTimeoutMs: Infinity });
  for (const limit of [Infinity, 2 ** 32]) assert.deepEqual((await txn.lockAvailable(newTable(), 'EXCLUSIVE', limit, [1, 2, 3])).keys, [1n, 2n, 3n]);
  for (const limit of [NaN, -1]) await assert.rejects(txn.lockAvailable(newTable(), 'EXCLUSIVE', limit, [1]), { kind: 'invalid' });
  for (const options of [{ leaseMs: Infinity }, { leaseMs: 2 ** 32 + 1000 }, { lockTimeoutMs: -1 }, { lockTimeoutMs: NaN }, { priority: 2 ** 31 }, { priority: 0.5 }]) {
    await assert.rejects(client.begin(options), { kind: 'invalid' });
  }
  const table = newTable(), hasty = await client.begin({ lockTimeoutMs: 0.5 }); // as 0 it would wait for ever
  await txn.lock(table, 'EXCLUSIVE', [1]);
  await assert.rejects(hasty.lock(table, 'EXCLUSIVE', [1]), { kind: 'timeout' });
  await Promise.all([txn.release(), hasty.release()]);
});

test('a rollback frees what came before it, and nothing that was asked for after it', async () => {
  const table = newTable(), txn = await client.begin(), savepoint = await txn.savepoint();
  for (const [earlier, later] of [[1, 2], [3, 4]]) {
    await txn.lock(table, 'EXCLUSIVE', [earlier]);
    await Promise.all([txn.rollbackTo(savepoint), txn.lock(table, 'EXCLUSIVE', [later])]);
    assert.deepEqual([await free(table, earlier), await free(table, later)], [true, false]);
  }
  await txn.release();
});

test('a foreign-key check passes a settlement of balances, and a reader does not', async () => {
  const table = newTable();
  await client.run(async (txn) => {
    assert.deepEqual((await txn.lock(table, 'NO_KEY_UPDATE', [1, 3, 5, 7])).ranges, [{ lo: 1n, hi: 7n, mode: 'NO_KEY_UPDATE' }]);
    assert.deepEqual([await free(table, 4, 'KEY_SHARE'), await free(table, 4, 'SHARED')], [true, false]);
  });
});

test('unlock frees only its keys, and one that is refused leaves later calls alone', async () => {
  const table = newTable(), holder = await client.begin(), txn = await client.begin(), since = await txn.savepoint();
  await txn.lock(table, 'EXCLUSIVE', [1, 2]);
  await txn.unlock(since, table, [1]);
  assert.deepEqual([await free(table, 1), await free(table, 2)], [true, false]);
  await assert.rejects(txn.unlock(since, table, [new Uint8Array(4097)]), { kind: 'invalid' });
  await assert.rejects(holder.unlock(since, table, [2]), { kind: 'invalid' });
  await txn.lock(table, 'EXCLUSIVE', [3]);
  await txn.rollbackTo(since);
  assert.ok((await free(table, 2)) && (await free(table, 3)));
  await Promise.all([holder.release(), txn.release()]);
});

test('a key is what its bytes were when the call was made', async () => {
  const table = newTable(), txn = await client.begin(), key = Buffer.alloc(1);
  await Promise.all([1, 2].map((byte) => txn.lock(table, 'EXCLUSIVE', [key.fill(byte)])));
  assert.deepEqual([await free(table, Buffer.of(1)), await free(table, Buffer.of(2))], [false, false]);
  await txn.release();
});

test('a savepoint comes after the calls made before it, and before those made after it', async () => {
  const table = newTable(), holder = await client.begin(), txn = await client.begin();
  await holder.lock(table, 'EXCLUSIVE', [1]);
  const calls = Promise.all([txn.lock(table, 'EXCLUSIVE', [1]), txn.savepoint(), txn.lock(table, 'EXCLUSIVE', [2])]);
  await txn.validate(); // so the node has all three while the first still waits
  await holder.release();
  await txn.rollbackTo((await calls)[1]);
  assert.deepEqual([await free(table, 1), await free(table, 2)], [false, true]);
  await txn.release();
});

test('a call that may not wait does not wait behind a savepoint either', async () => {
  const table = newTable(), holder = await client.begin(), txn = await client.begin(), signal = AbortSignal.timeout(10_000);
  await holder.lock(table, 'EXCLUSIVE', [1]);
  const calls = Promise.all([txn.lock(table, 'EXCLUSIVE', [1]), txn.savepoint()]);
  await txn.lock(table, 'EXCLUSIVE', [2], { noWait: true, signal });
  assert.deepEqual((await txn.lockAvailable(table, 'EXCLUSIVE', 1, [2], { signal })).keys, [2n]);
  await holder.release();
  await calls;
  await Promise.all([txn.lock(table, 'EXCLUSIVE', [2], { noWait: true }), txn.savepoint(), txn.lock(table, 'EXCLUSIVE', [3], { noWait: true })]);
  await txn.release();
});

test('unlock fails no call in another table, and no cancelled call fails unlock', async () => {
  const table = newTable(), holder = await client.begin(), txn = await client.begin(), since = await txn.savepoint();
  await holder.lock(table, 'EXCLUSIVE', [9]);
  const many = Array<Key>(5000).fill(1);
  for (let i = 0; i < 20; i++) {
    await Promise.all([txn.lock(newTable(), 'EXCLUSIVE', many), txn.unlock(since, table, [1])]);
    await txn.lock(table, 'EXCLUSIVE', [1]);
    await assert.rejects(txn.lock(table, 'EXCLUSIVE', [9], { signal: AbortSignal.timeout(5) }), { name: 'TimeoutError' });
    await txn.unlock(since, table, [1]);
  }
  assert.ok(await free(table, 1));
  await Promise.all([holder.release(), txn.release()]);
});

test('an unlock that is too long costs no lock', async () => {
  const table = newTable(), txn = await client.begin(), since = await txn.savepoint(), long = (byte: number) => Buffer.alloc(1024, byte);
  await txn.lockRange(table, 'EXCLUSIVE', long(1), long(2));
  await assert.rejects(txn.unlock(since, table, Array(1100).fill(long(1))), { kind: 'limit' });
  await txn.validate();
  await txn.release();
});

test('lockAll takes all or nothing, and lockTable takes every key', async () => {
  const whole = newTable(), sharded = { sharded: newTable() }, holder = await client.begin(), txn = await client.begin({ lockTimeoutMs: 500 });
  const requests = [{ table: whole, mode: 'EXCLUSIVE' as const, keys: [1] }, { table: sharded, mode: 'NO_KEY_UPDATE' as const, keys: [1, 2] }];
  await holder.lockTable(sharded, 'SHARED');
  await assert.rejects(txn.lockAll(requests), { kind: 'timeout' });
  assert.ok(await free(whole, 1));
  await holder.release();
  assert.deepEqual((await txn.lockAll(requests)).map((grant) => grant.fences.filter((fence) => fence > 0n).length), [1, 2]);
  assert.deepEqual([await free(whole, 1), await free(sharded, 2), await free(sharded, 3)], [false, false, true]);
  await txn.release();
});

test('an idle transaction outlives its lease, and a blocked event loop ends its trust at once', async () => {
  const table = newTable();
  let attempts = 0;
  await client.run(async (txn) => {
    await txn.lock(table, 'EXCLUSIVE', [1]);
    if (++attempts > 1) return txn.validate();
    await sleep(2000);
    await txn.validate();
    blockEventLoop(2000);
    assert.ok(!txn.trusted);
    await sleep(60_000, undefined, { signal: txn.signal }); // ended by the loss, which run then retries
  });
  assert.equal(attempts, 2);
});

test('work that has returned is not repeated, although it had lost its locks', async () => {
  const failure = await client.run(async (txn) => {
    await txn.lock(newTable(), 'EXCLUSIVE', [1]);
    blockEventLoop(1500);
    return 'committed';
  }, { leaseMs: 500 }).catch((err) => err);
  assert.ok(failure instanceof ReleaseError && failure.result === 'committed' && (failure.cause as RowlockError).kind === 'aborted', failure);
});

test('work that has returned is not repeated by a run around it, nor failed by its signal', async () => {
  const other = new Client([address]), deadline = new AbortController();
  assert.equal(await client.run((txn) => txn.lock(newTable(), 'EXCLUSIVE', [1]).then(() => (deadline.abort(), 'committed')), { signal: deadline.signal }), 'committed');
  let commits = 0;
  await assert.rejects(client.run(() => other.run(async (txn) => {
    await txn.lock(newTable(), 'EXCLUSIVE', [1]);
    commits++;
    await other.close();
  })), { name: 'ReleaseError', aborted: true });
  assert.equal(commits, 1);
});

test('a grant has the id of its cluster, and a client that is for another neither keeps it nor tries again', async () => {
  const table = newTable(), { cluster } = await client.run((txn) => txn.lock(table, 'EXCLUSIVE', [1]));
  const [name, random] = cluster.split('/');
  assert.ok(name && random);
  for (const [pin, fits] of [[cluster, true], [name, true], [cluster.slice(0, -1), false], [name + '/OTHER', false]] as const) {
    const pinned = new Client([address], { cluster: pin }), txn = await pinned.begin();
    const grants = txn.lockAll([{ table, mode: 'EXCLUSIVE', keys: [1] }]);
    if (fits) await grants.then(() => txn.release());
    else await assert.rejects(grants, { kind: 'invalid' }).then(() => assert.rejects(txn.validate())).then(() => assert.rejects(txn.release()));
    if (!fits) await assert.rejects(pinned.run((t) => t.lock(table, 'EXCLUSIVE', [1])), /belongs to the cluster/);
    await assert.rejects(pinned.attach(`xid ${table}`), fits ? { kind: 'notFound' } : /belongs to the cluster/);
    await pinned.close();
    assert.ok(await free(table, 1));
  }
});

test('a client passes over a dead address, and its close frees its locks and ends its runs', async () => {
  const table = newTable(), other = new Client(['127.0.0.1:1', address]);
  await (await other.begin({ leaseMs: 60_000 })).lock(table, 'EXCLUSIVE', [1]);
  const waiting = assert.rejects(other.run((txn) => txn.lock(newTable(), 'SHARED', [1]).then(() => sleep(60_000, 0, { signal: txn.signal }))), /closed/);
  await sleep(100);
  await other.close();
  await waiting;
  assert.ok(await free(table, 1));
});

test('increments share a key with each other, and not with a reader', async () => {
  const table = newTable();
  await client.run(async (txn) => {
    await txn.lock(table, 'INCREMENT', [1]);
    assert.deepEqual([await free(table, 1, 'INCREMENT'), await free(table, 1, 'SHARED')], [true, false]);
  });
});

test('a prepared transaction outlives its client, and another attaches it', async () => {
  const table = newTable(), name = `xid ${table}`, other = new Client([address]), txn = await other.begin({ durable: true, leaseMs: 60_000 });
  await txn.lock(table, 'EXCLUSIVE', [1]);
  await txn.prepare(name);
  await other.close();
  await assert.rejects(txn.release(), { kind: 'aborted' });
  const attached = await client.attach(name, { leaseMs: 60_000 });
  assert.deepEqual([attached.id, await free(table, 1)], [txn.id, false]);
  await attached.validate();
  await attached.release();
  assert.ok(await free(table, 1));
  await assert.rejects(client.attach(name), { kind: 'notFound' });
});

test('work that has prepared is not repeated after another has finished it', async () => {
  const table = newTable(), name = `xid ${table}`;
  let attempts = 0;
  await assert.rejects(client.run(async (txn) => {
    assert.equal(++attempts, 1);
    await txn.lock(table, 'EXCLUSIVE', [1]);
    await Promise.all([assert.rejects(txn.prepare(''), { kind: 'invalid' }), txn.prepare(name)]);
    await (await client.attach(name, { leaseMs: 60_000 })).release();
    await txn.validate();
  }, { leaseMs: 60_000 }), { kind: 'aborted' });
});

test('a suspension of the machine ends trust at once, and setting the clock back prolongs none', async () => {
  const txn = await client.begin({ leaseMs: 60_000 }), wall = Date.now;
  await txn.lock(newTable(), 'EXCLUSIVE', [1]);
  while (!txn.trusted) await sleep(10);
  Date.now = () => wall() + 60_000;
  const afterWaking = [txn.trusted, txn.trustedUntil > performance.now()];
  Date.now = wall;
  assert.deepEqual([...afterWaking, txn.trusted], [false, false, false]);
  while (!txn.trusted) await sleep(10);
  assert.ok(txn.trustedUntil < performance.now() + 800);
  await txn.release();
});
