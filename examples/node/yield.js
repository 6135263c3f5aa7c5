// A refund holds an account and waits for a settlement, so it yields to a payment. Usage: node yield.js HOST:PORT
import { setTimeout as sleep } from 'node:timers/promises';
import { Client, yieldOf } from './rowlock.js';

const accounts = 17, entries = 18;
const client = new Client(process.argv[2]);

// run calls work in a transaction that may yield, and after a yield calls it again.
async function run(label, work) {
  for (let retryOf; ;) {
    const txn = await client.begin({ label, mayYield: true, retryOf });
    try {
      await work(txn); // in a retry, its first lock waits until the obstacle has gone
      await txn.validate();
      return console.log(`${label} may commit`);
    } catch (err) {
      const why = yieldOf(err);
      if (!why) throw err;
      console.log(`${label} yields: it waits for entry ${why.stuck.keys.lo.int}, and holds up ${why.heldUp.label}`);
      retryOf = txn.handle;
    } finally {
      await txn.release();
    }
  }
}

const settlement = await client.begin({ label: 'settlement' });
await settlement.lock(entries, 'EXCLUSIVE', 500);

let refund;
await new Promise((holdsAccount) => {
  refund = run('refund', async (txn) => {
    await txn.lock(accounts, 'EXCLUSIVE', 42);
    holdsAccount();
    await txn.lock(entries, 'EXCLUSIVE', 500);
  });
});
await run('payment', (txn) => txn.lock(accounts, 'EXCLUSIVE', 42));

await sleep(2000); // longer than a lease: the client's KeepAlive covers the retry that waits
console.log('settlement ends');
await settlement.release();
await refund;
client.close();
