// A refund holds an account and waits for a settlement, so it yields to a payment. Usage: node yield.js HOST:PORT
import { setTimeout as sleep } from 'node:timers/promises';
import { Client } from '../index.js';
const accounts = 17, entries = 18;
const client = new Client([process.argv[2]]);
const settlement = await client.begin({ label: 'settlement' });
await settlement.lock(entries, 'EXCLUSIVE', [500]);
let refund;
await new Promise((holdsAccount) => {
    refund = client.run(async (txn) => {
        await txn.lock(accounts, 'EXCLUSIVE', [42]);
        holdsAccount();
        await txn.lock(entries, 'EXCLUSIVE', [500]).catch((err) => {
            console.log(`refund yields: it waits for entry ${err.stuck?.keys?.lo}, and holds up ${err.heldUp?.label}`);
            throw err; // run calls this function again when the settlement has gone
        });
        await txn.validate();
        console.log('refund may commit');
    }, { label: 'refund' });
});
await client.run(async (txn) => {
    await txn.lock(accounts, 'EXCLUSIVE', [42]);
    await txn.validate();
    console.log('payment may commit');
}, { label: 'payment' });
await sleep(2000); // longer than a lease: the client's keep-alives cover the retry that waits
console.log('settlement ends');
await settlement.release();
await refund;
await client.close();
