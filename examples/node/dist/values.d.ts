/** An integer, or at most 1 KiB of bytes. An integer stands for 8 bytes that sort as it does, so keys of 8 bytes come back as bigints. */
export type Key = number | bigint | Uint8Array;
/** A table's number. A sharded table spreads its keys over all shards, and is a different table from the whole one of that number. */
export type Table = number | bigint | {
    sharded: number | bigint;
};
/** PostgreSQL's four row-lock strengths, from the weakest: FOR KEY SHARE, FOR SHARE, FOR NO KEY UPDATE and FOR UPDATE. */
export type Mode = 'KEY_SHARE' | 'SHARED' | 'NO_KEY_UPDATE' | 'EXCLUSIVE';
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
    ranges: (Range & {
        mode: Mode;
    })[];
    /** What it retains in the table: one for a key, and two for a range. */
    entries: number;
    waitedMs: number;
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
}
/** A message of locks.proto, which is loaded at run time. Its 64-bit numbers are strings. */
export type Message = Record<string, any>;
/** Refuses a number that the encoder would round or wrap to fit a field of 32 bits. */
export declare function int32(name: string, n: number, least?: number): number;
export declare const keyTo: (key: Key) => Message;
export declare const tableTo: (table: Table) => Message;
export declare const keyFrom: (key: Message) => Key;
export declare function grantFrom(grant: Message, keys: number): Grant;
export declare function waitFrom({ waiter, label, holder, table, sharded, mode, keys }: Message): Wait;
