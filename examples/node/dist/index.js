export { Client, ReleaseError } from './client.js';
export { Txn } from './txn.js';
export { RowlockError } from './errors.js';
