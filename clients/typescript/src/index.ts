export { Client, ReleaseError, type ClientOptions, type TxnOptions } from './client.js';
export { Txn, type CallOptions, type LockOptions, type Savepoint } from './txn.js';
export { deadline } from './deadline.js';
export { RowlockError, type Kind } from './errors.js';
export type { Blocked, Grant, Key, Mode, Range, Table, Wait } from './values.js';
