export class RowlockError extends Error {
    kind;
    name = 'RowlockError';
    /** Of a deadlock: its first 8 waits, beginning with the victim's. */
    cycle;
    /** Of a yield: what the call waited for. */
    stuck;
    /** Of a yield: another transaction's wait for a lock of this one. */
    heldUp;
    constructor(kind, message) {
        super(message);
        this.kind = kind;
    }
    /** Whether to release the transaction and begin again, as `run` does. */
    get retryable() {
        return ['deadlock', 'aborted', 'unavailable', 'yield'].includes(this.kind);
    }
}
