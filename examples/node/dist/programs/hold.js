// Holds keys, locked one after another, for as long as it can trust them. Kill or pause it, or its node, to see what happens.
// Usage: node hold.js HOST:PORT TABLE KEY...
import { setTimeout as sleep } from 'node:timers/promises';
import { Client } from '../index.js';
const [address, table, ...keys] = process.argv.slice(2);
const client = new Client([address]);
const txn = await client.begin({ label: 'hold.js' });
for (const key of keys) {
    const { fence } = await txn.lock(BigInt(table), 'EXCLUSIVE', [BigInt(key)]);
    console.log(`holds ${key} under fence ${fence}`);
}
await txn.validate();
while (txn.trusted)
    await sleep(5);
const ago = performance.now() - txn.trustedUntil;
console.log(`trusted until ${new Date(Date.now() - ago).toISOString()}`);
process.exit(); // without a release, so that it is the lease that ends the locks
